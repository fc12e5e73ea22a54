//! Inserts: one `FAA` per batch reserves slots, which are written to the backup and then the primary.

use std::collections::VecDeque;
use std::task::Context;

use std::time::Duration;

use farleaf_fabric::{Sleep, Ticket, Timestamp};
use futures::FutureExt;

use super::layout::{
    HeaderWord, Layout, MAX_WINDOW_SLOTS, SLOT_BYTES, Slot, get_word, poll_tickets,
};
use crate::request::{Completion, Response};

const FULL_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BATCH_SLOTS: usize = 8192;

#[derive(Default)]
struct Batch {
    /// The tag and the submission time of each insert.
    requests: Vec<(u64, Timestamp)>,
    slots: Vec<Slot>,
    position: u64,
    tickets: Vec<Ticket>,
}

impl Batch {
    fn write_slots(&mut self, layout: &Layout, is_primary: bool) {
        let bytes: Vec<[u8; SLOT_BYTES]> = self.slots.iter().map(|slot| slot.0).collect();
        self.tickets.clear();
        for extent in layout.split_range(self.position..self.position + bytes.len() as u64) {
            let [start, end] = [extent.positions.start, extent.positions.end]
                .map(|position| (position - self.position) as usize);
            let link = if is_primary { extent.primary } else { extent.backup };
            self.tickets.push(link.write(extent.address, bytes[start..end].as_flattened()));
        }
    }
}

/// The batches of one worker, by stage. All stages are pipelined.
#[derive(Default)]
pub(super) struct Appender {
    filling: VecDeque<Batch>,
    reply_count_when_queued: u64,
    reserving: VecDeque<Batch>,
    /// The first of `reserving` has found the ring full, and reads the head again after this.
    backoff: Option<Sleep>,
    replicating: Vec<Batch>,
    publishing: Vec<Batch>,
    /// A header has shown that the ring has no drainer.
    pub(super) needs_drainer: bool,
}

impl Appender {
    pub(super) fn add_insert(&mut self, tag: u64, slot: Slot, layout: &Layout) {
        if self.filling.is_empty() {
            self.reply_count_when_queued = layout.get_header_links()[0].get_reply_count();
        }
        if self.filling.back().is_none_or(|batch| batch.slots.len() == MAX_BATCH_SLOTS) {
            self.filling.push_back(Batch::default());
        }
        let batch = self.filling.back_mut().expect("a batch with room was pushed");
        batch.requests.push((tag, layout.0.fabric.get_time()));
        batch.slots.push(slot);
    }

    pub(super) fn advance_batches(
        &mut self,
        layout: &Layout,
        completions: &mut VecDeque<Completion>,
        context: &mut Context<'_>,
    ) {
        let fabric = &layout.0.fabric;
        let round_trip_ns = fabric.get_round_trip().as_nanos() as f32;
        for batch in self.publishing.extract_if(.., |it| poll_tickets(&it.tickets, context)) {
            completions.extend(batch.requests.into_iter().map(|(tag, started_at)| Completion {
                tag,
                // The ring does not read the key, so it assumes that the key is new.
                result: Ok(Response::Written { applied: true, existed: false, previous: None }),
                round_trips: ((fabric.get_time().0 - started_at.0) as f32 / round_trip_ns + 0.5)
                    as u32,
            }));
        }
        for mut batch in self.replicating.extract_if(.., |it| poll_tickets(&it.tickets, context)) {
            batch.write_slots(layout, true);
            self.publishing.push(batch);
        }
        if self.backoff.take_if(|sleep| sleep.poll_unpin(context).is_ready()).is_some() {
            self.reserving[0].tickets[1] = layout.read_header();
        }
        while self.backoff.is_none()
            && let Some(batch) = self.reserving.front_mut()
            && poll_tickets(&batch.tickets, context)
        {
            batch.position = get_word(&batch.tickets[0], 0);
            let head = get_word(&batch.tickets[1], HeaderWord::Head as usize);
            self.needs_drainer |= get_word(&batch.tickets[1], HeaderWord::Drainer as usize) == 0;
            if batch.position + batch.slots.len() as u64 > head + MAX_WINDOW_SLOTS {
                fabric.count_event("ring_full");
                _ = self.backoff.insert(fabric.sleep(FULL_BACKOFF)).poll_unpin(context);
                break;
            }
            (batch.position..).zip(&mut batch.slots).for_each(|(at, slot)| slot.set_checksum(at));
            batch.write_slots(layout, false);
            self.replicating.extend(self.reserving.pop_front());
        }
        // As in a mailbox, a batch grows until its frame is about to leave.
        let link = layout.get_header_links()[0];
        if self.backoff.is_none()
            && (link.is_free()
                || (link.get_in_flight_count() > 0
                    && link.get_reply_count() != self.reply_count_when_queued))
        {
            for mut batch in self.filling.drain(..) {
                let tail = layout.locate_word(HeaderWord::Tail);
                let reservation = link.fetch_and_add(tail, batch.slots.len() as u64);
                batch.tickets = vec![reservation, layout.read_header()];
                self.reserving.push_back(batch);
            }
        }
    }
}
