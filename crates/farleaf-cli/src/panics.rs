//! What follows a panic. No process goes on without one of its threads.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::panic::{self, PanicHookInfo};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use signal_hook::consts::SIGTERM;

use crate::output_queue::STANDARD_ERROR;

static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

/// Makes a panic abort the process.
pub(crate) fn abort_on_panic() {
    panic::set_hook(Box::new(|info| {
        report_panic(info);
        STANDARD_ERROR.wait_until_written();
        std::process::abort();
    }));
}

/// Makes a panic unwind its thread, and raise `SIGTERM` once. The caller handles that signal.
pub(crate) fn terminate_on_panic() {
    panic::set_hook(Box::new(|info| {
        report_panic(info);
        if !HAS_PANICKED.swap(true, SeqCst) {
            _ = signal_hook::low_level::raise(SIGTERM);
        }
        STANDARD_ERROR.wait_until_written();
    }));
}

/// Returns whether a thread has panicked since [`terminate_on_panic`].
pub(crate) fn has_panicked() -> bool {
    HAS_PANICKED.load(SeqCst)
}

/// Replaces the default report, in which a blocked standard error would keep the process from ending.
fn report_panic(info: &PanicHookInfo<'_>) {
    let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
    STANDARD_ERROR
        .push_line(format_args!("thread {} {info}", thread.name().unwrap_or("<unnamed>")));
    if backtrace.status() == BacktraceStatus::Captured {
        STANDARD_ERROR.push_line(backtrace);
    }
}
