//! A read-only summary of a pool.

mod load;
mod losses;

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::Fabric;
use farleaf_layout::{GROUP_NODES, NODE_BYTES};
use futures::future::{join, try_join, try_join_all};
use serde::{Deserialize, Serialize};

pub use self::load::{LOAD_REPORT_BYTES, WorkerLoad};
use self::losses::Redundancy;
pub use self::losses::{LossEffect, ZoneStatus};
use super::attempt::{Attempt, Mode};
use super::change::Change;
use super::configuration::Purpose;
use super::contact::{count_live_leases, list_leases, sleep_randomly};
use super::error::JoinError;
use super::heartbeat::{SESSION_END_TIME, TICK, get_silence_timeout};
use super::joiner::Joiner;
use super::lease::PartialLease;
use super::placement::Load;
use super::report::{Report, Reporter, Vote};
use super::usage::count_used_nodes;

/// The number of times that [`get_status`] starts again because the epoch changed.
const MAX_RESTARTS: u32 = 16;
/// No eviction and no change holds the writes for this long.
const MAX_WRITE_PAUSE: Duration = Duration::from_secs(3);

/// Whether a member answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MemberState {
    /// It answers in the current epoch.
    Up,
    /// It answers much later than the other members.
    Slow,
    /// It answers, and its replicas are being moved away.
    Draining,
    /// It answers, and has not reached the current epoch.
    Joining,
    /// It does not answer.
    Unreachable,
    /// Another incarnation answers at its address.
    Restarted,
}

/// One member in a [`Status`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// The address in the configuration.
    pub address: String,
    /// The zone in the configuration.
    pub zone: Option<String>,
    /// The zone with which the server runs, or else [`MemberStatus::zone`] if it does not answer.
    pub reported_zone: Option<String>,
    /// What its loss would cause now.
    pub if_lost: LossEffect,
    /// Whether it answers.
    pub state: MemberState,
    /// Node space, including the room reserved for the replicas of a lost server.
    pub capacity_bytes: u64,
    /// Size of the allocated nodes in its replicas.
    pub used_bytes: u64,
    /// Number of shards whose primary it holds.
    pub primary_shards: u64,
    /// Number of shards whose backup it holds.
    pub backup_shards: u64,
    /// The latency of a read from this process. Only [`measure_status`] sets it.
    pub read_latency_us: Option<u64>,
    /// The same for a write, which also waits for a sync of the disk.
    pub write_latency_us: Option<u64>,
}

/// The state of a pool. Byte counts are raw: they count both copies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The number of the configuration.
    pub epoch: u64,
    /// The format level.
    pub format_level: u32,
    /// Whether `farleaf upgrade` of this program would raise the format level.
    pub can_upgrade: bool,
    /// The member or the leases that do not support the next level, which this program does.
    pub upgrade_obstacle: Option<String>,
    /// The members.
    pub memory_servers: Vec<MemberStatus>,
    /// The recorded and the reported zones of the members, and those of the evicted servers, by name. It is empty in a pool without zones.
    pub zones: Vec<ZoneStatus>,
    /// Shards whose two copies are still in one zone, after a change of the zones.
    pub single_zone_shards: u64,
    /// Addresses at which a server is admitted again when it answers.
    pub evicted_servers: Vec<String>,
    /// The member whose state is [`MemberState::Slow`], if any.
    pub slow_servers: Vec<String>,
    /// Live leases, without the one that read this status.
    pub live_leases: u64,
    /// The load of the workers that have run for a second. Only [`measure_status`] sets it.
    pub workers: Vec<WorkerLoad>,
    /// Number of shards.
    pub shards: u64,
    /// Size of one copy of a shard.
    pub shard_bytes: u64,
    /// Shards with fewer than two complete and reachable replicas. A member whose removal has been
    /// accepted does not count.
    pub degraded_shards: u64,
    /// Shards without a complete copy on a member that answers.
    pub lost_shards: u64,
    /// Key ranges that answer with an error until `farleaf recover --accept-loss` runs.
    pub lost_ranges: u64,
    /// Whether the pool serves nothing until a member returns or `farleaf recover` runs.
    pub is_stopped: bool,
    /// Whether workers keep their sessions, and so reach every member, while this process misses too many to judge
    /// the pool. The counts of shards and the effects of losses are then unknown. Only [`measure_status`] sets it.
    #[serde(default)]
    pub has_partial_view: bool,
    /// Whether workers have waited for one eviction or one change for 3 s, and start no write meanwhile. Only
    /// [`measure_status`] sets it.
    pub are_writes_stalled: bool,
    /// Whether the pool serves nothing until a restore from a dump has finished.
    pub is_restoring: bool,
    /// Degraded shards for which no member has room. They take no writes until one is added.
    pub shards_without_backup: u64,
    /// Shards whose new backup is incomplete.
    pub copying_shards: u64,
    /// Shards whose new backup, since the last planned change, is complete.
    pub copied_shards: u64,
    /// Shards of which a replica is being moved.
    pub moving_shards: u64,
    /// Whether a drain, a rebalancing or another configuration change is unfinished.
    pub is_reconfiguring: bool,
    /// Whether the members have room to re-replicate any one zone, or any one member in a pool without zones.
    pub has_reserve: bool,
    /// Size of the allocated nodes.
    pub used_bytes: u64,
    /// Size of all shards, which is the limit of `used_bytes`.
    pub capacity_bytes: u64,
}

