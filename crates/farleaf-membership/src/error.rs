//! The errors of membership operations.

use std::time::Duration;

use farleaf_fabric::{Epoch, FormatLevel, Link, LinkError, Zone};

use super::configuration::{MAX_ADDRESS_BYTES, MAX_MEMBERS, MAX_SCRATCH_SLOTS, MIN_MEMBERS};

const SILENCE_REASON: &str = "no reply";

/// Why a worker has no lease on the pool. Only a permanent error outlasts every retry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum JoinError {
    #[error("no memory server address was given")]
    NoAddress,
    #[error("unreachable memory server {address}: {reason}")]
    Unreachable { address: String, reason: String },
    #[error("this process cannot create a socket for memory server {address}: {reason}")]
    OutOfResources { address: String, reason: String },
    #[error("memory server {address} refused the connection: {reason}")]
    Incompatible { address: String, reason: String },
    #[error("memory server {address} is not formatted: run `farleaf init`")]
    NotFormatted { address: String },
    #[error(
        "the pool of memory server {address} has format level {version}, which this program does not \
         support: use the release that the pool runs"
    )]
    FormatVersion { address: String, version: u32 },
    #[error(
        "this program cannot compute the configuration that another release has proposed for epoch {}: \
         start a compute server of that release",
        epoch.0
    )]
    ResultMismatch { epoch: Epoch },
    #[error("memory server {address} has no valid configuration for epoch {}", epoch.0)]
    DamagedConfiguration { address: String, epoch: Epoch },
    #[error("memory server {address} belongs to another pool")]
    OtherPool { address: String },
    #[error(
        "memory servers {first_address} and {second_address} belong to different pools: list the \
         servers of one pool only"
    )]
    ConflictingPools { first_address: String, second_address: String },
    #[error(
        "the pool no longer exists, since all of its memory servers have restarted without their \
         data: connect again after `farleaf init`"
    )]
    PoolLost,
    #[error("memory server {address} has restarted empty or from an old image")]
    Restarted { address: String, has_old_image: bool },
    #[error("memory server {address} has no scratch slot for another lease")]
    NoFreeSlot { address: String },
    #[error("the pool is changing its configuration")]
    Reconfiguring,
    #[error("the pool is stopped, since a lost memory server cannot be evicted: {0}")]
    CannotEvict(ChangeError),
    #[error("the pool is stopped until `farleaf recover` has finished")]
    Recovering,
}

impl JoinError {
    /// Returns whether the cause is a wrong token, a mismatched version, an invalid address list or
    /// a pool that no longer exists.
    pub fn is_permanent(&self) -> bool {
        matches!(
            self,
            Self::NoAddress
                | Self::Incompatible { .. }
                | Self::FormatVersion { .. }
                | Self::ConflictingPools { .. }
                | Self::PoolLost
        )
    }

    pub(super) fn from_link_error(link: &Link, error: LinkError) -> Self {
        let address = link.get_address().to_owned();
        match error {
            LinkError::Incompatible(reason) => Self::Incompatible { address, reason },
            LinkError::Disconnected(reason) => Self::Unreachable { address, reason },
            LinkError::OutOfResources(reason) => Self::OutOfResources { address, reason },
            LinkError::LeaseEnded => Self::Reconfiguring,
        }
    }

    pub(super) fn from_silence(address: &str) -> Self {
        Self::Unreachable { address: address.to_owned(), reason: SILENCE_REASON.to_owned() }
    }

    /// Returns whether the member itself has answered, with contents that the other members prove to be old.
    pub(super) fn is_old_image(&self) -> bool {
        matches!(self, Self::Restarted { has_old_image: true, .. })
    }

    /// Returns the one of `errors` that proves the least about the loss of its member. It stands for all of them.
    pub(super) fn find_weakest_evidence(errors: impl Iterator<Item = Self>) -> Option<Self> {
        errors.min_by_key(|it| {
            (!it.is_silence(), matches!(it, Self::Restarted { .. }), it.is_old_image())
        })
    }

    /// Returns whether a server has neither answered nor refused a connection.
    pub fn is_silence(&self) -> bool {
        matches!(self, Self::Unreachable { reason, .. } if reason == SILENCE_REASON)
    }
}

/// Why a session has ended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum SessionEnd {
    #[error("memory server {address}: {error}")]
    LinkFailed { address: String, error: LinkError },
    #[error("memory server {address} has not replied for {duration:?}")]
    Silent { address: String, duration: Duration },
    #[error("the pool is changing its configuration")]
    Reconfiguration,
}

impl SessionEnd {
    /// Returns the address of the member that may be lost.
    pub(super) fn get_suspect(&self) -> Option<&str> {
        match self {
            Self::LinkFailed { error: LinkError::LeaseEnded, .. } | Self::Reconfiguration => None,
            Self::LinkFailed { address, .. } | Self::Silent { address, .. } => Some(address),
        }
    }
}

impl From<SessionEnd> for JoinError {
    fn from(end: SessionEnd) -> Self {
        match end {
            SessionEnd::LinkFailed { address, error: LinkError::Disconnected(reason) } => {
                Self::Unreachable { address, reason }
            }
            SessionEnd::Silent { address, .. } => Self::from_silence(&address),
            SessionEnd::LinkFailed { .. } | SessionEnd::Reconfiguration => Self::Reconfiguring,
        }
    }
}

