//! The processes of a run, and the disruptions that can be applied to them.

use std::fs::File;
use std::ops::Range;
use std::process::{ChildStdin, Stdio};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use farleaf::{Options, TOKEN_VARIABLE, admin};
use farleaf_launcher::proxy::{Direction, Proxy};
use farleaf_launcher::{Launcher, MemorySettings, Process};
use tracing::level_filters::LevelFilter;

use crate::faults::{Disruption, Target};
use crate::images::{MemoryLauncher, MemoryNode};
use crate::network::{Cut, Network};
use crate::protocol::{Assignment, write_message};
use crate::recorder::Recorder;
use crate::{COMPUTE_SUBCOMMAND, Settings};

/// The history of a compute server waits in its pipe while the controller is not scheduled.
const PIPE_BYTES: usize = 1 << 20;
/// `SIGKILL` alone drops only the records since the start of the last write, which is too few to expose an
/// early acknowledgement reliably. So the writes of a victim can fail for this long before it.
const WRITE_FAILURE_PERIOD: Duration = Duration::from_millis(20);

/// The pool knows a memory server by the address of its proxy.
struct MemoryServer {
    process: MemoryNode,
    proxy: Proxy,
}

impl MemoryServer {
    /// Kills the process, if it runs, and sends new connections to `process`.
    fn replace_node(&mut self, process: MemoryNode) -> Result<()> {
        self.proxy.set_upstream(Some(process.node.get_address().parse()?));
        self.process = process;
        Ok(())
    }
}

struct ComputeServer {
    stream: u32,
    process: Process,
    /// Closing it stops the process.
    input: Option<ChildStdin>,
    reader: Option<JoinHandle<Result<()>>>,
}

impl ComputeServer {
    /// Waits until the whole history of the process is recorded.
    fn join_reader(&mut self) -> Result<()> {
        self.reader
            .take()
            .map_or(Ok(()), |reader| reader.join().expect("the reader does not panic"))
    }
}

pub(crate) struct Cluster {
    launcher: Launcher,
    memory_launcher: MemoryLauncher,
    /// The assignment of the latest compute server.
    assignment: Assignment,
    recorder: Arc<Recorder>,
    network: Network,
    zone_count: usize,
    // Compute servers are dropped first, so that they log no loss of the memory servers.
    compute_servers: Vec<ComputeServer>,
    memory_servers: Vec<MemoryServer>,
    disruptions: Vec<Disruption>,
    /// The image for the next [`Disruption::RestoreImage`].
    image_copy: Option<File>,
}

impl Cluster {
    /// Starts and formats the memory servers.
    pub(crate) fn start(
        settings: &Settings,
        assignment: Assignment,
        recorder: Arc<Recorder>,
    ) -> Result<Self> {
        let zone_count = settings.get_zone_count();
        let mut memory_settings =
            MemorySettings { zone_count, ..MemorySettings::new(settings.capacity) };
        memory_settings
            .extra_arguments
            .extend(settings.torn_reads.then(|| "--force-torn-reads".into()));
        let launcher = Launcher::new(std::env::current_exe()?)
            .with_variable(TOKEN_VARIABLE, "")
            .with_variable("FARLEAF_LOG", LevelFilter::current().to_string());
        let mut cluster = Self {
            memory_launcher: MemoryLauncher::new(launcher.clone(), memory_settings)?,
            launcher,
            assignment,
            recorder,
            network: Network::default(),
            zone_count,
            compute_servers: Vec::new(),
            memory_servers: Vec::new(),
            disruptions: Vec::new(),
            image_copy: None,
        };
        for index in 0..settings.memory_servers {
            cluster.start_memory_server(index)?;
        }
        admin::format_pool(&cluster.create_options())?;
        Ok(cluster)
    }

    pub(crate) fn list_memory_addresses(&self) -> Vec<String> {
        self.memory_servers.iter().map(|server| server.proxy.get_address().to_string()).collect()
    }

