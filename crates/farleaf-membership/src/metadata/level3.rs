//! The records that Farleaf 0.5.0 has stored. This release reads them, and writes none of its own in that encoding.
//!
//! The encoding is positional. Before a type that is used here changes, its old definition moves to this file,
//! with a conversion. The tests hold the bytes of 0.5.0.

use std::sync::Arc;

use farleaf_fabric::control::ServerInfo;
use farleaf_fabric::{Epoch, FormatLevel, Incarnation};
use farleaf_layout::Geometry;
use farleaf_layout::{ChecksumAlgorithm, ChecksumKey};
use serde::Deserialize;

use crate::change::{Change, encode_member_mask};
use crate::configuration::{
    Configuration, EvictedServer, FormerMember, FormerReplica, LossRecord, Member, RecoveryState,
    Shard, Transfer,
};

#[derive(Deserialize)]
struct StoredConfiguration {
    epoch: Epoch,
    pool_id: u64,
    checksum_secret: [u8; 32],
    geometry: Geometry,
    members: Vec<StoredMember>,
    shards: Vec<Shard>,
    loss_record: Option<LossRecord>,
    salvage_epoch: Epoch,
    recovery: Option<RecoveryState>,
    scratch_slot_count: u32,
    scratch_slot_bytes: u32,
    transfers: Vec<Transfer>,
    staged_shards: Vec<Shard>,
    evicted_servers: Vec<StoredEvictedServer>,
    newer_server: Option<String>,
    former_members: Vec<StoredFormerMember>,
    is_rebalancing: bool,
    is_growing: bool,
}

#[derive(Deserialize)]
struct StoredMember(String, Incarnation, u32, bool, u32, u8);

impl From<StoredMember> for Member {
    fn from(stored: StoredMember) -> Self {
        let StoredMember(
            address,
            incarnation,
            extent_count,
            is_draining,
            clean_extent_start,
            start_slot,
        ) = stored;
        Self {
            address,
            incarnation,
            extent_count,
            is_draining,
            clean_extent_start,
            start_slot,
            zone: None,
        }
    }
}

#[derive(Deserialize)]
struct StoredEvictedServer(String, Incarnation, Epoch, bool, bool);

impl From<StoredEvictedServer> for EvictedServer {
    fn from(stored: StoredEvictedServer) -> Self {
        let StoredEvictedServer(address, incarnation, epoch, is_discarded, adds_shards) = stored;
        Self { address, incarnation, epoch, is_discarded, adds_shards, zone: None }
    }
}

#[derive(Deserialize)]
struct StoredFormerMember(StoredMember, Epoch, bool, Vec<FormerReplica>);

impl From<StoredFormerMember> for FormerMember {
    fn from(StoredFormerMember(member, epoch, is_abandoned, replicas): StoredFormerMember) -> Self {
        Self { member: member.into(), epoch, is_abandoned, replicas }
    }
}

#[derive(Deserialize)]
struct StoredServerInfo(Incarnation, Epoch, u64, u32, u32);

impl From<StoredServerInfo> for ServerInfo {
    fn from(stored: StoredServerInfo) -> Self {
        let StoredServerInfo(
            incarnation,
            epoch,
            capacity_bytes,
            scratch_slot_count,
            scratch_slot_bytes,
        ) = stored;
        Self {
            incarnation,
            epoch,
            capacity_bytes,
            scratch_slot_count,
            scratch_slot_bytes,
            zone: None,
        }
    }
}

/// The first variants of a change. The others have the encoding of [`Change`].
#[derive(Deserialize)]
enum StoredChange {
    Evict { address: String },
    Reinstate,
    Admit { address: String, info: StoredServerInfo, adds_shards: bool },
}

pub(super) fn decode_configuration(body: &[u8]) -> Option<Configuration> {
    let mut stored: StoredConfiguration = postcard::from_bytes(body).ok()?;
    // Its writers did not write to the target of a move, so its moves start again.
    stored.transfers.retain(|transfer| !transfer.is_mirror() && !transfer.is_move());
    Some(Configuration {
        level: FormatLevel::LEVEL_3,
        level3_body: Some(Arc::from(body)),
        epoch: stored.epoch,
        pool_id: stored.pool_id,
        checksum_key: ChecksumKey::new(stored.checksum_secret, ChecksumAlgorithm::Polymur),
        geometry: stored.geometry,
        members: stored.members.into_iter().map(Into::into).collect(),
        shards: stored.shards,
        loss_record: stored.loss_record,
        salvage_epoch: stored.salvage_epoch,
        recovery: stored.recovery,
        scratch_slot_count: stored.scratch_slot_count,
        scratch_slot_bytes: stored.scratch_slot_bytes,
        transfers: stored.transfers,
        staged_shards: stored.staged_shards,
        evicted_servers: stored.evicted_servers.into_iter().map(Into::into).collect(),
        newer_server: stored.newer_server,
        former_members: stored.former_members.into_iter().map(Into::into).collect(),
        is_rebalancing: stored.is_rebalancing,
        is_growing: stored.is_growing,
        seal: None,
        peak_shard_count: 0,
        is_separating_zones: false,
        stale_members: Vec::new(),
        restore: Default::default(),
    })
}