/// Why a set of members is not a valid pool.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ChangeError {
    #[error("the pool would have {member_count} memory servers, and needs at least {MIN_MEMBERS}")]
    TooFewMembers { member_count: usize },
    #[error("a pool has at most {MAX_MEMBERS} memory servers")]
    TooManyMembers,
    #[error("address {address} is longer than {MAX_ADDRESS_BYTES} bytes")]
    AddressTooLong { address: String },
    #[error("memory server {address} would be in the pool twice")]
    DuplicateServer { address: String },
    #[error("the capacity of memory server {address} is below one shard of {extent_bytes} bytes")]
    ServerTooSmall { address: String, extent_bytes: u64 },
    #[error(
        "the scratch slots of memory server {address} differ in count or size from those of the \
         other servers, or are more than {MAX_SCRATCH_SLOTS}"
    )]
    ScratchMismatch { address: String },
    #[error("memory server {address} has no zone, and others have one: restart it with --zone")]
    MissingZone { address: String },
    #[error(
        "memory server {address} runs with --zone {reported_zone}, which other servers have, and the pool has \
         it in zone {recorded_zone}: restart it with --zone {recorded_zone}, or if it has moved, run `farleaf \
         apply-zones`"
    )]
    ZoneConflict { address: String, reported_zone: Zone, recorded_zone: Zone },
    #[error(
        "member {address} also runs with --zone {reported_zone}, and the pool has it in another zone: correct \
         that option, or run `farleaf apply-zones` first"
    )]
    UnappliedZone { address: String, reported_zone: Zone },
    #[error(
        "zone {zone} would have {zone_member_count} of the {member_count} memory servers, so the others \
         would be no majority without it: use at least 3 zones, each with fewer than half of the servers"
    )]
    OversizedZone { zone: Zone, zone_member_count: usize, member_count: usize },
    #[error(
        "the zones have no room to keep the two copies of each shard apart: add memory servers to the \
         smaller zones"
    )]
    UnevenZones,
    #[error(
        "the names of the zones exceed the size of one configuration change: use shorter names"
    )]
    ZoneNamesTooLong,
    #[error("zones need format level {}: run `farleaf upgrade` first", FormatLevel::LEVEL_4)]
    ZonesNeedUpgrade,
    #[error(
        "memory server {address} is evicted, and would keep the old name of its zone: start it with its new \
         --zone, or run `farleaf drain {address}` first"
    )]
    EvictedInChangedZone { address: String },
    #[error("some shards have no backup: restart a lost memory server, or add one")]
    MissingBackups,
    #[error("{address} is not the address of a member of the pool")]
    NotMember { address: String },
    #[error(
        "memory server {address} cannot replace itself: a server that starts at the address of an \
         evicted one is readmitted by the compute servers, or by `farleaf add` without --replace"
    )]
    SameAddress { address: String },
    #[error(
        "the new memory server {address} was evicted during the replacement: keep the old server \
         running, restart the new one, and repeat the command"
    )]
    ReplacementEvicted { address: String },
    #[error(
        "memory server {address} does not support format level {level}: restart it with the new release"
    )]
    OutdatedServer { address: String, level: FormatLevel },
    #[error(
        "{lease_count} live leases do not support format level {level}: restart every compute server and \
         application with the new release"
    )]
    OutdatedLeases { lease_count: usize, level: FormatLevel },
    #[error("memory server {address} is still draining")]
    DrainRunning { address: String },
    #[error("the other memory servers have no room for the shards of {address}")]
    NoRoom { address: String },
    #[error(
        "without {address}, the loss of a memory server or of a zone would stop the writes to some \
         shards: add a server first, or run `farleaf drain --force {address}`"
    )]
    NoReserve { address: String },
    #[error("memory server {address} holds the only complete copy of a shard")]
    OnlyCopy { address: String },
    #[error(
        "without memory server {address}, {open_count} of the {member_count} members answer, which is no \
         majority: start the missing ones with their data, or run `farleaf recover`"
    )]
    NoMajority { address: String, open_count: usize, member_count: usize },
    #[error(
        "all other members have restarted, and only memory server {address} can prove that their data is \
         the latest: start it with its data, or run `farleaf recover`"
    )]
    UnverifiedImages { address: String },
    #[error(
        "memory server {address} has data that is newer than the pool's: to discard that, stop the \
         server and remove its image"
    )]
    NewerServer { address: String },
    #[error(
        "address {address} is that of a member which now runs at {location}: start the new server \
         at another address"
    )]
    AddressOfMovedMember { address: String, location: String },
    #[error("memory server {address} was evicted after its admission, and its link is too slow")]
    TooSlow { address: String },
    #[error(
        "most compute servers cannot reach memory server {address}, so the pool does not keep it: check the \
         firewall and the routes to that address, and repeat the command"
    )]
    Unreached { address: String },
    #[error(
        "memory server {address} may have the last copy of a lost key range: run `farleaf recover \
         --accept-loss` first"
    )]
    UnacceptedLoss { address: String },
    #[error(
        "the surviving memory servers have no room for the lost shards: restart the others, or start \
         empty servers and add their addresses to --memory; in a pool with zones, each needs the --zone of a member"
    )]
    NoRoomForLostShards,
}

/// Why a pool was not formatted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum FormatError {
    #[error(
        "memory server {address} already belongs to a formatted pool: to discard that, stop the server and remove its image"
    )]
    AlreadyFormatted { address: String },
    #[error(
        "memory server {address} is claimed by an unfinished `init` or `add` with other servers: \
         restart it"
    )]
    Claimed { address: String },
    #[error(transparent)]
    Invalid(#[from] ChangeError),
    /// Formatting again, with the same servers, resumes the work.
    #[error(transparent)]
    Unavailable(#[from] JoinError),
}

/// Why a server was not added or drained, or the pool was not upgraded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum AdminError {
    #[error(transparent)]
    Invalid(#[from] ChangeError),
    /// The change may have begun. Repeating the call resumes it.
    #[error(transparent)]
    Unavailable(#[from] JoinError),
}