    pub(crate) fn create_options(&self) -> Options {
        Options::new(self.list_memory_addresses())
    }

    /// Starts a memory server that is not in the pool yet, in the zone of `index`, and returns its address.
    pub(crate) fn start_memory_server(&mut self, index: usize) -> Result<String> {
        let process = self.memory_launcher.start_node(index, None)?;
        let proxy = self.network.start_proxy(process.node.get_address().parse()?)?;
        let address = proxy.get_address().to_string();
        self.memory_servers.push(MemoryServer { process, proxy });
        Ok(address)
    }

    /// Returns the index of one memory server, or of all for `None`.
    fn select_memory_servers(&self, index: Option<usize>) -> Range<usize> {
        index.map_or(0..self.memory_servers.len(), |index| index..index + 1)
    }

    fn stop_memory_servers(&mut self, indexes: Range<usize>) -> Result<()> {
        let servers = &mut self.memory_servers[indexes];
        servers.iter().for_each(|server| server.proxy.set_upstream(None));
        let nodes = servers.iter_mut().map(|server| &mut server.process).collect();
        MemoryNode::stop_all(nodes)
    }

    /// Kills the memory servers at `indexes` at the same instant. Their images stay.
    pub(crate) fn crash_memory_servers(
        &mut self,
        indexes: &[usize],
        fails_writes: bool,
    ) -> Result<Duration> {
        let start = self.assignment.clock.get_time();
        if fails_writes {
            indexes.iter().try_for_each(|&it| self.memory_servers[it].process.fail_writes())?;
            thread::sleep(WRITE_FAILURE_PERIOD);
        }
        self.inject_together(&Vec::from_iter(indexes.iter().copied().map(Disruption::Crash)))?;
        Ok(start)
    }

    /// Returns the time at which the first of `disruptions` began.
    pub(crate) fn inject_together(&mut self, disruptions: &[Disruption]) -> Result<Duration> {
        let start = self.assignment.clock.get_time();
        // A kill returns only when the memory of the process is freed, and the others must not run meanwhile.
        for target in self.list_targets() {
            if disruptions.iter().any(|disruption| disruption.ends_process(target)) {
                self.get_process(target).pause();
            }
        }
        disruptions.iter().try_for_each(|&it| self.inject_disruption(it).map(drop))?;
        Ok(start)
    }

    fn list_targets(&self) -> Vec<Target> {
        let compute_targets = (0..self.compute_servers.len()).map(Target::Compute);
        compute_targets.chain((0..self.memory_servers.len()).map(Target::Memory)).collect()
    }

    /// Returns how many of the memory servers at `indexes` are writing a checkpoint.
    pub(crate) fn count_checkpoints(&self, indexes: &[usize]) -> Result<usize> {
        let nodes = indexes.iter().map(|&index| &self.memory_servers[index].process);
        nodes.map(|node| node.is_checkpointing().map(usize::from)).sum()
    }

    /// Returns whether `/ready` of the memory server at `index` answers 200.
    pub(crate) fn is_memory_server_ready(&self, index: usize) -> Result<bool> {
        self.memory_servers[index].process.is_ready()
    }

    /// See [`MemoryLauncher::interrupt_start`]. The memory server at `index` has crashed.
    pub(crate) fn interrupt_start(&self, index: usize, byte_count: u64) -> Result<bool> {
        self.memory_launcher.interrupt_start(&self.memory_servers[index].process.image, byte_count)
    }

    /// Copies the image of the stopped memory server at `index`.
    pub(crate) fn copy_image(&mut self, index: usize) -> Result<()> {
        self.image_copy = Some(self.memory_servers[index].process.copy_image()?);
        Ok(())
    }

