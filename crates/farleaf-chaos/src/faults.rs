//! The kinds of fault, and their seeded schedule.

mod zones;

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use farleaf_launcher::proxy::Direction;
use fastrand::Rng;
use serde::Serialize;

pub(crate) use self::zones::Topology;

/// A fault mostly outlasts every recovery target, so that its end does not hide a slow recovery.
const LONG_HOLD_MS: std::ops::Range<u64> = 2500..3500;
/// Otherwise it ends near the timeouts for eviction and fencing, where it races with them.
const SHORT_HOLD_MS: std::ops::Range<u64> = 50..1300;
/// A compute server abandons its session within this time, and its lease outlasts it.
const DELAY_MS: std::ops::Range<u64> = 650..900;
/// The second part of a combined fault starts within this time, during the first one's recovery.
const MAX_COMBINED_DELAY_MS: u64 = 600;
/// A crash follows the start of its phase within this time.
const MAX_PHASE_DELAY_MS: u64 = 40;
/// A start is interrupted after it has read this much. It reads its pages, and a log of at least 64 MiB.
const START_READ_BYTES: std::ops::Range<u64> = 1 << 20..80 << 20;

/// What happens to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL a compute server, and start another later
    ComputeKill,
    /// SIGSTOP a compute server
    ComputePause,
    /// Cut a compute server off
    ComputeCut,
    /// Cut a compute server off in one direction
    ComputeCutOneWay,
    /// Hold the requests of a compute server until just before its lease ends
    ComputeDelay,
    /// Cut the link between one compute server and one memory server
    LinkCut,
    /// SIGKILL a memory server, and restart it empty later
    MemoryKill,
    /// SIGKILL a memory server, and restart it empty at once
    MemoryRestart,
    /// SIGTERM a memory server, and restart it from its image later
    MemoryStop,
    /// SIGTERM and restart each memory server in turn, waiting for its /ready
    RollingRestart,
    /// The same, waiting only for its port
    UnreadyRestart,
    /// SIGTERM all memory servers at once, and restart them
    PoolRestart,
    /// A pool restart, after which one memory server is replaced by one with a copy of its image
    OldImage,
    /// SIGKILL some memory servers, at once or within 0.6 s, and restart them from their images
    MemoryCrash,
    /// SIGKILL all memory servers at once, and restart them from their images
    PoolCrash,
    /// SIGKILL some or all memory servers during a checkpoint
    CheckpointCrash,
    /// SIGKILL some or all memory servers, and again while they replay their logs
    ReplayCrash,
    /// SIGKILL a memory server, and some or all others during its re-replication
    ReplicationCrash,
    /// SIGSTOP a memory server
    MemoryPause,
    /// Cut a memory server off
    MemoryCut,
    /// Cut a memory server off in one direction
    MemoryCutOneWay,
    /// A compute fault and a memory fault together
    Combined,
    /// SIGKILL a memory server, and another as soon as redundancy is back
    SuccessiveLosses,
    /// SIGKILL two memory servers at once, restart them empty, recover, and accept the loss later
    DoubleLoss,
    /// Add a new memory server and drain an old one
    AddDrain,
    /// Add and drain, and SIGKILL a compute server meanwhile
    AddDrainKill,
    /// SIGKILL all servers of a zone, and restart its memory servers empty later
    ZoneKill,
    /// SIGKILL all servers of a zone, and restart its memory servers from their images later
    ZoneCrash,
    /// SIGSTOP all servers of a zone
    ZonePause,
    /// Cut a zone off, together with its compute servers
    ZoneCut,
    /// Cut the links between two zones
    ZoneLinkCut,
}

impl FaultKind {
    /// Returns whether the survivors have nothing to wait for but the locks of one compute server.
    pub(crate) fn is_compute_fault(self) -> bool {
        self <= Self::LinkCut
    }

    /// Returns whether it needs a pool with zones.
    pub(crate) fn is_zone_fault(self) -> bool {
        self >= Self::ZoneKill
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("no kind is skipped").get_name())
    }
}

/// The index of a process in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Target {
    Compute(usize),
    Memory(usize),
}

/// One reversible change. A direction of `None` stands for both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disruption {
    Kill(Target),
    Pause(Target),
    Cut(Target, Option<Direction>),
    CutLink {
        compute: usize,
        memory: usize,
        direction: Option<Direction>,
    },
    /// Cuts a compute server off from the zones whose index has its bit in `zone_mask`.
    CutZones {
        compute: usize,
        zone_mask: u64,
    },
    /// `SIGTERM` to the memory server with this index, or to all.
    Stop(Option<usize>),
    /// `SIGKILL` to a memory server whose image stays.
    Crash(usize),
    /// Replaces a memory server, without a gap, by one that starts from the [`Step::CopyImage`].
    RestoreImage(usize),
}

