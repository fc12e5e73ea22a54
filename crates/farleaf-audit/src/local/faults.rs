//! The schedule of faults.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use fastrand::Rng;
use rustix::process::Signal;

use super::Options;
use super::cluster::{COMPUTE_SERVER_COUNT, Cluster, MEMORY_SERVER_COUNT};
use super::crash::{Crash, CrashCounts, Phase};
use super::proxy::{Cut, Direction};
use crate::history::{ComputeFault, Operation};
use crate::workload::Recorder;

/// Long enough for a write that waits more than 2 s, or applies that late, to be observed.
const LONG_FAULT: Duration = Duration::from_millis(3500);
/// Long enough for operations to fail at the timeout of their server.
const BEYOND_TIMEOUT: Duration = Duration::from_millis(5500);
/// Long enough for writes that are on their way, which wait for twice the timeout, to fail too.
const BEYOND_WRITE_TIMEOUT: Duration = Duration::from_millis(10_500);
/// Long enough for a compute server to abandon its session, and shorter than its lease.
const WITHIN_LEASE: Duration = Duration::from_millis(800);
/// Too short to end a session.
const WITHIN_SESSION: Duration = Duration::from_millis(300);
/// The time in which writes are sent to a delayed compute server before the reset of their sender.
const RESET_DELAY: Duration = Duration::from_millis(15);
/// A slow server delays its traffic by up to this in each direction, which stays below the timeouts.
const MAX_DELAY_MS: u64 = 200;
const FAULT_GAP: Duration = Duration::from_millis(400);
/// A dump starts this long before its fault, so that the fault interrupts its scan.
const DUMP_LEAD_TIME: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
enum Action {
    /// `SIGKILL`, and a new, empty process when the fault ends.
    Kill,
    Pause,
    Cut(Option<Direction>),
}

const ACTIONS: [Action; 5] = [
    Action::Kill,
    Action::Pause,
    Action::Cut(None),
    Action::Cut(Some(Direction::Requests)),
    Action::Cut(Some(Direction::Replies)),
];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Compute(usize, Action),
    Memory(usize, Action),
    /// `SIGTERM` to a memory server, and the same command line when the fault ends.
    Stop(usize),
    /// The same command lines start the victims when the fault ends.
    Crash(Crash),
    /// Every memory server stops gracefully, and this one resumes from its image of an earlier stop.
    OldImage(usize),
    SlowCompute(usize, Duration),
    SlowMemory(usize, Duration),
    Link {
        compute: usize,
        memory: usize,
    },
    /// Holds the replies to `holder`, and closes the connections of `sender` to `memory`.
    Reset {
        holder: usize,
        sender: usize,
        memory: usize,
    },
}

/// Returns scenarios in which a write fails while it is on its way to the holder of its leaf.
fn generate_late_write_round(rng: &mut Rng) -> Vec<(Vec<Fault>, Duration)> {
    let (sender, memory) = (rng.usize(..COMPUTE_SERVER_COUNT), rng.usize(..MEMORY_SERVER_COUNT));
    let holder = (sender + rng.usize(1..COMPUTE_SERVER_COUNT)) % COMPUTE_SERVER_COUNT;
    vec![
        (vec![Fault::Compute(sender, Action::Cut(Some(Direction::Requests)))], WITHIN_LEASE),
        (vec![Fault::Reset { holder, sender, memory }], WITHIN_SESSION),
    ]
}

/// Returns scenarios in which memory servers crash, and at most one of them loses its image.
fn generate_crash_round(rng: &mut Rng) -> Vec<(Vec<Fault>, Duration)> {
    let mut indexes: Vec<_> = (0..MEMORY_SERVER_COUNT).collect();
    let crash = |indexes: &[usize], phase| Fault::Crash(Crash::new(indexes, phase));
    let mut scenarios = vec![vec![crash(&indexes, Phase::Load)]];
    for phase in [Phase::Load, Phase::Checkpoint, Phase::Replay, Phase::Replication] {
        rng.shuffle(&mut indexes);
        let is_whole_pool = phase != Phase::Load && rng.bool();
        let count = if is_whole_pool { indexes.len() } else { rng.usize(2..=indexes.len()) };
        let (first, others) = indexes[..count].split_at(1);
        scenarios.push(match phase {
            Phase::Replication if rng.bool() => {
                vec![Fault::Memory(first[0], Action::Kill), crash(others, phase)]
            }
            Phase::Load | Phase::Replication => {
                vec![crash(first, Phase::Load), crash(others, phase)]
            }
            Phase::Checkpoint | Phase::Replay => vec![crash(&indexes[..count], phase)],
        });
    }
    scenarios.into_iter().map(|faults| (faults, Duration::from_millis(rng.u64(..1800)))).collect()
}

