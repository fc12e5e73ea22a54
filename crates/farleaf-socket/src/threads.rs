//! Starts the threads of a server.

use std::io;
use std::thread::{self, JoinHandle};

/// Spawns a thread with a name.
pub fn start_thread(
    name: impl Into<String>,
    run: impl FnOnce() + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name(name.into()).spawn(run)
}
