//! The read of the doorbells of an inbox.
//!
//! There is one doorbell per slot, and every worker polls. If each poll read all of them, the traffic of an idle
//! fleet would grow with the square of its size. So senders with high slots also increment a counter after their
//! doorbell, and an idle inbox reads their doorbells only if that has changed (journal/bug-idle-doorbell-polls.md).

use std::cell::Cell;

use farleaf_fabric::FormatLevel;
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{ReplyData, SeededBug};

use crate::scratch::Channel;
use crate::session::{Session, wait_for_reply};

/// The doorbells below this slot are read in every poll. That saves their senders a verb, and their first request a
/// round trip.
pub(super) const FIRST_COUNTED_SLOT: u32 = 256;

#[derive(Default)]
pub(super) struct DoorbellReader {
    /// The value of the counter before the last read of all doorbells, if it was read.
    counter: Cell<Option<u64>>,
}

impl DoorbellReader {
    /// Makes the next read cover all doorbells. The doorbell of a new sender may have been set before it was listed.
    pub(super) fn require_full_read(&self) {
        self.counter.set(None);
    }

    /// Posts the read of the first `slot_count` doorbells. With `is_idle`, the result may omit a suffix that has not
    /// changed since an earlier result.
    pub(super) fn post_read(
        &self,
        session: &Session,
        slot_count: usize,
        is_idle: bool,
    ) -> impl Future<Output = ReplyData> {
        let home = session.directory.get_own_home();
        let (link, own_slot) = (session.get_member_link(home), session.lease.slots[home]);
        let read = move |address, word_count| {
            wait_for_reply(link.read(address, word_count * WORD_BYTES).into_provisional())
        };
        let address = session.scratch.locate_doorbell(own_slot, Channel::Requests, 0);
        // Senders of earlier levels do not count.
        let uses_counter = is_idle
            && slot_count > FIRST_COUNTED_SLOT as usize
            && session.get_format_level() >= FormatLevel::LEVEL_5
            && !session.fabric.has_bug(SeededBug("read-all-doorbells"));
        let counter =
            uses_counter.then(|| read(session.scratch.locate_doorbell_counter(own_slot), 1));
        let previous = self.counter.take().filter(|_| uses_counter);
        let doorbells = read(
            address,
            if previous.is_some() { FIRST_COUNTED_SLOT as usize } else { slot_count },
        );
        async move {
            if let Some(counter) = counter {
                let counter = counter.await.get_word(0);
                self.counter.set(Some(counter));
                if previous.is_some_and(|it| it != counter) {
                    session.fabric.count_event("doorbell_counter_changed");
                    link.expedite();
                    return read(address, slot_count).await;
                }
            }
            doorbells.await
        }
    }
}