/// Returns one round of scenarios: lists of overlapping faults, each with its duration. No scenario
/// destroys more than one memory server.
fn generate_round(rng: &mut Rng) -> Vec<(Vec<Fault>, Duration)> {
    let mut round = Vec::new();
    for action in ACTIONS {
        let (compute, memory) =
            (rng.usize(..COMPUTE_SERVER_COUNT), rng.usize(..MEMORY_SERVER_COUNT));
        let other_action = ACTIONS[rng.usize(..ACTIONS.len())];
        let other_memory = (memory + rng.usize(1..MEMORY_SERVER_COUNT)) % MEMORY_SERVER_COUNT;
        let second_fault = match rng.u32(..4) {
            0 => Fault::Memory(other_memory, ACTIONS[rng.usize(1..ACTIONS.len())]),
            1 => Fault::Link { compute, memory: other_memory },
            _ => Fault::Compute(compute, other_action),
        };
        round.push((vec![Fault::Compute(compute, action)], LONG_FAULT));
        // These end near the timeouts for eviction (0.5 s) and for leases (1 s).
        for faults in [
            vec![Fault::Compute(compute, other_action)],
            vec![Fault::Memory(memory, action)],
            vec![Fault::Memory(memory, action), second_fault],
        ] {
            round.push((faults, Duration::from_millis(rng.u64(..1800))));
        }
    }
    let (compute, memory) = (rng.usize(..COMPUTE_SERVER_COUNT), rng.usize(..MEMORY_SERVER_COUNT));
    round.push((vec![Fault::Link { compute, memory }], BEYOND_TIMEOUT));
    let pauses = [memory, (memory + 1) % MEMORY_SERVER_COUNT];
    round.push((
        pauses.map(|index| Fault::Memory(index, Action::Pause)).into(),
        BEYOND_WRITE_TIMEOUT,
    ));
    round.push((vec![Fault::Memory(memory, Action::Kill)], Duration::ZERO));
    let mut stops: Vec<_> = (0..MEMORY_SERVER_COUNT).map(Fault::Stop).collect();
    for stop_count in [2, MEMORY_SERVER_COUNT] {
        rng.shuffle(&mut stops);
        round.push((stops[..stop_count].to_vec(), Duration::from_millis(rng.u64(..1800))));
    }
    round.push((vec![Fault::OldImage(memory)], Duration::ZERO));
    let delay = Duration::from_millis(rng.u64(1..=MAX_DELAY_MS));
    round.push((vec![Fault::SlowCompute(compute, delay)], LONG_FAULT));
    round.push((vec![Fault::SlowMemory(memory, delay)], LONG_FAULT));
    round.extend(generate_late_write_round(rng));
    round.extend(generate_crash_round(rng));
    rng.shuffle(&mut round);
    round
}

pub struct Injector<'a> {
    pub cluster: &'a mut Cluster,
    pub recorder: &'a Recorder,
    pub compute_faults: Vec<ComputeFault>,
    /// One dump for each scenario that hits one memory server and nothing else.
    pub dumps: Vec<Operation>,
    pub crash_counts: CrashCounts,
}