impl Status {
    /// Returns whether the pool serves reads and writes of every key. That is not so while a shard has no
    /// backup, or a member is missing whose shards have no room on the others.
    pub fn is_healthy(&self) -> bool {
        let blocks_writes = |member: &MemberStatus| {
            matches!(member.state, MemberState::Unreachable | MemberState::Restarted)
                && member.if_lost != LossEffect::Tolerated
        };
        !self.is_stopped
            && !self.has_partial_view
            && !self.are_writes_stalled
            && !self.is_restoring
            && self.lost_ranges == 0
            && self.shards_without_backup == 0
            && !self.memory_servers.iter().any(blocks_writes)
    }
}

/// Returns the status of the pool that `addresses` lead to. It works while members are
/// unreachable, and changes nothing.
pub async fn get_status(fabric: &Rc<Fabric>, addresses: &[String]) -> Result<Status, JoinError> {
    estimate_status(fabric, addresses, usize::MAX).await
}

/// As [`get_status`], and also measures the latency of each member and reads the load of each worker. While writes
/// wait for the next epoch, it waits for that too, for up to 3 s. It reports a stop only once the sessions have ended.
pub async fn measure_status(
    fabric: &Rc<Fabric>,
    addresses: &[String],
) -> Result<Status, JoinError> {
    let mut status = measure_confirmed_status(fabric, addresses).await?;
    let (epoch, deadline) = (status.epoch, fabric.get_time() + MAX_WRITE_PAUSE);
    while status.are_writes_stalled && status.epoch == epoch && fabric.get_time() < deadline {
        fabric.sleep(MAX_WRITE_PAUSE / 6).await;
        status = measure_confirmed_status(fabric, addresses).await?;
    }
    status.are_writes_stalled &= status.epoch == epoch;
    Ok(status)
}

/// Measures again while the pool seems stopped and has sessions. Those that outlast [`SESSION_END_TIME`] prove that the
/// missing members run, and are only too slow for this process or cut off from it.
async fn measure_confirmed_status(
    fabric: &Rc<Fabric>,
    addresses: &[String],
) -> Result<Status, JoinError> {
    let scope = Scope { max_table_count: usize::MAX, has_load: true };
    let mut status = read_status_with_restarts(fabric, addresses, scope).await?;
    let (deadline, mut is_confirmed) = (fabric.get_time() + SESSION_END_TIME, false);
    while status.has_partial_view && !is_confirmed {
        fabric.sleep(TICK).await;
        is_confirmed = fabric.get_time() >= deadline;
        status = read_status_with_restarts(fabric, addresses, scope).await?;
    }
    if status.has_partial_view {
        (status.is_stopped, status.lost_shards) = (false, 0);
    }
    Ok(status)
}

/// As [`get_status`], and reads only about `max_table_count` allocation tables. In a pool with more,
/// each `used_bytes` is extrapolated from an evenly spread sample.
pub async fn estimate_status(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    max_table_count: usize,
) -> Result<Status, JoinError> {
    read_status_with_restarts(fabric, addresses, Scope { max_table_count, has_load: false }).await
}

