//! The keys that the senders of a hot range have reached, and the [watermark](crate::write) that follows from them.

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::Timestamp;

use super::sender_lag::SenderLag;
use crate::key::{compare_keys, copy_bytes, interpolate};
use crate::operation::{Operation, RemoteOrigin, Sender};
use crate::request::Bytes;
use crate::write_order::WriteOrder;

/// A watermark passes one in this many senders, and at least one. They may have slow links or machines.
pub(crate) const OUTLIER_DIVISOR: usize = 8;

/// The samples of a merge cover [`MergeLimits::max_lag`].
const SAMPLE_COUNT: usize = 4;
/// The watermark *approaches* a key if it has covered this share of the way to it since the oldest sample. A key that is
/// further away, such as the first one of another run, does not wait for a strict merge.
const MIN_APPROACH_SHARE: f32 = 1.0 / 32.0;

/// The writes of one sender.
struct Stream {
    sender: Rc<Sender>,
    /// The highest key among those that have arrived last, and the time of that arrival. An earlier and higher key
    /// was out of order, and says nothing about the writes that follow.
    last_key: Bytes,
    received_at: Timestamp,
    /// When a write last arrived, or waited above a watermark.
    active_at: Timestamp,
}

/// The limits on the waits of a merge.
#[derive(Clone, Copy)]
pub(crate) struct MergeLimits {
    /// A sender whose writes have all been committed is awaited for this long.
    pub(crate) overdue_time: Duration,
    /// A leaf that was split off within this time does not wait for the senders at earlier leaves.
    pub(crate) max_lag: Duration,
}

#[derive(Default)]
pub(crate) struct BacklogMerge {
    /// By the slot of the sender.
    streams: Vec<Option<Stream>>,
    /// The watermark of the leaves within `max_lag` of the tail, and that of the earlier ones.
    watermarks: [Option<Bytes>; 2],
    /// When they were computed, and whether no write has arrived since.
    pub(crate) updated_at: Option<Timestamp>,
    is_current: bool,
    /// The ticks of the write order at the last samples, and the time of the latest.
    pub(crate) ticks: [u64; SAMPLE_COUNT],
    sampled_at: Option<Timestamp>,
    /// The watermark of all senders at those samples.
    sampled_watermarks: [Option<Bytes>; SAMPLE_COUNT],
    /// Until then the merge is *strict*, because a link of its holder was saturated recently.
    pub(crate) strict_until: Timestamp,
}

impl BacklogMerge {
    /// Records the keys of the delegated writes among `operations`, which have just been queued.
    pub(crate) fn record_writes(&mut self, operations: &[Operation], now: Timestamp) {
        // The keys of a sender ascend, so only its last one is copied.
        for operation in operations.iter().rev().filter(|it| it.is_write()) {
            let Some(&RemoteOrigin { ref sender, received_at, .. }) = operation.get_remote() else {
                continue;
            };
            let (index, key) = (sender.slot as usize, operation.get_key());
            if index >= self.streams.len() {
                self.streams.resize_with(index + 1, || None);
            }
            match &mut self.streams[index] {
                Some(it)
                    if received_at
                        .cmp(&it.received_at)
                        .then_with(|| compare_keys(key, &it.last_key))
                        .is_le() => {}
                stream => {
                    let (sender, last_key) = (sender.clone(), copy_bytes(key));
                    *stream = Some(Stream { sender, last_key, received_at, active_at: now });
                    self.is_current = false;
                }
            }
        }
    }

    /// Computes the watermarks, and returns whether they may have changed since the last call.
    pub(crate) fn update_watermarks(
        &mut self,
        lag: &SenderLag,
        limits: MergeLimits,
        now: Timestamp,
    ) -> bool {
        if std::mem::replace(&mut self.is_current, true)
            & (self.updated_at.replace(now) == Some(now))
        {
            return false;
        }
        let mut keys = [Vec::new(), Vec::new()];
        for Stream { sender, last_key, active_at, .. } in self.streams.iter().flatten() {
            let writer = lag.find_sender(sender.slot);
            let active_at = writer.map_or(*active_at, |it| it.written_at.max(*active_at));
            if sender.has_backlog.get()
                && !sender.has_ended.get()
                && now <= active_at + limits.overdue_time
            {
                let is_recent = writer.is_none_or(|it| now < it.position + limits.max_lag);
                keys[0].extend(is_recent.then_some(last_key));
                keys[1].push(last_key);
            }
        }
        let sender_count = lag.list_senders(now).count().max(keys[1].len());
        let outlier_count = (sender_count / OUTLIER_DIVISOR).max(1);
        self.watermarks = keys.map(|mut keys| {
            (outlier_count < keys.len())
                .then(|| copy_bytes(keys.select_nth_unstable(outlier_count).1))
        });
        for stream in self.streams.iter_mut().flatten() {
            if self.watermarks[1].as_ref().is_some_and(|it| stream.last_key > *it) {
                stream.active_at = now;
            }
        }
        true
    }

    /// Samples the tick of `order` and the watermark, if a sample is due.
    pub(crate) fn take_sample(&mut self, order: &WriteOrder, max_lag: Duration, now: Timestamp) {
        if self.sampled_at.is_none_or(|time| now >= time + max_lag / SAMPLE_COUNT as u32) {
            (self.ticks[0], self.sampled_at) = (order.advance_tick(), Some(now));
            self.sampled_watermarks[0] = self.watermarks[1].clone();
            self.ticks.rotate_left(1);
            self.sampled_watermarks.rotate_left(1);
        }
    }

    /// Returns whether the watermark of all senders approaches `key`, which is above it.
    pub(crate) fn is_approaching(&self, key: &[u8]) -> bool {
        let earlier = self.sampled_watermarks.iter().flatten().min();
        earlier.zip(self.watermarks[1].as_ref()).is_some_and(|(earlier, watermark)| {
            earlier < watermark && interpolate(watermark, earlier, key) >= MIN_APPROACH_SHARE
        })
    }

    /// Returns the highest key that a leaf may commit, if it has a limit. `is_recent` is whether it is within
    /// [`MergeLimits::max_lag`] of the tail.
    #[inline]
    pub(crate) fn get_watermark(&self, is_recent: bool) -> Option<&Bytes> {
        self.watermarks[usize::from(!is_recent)].as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_watermark_approaches_only_near_keys_and_only_while_it_advances() {
        let (mut merge, order) = (BacklogMerge::default(), WriteOrder::default());
        let (max_lag, mut now) = (Duration::from_secs(2), Timestamp(0));
        let create_key = |position: u32| copy_bytes(&position.to_be_bytes());
        let mut advance_watermark = |merge: &mut BacklogMerge, position| {
            now = now + max_lag / SAMPLE_COUNT as u32;
            merge.watermarks[1] = Some(create_key(position));
            merge.take_sample(&order, max_lag, now);
        };
        [1000, 2000, 3000, 4000].into_iter().for_each(|it| advance_watermark(&mut merge, it));
        let results = [4001, 90_000, 100_000].map(|it| merge.is_approaching(&create_key(it)));
        assert_eq!(results, [true, true, false]);
        (1..SAMPLE_COUNT).for_each(|_| advance_watermark(&mut merge, 4000));
        assert!(!merge.is_approaching(&create_key(4001)));
    }
}
