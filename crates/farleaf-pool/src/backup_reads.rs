//! Reads that the backup serves, because the primary is slow.
//!
//! A backup is ahead of its primary during a commit, and until the rollback of an interrupted one. So each
//! allocation group has a *clean word* on its backup, which proves that both replicas are equal:
//!
//! - A writer zeroes the word ahead of its first write under each lock.
//! - A reader swaps a new token into a word that has none. It then reads the lock words of the group, and marks
//!   the token as clean if all are free. A writer that locks a node after that read zeroes the token.
//! - A read of the backup counts if the word has the same clean token before and after it. Otherwise it is
//!   repeated on the primary, and so are the next reads of that group, without a try of the backup.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Address, Epoch, Purpose, SeededBug, Ticket};

use crate::layout::{GROUP_NODES, NodeId};
use crate::session::{PendingRead, Session, wait_for_reply};

/// A token has the low bits of its epoch above this many others. Those are random, apart from `CLEAN_BIT`.
const EPOCH_SHIFT: u32 = 40;
pub(crate) const CLEAN_BIT: u64 = 1;
/// The lock words are read only if a token has lasted this many round trips. For a group with frequent
/// writes, they would cost the primary more than the reads that they save.
const QUIET_ROUND_TRIPS: u32 = 32;
/// One in this many readers that find a token without its mark continues the work of its writer.
const RETRY_DIVISOR: usize = 4;
/// A group that is not clean is read from its primary for this long.
const DIRTY_TIME: Duration = Duration::from_millis(250);
const MAX_DIRTY_COUNT: usize = 1024;

/// The tables of the groups that this session has just found not to be clean.
#[derive(Default)]
pub(crate) struct DirtyGroups(RefCell<BTreeSet<NodeId>>);

/// What a read of the backup needs beside its bytes.
pub(crate) struct BackupRead {
    session: Rc<Session>,
    node: NodeId,
    offset: usize,
    length: usize,
    /// The clean word before and after the bytes.
    words: [Ticket; 2],
    /// Set once the words have arrived: the read of the primary, if the bytes of the backup do not count.
    fallback: OnceCell<Option<PendingRead>>,
}

pub(crate) fn is_token_of(word: u64, epoch: Epoch) -> bool {
    word != 0 && word >> EPOCH_SHIFT == epoch.0 << EPOCH_SHIFT >> EPOCH_SHIFT
}

impl BackupRead {
    /// Returns `None` until the words have arrived, and then the read that replaces this one, if any.
    pub(crate) fn poll_fallback(&self, context: &mut Context<'_>) -> Option<Option<&PendingRead>> {
        self.words[1].poll_completion(context).then_some(())?;
        let decode = |ticket: &Ticket| Some(u64::from_le_bytes(*ticket.get_data()?.first_chunk()?));
        let words = [decode(&self.words[0])?, decode(&self.words[1])?];
        Some(self.fallback.get_or_init(|| self.post_fallback(words)).as_ref())
    }

    pub(crate) fn get_backup_index(&self) -> usize {
        self.session.get_shard(self.node).backup.member.into()
    }

    pub(crate) fn get_fallback(&self) -> Option<&PendingRead> {
        self.fallback.get()?.as_ref()
    }

    fn post_fallback(&self, [before, after]: [u64; 2]) -> Option<PendingRead> {
        let (session, fabric) = (&self.session, &self.session.fabric);
        let is_clean =
            before & CLEAN_BIT != 0 && is_token_of(before, session.lease.configuration.epoch);
        if is_clean && (before == after || fabric.has_bug(SeededBug("skip-second-clean-word"))) {
            fabric.count_event("backup_read_served");
            return None;
        }
        fabric.count_event("backup_read_repeated");
        session.record_dirty_group(self.node.get_table(), after);
        let _purpose = Purpose::Misdirected.enter();
        Some(session.read_from_primary(self.node, (self.offset, self.length), false))
    }
}

impl Session {
    /// Returns a new token without its mark.
    pub(crate) fn create_token(&self) -> u64 {
        let random = self.fabric.generate_random() >> (u64::BITS - EPOCH_SHIFT);
        // The second bit keeps a token from being zero.
        self.lease.configuration.epoch.0 << EPOCH_SHIFT | random & !CLEAN_BIT | 2
    }

