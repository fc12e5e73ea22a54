//! A child process that cannot outlive this one.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus};
use std::sync::LazyLock;
use std::sync::mpsc::{self, SyncSender};
use std::thread;

use anyhow::{Context, Result};
use rustix::process::{self, Pid, Signal};

type SpawnRequest = (Command, SyncSender<io::Result<Child>>);

/// The kernel sends the parent-death signal when the *thread* that forked ends, so one thread that
/// never ends forks every child.
static SPAWNER: LazyLock<SyncSender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::sync_channel::<SpawnRequest>(0);
    thread::spawn(move || {
        for (mut command, reply) in requests {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

/// How a child process ends when its [`Process`] is dropped or this process dies.
#[derive(Clone, Copy, Debug, Default)]
pub enum StopMode {
    /// By `SIGKILL`.
    #[default]
    Kill,
    /// By `SIGTERM`, on which a server stops gracefully.
    Terminate,
}

impl StopMode {
    fn get_signal(self) -> Signal {
        match self {
            Self::Kill => Signal::KILL,
            Self::Terminate => Signal::TERM,
        }
    }
}

/// A child process. It is stopped when this value is dropped or this process dies.
#[derive(Debug)]
pub struct Process {
    child: Child,
    stop_mode: StopMode,
}

impl Process {
    /// Starts `command` in its own process group, so that terminal signals reach the parent only.
    pub fn spawn(command: Command) -> Result<Self> {
        Self::spawn_with_stop_mode(command, StopMode::Kill)
    }

    pub(crate) fn spawn_with_stop_mode(mut command: Command, stop_mode: StopMode) -> Result<Self> {
        let program = command.get_program().to_owned();
        let parent = process::getpid();
        let bind_to_parent = move || {
            process::set_parent_process_death_signal(Some(stop_mode.get_signal()))?;
            // The parent may have died before the call above.
            if process::getppid() == Some(parent) {
                Ok(())
            } else {
                Err(io::ErrorKind::BrokenPipe.into())
            }
        };
        #[expect(
            unsafe_code,
            reason = "`pre_exec` is the only way to set the parent death signal"
        )]
        // SAFETY: the closure makes two async-signal-safe system calls and does not allocate.
        unsafe {
            command.process_group(0).pre_exec(bind_to_parent)
        };
        let (sender, reply) = mpsc::sync_channel(1);
        SPAWNER.send((command, sender)).expect("the spawner thread never ends");
        let child = reply.recv().expect("the spawner thread answers every request");
        let child = child.with_context(|| format!("cannot start {}", program.display()))?;
        Ok(Self { child, stop_mode })
    }

    /// Returns the process id.
    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    /// Takes the pipe to standard input, if the command has one.
    pub fn take_input(&mut self) -> Option<ChildStdin> {
        self.child.stdin.take()
    }

    /// Takes the pipe from standard output, if the command has one.
    pub fn take_output(&mut self) -> Option<ChildStdout> {
        self.child.stdout.take()
    }

    /// Returns the exit status if the process has ended.
    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Waits until the process has ended.
    pub fn wait_for_exit(&mut self) -> io::Result<ExitStatus> {
        self.child.wait()
    }

    /// Sends `SIGKILL` and waits until the process has ended.
    pub fn kill(&mut self) {
        self.send_signal(Signal::KILL);
        let _ = self.child.wait();
    }

    /// Sends `SIGTERM`.
    pub fn terminate(&mut self) {
        self.send_signal(Signal::TERM);
    }

    /// Sends `SIGSTOP`.
    pub fn pause(&mut self) {
        self.send_signal(Signal::STOP);
    }

    /// Sends `SIGCONT`.
    pub fn resume(&mut self) {
        self.send_signal(Signal::CONT);
    }

    fn send_signal(&mut self, signal: Signal) {
        // The id of a process that was waited for may already belong to another process.
        if self.get_exit_status().is_none() {
            let _ = process::kill_process(Pid::from_child(&self.child), signal);
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.send_signal(self.stop_mode.get_signal());
        self.resume();
        let _ = self.child.wait();
    }
}

/// Returns the user and system CPU time of all threads of a running process.
pub fn get_cpu_seconds(process_id: u32) -> Option<f64> {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    // `utime` and `stime` are the 12th and 13th fields after the parenthesized program name.
    let fields = status.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count: u64 = fields.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(tick_count as f64 / rustix::param::clock_ticks_per_second() as f64)
}
