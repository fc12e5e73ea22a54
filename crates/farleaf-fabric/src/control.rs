//! The control calls of a memory server. They manage access rights and snapshots, and interpret no stored byte.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{FormatLevel, Zone};

/// The random identity of the contents of a memory server. An empty start and a reset change it, and
/// a start from an image keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// The random identity of one start of a memory server, empty or from an image.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StartId(pub u64);

/// One start of a memory server, in the list of those from which its contents descend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// Its identity.
    pub id: StartId,
    /// The log position up to which it has the changes of the previous start. It is 0 without a log.
    pub position: u64,
}

/// The statement that one start of a server has confirmed its redo log up to a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    /// The start.
    pub start: StartId,
    /// The position.
    pub position: u64,
}

/// A configuration number. A new server is at epoch 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(pub u64);

/// The random identity of a lease. It is never 0 and its top bit is clear.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseId(pub u64);

/// The random identity of a snapshot, which is the same on every server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

impl SnapshotId {
    /// The bits above these are a tag for the priority. Earlier releases ignore it, so it needs no format level.
    const RANDOM_BITS: u32 = 48;

    /// Returns an id with the low bits of `random` and the tag of `priority`.
    pub const fn new(random: u64, priority: SnapshotPriority) -> Self {
        Self(random & ((1 << Self::RANDOM_BITS) - 1) | priority.get_tag() << Self::RANDOM_BITS)
    }

    /// Returns the priority of the tag. The ids of earlier releases are random, and nearly always have none.
    pub fn get_priority(self) -> Option<SnapshotPriority> {
        [SnapshotPriority::Brief, SnapshotPriority::Low, SnapshotPriority::Normal]
            .into_iter()
            .find(|priority| priority.get_tag() == self.0 >> Self::RANDOM_BITS)
    }
}

/// Which snapshots give way when they are too many or need too much memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotPriority {
    /// For batches that only read, which need it for less than their timeout. Such snapshots have a limit of their own,
    /// and count for no other. They end as those of `Low` do.
    Brief,
    /// For the clients of a service, which must not keep a dump from running. It leaves room for other snapshots, and
    /// ends first when their memory is exhausted.
    Low,
    /// For dumps and other programs that connect to the pool.
    Normal,
}

impl SnapshotPriority {
    const fn get_tag(self) -> u64 {
        match self {
            Self::Brief => 0xf001,
            Self::Low => 0xf002,
            Self::Normal => 0xf003,
        }
    }
}

/// A server keeps at most this many snapshots with [`SnapshotPriority::Brief`].
pub const MAX_BRIEF_SNAPSHOTS: usize = 32;
/// A server keeps at most this many other snapshots.
pub const MAX_SNAPSHOTS: usize = 32;
/// A snapshot with [`SnapshotPriority::Low`] is refused once a server has this many of those.
pub const MAX_LOW_PRIORITY_SNAPSHOTS: usize = 24;
/// A snapshot ends after this time without [`Call::RenewSnapshot`].
pub const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);

/// A request to change or inspect access rights. Only `Open` needs a connection without a lease;
/// the others work on any authenticated connection and renew its lease, if it has one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Call {
    /// Answers [`Answer::Server`].
    Describe,
    /// Binds the connection to `lease` and assigns it the lowest free scratch slot, zeroed.
    /// Answers [`Answer::Opened`]. It is refused unless `incarnation` and `epoch` equal the
    /// server's, the id is neither in the table nor revoked, and a slot is free.
    ///
    /// A lease ends on `Revoke`, on `RaiseEpoch`, when its connection closes, or after the lease
    /// timeout without a frame. It never returns. Unless it was retained, its slot is then free.
    /// `max_level` is only reported in [`LeaseInfo`].
    Open { incarnation: Incarnation, epoch: Epoch, lease: LeaseId, max_level: FormatLevel },
    /// Ends `lease`, or prevents it from opening in this epoch. When [`Answer::Done`] arrives, no
    /// verb of that lease is running.
    Revoke { lease: LeaseId },
    /// Frees the scratch slot of `lease` if the lease has ended. Answers [`Answer::Done`].
    Release { lease: LeaseId },
    /// Answers [`Answer::Leases`].
    ListLeases,
    /// Moves the epoch forward, if it is lower, and thereby ends every lease. When
    /// [`Answer::Done`] arrives, no verb of an older epoch is running. It is refused if
    /// `incarnation` differs.
    RaiseEpoch { incarnation: Incarnation, epoch: Epoch },
    /// Makes this a new, empty server at epoch 0. It is refused if `incarnation` or `epoch` differs.
    Reset { incarnation: Incarnation, epoch: Epoch },
    /// Sets a flag of the connection's lease. The server is ready while a live lease has the flag.
    /// Answers [`Answer::Done`].
    SetReady,
    /// Makes the connection's lease keep its slot after it has ended, until `Release`. Answers
    /// [`Answer::Done`]. It is refused if the lease has ended, and changes no table version.
    Retain,
    /// Answers [`Answer::LogPositions`].
    ListLogPositions,
    /// Tells a server that has [announced its stop](crate::wire::STOP_BIT) not to wait for the connection's
    /// lease. Answers [`Answer::Done`].
    AcceptStop,
    /// As `SetReady`, and lets the server announce a stop at once while that lease is live. Answers [`Answer::Done`].
    PermitStop,
    /// Preserves the present contents of `ranges`, which are byte offsets of whole pages of the data region. Frames
    /// that write to that region then wait for `ConfirmSnapshot`, for a bounded time. Answers [`Answer::Done`]
    /// without a wait for the redo log. It is refused at the limit for the [priority](SnapshotId::get_priority) of
    /// `snapshot`, which defaults to [`SnapshotPriority::Normal`].
    StartSnapshot { snapshot: SnapshotId, ranges: Vec<Range<u64>> },
    /// Resumes the writes. Answers [`Answer::Done`] if none has reached the ranges of `snapshot` since its start.
    ConfirmSnapshot { snapshot: SnapshotId },
    /// Keeps `snapshot` for [`SNAPSHOT_TIMEOUT`]. Answers [`Answer::Done`] if it can still be read.
    RenewSnapshot { snapshot: SnapshotId },
    /// Ends `snapshot`, if it exists. Answers [`Answer::Done`].
    ReleaseSnapshot { snapshot: SnapshotId },
    /// As `StartSnapshot`, with the default [`SnapshotPriority::Low`]. It needs [`FormatLevel::LEVEL_5`].
    StartLowPrioritySnapshot { snapshot: SnapshotId, ranges: Vec<Range<u64>> },
    /// Answers [`Answer::LeaseChanges`] since a listing on this connection that had `known_version`. The `max_level` of
    /// that listing must be at least [`FormatLevel::LEVEL_5`].
    ListLeaseChanges { known_version: u32 },
}

