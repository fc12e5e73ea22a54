//! The `farleaf` command.

fn main() {}
