//! The passive memory server of Farleaf.