#[derive(Clone, Copy)]
struct Scope {
    max_table_count: usize,
    has_load: bool,
}

async fn read_status_with_restarts(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    scope: Scope,
) -> Result<Status, JoinError> {
    let joiner = Joiner::new(fabric.clone(), addresses.to_vec());
    for _ in 0..MAX_RESTARTS {
        match read_status_once(&joiner, scope).await {
            Err(error) if joiner.is_retryable(&error) => {
                // If no server answers, a new command would fail, and each further attempt would wait for a timeout.
                if error.is_silence() {
                    let contacts = joiner.survey_servers().await?;
                    contacts.iter().for_each(|contact| contact.link.close());
                }
                sleep_randomly(fabric, TICK).await;
            }
            result => return result,
        }
    }
    read_status_once(&joiner, scope).await
}

async fn read_status_once(joiner: &Joiner, scope: Scope) -> Result<Status, JoinError> {
    let attempt = Attempt::new(joiner, joiner.discover_pool().await?, Mode::Observer);
    let (lease, errors) = attempt.open_reachable().await?;
    if lease.list_links().next().is_none() {
        return Err(errors[0].clone().expect("a missing member has an error"));
    }
    let fabric = &lease.fabric;
    let mut status = lease.run_with_heartbeats(read_status(&lease, &errors, scope)).await;
    if let (Ok(Ok(status)), true) = (&mut status, scope.has_load) {
        let pause = fabric.run_with_timeout(get_silence_timeout(fabric), check_write_pause(&lease));
        let ((), is_paused) = join(load::add_load(&lease, status), pause).await;
        status.are_writes_stalled = !status.is_stopped && is_paused == Some(Ok(true));
    }
    lease.release().await;
    status?
}

/// Returns whether workers run, and start no write until the next epoch.
async fn check_write_pause(lease: &PartialLease) -> Result<bool, JoinError> {
    let (mut workers, is_changing) =
        try_join(lease.read_voters(), lease.has_accepted_change()).await?;
    workers.retain(|it| !it.has_posted(Report::Abstention));
    let is_voting = |it: &Reporter| matches!(it.vote, Vote::Eviction(_));
    let awaits_eviction = workers.iter().any(is_voting)
        && workers.iter().all(|it| is_voting(it) || !it.lease.is_retained);
    Ok(awaits_eviction || !workers.is_empty() && (is_changing || lease.configuration.has_moves()))
}

