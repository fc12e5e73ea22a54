//! The signals that ask a process to stop, and those that must not stop it.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use std::{io, process, thread};

use signal_hook::consts::{
    SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGTTOU, SIGUSR1, SIGUSR2, SIGXCPU, SIGXFSZ,
};
use signal_hook::iterator::Signals;
use signal_hook::{flag, low_level};

/// By default each of these ends or suspends a process, and one cause sends it to many servers: a
/// closed terminal, log rotation, a log write to a terminal from the background, and a log file at
/// the file size limit.
const IGNORED_SIGNALS: [i32; 5] = [SIGHUP, SIGUSR1, SIGUSR2, SIGTTOU, SIGXFSZ];

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Cleared once a command handles the signals itself.
static EXITS_ON_SIGNAL: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// The kernel drops a signal without a handler if its target is process 1, as a command in a container is.
/// This lets such a signal end the process, with the exit status that a shell would report.
pub(crate) fn exit_on_signals_as_init() -> io::Result<()> {
    let signals = [SIGHUP, SIGINT, SIGQUIT, SIGTERM].into_iter();
    for signal in signals.filter(|&signal| process::id() == 1 && !is_ignored(signal)) {
        flag::register_conditional_shutdown(signal, 128 + signal, EXITS_ON_SIGNAL.clone())?;
    }
    Ok(())
}

/// While this value exists, `SIGINT`, `SIGQUIT`, `SIGTERM` and `SIGXCPU` are queued and do not end the process.
/// Servers under equal load reach a limit on processor time together.
pub(crate) struct StopSignals(Signals);

impl StopSignals {
    /// Also ignores [`IGNORED_SIGNALS`] for the rest of the process.
    pub(crate) fn register() -> io::Result<Self> {
        for signal in IGNORED_SIGNALS {
            #[expect(unsafe_code, reason = "a handler for SIGTTOU would repeat the write forever")]
            // SAFETY: `SIG_IGN` runs no code, and no library of this process handles these signals.
            unsafe {
                libc::signal(signal, libc::SIG_IGN)
            };
        }
        let signals = Signals::new([SIGINT, SIGQUIT, SIGTERM, SIGXCPU])?;
        EXITS_ON_SIGNAL.store(false, Ordering::SeqCst);
        Ok(Self(signals))
    }

    /// Returns whether a signal has arrived since the last call.
    pub(crate) fn poll_signal(&mut self) -> bool {
        self.0.pending().next().inspect(|signal| tracing::info!(signal, "stopping")).is_some()
    }

    /// Returns whether a further signal arrived within `timeout`.
    pub(crate) fn wait_with_timeout(&mut self, timeout: Duration) -> bool {
        let started_at = Instant::now();
        while started_at.elapsed() < timeout {
            if self.poll_signal() {
                return true;
            }
            thread::sleep(POLL_INTERVAL);
        }
        false
    }

    pub(crate) fn wait_for_signal(&mut self) {
        let signal = self.0.forever().next();
        tracing::info!(signal, "stopping");
    }
}

/// Runs `action` with a flag that `SIGHUP`, `SIGINT` and `SIGTERM` set. Such a signal ends the process
/// when `action` fails. If it succeeds, the signal came too late to cancel it.
pub(crate) fn defer_termination<T, E>(
    action: impl FnOnce(&AtomicBool) -> Result<T, E>,
) -> io::Result<Result<T, E>> {
    let (is_signalled, last_signal) = (Arc::<AtomicBool>::default(), Arc::<AtomicUsize>::default());
    for signal in [SIGHUP, SIGINT, SIGTERM].into_iter().filter(|&signal| !is_ignored(signal)) {
        flag::register_usize(signal, last_signal.clone(), signal as usize)?;
        flag::register(signal, is_signalled.clone())?;
    }
    EXITS_ON_SIGNAL.store(false, Ordering::SeqCst);
    let result = action(&is_signalled);
    if result.is_err() && is_signalled.load(Ordering::SeqCst) {
        let signal = last_signal.load(Ordering::SeqCst) as i32;
        if process::id() == 1 {
            low_level::exit(128 + signal);
        }
        low_level::emulate_default_handler(signal)?;
    }
    Ok(result)
}

/// Returns whether the parent process, such as `nohup`, has made this one ignore `signal`.
#[expect(unsafe_code, reason = "only `sigaction` reads the disposition of a signal")]
fn is_ignored(signal: i32) -> bool {
    // SAFETY: All zeros are a valid `sigaction`, and a call without a new action changes nothing.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}
