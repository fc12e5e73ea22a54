//! Deterministic simulator and history checkers for Farleaf.
