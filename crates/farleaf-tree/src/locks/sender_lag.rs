//! How far the writers of a hot range are apart.
//!
//! A *position* in a run of ascending keys is the time at which its leaf was split off the tail. The holder keeps
//! a leaf until the last writer has passed it, so a write costs the same however late it is.

use std::time::Duration;

use farleaf_fabric::Timestamp;

/// No leaf waits for a writer that is later than this, or has not written for this long.
pub(super) const MAX_LAG: Duration = Duration::from_secs(6);

#[derive(Clone, Copy)]
pub(crate) struct Writer {
    /// The position of its latest write, and the time of that.
    pub(crate) position: Timestamp,
    pub(crate) written_at: Timestamp,
}

impl Writer {
    fn is_recent(self, now: Timestamp) -> bool {
        now < self.written_at + MAX_LAG
    }
}

#[derive(Default)]
pub(crate) struct SenderLag {
    /// By the slot of the sender. One that has ended stays, since its backlog may follow under a new lease.
    senders: Vec<Option<Writer>>,
    local: Option<Writer>,
}

impl SenderLag {
    /// Records a write at `position`, by the sender with `slot` or else by this worker.
    #[inline]
    pub(crate) fn record_write(&mut self, slot: Option<u32>, position: Timestamp, now: Timestamp) {
        let writer = Some(Writer { position, written_at: now });
        let Some(index) = slot.map(|slot| slot as usize) else { return self.local = writer };
        if index >= self.senders.len() {
            self.senders.resize(index + 1, None);
        }
        self.senders[index] = writer;
    }

    pub(super) fn has_senders(&self) -> bool {
        !self.senders.is_empty()
    }

    pub(super) fn find_sender(&self, slot: u32) -> Option<Writer> {
        *self.senders.get(slot as usize)?
    }

    /// Returns the other workers that have written recently, each after its slot.
    pub(crate) fn list_senders(&self, now: Timestamp) -> impl Iterator<Item = (u32, Writer)> {
        let senders = (0..).zip(&self.senders).filter_map(|(slot, it)| Some((slot, (*it)?)));
        senders.filter(move |(_, writer)| writer.is_recent(now))
    }

    /// Returns the positions of the last and of the first writer, unless no other worker has written recently.
    pub(crate) fn find_positions(&self, now: Timestamp) -> Option<[Timestamp; 2]> {
        let mut senders = self.list_senders(now).map(|(_, writer)| writer);
        let first = senders.next()?.position;
        let others = senders.chain(self.local.filter(|it| it.is_recent(now)));
        Some(others.fold([first; 2], |[min, max], it| [min.min(it.position), max.max(it.position)]))
    }

    /// Returns how far the last writer is behind the first, on the condition of [`SenderLag::find_positions`].
    pub(super) fn get_lag(&self, now: Timestamp) -> Option<Duration> {
        self.find_positions(now).map(|[last, first]| MAX_LAG.min(first - last))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lag_is_that_of_the_last_writer_until_it_catches_up_or_is_forgotten() {
        let (mut lag, second) = (SenderLag::default(), Duration::from_secs(1));
        let get_time = |seconds| Timestamp(0) + second * seconds;
        lag.record_write(None, get_time(10), get_time(10));
        assert_eq!(lag.get_lag(get_time(10)), None);
        lag.record_write(Some(3), get_time(8), get_time(10));
        lag.record_write(Some(1), get_time(9), get_time(10));
        assert_eq!(lag.get_lag(get_time(10)), Some(2 * second));
        lag.record_write(Some(3), get_time(13), get_time(13));
        assert_eq!(lag.get_lag(get_time(13)), Some(4 * second));
        assert_eq!(lag.get_lag(get_time(16)), Some(Duration::ZERO));
        assert_eq!(lag.get_lag(get_time(19)), None);
    }
}
