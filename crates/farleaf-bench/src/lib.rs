//! Workloads, answer checks and reports for Farleaf, and a launcher of local clusters.

pub mod launcher;
