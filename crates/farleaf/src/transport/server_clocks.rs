//! Measures the time for which every clock of this machine has stood still, as a hypervisor can make them.
//!
//! A stop that outlasts the lease timeout ends the leases, so no request continues without a new connection.
//! Its handshake has the clock of the memory server, which has kept running (journal/bug-write-after-suspend.md).

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_fabric::Timestamp;
use farleaf_fabric::handshake::ClockReading;

/// The driver reads the clock of one server at this interval, so that drift cannot hide a stop.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// Linux lets a time daemon change the rate of a clock by this share, and chrony uses up to 1/12.
const MAX_DRIFT: f64 = 0.1;
/// Half of the lease timeout. A shorter stop has ended no lease, so it is not the reason for a new link.
const MIN_STOP_DURATION: Duration = Duration::from_millis(500);

/// A reading of a server's clock, and the times of the local clock between which the server took it.
#[derive(Clone, Copy)]
pub(super) struct ClockSample {
    pub(super) reading: ClockReading,
    pub(super) requested_at: Timestamp,
    pub(super) received_at: Timestamp,
}

impl ClockSample {
    /// Returns the time that the local clock has lost since `earlier`, or 0 if drift or a short stop explains it.
    fn measure_lost_time(&self, earlier: &Self) -> Duration {
        if self.reading.clock_id != earlier.reading.clock_id {
            return Duration::ZERO;
        }
        let elapsed = self.reading.time - earlier.reading.time;
        let lost_time = elapsed.saturating_sub(self.received_at - earlier.requested_at);
        let is_stop = lost_time > elapsed.mul_f64(MAX_DRIFT).max(MIN_STOP_DURATION);
        if is_stop { lost_time } else { Duration::ZERO }
    }
}

struct Reference {
    sample: ClockSample,
    /// Whether the last probe has found a stop since `sample`.
    has_stop: bool,
}

#[derive(Default)]
pub(super) struct ServerClocks {
    /// The latest sample of each server, by its address.
    references: BTreeMap<String, Reference>,
    probed_address: String,
}

impl ServerClocks {
    /// Returns which of `addresses` to probe. They take turns.
    pub(super) fn choose_next<'a>(
        &mut self,
        addresses: impl Iterator<Item = &'a str>,
    ) -> Option<&'a str> {
        let with_clocks = addresses.filter(|&address| self.references.contains_key(address));
        let address =
            with_clocks.min_by_key(|&address| (*address <= *self.probed_address, address))?;
        self.probed_address = address.to_owned();
        Some(address)
    }

    /// Adds the sample of a new link. Returns the time that the caller must add to the local clock.
    pub(super) fn add_link_sample(&mut self, address: &str, mut sample: ClockSample) -> Duration {
        let lost_time = self.measure_lost_time(address, &sample);
        sample.requested_at = sample.requested_at + lost_time;
        self.references.insert(address.to_owned(), Reference { sample, has_stop: false });
        lost_time
    }

    /// Adds the sample of a probe. A stop that the links have survived needs no correction. But the probe
    /// may have preceded their replacements, so only the next one forgets it.
    pub(super) fn add_probe_sample(&mut self, address: &str, sample: ClockSample) {
        let has_stop = !self.measure_lost_time(address, &sample).is_zero();
        match self.references.get_mut(address) {
            Some(reference) if has_stop && !reference.has_stop => reference.has_stop = true,
            _ => drop(
                self.references.insert(address.to_owned(), Reference { sample, has_stop: false }),
            ),
        }
    }

    fn measure_lost_time(&self, address: &str, sample: &ClockSample) -> Duration {
        self.references
            .get(address)
            .map_or(Duration::ZERO, |it| sample.measure_lost_time(&it.sample))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a sample whose round trip has taken 10 ms from `local_ms` on.
    fn create_sample(clock_id: u64, server_ms: u64, local_ms: u64) -> ClockSample {
        let [time, requested_at, received_at] =
            [server_ms, local_ms, local_ms + 10].map(|it| Timestamp(0) + Duration::from_millis(it));
        ClockSample { reading: ClockReading { clock_id, time }, requested_at, received_at }
    }

    #[test]
    fn a_link_measures_a_stop_once_and_takes_nothing_else_for_one() {
        let mut clocks = ServerClocks::default();
        let mut add_sample = |address, sample| clocks.add_link_sample(address, sample).as_millis();
        assert_eq!(add_sample("a", create_sample(1, 500_000, 0)), 0);
        assert_eq!(add_sample("b", create_sample(2, 700_000, 0)), 0);
        assert_eq!(add_sample("a", create_sample(1, 608_300, 100_000)), 0, "drift");
        assert_eq!(add_sample("a", create_sample(1, 608_800, 100_100)), 0, "a short stop");
        assert_eq!(add_sample("a", create_sample(3, 900_000, 101_000)), 0, "another process");
        assert_eq!(add_sample("a", create_sample(3, 900_100, 109_000)), 0, "a stop of the server");
        assert_eq!(add_sample("a", create_sample(3, 906_100, 110_000)), 4990);
        assert_eq!(add_sample("a", create_sample(3, 906_100, 114_990)), 0, "the same stop");
        assert_eq!(add_sample("b", create_sample(2, 815_000, 114_990)), 0, "the same stop");
    }

    #[test]
    fn a_stop_is_forgotten_at_the_second_probe() {
        for (probe_count, is_measured) in [(1, true), (2, false)] {
            let mut clocks = ServerClocks::default();
            clocks.add_link_sample("a", create_sample(1, 0, 0));
            (0..probe_count).for_each(|_| clocks.add_probe_sample("a", create_sample(1, 900, 100)));
            let lost_time = clocks.add_link_sample("a", create_sample(1, 1000, 200));
            assert_eq!(!lost_time.is_zero(), is_measured);
        }
    }
}
