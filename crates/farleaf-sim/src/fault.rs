//! The faults of a random run, and how each is injected and healed.

use farleaf_membership::{
    add_server, apply_zones, force_drain_server, replace_server, upgrade_pool,
};
use fastrand::Rng;

use crate::cluster::Cluster;
use crate::network::{Crash, Cut, Direction, HostId, Image, Network, ServerId};
use crate::workload::choose;

const CRASHES: [Crash; 3] = [Crash::Immediate, Crash::Process, Crash::Machine];
const DIRECTIONS: [Option<Direction>; 3] =
    [None, Some(Direction::Requests), Some(Direction::Replies)];
const CLOCK_SPEEDS_PERCENT: [u64; 6] = [5, 30, 80, 150, 400, 2000];

/// Which part of the system a fault can remove.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FaultClass {
    /// Workers only. Any number may overlap.
    Compute,
    /// It can lose or evict a memory server. The pool tolerates one at a time.
    Memory,
    /// A planned change of the members.
    Membership,
    /// Memory servers stop or crash, and resume from their disks. Any number may overlap.
    Restart,
    /// It can lose or evict the servers of one zone, with its workers.
    Zone,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault {
    KillWorker(HostId, Crash),
    CloseWorker(HostId),
    PauseWorker(HostId),
    ResetConnections(HostId, ServerId),
    SkewWorkerClock(HostId, u64),
    SkewServerClock(ServerId, u64),
    Cut(Cut),
    /// The process exits, and restarts empty when healed.
    KillServer(ServerId),
    /// The same, with no connection reset before the restart.
    LoseMachine(ServerId),
    /// The process restarts from its image, and from a copy of that image when healed.
    RestoreOldImage(ServerId),
    /// The process saves its image and exits, and resumes when healed.
    StopServer(ServerId),
    /// The same for every member at once.
    StopAllServers,
    /// The members whose index has its bit in the mask lose power, and resume when healed.
    CrashServers(u64),
    /// The disks of those members stall. When healed, they lose power and resume at once.
    StallAndCrashServers(u64),
    /// The server runs, and none of its syncs completes.
    StallDisk(ServerId),
    PauseServer(ServerId),
    /// The worker and the server reach only each other.
    IsolatePair(HostId, ServerId),
    /// The links between a zone and another one, or all others, fail.
    CutZones(usize, Option<usize>),
    ApplyZones,
    /// Raises the format level.
    Upgrade,
    AddServer,
    DrainServer(ServerId),
    ReplaceServer(ServerId),
}

/// What healing a fault must undo.
#[derive(Default)]
pub(crate) struct Injection {
    cuts: Vec<Cut>,
    /// The servers that have stopped, with what they have saved.
    images: Vec<(ServerId, Option<Image>)>,
    /// The servers that lose power when the fault heals, unless they are down.
    stalled_servers: Vec<ServerId>,
    /// A host that exits by itself: a membership command or a closing worker.
    pub(crate) exiting_host: Option<HostId>,
}

impl Fault {
    /// Draws a fault of `class`. The cluster must have a worker.
    pub(crate) fn generate(class: FaultClass, cluster: &Cluster, random: &mut Rng) -> Self {
        let worker = choose(random, &cluster.get_workers());
        let server = choose(random, &cluster.get_servers());
        let (crash, direction) = (choose(random, &CRASHES), choose(random, &DIRECTIONS));
        let speed_percent = choose(random, &CLOCK_SPEEDS_PERCENT);
        let has_disks = cluster.network.options.disk.is_some();
        let faults: &[Self] = match class {
            FaultClass::Restart if has_disks && random.u8(..4) > 0 => {
                let masks = [u64::MAX, random.u64(..), 1 << random.u8(..3)];
                let mask = choose(random, &masks);
                &[Self::CrashServers(mask), Self::StallAndCrashServers(mask)]
            }
            FaultClass::Memory if has_disks && random.u8(..6) == 0 => &[Self::StallDisk(server)],
            FaultClass::Compute => &[
                Self::KillWorker(worker, crash),
                Self::KillWorker(worker, crash),
                Self::KillWorker(worker, crash),
                Self::CloseWorker(worker),
                Self::PauseWorker(worker),
                Self::ResetConnections(worker, server),
                Self::Cut(Cut { host: Some(worker), server: None, direction }),
            ],
            FaultClass::Memory => &[
                Self::KillServer(server),
                Self::KillServer(server),
                Self::LoseMachine(server),
                Self::RestoreOldImage(server),
                Self::PauseServer(server),
                Self::IsolatePair(worker, server),
                Self::Cut(Cut { host: None, server: Some(server), direction }),
                Self::Cut(Cut { host: Some(worker), server: Some(server), direction }),
                Self::SkewWorkerClock(worker, speed_percent),
                Self::SkewServerClock(server, speed_percent),
            ],
            FaultClass::Restart => {
                &[Self::StopServer(server), Self::StopServer(server), Self::StopAllServers]
            }
            FaultClass::Membership => {
                &[Self::AddServer, Self::DrainServer(server), Self::ReplaceServer(server)]
            }
            FaultClass::Zone => unreachable!("a zone fault has several parts"),
        };
        choose(random, faults)
    }