    /// Starts the servers from their images, and then makes all of them reachable.
    fn resume_memory_servers(&mut self, indexes: Range<usize>) -> Result<()> {
        let start_node = |index: usize| {
            self.memory_launcher.start_node(index, Some(&self.memory_servers[index].process.image))
        };
        let nodes: Vec<_> = indexes.clone().map(start_node).collect::<Result<_>>()?;
        let servers = &mut self.memory_servers[indexes];
        servers.iter_mut().zip(nodes).try_for_each(|(server, node)| server.replace_node(node))
    }

    /// Stops a drained memory server. The newest one takes its index.
    pub(crate) fn remove_memory_server(&mut self, index: usize) {
        self.memory_servers.swap_remove(index);
    }

    pub(crate) fn add_compute_server(&mut self) -> Result<()> {
        let server = self.start_compute_server()?;
        self.compute_servers.push(server);
        Ok(())
    }

    fn start_compute_server(&mut self) -> Result<ComputeServer> {
        self.assignment.stream += 1;
        self.assignment.memory_servers = self.list_memory_addresses();
        let stream = self.assignment.stream;
        self.recorder.open_stream(stream, self.assignment.clock.get_time());
        let mut command = self.launcher.create_command();
        command.arg(COMPUTE_SUBCOMMAND).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = Process::spawn(command)?;
        let mut input = process.take_input().expect("standard input is piped");
        let output = process.take_output().expect("standard output is piped");
        // The default size is enough for a correct run.
        let _ = rustix::pipe::fcntl_setpipe_size(&output, PIPE_BYTES);
        let recorder = self.recorder.clone();
        let reader = thread::spawn(move || recorder.read_stream(stream, output));
        write_message(&mut input, &self.assignment)?;
        Ok(ComputeServer { stream, process, input: Some(input), reader: Some(reader) })
    }

    /// Returns the streams of the compute servers that no current disruption names.
    pub(crate) fn list_survivors(&self) -> Vec<u32> {
        let is_victim = |index| {
            self.disruptions.iter().any(|disruption| match *disruption {
                Disruption::Kill(target)
                | Disruption::Pause(target)
                | Disruption::Cut(target, _) => target == Target::Compute(index),
                Disruption::CutLink { compute, .. } => compute == index,
                // The pool evicts a zone that has cut itself off, or either side of a cut between two zones.
                Disruption::CutZones { compute, zone_mask } => {
                    compute == index && (zone_mask.count_ones() > 1 || !self.has_isolated_zone())
                }
                Disruption::Stop(_) | Disruption::Crash(_) | Disruption::RestoreImage(_) => false,
            })
        };
        let servers = self.compute_servers.iter().enumerate();
        servers.filter(|(index, _)| !is_victim(*index)).map(|(_, server)| server.stream).collect()
    }

    fn has_isolated_zone(&self) -> bool {
        (self.disruptions.iter()).any(
            |it| matches!(it, Disruption::CutZones { zone_mask, .. } if zone_mask.count_ones() > 1),
        )
    }

    /// Returns the time at which the disruption began.
    pub(crate) fn inject_disruption(&mut self, disruption: Disruption) -> Result<Duration> {
        self.disruptions.push(disruption);
        let clock = self.assignment.clock;
        match disruption {
            Disruption::Kill(target) => {
                if let Target::Memory(index) = target {
                    self.memory_servers[index].proxy.set_upstream(None);
                }
                // The call returns only when the memory of the process is freed.
                let start = clock.get_time();
                self.get_process(target).kill();
                return Ok(start);
            }
            Disruption::Stop(index) => {
                let start = clock.get_time();
                self.stop_memory_servers(self.select_memory_servers(index))?;
                return Ok(start);
            }
            Disruption::Crash(index) => {
                self.memory_servers[index].proxy.set_upstream(None);
                self.get_process(Target::Memory(index)).kill();
            }
            Disruption::RestoreImage(index) => {
                let image = self.image_copy.take().expect("an earlier step has copied the image");
                let node = self.memory_launcher.start_node(index, Some(&image))?;
                self.memory_servers[index].replace_node(node)?;
            }
            Disruption::Pause(target) => self.get_process(target).pause(),
            Disruption::Cut(target, direction) => self.add_cut(&[target], direction)?,
            Disruption::CutLink { compute, memory, direction } => {
                self.add_cut(&[Target::Compute(compute), Target::Memory(memory)], direction)?;
            }
            Disruption::CutZones { compute, zone_mask } => {
                let indexes = (0..self.memory_servers.len())
                    .filter(|it| zone_mask >> (it % self.zone_count) & 1 == 1);
                let ends: Vec<_> =
                    indexes.map(Target::Memory).chain([Target::Compute(compute)]).collect();
                self.add_cut(&ends, None)?;
            }
        }
        Ok(clock.get_time())
    }