    pub(crate) fn locate_clean_word(&self, node: NodeId) -> Address {
        let extent = self.get_shard(node).backup.extent;
        self.lease.configuration.geometry.locate_clean_word(extent, node)
    }

    /// Returns whether `node`, whose primary is slow, should be read from its backup.
    pub(crate) fn prefers_backup(&self, node: NodeId) -> bool {
        self.has_node(node)
            && !self.avoidance.is_member_slow(self.get_backup_index(node))
            && !self.dirty_groups.0.borrow().contains(&node.get_table())
    }

    /// Posts a read of the backup of `node`, if [`Session::prefers_backup`] holds.
    pub(crate) fn read_from_backup(
        &self,
        node: NodeId,
        offset: usize,
        length: usize,
    ) -> Option<PendingRead> {
        let backup = self.prefers_backup(node).then(|| self.get_shard(node).backup)?;
        let (session, link) = (self.own_reference.upgrade()?, self.get_link(backup));
        let read_word = || link.read(self.locate_clean_word(node), WORD_BYTES);
        let before = read_word();
        let data = link.read(self.locate_image(backup, node, offset), length);
        let (words, fallback) = ([before, read_word()], OnceCell::new());
        let read = Rc::new(BackupRead { session, node, offset, length, words, fallback });
        let backup_read = Some(read.clone());
        // The caller may poll its reads one by one, and would then wait for one repetition at a time.
        self.spawner.spawn(poll_fn(move |context| {
            read.poll_fallback(context).map_or(Poll::Pending, |_| Poll::Ready(()))
        }));
        let confirmation = self.witnesses[usize::from(backup.member)].request_confirmation();
        Some(PendingRead { data, confirmation, backup_read, mark_check: None })
    }

    /// Posts the write that ends the reads of the backup of the group of `node`.
    pub(crate) fn zero_clean_word(&self, node: NodeId) {
        if !self.fabric.has_bug(SeededBug("keep-clean-word")) {
            self.get_link(self.get_shard(node).backup).write_word(self.locate_clean_word(node), 0);
        }
    }

    /// Reads the group of `table`, whose clean word was just `word`, from its primary for a while, and may check it.
    fn record_dirty_group(self: &Rc<Self>, table: NodeId, word: u64) {
        let mut tables = self.dirty_groups.0.borrow_mut();
        if tables.len() >= MAX_DIRTY_COUNT || !tables.insert(table) {
            return;
        }
        let has_token = is_token_of(word, self.lease.configuration.epoch);
        // A group that is not writable may be missing on the backup.
        let is_due = self.is_writable(table)
            && (!has_token
                || (word & CLEAN_BIT == 0 && self.fabric.choose_index(RETRY_DIVISOR) == 0));
        let session = self.clone();
        self.spawner.spawn(Purpose::Hint.instrument(async move {
            if !(is_due && session.check_group(table, word).await) {
                session.fabric.sleep(DIRTY_TIME).await;
            }
            session.dirty_groups.0.borrow_mut().remove(&table);
        }));
    }

    /// Marks the group of `table` as clean, unless it has a lock or takes a write meanwhile. Returns `false` if it
    /// has found either.
    async fn check_group(&self, table: NodeId, word: u64) -> bool {
        let (shard, epoch) = (self.get_shard(table), self.lease.configuration.epoch);
        let (link, address) = (self.get_link(shard.backup), self.locate_clean_word(table));
        let mut token = word;
        if !is_token_of(word, epoch) {
            token = self.create_token();
            if wait_for_reply(link.compare_and_swap(address, word, token)).await.get_word(0) != word
            {
                return false;
            }
            self.fabric.sleep(self.fabric.get_round_trip() * QUIET_ROUND_TRIPS).await;
            if wait_for_reply(link.read(address, WORD_BYTES)).await.get_word(0) != token {
                return false;
            }
        }
        let first_lock = self.lease.configuration.geometry.locate_lock(shard.primary.extent, table);
        let read = self.get_link(shard.primary).read(first_lock, GROUP_NODES as usize * WORD_BYTES);
        let is_clean = wait_for_reply(read).await.iter().all(|&byte| byte == 0)
            || self.fabric.has_bug(SeededBug("clean-despite-lock"));
        if is_clean {
            link.compare_and_swap(address, token, token | CLEAN_BIT);
        }
        is_clean
    }
}