    /// Draws the parts of a fault of `zone`, in the order of their injection. Its servers lose their data only
    /// if `may_lose_data`.
    pub(crate) fn generate_for_zone(
        zone: usize,
        may_lose_data: bool,
        cluster: &Cluster,
        random: &mut Rng,
    ) -> Vec<Self> {
        let zone_count = cluster.network.options.zone_count;
        let other_zone = (zone + random.usize(1..zone_count)) % zone_count;
        let (crash, has_disks) = (choose_crash(random), cluster.network.options.disk.is_some());
        let create_server_fault = |kind, server| match kind {
            0 if may_lose_data => Self::KillServer(server),
            1 if may_lose_data => Self::LoseMachine(server),
            2 if has_disks => {
                let index = cluster.get_servers().iter().position(|&it| it == server);
                Self::CrashServers(1 << index.expect("it belongs in the pool"))
            }
            3 => Self::PauseServer(server),
            _ => Self::StopServer(server),
        };
        let kind = match random.u8(..8) {
            0 | 1 => return vec![Self::CutZones(zone, None)],
            2 => return vec![Self::CutZones(zone, Some(other_zone))],
            3 => None,
            _ => Some(random.u8(..4)),
        };
        let servers = cluster.list_zone_servers(zone).into_iter();
        let mut faults: Vec<_> = servers
            .map(|it| create_server_fault(kind.unwrap_or_else(|| random.u8(..5)), it))
            .collect();
        faults.extend(cluster.list_zone_workers(zone).into_iter().map(|worker| match kind {
            Some(3) => Self::PauseWorker(worker),
            _ => Self::KillWorker(worker, crash),
        }));
        random.shuffle(&mut faults);
        faults
    }

    /// Returns whether this fault ends the lease of its victim however soon it is healed.
    pub(crate) fn is_instantaneous(self) -> bool {
        matches!(self, Self::KillWorker(..) | Self::ResetConnections(..))
    }

    /// Returns the worker whose lease this fault ends if it lasts long enough.
    pub(crate) fn get_victim(self) -> Option<HostId> {
        match self {
            Self::KillWorker(worker, _)
            | Self::PauseWorker(worker)
            | Self::ResetConnections(worker, _)
            | Self::Cut(Cut { host: Some(worker), server: None, .. }) => Some(worker),
            _ => None,
        }
    }