/// Decodes a change that was proposed in the epoch of `configuration`.
pub(super) fn decode_change(body: &[u8], configuration: &Configuration) -> Option<Change> {
    match postcard::from_bytes(body) {
        Ok(StoredChange::Evict { address }) => {
            let member = configuration.find_address(&address)?;
            Some(Change::Evict { member_mask: encode_member_mask(&[member]) })
        }
        Ok(StoredChange::Admit { address, info, adds_shards }) => {
            Some(Change::Admit { address, info: info.into(), adds_shards })
        }
        Ok(StoredChange::Reinstate) | Err(_) => postcard::from_bytes(body).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every field and every purpose of a transfer occurs in it.
    const CONFIGURATION: &str = "\
        094d01010101010101010101010101010101010101010101010101010101010101010803026d300a14001500026d310b1401\
        1501026d320c14001502020003010402050205011e1f02012801070600408020050000010408010001000104080100020101\
        040801000301040801000401040801010106020701026d330d08000101026d3401026d330d14001503080101010901010501\
        000100";

    /// By the name of its variant: a change.
    const CHANGES: [(&str, &str); 12] = [
        ("Evict", "00026d31"),
        ("Reinstate", "01"),
        ("Admit", "02026d31ffffffffffffffffff01006340802001"),
        ("Readmit", "03026d31050001"),
        ("Grow", "04"),
        ("Drain", "05026d31"),
        ("Advance", "06"),
        ("StartMoves", "0703"),
        ("Stop", "08026d31"),
        ("Recover", "090402010101026d3106070100"),
        ("ContinueRecovery", "0a0001"),
        ("Relocate", "0b010001"),
    ];

    fn parse_hex(text: &str) -> Vec<u8> {
        let parse_byte = |index| u8::from_str_radix(&text[index..index + 2], 16).unwrap();
        (0..text.len()).step_by(2).map(parse_byte).collect()
    }

    #[test]
    fn decodes_a_configuration_of_0_5_0() {
        let configuration = decode_configuration(&parse_hex(CONFIGURATION)).unwrap();
        let Configuration { level, epoch, pool_id, members, shards, .. } = &configuration;
        assert_eq!((*level, *epoch, *pool_id), (FormatLevel::LEVEL_3, Epoch(9), 77));
        let expected_key = ChecksumKey::new([1; 32], ChecksumAlgorithm::Polymur);
        assert_eq!(configuration.checksum_key, expected_key);
        let members: Vec<_> =
            members.iter().map(|it| (&*it.address, it.incarnation.0, it.start_slot)).collect();
        assert_eq!(members, [("m0", 10, 0), ("m1", 11, 1), ("m2", 12, 2)]);
        let extents: Vec<_> =
            shards.iter().map(|it| (it.primary.extent, it.backup.extent)).collect();
        assert_eq!(extents, [(3, 4), (5, 5)]);
        assert_eq!(configuration.loss_record, Some(LossRecord { head_word: 30, range_count: 31 }));
        assert_eq!(configuration.recovery.unwrap().owner, 40);
        let purposes: Vec<_> = configuration.transfers.iter().map(|it| it.purpose).collect();
        assert_eq!(format!("{purposes:?}"), "[Replicate, Clear, Reset]");
        assert_eq!(configuration.evicted_servers[0].address, "m3");
        assert_eq!(configuration.newer_server.as_deref(), Some("m4"));
        assert_eq!(configuration.former_members[0].replicas[0].extent, 9);
        assert!(configuration.is_rebalancing && !configuration.is_growing);
    }

    #[test]
    fn decodes_every_change_of_0_5_0() {
        let configuration = decode_configuration(&parse_hex(CONFIGURATION)).unwrap();
        let decode = |text| decode_change(&parse_hex(text), &configuration).unwrap();
        for (name, text) in CHANGES {
            assert_eq!(format!("{:?}", decode(text)).split(' ').next(), Some(name));
        }
        assert_eq!(decode(CHANGES[0].1), Change::Evict { member_mask: 0b10 });
        let Change::Admit { info, adds_shards, .. } = decode(CHANGES[2].1) else { unreachable!() };
        assert_eq!((info.scratch_slot_bytes, info.zone, adds_shards), (4096, None, true));
    }
}
