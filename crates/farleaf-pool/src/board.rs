//! One word per worker that all workers can read. It carries hints only.

use std::time::Duration;

use farleaf_fabric::Timestamp;
use farleaf_fabric::wire::WORD_BYTES;

use crate::session::{Session, wait_for_reply};

/// One worker's view of the board.
///
/// The first word is a signal, and the others belong to the slots. A word has a value in its low half,
/// and a count of writes in its high half. So the word of a worker that has stopped needs no cleanup: it
/// no longer changes.
#[derive(Default)]
pub struct Board {
    write_count: u32,
    /// Each word, and when it was last seen to change.
    words: Vec<(u64, Option<Timestamp>)>,
    read_at: Timestamp,
}

impl Board {
    /// Returns the values that were written within `max_age`, and writes `value`. Until some worker sets
    /// `is_signal`, it reads only the signal and returns nothing.
    pub async fn exchange_values(
        &mut self,
        session: &Session,
        value: Option<u32>,
        is_signal: bool,
        max_age: Duration,
    ) -> Vec<u32> {
        // Every worker follows the table of this member, to find the homes of the others.
        let (link, slot) = (session.get_member_link(0), session.lease.slots[0]);
        let is_recent = |time: Timestamp| session.fabric.get_time() - time <= max_age;
        if !is_recent(self.read_at) {
            self.words.clear();
        }
        let is_active = is_signal || self.words.first().and_then(|it| it.1).is_some_and(is_recent);
        self.write_count = self.write_count.wrapping_add(1);
        let write_value = |index, value| {
            let word = u64::from(self.write_count) << 32 | u64::from(value);
            link.write_word(session.scratch.locate_board(index), word);
        };
        if is_signal {
            write_value(0, slot);
        }
        value.filter(|_| is_active).inspect(|&value| write_value(slot + 1, value));
        let get_last_slot = || session.directory.get_table(0).values().map(|info| info.slot).max();
        let word_count =
            is_active.then(get_last_slot).flatten().map_or(1, |slot| slot as usize + 2);
        let read = link.read(session.scratch.locate_board(0), word_count * WORD_BYTES);
        let words = wait_for_reply(read).await;

        self.read_at = session.fabric.get_time();
        self.words.truncate(word_count);
        for index in 0..word_count {
            match (self.words.get_mut(index), words.get_word(index)) {
                (None, word) => self.words.push((word, None)),
                (Some(entry), word) if entry.0 != word => *entry = (word, Some(self.read_at)),
                _ => {}
            }
        }
        let recent = self.words[1..].iter().filter(|entry| entry.1.is_some_and(is_recent));
        recent.map(|entry| entry.0 as u32).collect()
    }
}
