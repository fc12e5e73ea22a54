//! Detects a member that has resumed from an old image.
//!
//! A server lists the starts from which its contents descend. Before a worker uses a member, it
//! records the last of them on every member that its lease is open on. So each write that an image
//! lacks was preceded by the record of a start that the image lacks too.
//!
//! A member with the record of a former member is a *witness* for it. A later member gets that record from a
//! witness, before any vote or session.
//!
//! A start can also end before its last confirmed write. So each start lists the log position from which it has
//! resumed, and every frame tells its server the positions of the other logs that its worker has seen. A server runs
//! from an old image if one of its starts has ended below a position that a worker or another server knows. The positions
//! of an absent member reach all open members before any vote or session.
//!
//! If all members that answer have resumed from images, only a missing one can have such a record, or know that
//! a recovery has given them up. So that one is not evicted, even if an empty server has its address.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use farleaf_fabric::control::{LogPosition, Start};
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Address, Fabric, Incarnation, Link, ReplyData, SeededBug, Zone};
use futures::future::{OptionFuture, join, try_join_all};

use super::configuration::{Configuration, Member};
use super::contact::{Contact, describe_server, list_log_positions};
use super::error::JoinError;
use super::lease::{Lease, PartialLease};
use super::metadata::{VERIFIED_START_WORD, locate_start_record, read_word, wait_for_verb};
use super::pool_identity::PoolIdentity;

/// The bits of a record that come from the incarnation. They tell it from the record of an earlier
/// member with the same slot.
const INCARNATION_MASK: u64 = 0xffff_ffff << 32;

/// The top bit is set, so an unwritten word is the record of no incarnation.
fn encode_tag(incarnation: Incarnation) -> u64 {
    (incarnation.0 | 1 << 63) & INCARNATION_MASK
}

fn is_record_of(word: u64, member: &Member) -> bool {
    word & INCARNATION_MASK == encode_tag(member.incarnation)
}

/// Returns the record of a server that no worker has used. It has no tag.
fn encode_unused_record(incarnation: Incarnation) -> u64 {
    (incarnation.0 | 1 << 63) >> 1
}

/// What one server knows of the others.
pub(super) struct RecordTable {
    /// By `start_slot`.
    starts: ReplyData,
    /// A server without a log is no witness of positions.
    positions: Vec<LogPosition>,
}

impl RecordTable {
    async fn read(link: &Rc<Link>, slot_count: usize) -> Result<Self, JoinError> {
        let starts = link.read(locate_start_record(0), slot_count * WORD_BYTES);
        let positions = (link.get_durable_position() > 0).then(|| list_log_positions(link));
        let (starts, positions) =
            join(wait_for_verb(link, starts), OptionFuture::from(positions)).await;
        Ok(Self { starts: starts?, positions: positions.transpose()?.unwrap_or_default() })
    }

    fn get_start(&self, start_slot: u8) -> u64 {
        self.starts.get_word(start_slot.into())
    }
}

/// The starts of one server, oldest first: each with its record word. It is never empty.
#[derive(Clone)]
pub(super) struct Starts(Rc<[(u64, Start)]>);

impl Starts {
    pub(super) fn new(incarnation: Incarnation, starts: &[Start]) -> Self {
        let tag = encode_tag(incarnation);
        let encode = |start: &Start| (tag | start.id.0 & !INCARNATION_MASK, *start);
        Self(starts.iter().map(encode).collect())
    }

    /// Returns whether the server runs from an image.
    pub(super) fn has_resumed(&self) -> bool {
        self.0.len() > 1
    }

    /// Returns whether that image has a redo log.
    pub(super) fn has_resumed_from_log(&self) -> bool {
        self.0[self.0.len() - 1].1.position > 0
    }

    pub(super) fn get_latest(&self) -> u64 {
        self.0[self.0.len() - 1].0
    }

    /// Returns whether neither server descends from the other, although they have one incarnation.
    pub(super) fn diverges_from(&self, other: &Self) -> bool {
        self.lacks(other.get_latest()) && other.lacks(self.get_latest())
    }

    /// Returns whether `record` names a start of this incarnation from which the server does not
    /// descend.
    pub(super) fn lacks(&self, record: u64) -> bool {
        (record ^ self.get_latest()) & INCARNATION_MASK == 0 && !self.contains(record)
    }

    fn contains(&self, record: u64) -> bool {
        self.0.iter().any(|start| start.0 == record)
    }

    /// Returns each earlier start with the position up to which the server has its changes.
    fn list_ends(&self) -> impl Iterator<Item = LogPosition> {
        self.0
            .windows(2)
            .map(|pair| LogPosition { start: pair[0].1.id, position: pair[1].1.position })
    }

