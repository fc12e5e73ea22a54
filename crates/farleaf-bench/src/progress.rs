//! Progress on standard error: a live line on a terminal, and otherwise plain lines.

use std::fmt::Display;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

const TICK_INTERVAL: Duration = Duration::from_millis(200);
/// Off a terminal, the start of a shorter activity is not worth a line.
const MIN_ANNOUNCED_LENGTH: Duration = Duration::from_secs(3);

/// An activity in progress. Its live line is removed on drop.
pub(crate) struct Progress(ProgressBar);

impl Progress {
    pub(crate) fn start(message: String) -> Self {
        Self::create(message, true)
    }

    /// Starts an activity whose length is known.
    pub(crate) fn start_timed(message: String, length: Duration) -> Self {
        let message = format!("{message} for {:.1} s", length.as_secs_f64());
        Self::create(message, length >= MIN_ANNOUNCED_LENGTH)
    }

    fn create(message: String, is_announced: bool) -> Self {
        let style = ProgressStyle::with_template("{spinner} {msg} [{elapsed}]");
        let bar = ProgressBar::new_spinner().with_style(style.expect("the template is valid"));
        if !bar.is_hidden() {
            bar.set_message(message);
            bar.enable_steady_tick(TICK_INTERVAL);
        } else if is_announced {
            eprintln!("{message}");
        }
        Self(bar)
    }

    /// Replaces the live line with `result`.
    pub(crate) fn finish_with(self, result: impl Display) {
        drop(self);
        eprintln!("{result}");
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.0.finish_and_clear();
    }
}