impl Disruption {
    pub(crate) fn ends_process(self, target: Target) -> bool {
        match (self, target) {
            (Self::Stop(stopped), Target::Memory(index)) => stopped.is_none_or(|it| it == index),
            (Self::Crash(crashed), Target::Memory(index)) => crashed == index,
            _ => self == Self::Kill(target),
        }
    }
}

/// What a memory server is doing when it crashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Phase {
    /// None of the others, as far as was observed.
    Load,
    Checkpoint,
    /// It reads its image, and does not listen yet.
    Replay,
    Replication,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Inject(Disruption),
    /// Injects all at the same instant, as far as possible.
    InjectAll(Vec<Disruption>),
    /// Crashes the memory servers at `indexes` together, `delay` after one of them is in `phase`.
    Crash {
        indexes: Vec<usize>,
        phase: Phase,
        delay: Duration,
        /// Whether their last writes to the disk fail.
        fails_writes: bool,
    },
    /// Starts a memory server that has crashed, and kills it once it has read `byte_count` bytes.
    InterruptStart {
        index: usize,
        byte_count: u64,
    },
    /// Copies the image of a stopped memory server.
    CopyImage(usize),
    Sleep(Duration),
    WaitForRedundancy,
    /// Waits until `/ready` of a memory server answers 200.
    WaitForReadiness(usize),
    /// Runs `farleaf recover`.
    Recover {
        accepts_loss: bool,
    },
    /// Reverses the disruptions so far.
    Reverse,
    /// Starts to replace a memory server, which continues during the later steps.
    StartReplacement(usize),
}

/// The steps of one fault. After the last, every disruption is reversed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Fault {
    pub(crate) kind: FaultKind,
    pub(crate) steps: Vec<Step>,
}

/// An endless sequence of faults, in rounds that hold each kind once.
pub(crate) struct Schedule {
    random: Rng,
    kinds: Vec<FaultKind>,
    round: Vec<FaultKind>,
    topology: Topology,
}

impl Schedule {
    pub(crate) fn new(seed: u64, kinds: Vec<FaultKind>, topology: Topology) -> Self {
        Self { random: Rng::with_seed(seed), kinds, round: Vec::new(), topology }
    }

    pub(crate) fn draw_fault(&mut self) -> Fault {
        use Disruption::{Cut, CutLink, Kill, Pause, RestoreImage, Stop};
        use {FaultKind::*, Step::*};

        if self.round.is_empty() {
            self.round = self.kinds.clone();
            self.random.shuffle(&mut self.round);
        }
        let kind = self.round.pop().expect("there is at least one kind");
        let (random, topology) = (&mut self.random, self.topology);
        let Topology { compute_count, memory_count, .. } = topology;
        let compute_index = random.usize(..compute_count);
        let memory_index = random.usize(..memory_count);
        let (compute, memory) = (Target::Compute(compute_index), Target::Memory(memory_index));
        let hold_ms = if random.u8(..4) == 0 { SHORT_HOLD_MS } else { LONG_HOLD_MS };
        let hold = Sleep(Duration::from_millis(random.u64(hold_ms)));
        let delay = Sleep(Duration::from_millis(random.u64(..MAX_COMBINED_DELAY_MS)));
        let one_way = random.choice([Direction::ToServer, Direction::ToClient]);
        let any_way = one_way.filter(|_| random.bool());
        let steps = match kind {
            ComputeKill => vec![Inject(Kill(compute)), hold],
            ComputePause => vec![Inject(Pause(compute)), hold],
            ComputeCut => vec![Inject(Cut(compute, None)), hold],
            ComputeCutOneWay => vec![Inject(Cut(compute, one_way)), hold],
            ComputeDelay => vec![
                Inject(Cut(compute, Some(Direction::ToServer))),
                Sleep(Duration::from_millis(random.u64(DELAY_MS))),
            ],
            LinkCut => {
                let (compute, memory) = (compute_index, memory_index);
                vec![Inject(CutLink { compute, memory, direction: any_way }), hold]
            }
            MemoryKill => vec![Inject(Kill(memory)), hold],
            MemoryRestart => vec![Inject(Kill(memory))],
            MemoryStop => vec![Inject(Stop(Some(memory_index))), hold],
            RollingRestart | UnreadyRestart => {
                let mut indexes: Vec<_> = (0..memory_count).collect();
                random.shuffle(&mut indexes);
                let restart_server = |index| {
                    let wait = (kind == RollingRestart).then_some(WaitForReadiness(index));
                    [Inject(Stop(Some(index))), delay.clone(), Reverse].into_iter().chain(wait)
                };
                indexes.into_iter().flat_map(restart_server).collect()
            }
            PoolRestart => vec![Inject(Stop(None)), hold],
            OldImage => {
                let restore = Inject(RestoreImage(memory_index));
                let copy = CopyImage(memory_index);
                vec![Inject(Stop(None)), copy, Reverse, hold, WaitForRedundancy, restore]
            }
            MemoryCrash | PoolCrash | CheckpointCrash | ReplayCrash | ReplicationCrash => {
                draw_crashes(random, kind, memory_count)
            }
            MemoryPause => vec![Inject(Pause(memory)), hold],
            MemoryCut => vec![Inject(Cut(memory, None)), hold],
            MemoryCutOneWay => vec![Inject(Cut(memory, one_way)), hold],
            Combined => {
                let mut disruptions = [compute, memory]
                    .map(|target| [Kill(target), Pause(target), Cut(target, any_way)])
                    .map(|choices| choices[random.usize(..choices.len())]);
                random.shuffle(&mut disruptions);
                vec![Inject(disruptions[0]), delay, Inject(disruptions[1]), hold]
            }
            SuccessiveLosses | DoubleLoss => {
                let others = topology.list_other_domains(memory_index);
                let other_index = others[random.usize(..others.len())];
                let [first, second] = [memory, Target::Memory(other_index)].map(Kill).map(Inject);
                let [recover, accept] = [false, true].map(|accepts_loss| Recover { accepts_loss });
                match kind {
                    DoubleLoss => vec![first, second, delay, Reverse, recover, hold, accept],
                    _ => vec![first, WaitForRedundancy, second, hold],
                }
            }
            AddDrain => vec![StartReplacement(memory_index)],
            AddDrainKill => vec![StartReplacement(memory_index), delay, Inject(Kill(compute))],
            ZoneKill | ZoneCrash | ZonePause | ZoneCut | ZoneLinkCut => {
                vec![InjectAll(topology.draw_disruptions(random, kind)), hold]
            }
        };
        Fault { kind, steps }
    }
}

