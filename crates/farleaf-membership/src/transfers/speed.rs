//! Measures how fast this lease could copy, beside the copies that run.

use std::time::Duration;

use farleaf_fabric::Link;
use farleaf_layout::{GROUP_NODES, NODE_BYTES};

use crate::configuration::Transfer;
use crate::copy::CHUNK_NODES;
use crate::error::JoinError;
use crate::lease::Lease;
use crate::metadata::{post_probe_read, post_probe_writes, wait_for_verb};

/// Each probe is this many times as large as the previous one, from one node up to one chunk of a copy.
const PROBE_GROWTH_FACTOR: usize = 4;
/// A probe that takes this time and [`PROBE_ROUND_TRIPS`] is the last. Many leases may measure one slow link
/// at once, and must leave its bandwidth to the copies.
const SUFFICIENT_PROBE_TIME: Duration = Duration::from_millis(4);
const PROBE_ROUND_TRIPS: u32 = 4;

/// One direction of the link of the member with this index.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CopyLink {
    Source(usize),
    Target(usize),
}

impl CopyLink {
    pub(super) fn list_for_transfer(lease: &Lease, transfer: &Transfer) -> [Self; 2] {
        let source = lease.configuration.shards[transfer.shard].primary;
        [Self::Source(source.get_member_index()), Self::Target(transfer.target.get_member_index())]
    }

    fn get_link(self, lease: &Lease) -> &Link {
        let (Self::Source(member) | Self::Target(member)) = self;
        &lease.links[member]
    }

    /// Returns the round trip of an empty frame. The average alone would count the frames of recent copies.
    pub(super) async fn measure_latency(self, lease: &Lease) -> Result<Duration, JoinError> {
        let (link, started_at) = (self.get_link(lease), lease.fabric.get_time());
        wait_for_verb(link, link.ping()).await?;
        Ok((lease.fabric.get_time() - started_at).min(lease.fabric.get_round_trip()))
    }

    /// Returns the time that a full group takes on this link. A probe of `probe_nodes` is the last, and
    /// `latency` is subtracted from its time.
    pub(super) async fn estimate_group_time(
        self,
        lease: &Lease,
        probe_nodes: usize,
        latency: Duration,
    ) -> Result<Duration, JoinError> {
        let (fabric, link, mut node_count) = (&lease.fabric, self.get_link(lease), 1);
        let sufficient_time = SUFFICIENT_PROBE_TIME + PROBE_ROUND_TRIPS * fabric.get_round_trip();
        loop {
            let started_at = fabric.get_time();
            let probe = match self {
                Self::Source(_) => post_probe_read(link, node_count * NODE_BYTES),
                Self::Target(_) => post_probe_writes(link, node_count * NODE_BYTES),
            };
            wait_for_verb(link, probe).await?;
            let elapsed = fabric.get_time() - started_at;
            if elapsed >= sufficient_time || node_count >= probe_nodes.min(CHUNK_NODES) {
                return Ok(elapsed.saturating_sub(latency) * GROUP_NODES / node_count as u32);
            }
            node_count *= PROBE_GROWTH_FACTOR;
        }
    }
}
