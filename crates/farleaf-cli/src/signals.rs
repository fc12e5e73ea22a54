//! The signals that ask a server to stop.

use std::io;

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// While this value exists, `SIGINT` and `SIGTERM` are queued and do not end the process.
pub(crate) struct StopSignals(Signals);

impl StopSignals {
    pub(crate) fn register() -> io::Result<Self> {
        Signals::new([SIGINT, SIGTERM]).map(Self)
    }

    pub(crate) fn wait_for_signal(&mut self) {
        let signal = self.0.forever().next();
        tracing::info!(signal, "stopping");
    }
}