    /// Returns a position in `table` that one of the starts has confirmed, and that the server lacks.
    fn find_lost_position(&self, table: &RecordTable) -> Option<LogPosition> {
        let is_lost = |known: &LogPosition| {
            self.list_ends().any(|end| end.start == known.start && end.position < known.position)
        };
        table.positions.iter().copied().find(is_lost)
    }

    /// Returns whether `table` proves that the server with `start_slot` runs from old data.
    pub(super) fn is_refuted_by(&self, table: &RecordTable, start_slot: u8) -> bool {
        self.lacks(table.get_start(start_slot)) || self.find_lost_position(table).is_some()
    }

    /// Returns whether the open members of `lease` prove that the former member with `start_slot` has
    /// every write that it ever took.
    pub(super) async fn check_recorded(
        &self,
        lease: &PartialLease,
        start_slot: u8,
    ) -> Result<bool, JoinError> {
        let tables = lease.read_tables(usize::from(start_slot) + 1).await?;
        Ok(tables.iter().any(|table| self.contains(table.get_start(start_slot)))
            && !tables.iter().any(|table| self.is_refuted_by(table, start_slot)))
    }
}

/// A record that does not name the running start of its member.
pub(super) struct OutdatedRecord<'a> {
    link: &'a Link,
    address: Address,
    word: u64,
    latest: u64,
}

/// The starts that one worker knows to be recorded.
pub(super) struct KnownStarts {
    fabric: Rc<Fabric>,
    identity: PoolIdentity,
    /// By incarnation: the latest start that this worker has used or found in a record.
    own: RefCell<BTreeMap<Incarnation, u64>>,
    /// The used starts of `identity`, as of the last [`KnownStarts::load_shared_starts`].
    shared: RefCell<BTreeMap<Incarnation, u64>>,
}

impl KnownStarts {
    pub(super) fn new(fabric: Rc<Fabric>, identity: PoolIdentity) -> Self {
        Self { fabric, identity, own: RefCell::default(), shared: RefCell::default() }
    }

    /// Learns the starts that the other workers of the client have used. Only a list of starts that
    /// is requested afterwards may be judged: an earlier one can lack a start that followed it.
    pub(super) fn load_shared_starts(&self) {
        self.shared.borrow_mut().clone_from(&self.identity.lock_state().used_starts);
    }

    /// Returns whether the server of `contact` is known to run from an old image.
    pub(super) fn is_old_image(&self, contact: &Contact) -> bool {
        [&self.own, &self.shared].iter().any(|known| {
            known
                .borrow()
                .get(&contact.info.incarnation)
                .is_some_and(|&it| contact.starts.lacks(it))
        }) || self.has_short_log(&contact.starts)
    }

    /// Returns whether a start is known to have confirmed changes that the server with `starts` lacks.
    fn has_short_log(&self, starts: &Starts) -> bool {
        starts.list_ends().any(|end| end.position < self.fabric.get_log_position(end.start))
            && !self.fabric.has_bug(SeededBug("forget-log-positions"))
    }

    /// Returns whether the server of `contact` has the contents of `incarnation`, as far as is known.
    pub(super) fn is_member(&self, contact: &Contact, incarnation: Incarnation) -> bool {
        contact.info.incarnation == incarnation && !self.is_old_image(contact)
    }

