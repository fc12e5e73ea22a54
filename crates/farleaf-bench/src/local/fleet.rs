//! The generator processes of a local benchmark. Each reads its [`Setup`] and then one [`Command`]
//! per line of standard input, and answers each line with a [`Reply`], all in JSON.

use std::io::{self, BufRead, BufReader, Write};
use std::process::{ChildStdin, ChildStdout, ExitCode, Stdio};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;

use crate::driver::Target;
use crate::fault::{Fault, FaultKind, list_compute_faults};
use crate::generator::{Command, GeneratorGroup, Setup};
use crate::launcher::{Launcher, Process};
use crate::pace::Step;
use crate::plan::Plan;
use crate::progress::Progress;
use crate::record::Record;
use crate::report::PassReport;
use crate::units::format_count;

type Reply = Result<Record, String>;

fn write_line(output: &mut impl Write, message: &impl Serialize) -> Result<()> {
    Ok(output.write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
}

/// The main function of a generator process.
pub(crate) fn serve_coordinator(token: Option<&[u8]>) -> Result<ExitCode> {
    let mut lines = io::stdin().lines();
    let serve_commands = || -> Result<()> {
        let setup = serde_json::from_str(&lines.next().context("standard input is empty")??)?;
        let group = GeneratorGroup::start(&setup, token)?;
        write_line(&mut io::stdout(), &Reply::Ok(Record::default()))?;
        for line in lines {
            let record = group.execute(serde_json::from_str(&line?)?)?;
            write_line(&mut io::stdout(), &Reply::Ok(record))?;
        }
        group.close();
        Ok(())
    };
    let Err(error) = serve_commands() else { return Ok(ExitCode::SUCCESS) };
    write_line(&mut io::stdout(), &Reply::Err(format!("{error:#}")))?;
    Ok(ExitCode::FAILURE)
}

struct Member {
    setup: Setup,
    process: Process,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl Member {
    fn start(launcher: &Launcher, setup: Setup) -> Result<Self> {
        let mut command = launcher.create_command();
        command.args(["bench", "generator"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = Process::spawn(command)?;
        let mut input = process.take_input().expect("standard input is piped");
        let output = BufReader::new(process.take_output().expect("standard output is piped"));
        write_line(&mut input, &setup)?;
        Ok(Self { setup, process, input, output })
    }

    /// Replaces a process that was killed during `step` by one that continues after it.
    fn replace_process(&mut self, launcher: &Launcher, step: &Step) -> Result<Record> {
        *self = Self::start(launcher, self.setup.clone())?;
        self.read_record()?;
        write_line(&mut self.input, &Command::Skip(*step))?;
        self.read_record()
    }

    fn read_record(&mut self) -> Result<Record> {
        let mut line = String::new();
        if self.output.read_line(&mut line)? == 0 {
            return Err(anyhow!("the process ended: {}", self.process.wait_for_exit()?));
        }
        serde_json::from_str::<Reply>(&line)?.map_err(|message| anyhow!(message))
    }
}

pub(crate) struct Fleet {
    members: Vec<Member>,
}

impl Fleet {
    /// Starts the processes of `plan`, and waits until all are connected.
    pub(crate) fn start(launcher: &Launcher, plan: &Plan, target: &Target) -> Result<Self> {
        let _progress = Progress::start(format!("Starting {} compute servers", plan.process_count));
        let mut fleet = Self { members: Vec::new() };
        for process_index in 0..plan.process_count {
            let setup = Setup { plan: plan.clone(), target: target.clone(), process_index };
            fleet.members.push(Member::start(launcher, setup)?);
        }
        fleet.collect_records()?;
        Ok(fleet)
    }

    pub(super) fn send_command(&mut self, command: Command) {
        for member in &mut self.members {
            // If the process has ended, reading its reply gives the reason.
            let _ = write_line(&mut member.input, &command);
        }
    }

    pub(super) fn list_process_ids(&self) -> Vec<u32> {
        self.members.iter().map(|member| member.process.get_id()).collect()
    }

    pub(super) fn list_processes(&mut self) -> impl Iterator<Item = &mut Process> {
        self.members.iter_mut().map(|member| &mut member.process)
    }

    /// Collects the records of `step`, with the intervals of only those processes that `faults` did
    /// not hit, and replaces the killed processes.
    pub(super) fn collect_fault_records(
        &mut self,
        launcher: &Launcher,
        step: &Step,
        faults: &[Fault],
    ) -> Result<Record> {
        let kinds: Vec<_> = list_compute_faults(faults).map(|fault| fault.kind).collect();
        let read_record = |(index, member): (usize, &mut Member)| {
            let result = match kinds.get(index) {
                None => member.read_record(),
                Some(FaultKind::ComputeKill) => member.replace_process(launcher, step),
                Some(_) => member.read_record().map(|it| Record { intervals: Vec::new(), ..it }),
            };
            result.context(format!("compute server {index}"))
        };
        // The survivors are last in `members`, and finish before a new process joins the pool.
        self.members.iter_mut().enumerate().rev().map(read_record).collect()
    }

    pub(super) fn has_failed(&mut self) -> bool {
        self.members.iter_mut().any(|member| member.process.get_exit_status().is_some())
    }

    pub(super) fn collect_records(&mut self) -> Result<Record> {
        // A process that has ended is read first, so that its error does not wait for the others.
        let ended =
            self.members.iter_mut().position(|member| member.process.get_exit_status().is_some());
        let indexes = ended.into_iter().chain(0..self.members.len());
        indexes
            .map(|index| {
                self.members[index].read_record().context(format!("compute server {index}"))
            })
            .collect()
    }

    pub(crate) fn execute(&mut self, command: Command) -> Result<Record> {
        self.send_command(command);
        self.collect_records()
    }

    /// Loads the history. A pool that `may_have_entries` first loses those of an earlier benchmark.
    pub(crate) fn load_entries(&mut self, may_have_entries: bool) -> Result<PassReport> {
        if may_have_entries {
            let _progress = Progress::start("Inspecting the pool".to_owned());
            let found = self.execute(Command::Inspect)?;
            ensure!(
                found.findings.count_wrong_answers() == 0,
                "the key ranges of the workload hold other data, which was left unchanged: \
                 use another pool, or another seed"
            );
            if found.entry_count > 0 {
                let count = format_count(found.entry_count as f64);
                let _progress =
                    Progress::start(format!("Deleting {count} entries of an earlier run"));
                self.execute(Command::Clear)?;
            }
        }
        let progress = Progress::start("Loading".to_owned());
        let load = PassReport::new(&self.execute(Command::Load)?);
        progress.finish_with(format_args!("Loaded {load}"));
        Ok(load)
    }

    /// Waits until every process has left the pool.
    pub(crate) fn close(self) {
        let processes: Vec<_> = self.members.into_iter().map(|member| member.process).collect();
        processes.into_iter().for_each(|mut process| drop(process.wait_for_exit()));
    }
}