/// Returns the steps of a fault in which memory servers crash. At most one of them loses its image.
fn draw_crashes(random: &mut Rng, kind: FaultKind, memory_count: usize) -> Vec<Step> {
    let mut indexes: Vec<_> = (0..memory_count).collect();
    random.shuffle(&mut indexes);
    let mut steps = Vec::new();
    if kind == FaultKind::ReplicationCrash {
        let index = indexes.pop().expect("a pool has members");
        let loses_image = random.bool();
        steps.push(Step::Inject(match loses_image {
            true => Disruption::Kill(Target::Memory(index)),
            false => Disruption::Crash(index),
        }));
    }
    if kind == FaultKind::MemoryCrash || (kind != FaultKind::PoolCrash && random.bool()) {
        indexes.truncate(random.usize(1..=indexes.len()));
    }
    let phase = match kind {
        FaultKind::CheckpointCrash => Phase::Checkpoint,
        FaultKind::ReplicationCrash => Phase::Replication,
        _ => Phase::Load,
    };
    let fails_writes = random.u8(..3) > 0;
    if kind == FaultKind::MemoryCrash && random.bool() {
        let max_delay_ms = MAX_COMBINED_DELAY_MS / indexes.len() as u64;
        steps.extend(indexes.iter().map(|&index| {
            let delay = Duration::from_millis(random.u64(..=max_delay_ms));
            Step::Crash { indexes: vec![index], phase, delay, fails_writes }
        }));
    } else {
        let delay = Duration::from_millis(random.u64(..MAX_PHASE_DELAY_MS));
        steps.push(Step::Crash { indexes: indexes.clone(), phase, delay, fails_writes });
    }
    if kind == FaultKind::ReplayCrash {
        let interrupt_start =
            |index| Step::InterruptStart { index, byte_count: random.u64(START_READ_BYTES) };
        steps.extend(indexes.into_iter().map(interrupt_start));
    }
    steps.push(Step::Sleep(Duration::from_millis(random.u64(SHORT_HOLD_MS))));
    steps
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draw_faults(seed: u64) -> Vec<Fault> {
        let topology = Topology { compute_count: 4, memory_count: 5, zone_count: 3 };
        let mut schedule = Schedule::new(seed, FaultKind::value_variants().to_vec(), topology);
        (0..1000).map(|_| schedule.draw_fault()).collect()
    }

    #[test]
    fn the_seed_determines_the_schedule() {
        assert_eq!(draw_faults(1), draw_faults(1));
        assert_ne!(draw_faults(1), draw_faults(2));
    }

    #[test]
    fn a_second_memory_loss_waits_for_redundancy() {
        use Disruption::*;

        for fault in draw_faults(1).into_iter().filter(|it| it.kind != FaultKind::DoubleLoss) {
            for steps in fault.steps.split(|step| *step == Step::WaitForRedundancy) {
                let losses = steps.iter().filter(|step| match step {
                    Step::Inject(Kill(target) | Pause(target) | Cut(target, _)) => {
                        matches!(target, Target::Memory(_))
                    }
                    Step::Inject(RestoreImage(_)) => true,
                    _ => false,
                });
                assert!(losses.count() <= 1, "{fault:?}");
            }
        }
    }
}
