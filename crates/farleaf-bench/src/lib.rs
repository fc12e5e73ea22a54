//! Workloads, answer checks and reports for Farleaf.
