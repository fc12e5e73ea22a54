//! Starts the threads of a server.

use std::io;
use std::sync::{Arc, Barrier};
use std::thread::{self, JoinHandle};

/// Spawns a thread, and returns once it runs. A new thread that cannot map its signal stack aborts the
/// process, which must happen before the caller holds the only copy of anything.
pub fn start_thread(
    name: impl Into<String>,
    run: impl FnOnce() + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    let barrier = Arc::new(Barrier::new(2));
    let thread_barrier = barrier.clone();
    let thread = thread::Builder::new().name(name.into()).spawn(move || {
        thread_barrier.wait();
        run();
    })?;
    barrier.wait();
    Ok(thread)
}