    /// Verifies the `starts` of each member that has answered against the records on the open
    /// members of `lease`.
    ///
    /// A member may have restarted since it listed its starts, so a mismatch only fails this
    /// attempt. The next one has a newer list, and finds the member in [`KnownStarts::is_old_image`].
    pub(super) async fn verify<'a>(
        &self,
        lease: &'a PartialLease,
        starts: &[Option<Starts>],
    ) -> Result<Vec<OutdatedRecord<'a>>, JoinError> {
        let members = &lease.configuration.members;
        let slot_count = lease
            .list_recorded_members()
            .map(|it| usize::from(it.start_slot) + 1)
            .max()
            .unwrap_or(0);
        let tables = lease.read_tables(slot_count).await?;
        for (starts, table) in
            starts.iter().flatten().flat_map(|it| tables.iter().map(move |table| (it, table)))
        {
            starts.find_lost_position(table).inspect(|&it| self.fabric.raise_log_position(it));
        }
        lease.spread_absent_positions(&tables);
        let mut has_mismatch = starts.iter().flatten().any(|starts| self.has_short_log(starts));
        let mut outdated = Vec::new();
        for (table, (_, link)) in tables.iter().zip(lease.list_links()) {
            for (index, member) in members.iter().enumerate() {
                let get_record = |table: &RecordTable| table.get_start(member.start_slot);
                let (address, word) = (locate_start_record(member.start_slot), get_record(table));
                // A new member may become the only witness for one that is about to be evicted.
                if lease.members[index].is_none()
                    && !is_record_of(word, member)
                    && let Some(latest) =
                        tables.iter().map(get_record).find(|&it| is_record_of(it, member))
                {
                    outdated.push(OutdatedRecord { link, address, word, latest });
                }
                let Some(starts) = &starts[index] else { continue };
                let latest = starts.get_latest();
                if starts.lacks(word) && !lease.fabric.has_bug(SeededBug("trust-old-image")) {
                    self.own.borrow_mut().insert(member.incarnation, word);
                    has_mismatch = true;
                } else if word != latest && lease.members[index].is_some() {
                    outdated.push(OutdatedRecord { link, address, word, latest });
                }
            }
        }
        if has_mismatch {
            lease.fabric.count_event("old_image_detected");
            return Err(JoinError::Reconfiguring);
        }
        outdated.extend(lease.list_missing_former_records(&tables));
        Ok(outdated)
    }

    /// Verifies the open members of `lease`, and records their running starts on all of them. The
    /// lease may then vote and write.
    pub(super) async fn record(
        &self,
        lease: &PartialLease,
        starts: &[Option<Starts>],
    ) -> Result<(), JoinError> {
        let swap_record = async |record: OutdatedRecord<'_>| {
            let OutdatedRecord { link, address, word, latest, .. } = record;
            let swap = wait_for_verb(link, link.compare_and_swap(address, word, latest));
            let is_recorded = [word, latest].contains(&swap.await?.get_word(0));
            is_recorded.then_some(()).ok_or(JoinError::Reconfiguring)
        };
        let outdated = self.verify(lease, starts).await?;
        try_join_all(outdated.into_iter().map(swap_record)).await?;
        if lease.fabric.has_bug(SeededBug("forget-used-starts")) {
            return Ok(());
        }
        // If every server is restored from a copy, only the running workers can tell.
        let used_starts = &mut self.identity.lock_state().used_starts;
        for (index, _) in lease.list_links() {
            let starts = starts[index].as_ref().expect("an open member has answered");
            let incarnation = lease.configuration.members[index].incarnation;
            if used_starts.get(&incarnation).is_some_and(|&used| starts.lacks(used)) {
                // Another worker has used a start meanwhile. The next attempt compares a newer list.
                return Err(JoinError::Reconfiguring);
            }
            used_starts.insert(incarnation, starts.get_latest());
            self.own.borrow_mut().insert(incarnation, starts.get_latest());
        }
        Ok(())
    }
}

impl PartialLease {
    /// If the chosen configuration `next` admits an empty server, records on the open members that no worker
    /// has used it. Its first start record replaces that. All candidates of one epoch have the same slot.
    pub(super) async fn record_unused_member(&self, next: &Configuration) -> Result<(), JoinError> {
        let is_new = |member: &&Member| {
            self.configuration.find_member(member.incarnation).is_none()
                && self
                    .configuration
                    .list_removed_members()
                    .all(|it| it.incarnation != member.incarnation)
        };
        // The successor in a recovery takes the slot of the missing member.
        let Some(member) = next.members.last().filter(|_| !next.is_recovering()).filter(is_new)
        else {
            return Ok(());
        };
        let (address, word) =
            (locate_start_record(member.start_slot), encode_unused_record(member.incarnation));
        let writes =
            self.list_links().map(|(_, it)| wait_for_verb(it, it.write_word(address, word)));
        try_join_all(writes).await.map(drop)
    }

    /// Returns whether the open members prove that `member` has taken no write since its admission.
    pub(super) async fn check_unused_member(&self, member: &Member) -> Result<bool, JoinError> {
        let records = self.read_records_of_slot(member.start_slot).await?;
        Ok(records.contains(&encode_unused_record(member.incarnation))
            && !records.iter().any(|&it| is_record_of(it, member)))
    }

    /// Makes the next frames of this worker carry the log positions that `tables` have of the recorded starts of the missing
    /// and the removed members. Their only witness could otherwise be absent when one of them returns with a short log.
    fn spread_absent_positions(&self, tables: &[RecordTable]) {
        let is_open = |index: usize| self.members.get(index).is_some_and(Option::is_some);
        for (_, member) in self.list_recorded_members().enumerate().filter(|it| !is_open(it.0)) {
            let tag = encode_tag(member.incarnation);
            for table in tables {
                let record = table.get_start(member.start_slot);
                let is_recorded =
                    |it: &&LogPosition| tag | it.start.0 & !INCARNATION_MASK == record;
                let positions = table.positions.iter().filter(is_recorded);
                positions.for_each(|&it| self.fabric.raise_log_position(it));
            }
        }
    }

