//! Membership: which memory servers form the pool, and where the replicas of each shard are.
//!
//! A [`Configuration`] holds for one epoch. A worker obtains a [`Lease`] on all of its members from
//! a [`Joiner`], and runs a [`Supervisor`] for as long as it uses that lease. There is no
//! coordinator: the workers detect failures, choose each next configuration by Paxos over words in
//! the members' metadata regions, and copy shards. docs/design/membership.md gives the protocol.

mod acceptor;
mod admin;
mod admission;
mod attempt;
mod avoidance;
mod change;
mod commit_log;
mod configuration;
mod consensus;
mod contact;
mod copy;
mod drain;
mod dump_time;
mod error;
mod eviction;
mod format;
mod heartbeat;
mod identity;
mod installation;
mod joiner;
mod lease;
mod lease_tables;
mod metadata;
mod moves;
mod placement;
mod pool_identity;
mod readiness;
mod recovery;
mod reinstatement;
mod report;
mod restoration;
mod risk;
mod shrinking;
mod slots;
mod slowness;
mod starts;
mod status;
mod successors;
mod supervisor;
mod suspension;
mod suspicion;
mod transfers;
mod unrevoked;
mod upgrade;
mod upkeep;
mod usage;
mod veto;
mod zoning;

pub use self::contact::{get_worker_tag, sleep_randomly};
pub use admin::{
    add_server, advance_epoch, drain_server, force_drain_server, join_with_timeout, replace_server,
    restore_backups, swap_restore_state,
};
pub use avoidance::Avoidance;
pub use commit_log::CommitLog;
pub use configuration::{
    Configuration, LossRecord, Member, Repair, Replica, RestorePhase, RestoreState, Shard,
};
pub use copy::Mirror;
pub use error::{AdminError, ChangeError, FormatError, JoinError, SessionEnd};
pub use format::{format, read_max_level};
pub use heartbeat::wait_for_tick_within;
pub use joiner::{Joiner, observe};
pub use lease::Lease;
pub use metadata::ZERO_WORD;
pub use pool_identity::PoolIdentity;
pub use recovery::{Damage, Recovery, RecoveryError, Survivors};
pub use risk::RecoveryRisk;
pub use slots::{RELEASE_DELAY, SlotUsage};
pub use status::{
    LOAD_REPORT_BYTES, LossEffect, MemberState, MemberStatus, Status, WorkerLoad, ZoneStatus,
    estimate_status, get_status, measure_status,
};
pub use supervisor::Supervisor;
pub use unrevoked::UnrevokedLeases;
pub use upgrade::upgrade_pool;
pub use zoning::apply_zones;
