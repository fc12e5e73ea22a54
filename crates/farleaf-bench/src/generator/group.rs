//! The generators of one process, each on its own thread.

use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{Command, Generator};
use crate::driver::{Driver, Target};
use crate::plan::Plan;
use crate::record::Record;

/// An idle generator looks for a command at this interval.
const IDLE_POLL_TIMEOUT: Duration = Duration::from_millis(10);

/// Everything that one process needs, other than the secret of the pool.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Setup {
    pub(crate) plan: Plan,
    pub(crate) target: Target,
    pub(crate) process_index: u64,
}

pub(crate) struct GeneratorGroup {
    commands: Vec<SyncSender<Command>>,
    results: Receiver<Result<Record>>,
    threads: Vec<JoinHandle<()>>,
}

impl GeneratorGroup {
    /// Starts the generators and waits until all are connected.
    pub(crate) fn start(setup: &Setup, token: Option<&[u8]>) -> Result<Self> {
        let Setup { plan, target, process_index } = setup.clone();
        let token = token.map(<[u8]>::to_vec);
        let connect = move |plan: &Plan, index| target.connect(plan, index, token.as_deref());
        Self::start_with(&plan, process_index, connect)
    }

    /// As [`GeneratorGroup::start`], with the driver that `connect` returns for each generator.
    pub(super) fn start_with(
        plan: &Plan,
        process_index: u64,
        connect: impl FnOnce(&Plan, u64) -> Result<Box<dyn Driver>> + Clone + Send + 'static,
    ) -> Result<Self> {
        let (result_sender, results) = mpsc::sync_channel(plan.thread_count as usize);
        let mut group = Self { commands: Vec::new(), results, threads: Vec::new() };
        for index in plan.list_generators(process_index) {
            let (command_sender, commands) = mpsc::sync_channel(1);
            let (plan, connect, results) = (plan.clone(), connect.clone(), result_sender.clone());
            group.commands.push(command_sender);
            group.threads.push(thread::Builder::new().name("generator".into()).spawn(
                move || {
                    let result = Generator::new(&plan, index, || connect(&plan, index))
                        .and_then(|generator| serve_commands(generator, &commands, &results));
                    if let Err(error) = result {
                        let _ = results.send(Err(error));
                    }
                },
            )?);
        }
        drop(result_sender);
        group.collect_records()?;
        Ok(group)
    }

    /// Runs `command` on every generator and merges their records.
    pub(crate) fn execute(&self, command: Command) -> Result<Record> {
        for sender in &self.commands {
            // A generator that has stopped has sent its error.
            let _ = sender.send(command);
        }
        self.collect_records()
    }

    fn collect_records(&self) -> Result<Record> {
        self.commands.iter().map(|_| self.results.recv().context("a generator stopped")?).collect()
    }

    /// Waits until every generator has closed its connection.
    pub(crate) fn close(self) {
        drop(self.commands);
        self.threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}

fn serve_commands(
    mut generator: Generator,
    commands: &Receiver<Command>,
    results: &SyncSender<Result<Record>>,
) -> Result<()> {
    let _ = results.send(Ok(Record::default()));
    loop {
        match commands.try_recv() {
            Ok(command) => drop(results.send(Ok(generator.execute(command)?))),
            Err(TryRecvError::Empty) => generator.wait_idle(IDLE_POLL_TIMEOUT)?,
            Err(TryRecvError::Disconnected) => break,
        }
    }
    generator.driver.close();
    Ok(())
}
