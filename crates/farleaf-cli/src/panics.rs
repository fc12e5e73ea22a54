//! What follows a panic. No process goes on without one of its threads.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::panic::{self, PanicHookInfo};

use crate::output_queue::STANDARD_ERROR;

/// Makes a panic abort the process.
pub(crate) fn abort_on_panic() {
    set_panic_hook(std::process::abort);
}

/// Makes a panic end the process with status 1. A core dump of a memory server would delay its restart.
pub(crate) fn exit_on_panic() {
    set_panic_hook(|| signal_hook::low_level::exit(1));
}

fn set_panic_hook(end_process: fn() -> !) {
    panic::set_hook(Box::new(move |info| {
        report_panic(info);
        STANDARD_ERROR.wait_until_written();
        end_process();
    }));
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
