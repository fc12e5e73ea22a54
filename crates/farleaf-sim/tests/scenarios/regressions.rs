//! Bugs that the simulator found.