impl Injector<'_> {
    /// Injects faults for the duration of the workload, and waits for redundancy after each scenario.
    pub fn inject_faults(&mut self, options: &Options) -> Result<()> {
        let (start, mut rng) = (Instant::now(), Rng::with_seed(options.workload.seed));
        let (clock, mut round) = (self.recorder.clock, Vec::new());
        loop {
            thread::sleep(FAULT_GAP);
            self.cluster.wait_until_redundant()?;
            if start.elapsed() >= options.workload.duration {
                return Ok(());
            }
            if round.is_empty() {
                round = if options.late_writes {
                    generate_late_write_round(&mut rng)
                } else if options.crashes {
                    generate_crash_round(&mut rng)
                } else {
                    generate_round(&mut rng)
                };
            }
            let (faults, fault_duration) = round.remove(0);
            let mut dump = None;
            if let [Fault::Memory(..)] = faults[..] {
                dump = Some(self.cluster.start_dump(self.recorder.namespace, clock)?);
                thread::sleep(DUMP_LEAD_TIME);
            }
            let seconds = clock.get_time_ns() as f64 / 1e9;
            eprintln!("{seconds:8.3} s: {faults:?} for {fault_duration:?}");
            for (index, &fault) in faults.iter().enumerate() {
                let awaits_phase = matches!(fault, Fault::Crash(it) if it.phase != Phase::Load);
                if index > 0 && !awaits_phase {
                    thread::sleep(Duration::from_millis(rng.u64(..900)));
                }
                self.begin_fault(fault, &mut Rng::with_seed(rng.get_seed()))?;
            }
            let start_ns = clock.get_time_ns();
            thread::sleep(fault_duration);
            if let [Fault::Compute(server, _)] = faults[..] {
                let interval_ns = start_ns..clock.get_time_ns();
                self.compute_faults.push(ComputeFault { server, interval_ns });
            }
            self.cluster
                .network
                .update_routes(|routes| (routes.cuts, routes.delays) = Default::default());
            for &fault in &faults {
                self.end_fault(fault)?;
            }
            if let Some(dump) = dump {
                self.dumps.extend(dump.join().unwrap()?);
            }
        }
    }

    fn begin_fault(&mut self, fault: Fault, rng: &mut Rng) -> Result<()> {
        let Cluster { network, compute_nodes, memory_nodes, .. } = self.cluster;
        let (compute, memory_index, direction) = match fault {
            Fault::Compute(index, Action::Kill) => {
                // Another program may take the port, so nothing connects to it any more.
                self.recorder.addresses.write().unwrap()[index] = None;
                return compute_nodes[index].send_signal(Signal::KILL);
            }
            Fault::Memory(index, Action::Kill) => {
                network.update_routes(|routes| routes.memory_addresses[index] = None);
                memory_nodes[index].send_signal(Signal::KILL)?;
                return Ok(fs::remove_file(self.cluster.get_image_path(index))?);
            }
            Fault::Crash(crash) => {
                return crash.kill_victims(self.cluster, rng, &mut self.crash_counts);
            }
            Fault::Stop(index) => return memory_nodes[index].send_signal(Signal::TERM),
            Fault::Compute(index, Action::Pause) => {
                return compute_nodes[index].send_signal(Signal::STOP);
            }
            Fault::Memory(index, Action::Pause) => {
                return memory_nodes[index].send_signal(Signal::STOP);
            }
            Fault::OldImage(index) => return self.resume_from_old_image(index),
            Fault::SlowCompute(index, _) => (Some(index), None, None),
            Fault::SlowMemory(index, _) => (None, Some(index), None),
            Fault::Compute(index, Action::Cut(direction)) => (Some(index), None, direction),
            Fault::Memory(index, Action::Cut(direction)) => (None, Some(index), direction),
            Fault::Link { compute, memory } => (Some(compute), Some(memory), None),
            Fault::Reset { holder, .. } => (Some(holder), None, Some(Direction::Replies)),
        };
        let compute_pid = compute.map(|index| compute_nodes[index].get_pid());
        let cut = Cut { compute_pid, memory_index, direction };
        network.update_routes(|routes| match fault {
            Fault::SlowCompute(_, delay) | Fault::SlowMemory(_, delay) => {
                routes.delays.push((cut, delay))
            }
            _ => routes.cuts.push(cut),
        });
        if let Fault::Reset { sender, memory, .. } = fault {
            thread::sleep(RESET_DELAY);
            network.reset_connections(compute_nodes[sender].get_pid(), memory);
        }
        Ok(())
    }

    /// A server that restarts alone is evicted, and its image is then not used at all.
    fn resume_from_old_image(&mut self, index: usize) -> Result<()> {
        let path = self.cluster.get_image_path(index);
        let copy_path = path.with_extension("copy");
        self.cluster.restart_pool(|| fs::copy(&path, &copy_path).map(drop))?;
        self.cluster.wait_until_redundant()?;
        thread::sleep(FAULT_GAP);
        self.cluster.restart_pool(|| {
            // As after the rollback of its volume, the server itself cannot tell.
            fs::remove_dir_all(path.with_file_name("resumed"))?;
            fs::rename(&copy_path, &path)
        })
    }

    fn end_fault(&mut self, fault: Fault) -> Result<()> {
        let cluster = &mut *self.cluster;
        match fault {
            Fault::Compute(index, Action::Kill) => {
                cluster.compute_nodes[index] = cluster.start_compute_server(index)?;
                let address = cluster.compute_addresses[index].clone();
                self.recorder.addresses.write().unwrap()[index] = Some(address);
            }
            Fault::Memory(index, Action::Kill) => {
                cluster.memory_nodes[index].wait_for_kill()?;
                cluster.memory_nodes[index] = cluster.start_memory_server(index)?;
            }
            Fault::Crash(crash) => {
                for index in crash.list_victims() {
                    cluster.memory_nodes[index] = cluster.start_memory_server(index)?;
                }
            }
            Fault::Stop(index) => {
                cluster.memory_nodes[index].wait_for_exit()?;
                cluster.memory_nodes[index] = cluster.start_memory_server(index)?;
            }
            Fault::Compute(index, Action::Pause) => {
                cluster.compute_nodes[index].send_signal(Signal::CONT)?;
            }
            Fault::Memory(index, Action::Pause) => {
                cluster.memory_nodes[index].send_signal(Signal::CONT)?;
            }
            _ => {}
        }
        Ok(())
    }
}