/// The reply to a [`Call`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Answer {
    /// With the starts that have led to its contents, in order. The last is the running process.
    Server(ServerInfo, Vec<Start>),
    Opened {
        slot: u32,
    },
    Leases(LeaseTable),
    Done,
    Refused(Refusal),
    /// The highest position of each start that requests have reported. A server without a log keeps none.
    LogPositions(Vec<LogPosition>),
    LeaseChanges(LeaseChanges),
}

/// Why a [`Call`] was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Refusal {
    WrongIncarnation,
    WrongEpoch,
    LeaseUnavailable,
    NoFreeSlot,
    UnknownSnapshot,
    SnapshotOutOfMemory,
    SnapshotOutdated,
}

/// The identity, the region sizes and the zone of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerInfo {
    /// The current incarnation.
    pub incarnation: Incarnation,
    /// The current epoch.
    pub epoch: Epoch,
    /// Size of the data region.
    pub capacity_bytes: u64,
    /// Number of scratch slots. Slot `i` starts at `i * scratch_slot_bytes`.
    pub scratch_slot_count: u32,
    /// Size of one scratch slot.
    pub scratch_slot_bytes: u32,
    /// The zone with which the server was started.
    pub zone: Option<Zone>,
}

/// The leases that hold a scratch slot on one server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseTable {
    /// The `lease_table_version` of this snapshot.
    pub version: u32,
    /// The highest format level that the server supports.
    pub max_level: FormatLevel,
    /// The leases, in slot order.
    pub leases: Vec<LeaseInfo>,
}

/// The differences of a [`LeaseTable`] from an earlier listing. Some slots may be named without a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseChanges {
    /// The table, without the rows that have only aged.
    pub table: LeaseTable,
    /// The slots that have lost their lease, in order.
    pub freed_slots: Vec<u32>,
}

impl LeaseChanges {
    /// Returns the whole table, given the `known_leases` of the earlier listing and the time since then.
    pub fn apply_to(self, mut known_leases: Vec<LeaseInfo>, elapsed: Duration) -> LeaseTable {
        let Self { mut table, freed_slots } = self;
        let elapsed_ms = elapsed.as_millis().try_into().unwrap_or(u32::MAX);
        known_leases.retain(|lease| {
            freed_slots.binary_search(&lease.slot).is_err()
                && table.leases.binary_search_by_key(&lease.slot, |it| it.slot).is_err()
        });
        for age_ms in known_leases.iter_mut().filter_map(|lease| lease.ended_for_ms.as_mut()) {
            *age_ms = age_ms.saturating_add(elapsed_ms);
        }
        table.leases.append(&mut known_leases);
        table.leases.sort_by_key(|lease| lease.slot);
        table
    }
}

/// One row of a [`LeaseTable`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseInfo {
    /// The lease.
    pub id: LeaseId,
    /// The epoch in which it opened.
    pub epoch: Epoch,
    /// Its scratch slot.
    pub slot: u32,
    /// Milliseconds since it ended, or `None` while it is live.
    pub ended_for_ms: Option<u32>,
    /// Whether it has called [`Call::Retain`], as every listed lease that has ended has.
    pub is_retained: bool,
    /// While it is live: the highest format level that its program supports.
    pub max_level: FormatLevel,
}
