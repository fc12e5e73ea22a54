//! Writes to standard output and standard error that never block and never fail.
//!
//! Every memory server logs the same event at the same time. If a full disk or a full or closed
//! pipe could stop a server, it would stop all of them.

use std::io::{self, Write};
use std::sync::{Condvar, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// A message that arrives while this many bytes wait is dropped.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// The process waits this long at its exit for the queued messages.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) static STANDARD_OUTPUT: LazyLock<&OutputQueue> =
    LazyLock::new(|| OutputQueue::start(io::stdout()));
pub(crate) static STANDARD_ERROR: LazyLock<&OutputQueue> =
    LazyLock::new(|| OutputQueue::start(io::stderr()));

#[derive(Default)]
struct State {
    queued: Vec<u8>,
    is_writing: bool,
    dropped_count: usize,
}

/// A bounded queue of messages, which a thread of its own writes.
#[derive(Default)]
pub(crate) struct OutputQueue {
    state: Mutex<State>,
    changed: Condvar,
}

impl OutputQueue {
    fn start(output: impl Write + Send + 'static) -> &'static Self {
        let queue = &*Box::leak(Box::<Self>::default());
        if let Err(error) = farleaf_socket::start_thread("output", || queue.write_messages(output))
        {
            // The report of a panic would wait for this queue.
            let _ = writeln!(io::stderr(), "error: cannot start a thread: {error}");
            std::process::exit(1);
        }
        queue
    }

    /// Queues `text` and a line end.
    pub(crate) fn push_line(&self, text: impl std::fmt::Display) {
        self.push_message(format!("{text}\n").as_bytes());
    }

    /// Waits until the queued messages are written, for at most [`FLUSH_TIMEOUT`].
    pub(crate) fn wait_until_written(&self) {
        let is_busy = |state: &mut State| state.is_writing || !state.queued.is_empty();
        drop(self.changed.wait_timeout_while(self.lock_state(), FLUSH_TIMEOUT, is_busy));
    }

    fn push_message(&self, message: &[u8]) {
        let mut state = self.lock_state();
        if state.queued.len() < MAX_QUEUED_BYTES {
            state.queued.extend_from_slice(message);
            self.changed.notify_all();
        } else {
            state.dropped_count += 1;
        }
    }

    fn write_messages(&self, mut output: impl Write) {
        loop {
            let state = self.changed.wait_while(self.lock_state(), |state| state.queued.is_empty());
            let mut state = state.unwrap_or_else(PoisonError::into_inner);
            let State { queued, dropped_count, .. } =
                std::mem::replace(&mut *state, State { is_writing: true, ..State::default() });
            drop(state);
            // One call per line, so that processes that share a pipe do not split each other's lines.
            // There is no destination for an error.
            let mut lines = queued.split_inclusive(|&byte| byte == b'\n');
            let _ = lines.try_for_each(|line| output.write_all(line));
            if dropped_count > 0 {
                tracing::warn!(dropped_count, "dropped log lines while the output was blocked");
            }
            self.lock_state().is_writing = false;
            self.changed.notify_all();
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Each call of `write` is one message.
impl Write for &OutputQueue {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        self.push_message(message);
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::thread;

    use super::*;

    #[test]
    fn a_blocked_output_drops_whole_messages_beyond_the_bound_and_recovers() {
        let (reader, writer) = io::pipe().unwrap();
        let (queue, line) = (OutputQueue::start(writer), "x".repeat(999));
        (0..10_000).for_each(|_| queue.push_line(&line));
        assert!(queue.lock_state().queued.len() < MAX_QUEUED_BYTES + 1000);
        let consumer = thread::spawn(|| {
            let lines = BufReader::new(reader).lines().map(Result::unwrap);
            lines.take_while(|line| line != "last").collect::<Vec<_>>()
        });
        while !queue.lock_state().queued.is_empty() {
            queue.wait_until_written();
        }
        queue.push_line("last");
        let lines = consumer.join().unwrap();
        assert!((1000..2200).contains(&lines.len()) && lines.iter().all(|other| *other == line));
    }
}