    /// Returns the records of former members that some open members lack, and on which the others agree.
    /// `tables` has the records of each open member.
    fn list_missing_former_records(&self, tables: &[RecordTable]) -> Vec<OutdatedRecord<'_>> {
        let mut missing = Vec::new();
        for former in self.list_recorded_members().skip(self.members.len()) {
            let slot = former.start_slot;
            let words = tables.iter().map(|table| table.get_start(slot));
            let records: Vec<_> = self.list_links().map(|(_, link)| &**link).zip(words).collect();
            let mut starts = records.iter().filter(|it| is_record_of(it.1, former));
            let unused = records.iter().find(|it| it.1 == encode_unused_record(former.incarnation));
            if let Some(&(_, latest)) = starts.next().or(unused)
                && starts.all(|it| it.1 == latest)
            {
                let address = locate_start_record(slot);
                let others = records.iter().filter(|it| it.1 != latest);
                missing.extend(others.map(|&(link, word)| OutdatedRecord {
                    link,
                    address,
                    word,
                    latest,
                }));
            }
        }
        missing
    }

    /// Returns the members, and then the removed members whose `start_slot` no member has taken.
    fn list_recorded_members(&self) -> impl Iterator<Item = &Member> {
        let members = &self.configuration.members;
        // A slot belongs to its latest user.
        let mut by_slot: BTreeMap<_, _> =
            self.configuration.list_removed_members().map(|it| (it.start_slot, it)).collect();
        members.iter().for_each(|member| _ = by_slot.remove(&member.start_slot));
        members.iter().chain(by_slot.into_values())
    }

    async fn read_tables(&self, slot_count: usize) -> Result<Vec<RecordTable>, JoinError> {
        try_join_all(self.list_links().map(|(_, link)| RecordTable::read(link, slot_count))).await
    }

    async fn read_records_of_slot(&self, start_slot: u8) -> Result<Vec<u64>, JoinError> {
        let address = locate_start_record(start_slot);
        try_join_all(self.list_links().map(|(_, link)| read_word(link, address))).await
    }

    /// Posts to each member that the records on all members agree with its `starts`.
    pub(super) fn mark_starts_verified(&self, starts: &[Option<Starts>]) {
        for ((_, link), starts) in self.list_links().zip(starts.iter().flatten()) {
            link.write_word(VERIFIED_START_WORD, starts.get_latest());
        }
    }

    /// Returns whether only the members that are missing with `error` could prove that the open members have the latest
    /// data: each of them has restarted since all members last answered together. Its old image has proved that.
    pub(super) async fn check_unverified_images(
        &self,
        error: &JoinError,
    ) -> Result<bool, JoinError> {
        if error.is_old_image() {
            return Ok(false);
        }
        let checks = self.list_links().map(async |(_, link)| {
            let (word, (_, starts)) =
                futures::try_join!(read_word(link, VERIFIED_START_WORD), describe_server(link))?;
            Ok::<_, JoinError>(starts.has_resumed() && word != starts.get_latest())
        });
        Ok(!try_join_all(checks).await?.contains(&false))
    }
}

/// Returns all records on the server of `link`.
pub(super) async fn read_start_records(link: &Rc<Link>) -> Result<RecordTable, JoinError> {
    RecordTable::read(link, 1 << u8::BITS).await
}

/// Returns whether the `records` of a former member of `zone` prove that a member of `lease` runs from an old image.
///
/// Its log positions prove nothing about the data of its own zone, with which it shared no shard. A lost change that only it
/// knows of is the last step of a commit, and a roll-forward or a catch-up has repeated that from the other copy.
pub(super) async fn check_newer_records(
    lease: &Lease,
    records: &RecordTable,
    zone: Option<Zone>,
) -> Result<bool, JoinError> {
    let descriptions = try_join_all(lease.links.iter().map(describe_server)).await?;
    let zone = zone.filter(|_| !lease.configuration.is_separating_zones);
    Ok(lease.configuration.members.iter().zip(descriptions).any(|(member, (_, starts))| {
        match zone.is_some() && member.zone == zone {
            true => starts.lacks(records.get_start(member.start_slot)),
            false => starts.is_refuted_by(records, member.start_slot),
        }
    }))
}

#[cfg(test)]
mod tests {
    use farleaf_fabric::StartId;

    use super::*;

    #[test]
    fn the_record_of_a_similar_incarnation_proves_no_old_image() {
        let earlier = Starts::new(
            Incarnation(0x775c_3983_b0bf_af7f),
            &[Start { id: StartId(1), position: 0 }],
        );
        let successor = Starts::new(
            Incarnation(0x775c_df5c_b56f_b81f),
            &[Start { id: StartId(2), position: 0 }],
        );
        assert!(!successor.lacks(earlier.get_latest()));
    }
}
