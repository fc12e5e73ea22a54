//! The ages of commands that a client sends one after another while earlier ones wait.
//!
//! A long pipeline arrives as fast as the socket takes it, and its client expects it to take long. Commands that keep
//! arriving although the socket has room are those of separate callers, each with a timeout of its own
//! (journal/bug-backlog-of-connection-runs-late.md).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::liveness::{MIN_FULL_RECEIVE_BYTES, SAMPLES_PER_TIMEOUT};

#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    /// The position in the input up to which it had arrived by then.
    end_position: usize,
    /// Whether too little input was waiting to block the client.
    has_room: bool,
}

/// The samples of one backlog of a connection.
#[derive(Default)]
pub(crate) struct Arrivals {
    consumed_length: usize,
    latest: Option<Sample>,
    /// Whether input has arrived between two samples with room. All input of the backlog then counts from its arrival.
    has_separate_commands: bool,
    /// The samples since then whose input has not all started, oldest first.
    waiting: VecDeque<Sample>,
}

impl Arrivals {
    /// Takes a sample if one is due. `count_input_bytes` returns the input that has arrived and not started.
    #[inline]
    pub(crate) fn sample_input(
        &mut self,
        count_input_bytes: impl FnOnce() -> usize,
        timeout: Duration,
        now: Instant,
    ) {
        if self.latest.is_some_and(|it| now - it.time < timeout / SAMPLES_PER_TIMEOUT) {
            return;
        }
        let length = count_input_bytes();
        let sample = Sample {
            time: now,
            end_position: self.consumed_length + length,
            has_room: length < MIN_FULL_RECEIVE_BYTES,
        };
        let previous = self.latest.replace(sample);
        if let Some(previous) = previous.filter(|it| it.end_position < sample.end_position) {
            self.has_separate_commands |= previous.has_room && sample.has_room;
            self.waiting.extend(Some(sample).filter(|_| self.has_separate_commands && length > 0));
        }
    }

    /// Records that the commands in the next `length` bytes of input have started or failed.
    #[inline]
    pub(crate) fn consume_input(&mut self, length: usize) {
        self.consumed_length += length;
        while self.waiting.pop_front_if(|it| it.end_position <= self.consumed_length).is_some() {}
    }

    /// Returns the earlier of `started_at` and the arrival of the next command, if that counts.
    #[inline]
    pub(crate) fn limit_start(&self, started_at: Instant) -> Instant {
        self.waiting.front().map_or(started_at, |it| it.time.min(started_at))
    }

    /// Ends the backlog.
    #[inline]
    pub(crate) fn clear_samples(&mut self) {
        if self.latest.is_some() {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when the timeout of the next command begins, in seconds, after one sample per second with each of
    /// `lengths`. 100 bytes start after each.
    fn find_start(lengths: &[usize]) -> u64 {
        let (mut arrivals, start) = (Arrivals::default(), Instant::now());
        for (seconds, &length) in (0..).zip(lengths) {
            let now = start + Duration::from_secs(seconds);
            arrivals.sample_input(|| length, Duration::from_secs(1), now);
            arrivals.consume_input(100);
        }
        (arrivals.limit_start(start + Duration::from_secs(99)) - start).as_secs()
    }

    #[test]
    fn only_input_that_has_grown_while_the_socket_had_room_counts_from_its_arrival() {
        assert_eq!(find_start(&[900, 800, 700, 600]), 99, "one short pipeline");
        assert_eq!(find_start(&[900, 1 << 20, 1 << 20, 1 << 20]), 99, "an import");
        assert_eq!(find_start(&[900, 900, 1 << 20, 1 << 20]), 1, "a growing backlog");
        assert_eq!(find_start(&[250, 250, 250, 250]), 2, "a constant backlog");
    }
}