    /// Cuts the links between the compute server and the memory servers of `ends`. A missing kind stands for all.
    fn add_cut(&mut self, ends: &[Target], direction: Option<Direction>) -> Result<()> {
        let mut cut = Cut { direction, ..Cut::default() };
        for &end in ends {
            match end {
                Target::Compute(_) => cut.process_id = Some(self.get_process(end).get_id()),
                Target::Memory(index) => cut
                    .proxies
                    .get_or_insert_default()
                    .push(self.memory_servers[index].proxy.get_address()),
            }
        }
        Ok(self.network.add_cut(cut)?)
    }

    /// Heals every cut, resumes every paused process, and replaces every killed or stopped one.
    pub(crate) fn reverse_disruptions(&mut self) -> Result<()> {
        self.network.heal_cuts();
        for disruption in std::mem::take(&mut self.disruptions) {
            match disruption {
                Disruption::Kill(Target::Compute(index)) => {
                    self.compute_servers[index].join_reader()?;
                    self.compute_servers[index] = self.start_compute_server()?;
                }
                Disruption::Kill(Target::Memory(index)) => {
                    self.memory_servers[index]
                        .replace_node(self.memory_launcher.start_node(index, None)?)?;
                }
                Disruption::Stop(index) => {
                    self.resume_memory_servers(self.select_memory_servers(index))?
                }
                Disruption::Crash(index) => self.resume_memory_servers(index..index + 1)?,
                Disruption::Pause(target) => self.get_process(target).resume(),
                Disruption::Cut(..)
                | Disruption::CutLink { .. }
                | Disruption::CutZones { .. }
                | Disruption::RestoreImage(_) => {}
            }
        }
        Ok(())
    }

    fn get_process(&mut self, target: Target) -> &mut Process {
        match target {
            Target::Compute(index) => &mut self.compute_servers[index].process,
            Target::Memory(index) => &mut self.memory_servers[index].process.node,
        }
    }

    /// Fails if a process has ended that no disruption killed or stopped.
    pub(crate) fn check_processes(&mut self) -> Result<()> {
        for target in self.list_targets() {
            if let Some(status) = self.get_process(target).get_exit_status()
                && !self.disruptions.iter().any(|disruption| disruption.ends_process(target))
            {
                bail!("the process of {target:?} ended by itself: {status}");
            }
        }
        Ok(())
    }

    /// Lets each compute server finish its operations and leave the pool.
    pub(crate) fn request_compute_stop(&mut self) {
        self.compute_servers.iter_mut().for_each(|server| server.input = None);
    }

    pub(crate) fn have_compute_servers_ended(&mut self) -> bool {
        self.compute_servers.iter_mut().all(|server| server.process.get_exit_status().is_some())
    }

    /// Kills the compute servers that still run, and waits until every history is recorded.
    pub(crate) fn remove_compute_servers(&mut self) -> Result<()> {
        self.network.heal_cuts();
        let mut result = Ok(());
        for mut server in self.compute_servers.drain(..) {
            if let Some(status) =
                server.process.get_exit_status().filter(|status| !status.success())
            {
                result = Err(anyhow!("a compute server failed: {status}"));
            }
            server.process.kill();
            result = result.and(server.join_reader().context("a history is malformed"));
        }
        result
    }
}
