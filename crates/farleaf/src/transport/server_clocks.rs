//! Bounds the local time from below by the clocks of the memory servers, since a hypervisor can stop every local clock.
//!
//! A write can follow a newer one only by a reply that a server has produced after that one began. Each reply comes
//! with the time of its server, so the deadline of the write is checked against that (journal/bug-write-after-suspend.md).

use std::collections::BTreeMap;

use farleaf_fabric::Timestamp;
use farleaf_fabric::handshake::ClockReading;

/// Linux lets a time daemon change the rate of a clock by one part in this many, and chrony uses up to one in 12.
const DRIFT_DIVISOR: u32 = 10;

/// A reading of a server's clock, and a time of the local clock before the server took it.
#[derive(Clone, Copy)]
pub(super) struct ClockSample {
    pub(super) reading: ClockReading,
    pub(super) requested_at: Timestamp,
}

#[derive(Default)]
pub(super) struct ServerClocks {
    /// By address: the latest reading, with the highest bound that any sample of its clock gives.
    references: BTreeMap<String, ClockSample>,
}

impl ServerClocks {
    /// Returns a time that the local clock has reached, unless it has stood still.
    pub(super) fn add_sample(&mut self, address: &str, sample: ClockSample) -> Timestamp {
        match self.references.get_mut(address) {
            Some(reference) if reference.reading.clock_id == sample.reading.clock_id => {
                // The samples of two links can arrive in either order.
                if sample.reading.time >= reference.reading.time {
                    let elapsed = sample.reading.time - reference.reading.time;
                    let min_time = reference.requested_at + (elapsed - elapsed / DRIFT_DIVISOR);
                    *reference =
                        ClockSample { requested_at: min_time.max(sample.requested_at), ..sample };
                }
                reference.requested_at
            }
            _ => {
                self.references.insert(address.to_owned(), sample);
                sample.requested_at
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_bound_follows_the_clock_of_a_server_less_the_drift() {
        let convert_ms = |time_ms| Timestamp(0) + Duration::from_millis(time_ms);
        let mut clocks = ServerClocks::default();
        for (address, clock_id, server_ms, requested_ms, expected_ms, case) in [
            ("a", 1, 500_000, 0, 0, "the first sample"),
            ("b", 2, 700_000, 0, 0, "another server"),
            ("a", 1, 608_300, 100_000, 100_000, "a fast clock"),
            ("a", 3, 900_000, 101_000, 101_000, "another boot"),
            ("a", 3, 900_100, 109_000, 109_000, "a stop of the server's clock"),
            ("a", 3, 900_000, 108_000, 109_000, "an earlier reading"),
            ("a", 3, 900_500, 109_010, 109_360, "a short stop"),
            ("a", 3, 908_500, 109_370, 116_560, "a long stop"),
            (
                "a",
                3,
                910_500,
                109_380,
                118_360,
                "a second stop, with a request from before the first",
            ),
        ] {
            let reading = ClockReading { clock_id, time: convert_ms(server_ms) };
            let sample = ClockSample { reading, requested_at: convert_ms(requested_ms) };
            assert_eq!(clocks.add_sample(address, sample), convert_ms(expected_ms), "{case}");
        }
    }
}