    pub(crate) fn inject(self, cluster: &mut Cluster) -> Injection {
        tracing::info!(time = cluster.network.get_time().0, "injecting {self:?}");
        let mut injection = Injection::default();
        let (workers, servers) = (cluster.get_workers(), cluster.get_servers());
        let addresses = cluster.engine_options.memory_servers.clone();
        let network = &mut cluster.network;
        match self {
            Self::KillWorker(worker, crash) => cluster.kill_host(worker, crash),
            Self::CloseWorker(worker) => {
                cluster.close_worker(worker);
                injection.exiting_host = Some(worker);
            }
            Self::PauseWorker(worker) => network.set_host_paused(worker, true),
            Self::ResetConnections(worker, server) => network.reset_connections(worker, server),
            Self::SkewWorkerClock(worker, speed) => network.set_host_clock_speed(worker, speed),
            Self::SkewServerClock(server, speed) => network.set_server_clock_speed(server, speed),
            Self::Cut(cut) => injection.cuts.push(cut),
            Self::KillServer(server) => network.kill_server(server),
            Self::LoseMachine(server) => {
                injection.cuts.push(Cut { server: Some(server), ..Cut::default() });
                network.kill_server(server);
            }
            Self::RestoreOldImage(server) => {
                let image = network.stop_server(server);
                network.resume_server(server, image.as_ref());
                injection.images.push((server, image));
            }
            Self::StopServer(_) | Self::StopAllServers => {
                for server in servers {
                    let is_chosen = !matches!(self, Self::StopServer(it) if it != server);
                    if is_chosen && network.get_memory(server).is_some() {
                        injection.images.push((server, network.stop_server(server)));
                    }
                }
            }
            Self::CrashServers(mask) => {
                for server in select_running_servers(network, servers, mask) {
                    injection.images.push((server, network.crash_server(server)));
                }
            }
            Self::StallAndCrashServers(mask) => {
                injection.stalled_servers = select_running_servers(network, servers, mask);
                injection.stalled_servers.iter().for_each(|&it| network.set_disk_stalled(it, true));
            }
            Self::StallDisk(server) => network.set_disk_stalled(server, true),
            Self::PauseServer(server) => network.set_server_paused(server, true),
            Self::IsolatePair(worker, server) => {
                injection.cuts = Cut::isolate_pair(worker, server, &workers, &servers);
            }
            Self::CutZones(zone, other_zone) => {
                injection.cuts = cluster.list_zone_cuts(zone, other_zone)
            }
            Self::ApplyZones => {
                let (host, _) =
                    network.spawn_task(async move |fabric| apply_zones(&fabric, &addresses).await);
                injection.exiting_host = Some(host);
            }
            Self::Upgrade => {
                let (host, _) =
                    network.spawn_task(async move |fabric| upgrade_pool(&fabric, &addresses).await);
                injection.exiting_host = Some(host);
            }
            // A command may be refused or interrupted, which the checks of the pool tolerate.
            Self::AddServer | Self::DrainServer(_) | Self::ReplaceServer(_) => {
                let new_address = network.add_server().get_address();
                let (host, _) = network.spawn_task(async move |fabric| match self {
                    Self::DrainServer(old) => {
                        force_drain_server(&fabric, &addresses, &old.get_address()).await
                    }
                    Self::ReplaceServer(old) => {
                        replace_server(&fabric, &addresses, &old.get_address(), &new_address).await
                    }
                    _ => add_server(&fabric, &addresses, &new_address).await,
                });
                injection.exiting_host = Some(host);
            }
        }
        injection.cuts.iter().for_each(|&cut| cluster.network.add_cut(cut));
        injection
    }

    pub(crate) fn heal(self, injection: &Injection, cluster: &mut Cluster) {
        tracing::info!(time = cluster.network.get_time().0, "healing {self:?}");
        let network = &mut cluster.network;
        injection.cuts.iter().for_each(|&cut| network.heal_cut(cut));
        for server in select_running_servers(network, injection.stalled_servers.clone(), u64::MAX) {
            let image = network.crash_server(server);
            network.resume_server(server, image.as_ref());
        }
        for (server, image) in &injection.images {
            network.resume_server(*server, image.as_ref());
        }
        match self {
            Self::KillWorker(..) | Self::CloseWorker(_) => _ = cluster.start_worker(),
            Self::PauseWorker(worker) => network.set_host_paused(worker, false),
            Self::SkewWorkerClock(worker, _) => network.set_host_clock_speed(worker, 100),
            Self::SkewServerClock(server, _) => network.set_server_clock_speed(server, 100),
            Self::KillServer(server) | Self::LoseMachine(server) => network.restart_server(server),
            Self::StallDisk(server) => network.set_disk_stalled(server, false),
            Self::PauseServer(server) => network.set_server_paused(server, false),
            _ => {}
        }
    }
}

/// Returns those of `servers` that run, and whose index has its bit in `mask`.
fn select_running_servers(network: &Network, servers: Vec<ServerId>, mask: u64) -> Vec<ServerId> {
    let chosen = servers.into_iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
    chosen
        .map(|(_, server)| server)
        .filter(|&server| network.get_memory(server).is_some())
        .collect()
}

pub(crate) fn choose_crash(random: &mut Rng) -> Crash {
    choose(random, &CRASHES)
}
