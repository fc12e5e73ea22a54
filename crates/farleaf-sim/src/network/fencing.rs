//! Watches every verb for violations of fencing, and tracks the lock words.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use farleaf_fabric::control::Call;
use farleaf_fabric::wire::{RequestHeader, Verb, WORD_BYTES};
use farleaf_fabric::{Address, FormatLevel, Incarnation, LeaseId, Region};
use farleaf_memory::{Memory, RedoLog};
use farleaf_pool::{get_lock_holder, is_commit_mark};
use rustc_hash::FxHashMap;

use super::{Network, ServerId};

/// A lock word that names a lease.
#[derive(Clone, Copy, Debug)]
pub struct LockWord {
    /// The server that stores it.
    pub server: ServerId,
    /// Its offset in the data region.
    pub offset: u64,
    /// The lease.
    pub holder: LeaseId,
}

/// A verb without the bytes that it writes.
#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "traces print the fields")]
pub(super) enum Access {
    Read(Address, usize),
    Write(Address, usize),
    CompareAndSwap { address: Address, expected: u64, new: u64 },
    FetchAndAdd(Address, u64),
}

impl Access {
    pub(super) fn from_verb(verb: Verb<'_>) -> Self {
        match verb {
            Verb::Read { address, length } => Self::Read(address, length),
            Verb::ReadSnapshot { length, .. } => Self::Read(verb.get_extent().0, length),
            Verb::Write { address, data } => Self::Write(address, data.len()),
            Verb::FetchAndAdd { address, addend } => Self::FetchAndAdd(address, addend),
            Verb::CompareAndSwap { address, expected, new } => {
                Self::CompareAndSwap { address, expected, new }
            }
        }
    }
}

#[derive(Default)]
pub(super) struct FencingMonitor {
    /// With the server, and the end of its log before the first revocation.
    revoked: FxHashMap<(Incarnation, LeaseId), (ServerId, u64)>,
    /// Every word of a data region that a `CAS` has addressed. Only lock words and copy words are.
    lock_words: BTreeSet<(ServerId, u64)>,
}

impl FencingMonitor {
    /// Forgets the revocations on `incarnation`, which an old image may lack.
    pub(super) fn forget_revocations(&mut self, incarnation: Incarnation) {
        self.revoked.retain(|(other, _), _| *other != incarnation);
    }

    /// Forgets the revocations on `server` that a log with `end_position` may lack.
    pub(super) fn forget_lost_revocations(&mut self, server: ServerId, end_position: u64) {
        self.revoked.retain(|_, (other, position)| *other != server || *position < end_position);
    }

    /// Notes the leases that `frame`, which is about to execute on `memory`, must end.
    pub(super) fn observe_frame(&mut self, server: ServerId, memory: &Memory, frame: &[u8]) {
        let Some((header, body)) = frame.split_first_chunk() else { return };
        if !RequestHeader::decode(header).is_ok_and(|header| header.is_control) {
            return;
        }
        let info = memory.get_info();
        let call = postcard::from_bytes(body);
        tracing::trace!(?call);
        let needs_level_5 = matches!(
            call,
            Ok(Call::StartLowPrioritySnapshot { .. } | Call::ListLeaseChanges { .. })
        );
        assert!(
            !needs_level_5 || memory.get_options().max_level >= FormatLevel::LEVEL_5,
            "{server:?} has an earlier release, which cannot decode {call:?}"
        );
        let origin = (server, memory.get_log().map_or(0, RedoLog::get_end_position));
        let mut add_lease =
            |lease| _ = self.revoked.entry((info.incarnation, lease)).or_insert(origin);
        match call {
            Ok(Call::Revoke { lease }) => add_lease(lease),
            Ok(Call::RaiseEpoch { incarnation, epoch })
                if incarnation == info.incarnation && epoch > info.epoch =>
            {
                let leases = memory.get_lease_table(Default::default()).leases;
                leases.iter().for_each(|lease| add_lease(lease.id));
            }
            _ => {}
        }
    }
}

impl Network {
    /// Returns every lock word that is not 0.
    pub fn list_lock_words(&self) -> Vec<LockWord> {
        let read_word = |&(server, offset): &(ServerId, u64)| {
            let address = Address { region: Region::Data, offset };
            let word = self.get_memory(server)?.get_words(address, WORD_BYTES)?[0].load(Relaxed);
            get_lock_holder(word).map(|holder| LockWord { server, offset, holder })
        };
        self.fencing.lock_words.iter().filter_map(read_word).collect()
    }

    /// Returns the number of lock words in which a commit mark has replaced a lock of `lease`.
    pub fn count_commit_marks(&self, lease: LeaseId) -> usize {
        let has_mark = |&&(server, offset): &&(ServerId, u64)| {
            let address = Address { region: Region::Data, offset };
            let words = self.get_memory(server).and_then(|it| it.get_words(address, WORD_BYTES));
            let word = words.map_or(0, |words| words[0].load(Relaxed));
            // The two highest bits are the flags.
            is_commit_mark(word) && word << 2 == lease.0 << 2
        };
        self.fencing.lock_words.iter().filter(has_mark).count()
    }

    /// Panics if `lease` was not entitled to the `access` that `server` has just executed.
    pub(super) fn check_fencing(&mut self, server: ServerId, lease: LeaseId, access: Access) {
        let info = self.get_memory(server).expect("the server executed a verb").get_info();
        assert!(
            !self.fencing.revoked.contains_key(&(info.incarnation, lease)),
            "fencing: {server:?} executed {access:?} of the revoked {lease:?}"
        );
        let Access::CompareAndSwap { address, expected, .. } = access else { return };
        if address.region != Region::Data {
            return;
        }
        self.fencing.lock_words.insert((server, address.offset));
        let Some(holder) = get_lock_holder(expected).filter(|&it| it != lease) else { return };
        // A server of an older epoch is either evicted or about to end all of its leases.
        let memories = self.servers.iter().filter_map(|other| other.memory.as_ref());
        let is_holder_live = memories
            .filter(|memory| memory.get_info().epoch >= info.epoch)
            .flat_map(|memory| memory.get_lease_table(self.now).leases)
            .any(|row| row.id == holder && row.ended_for_ms.is_none());
        assert!(!is_holder_live, "fencing: {lease:?} takes a lock of {holder:?}, which is live");
    }
}
