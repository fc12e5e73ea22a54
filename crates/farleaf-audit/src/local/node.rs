//! A server process that cannot outlive the audit.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, kill_process, prlimit, set_parent_process_death_signal,
};

pub struct Node {
    child: Child,
}

impl Node {
    /// Starts `command` on `port`, or on a free one for 0. The process is killed when the calling thread ends.
    #[expect(unsafe_code, reason = "`pre_exec` is the only way to set the parent death signal")]
    pub fn spawn_process(mut command: Command, port: u16) -> Result<Self> {
        command.args(["--listen", &format!("127.0.0.1:{port}")]).stdout(Stdio::piped());
        // SAFETY: The closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let child = command.spawn().with_context(|| format!("cannot start {command:?}"))?;
        Ok(Self { child })
    }

    /// Waits until the server listens, and returns its address.
    pub fn read_address(&mut self) -> Result<String> {
        let mut line = String::new();
        BufReader::new(self.child.stdout.as_mut().context("no stdout")?).read_line(&mut line)?;
        let address = line.trim().strip_prefix("listening on ");
        Ok(address.with_context(|| format!("process {} did not start", self.get_pid()))?.to_owned())
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Fails if the process has exited.
    pub fn check_running(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => bail!("process {} ended by itself with {status}", self.get_pid()),
            None => Ok(()),
        }
    }

    /// Waits for a successful exit.
    pub fn wait_for_exit(&mut self) -> Result<()> {
        let status = self.child.wait()?;
        ensure!(status.success(), "process {} failed to stop: {status}", self.get_pid());
        Ok(())
    }

    /// Waits until a process that was killed has released its port and its data directory.
    pub fn wait_for_kill(&mut self) -> Result<()> {
        Ok(self.child.wait().map(drop)?)
    }

    /// Makes every further write of the process to a file fail.
    pub fn fail_writes(&mut self) -> Result<()> {
        let limit = Rlimit { current: Some(0), maximum: Some(0) };
        Ok(prlimit(Some(Pid::from_child(&self.child)), Resource::Fsize, limit).map(drop)?)
    }

    /// Sends `SIGKILL`, unless the process has exited.
    pub fn kill_process(&mut self) -> Result<()> {
        Ok(self.child.kill()?)
    }

    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        self.check_running()?;
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        // Both fail only if the process is already gone.
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