async fn read_status(
    lease: &PartialLease,
    errors: &[Option<JoinError>],
    Scope { max_table_count, has_load }: Scope,
) -> Result<Status, JoinError> {
    let configuration = &lease.configuration;
    let (shards, transfers) = (&configuration.shards, &configuration.transfers);
    let (_, link) = lease.list_links().next().expect("the caller checked for an open link");
    let shard_tables = configuration.geometry.get_shard_nodes() / GROUP_NODES;
    let stride = (shards.len() * shard_tables as usize).div_ceil(max_table_count).max(1);
    let slow_member = lease.find_slow_member().await?;
    let (table, progress, accepted_changes, reported_zones, used_counts) = futures::try_join!(
        list_leases(link),
        lease.read_progress(transfers),
        lease.read_accepted_changes(),
        lease.read_reported_zones(),
        try_join_all((0..shards.len()).map(|shard| count_used_nodes(lease, shard, stride))),
    )?;

    let is_missing = |member: u16| {
        let is_removed = |change: &Change| change.removes_member(member.into());
        errors[usize::from(member)].is_some() || accepted_changes.iter().any(is_removed)
    };
    let is_lost = |member: usize| {
        errors[member].as_ref().is_some_and(|error| *error != JoinError::Reconfiguring)
    };
    let mut is_degraded: Vec<_> = (shards.iter())
        .map(|s| !s.has_backup() || is_missing(s.primary.member) || is_missing(s.backup.member))
        .collect();
    let sources = configuration.find_sources(&progress, is_lost);
    let lost_shards = sources.iter().filter(|source| source.is_none()).count() as u64;
    let (mut copying_shards, mut copied_shards, mut moving_shards) = (0, 0, 0);
    for (transfer, progress) in transfers.iter().zip(&progress) {
        match transfer.purpose {
            Purpose::Replicate if progress.is_complete => copied_shards += 1,
            Purpose::Replicate => {
                copying_shards += 1;
                is_degraded[transfer.shard] = true;
            }
            Purpose::Clear | Purpose::Reset => {}
            _ => moving_shards += 1,
        }
    }

    let lost_members: Vec<_> = (0..errors.len()).filter(|&member| is_lost(member)).collect();
    let lost_errors = lost_members.iter().filter_map(|&member| errors[member].clone());
    let can_evict = match JoinError::find_weakest_evidence(lost_errors) {
        Some(error) => {
            configuration.permits_eviction(&lost_members)
                && !lease.check_unverified_images(&error).await?
        }
        None => true,
    };

    let has_session = table.leases.iter().any(|it| it.is_retained && it.ended_for_ms.is_none());
    let has_next_level = configuration.level < lease.fabric.get_max_level();
    let upgrade_obstacle = match has_next_level {
        true => lease.find_upgrade_obstacle().await?.map(|obstacle| obstacle.to_string()),
        false => None,
    };

    let load = Load::new(configuration);
    let redundancy =
        Redundancy { configuration, load: &load, progress: &progress, lost_members: &lost_members };
    let shard_bytes = u64::from(configuration.geometry.get_shard_nodes()) * NODE_BYTES as u64;
    let describe_member = |index: usize| {
        let member = &configuration.members[index];
        let replicas = shards.iter().zip(&used_counts).filter(|(s, _)| s.get_role(index).is_some());
        MemberStatus {
            address: member.address.clone(),
            zone: member.zone.map(String::from),
            reported_zone: reported_zones[index].map(String::from),
            if_lost: redundancy.predict_loss(&[index]),
            state: match errors[index] {
                None if member.is_draining => MemberState::Draining,
                None if slow_member == Some(index) => MemberState::Slow,
                None => MemberState::Up,
                Some(JoinError::Reconfiguring) => MemberState::Joining,
                Some(JoinError::Restarted { .. }) => MemberState::Restarted,
                Some(_) => MemberState::Unreachable,
            },
            capacity_bytes: u64::from(member.extent_count) * shard_bytes,
            used_bytes: replicas.map(|(_, count)| count * NODE_BYTES as u64).sum(),
            primary_shards: load.get_primary_count(index),
            backup_shards: load.get_replica_count(index) - load.get_primary_count(index),
            read_latency_us: None,
            write_latency_us: None,
        }
    };
    Ok(Status {
        epoch: configuration.epoch.0,
        format_level: configuration.level.0,
        can_upgrade: has_next_level && upgrade_obstacle.is_none() && lost_members.is_empty(),
        upgrade_obstacle,
        memory_servers: (0..configuration.members.len()).map(describe_member).collect(),
        zones: redundancy.describe_zones(&reported_zones),
        single_zone_shards: configuration.count_single_zone_shards() as u64,
        evicted_servers: configuration.list_evicted_addresses().cloned().collect(),
        slow_servers: Vec::from_iter(
            slow_member.map(|member| configuration.members[member].address.clone()),
        ),
        live_leases: count_live_leases(&table).saturating_sub(1) as u64,
        workers: Vec::new(),
        shards: shards.len() as u64,
        shard_bytes,
        degraded_shards: is_degraded.iter().filter(|&&is_degraded| is_degraded).count() as u64,
        lost_shards,
        lost_ranges: configuration.loss_record.map_or(0, |record| record.range_count),
        is_stopped: lost_shards > 0 || !can_evict || configuration.is_recovering(),
        has_partial_view: has_load && has_session && (lost_shards > 0 || !can_evict),
        are_writes_stalled: false,
        is_restoring: configuration.restore.phase.get_owner().is_some(),
        shards_without_backup: shards.iter().filter(|shard| !shard.has_backup()).count() as u64,
        copying_shards,
        copied_shards,
        moving_shards,
        is_reconfiguring: !accepted_changes.is_empty() || configuration.has_unfinished_plan(),
        has_reserve: load.has_reserve(),
        used_bytes: 2
            * (used_counts.iter().sum::<u64>() * NODE_BYTES as u64)
                .min(shards.len() as u64 * shard_bytes),
        capacity_bytes: 2 * shards.len() as u64 * shard_bytes,
    })
}
