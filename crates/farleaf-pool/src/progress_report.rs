//! The word in which a worker reports how promptly it runs. It is in its slot on its home.

use std::time::Duration;

use farleaf_fabric::LeaseId;
use farleaf_membership::WorkerLoad;

use crate::session::{Session, wait_for_reply};

/// The resolution of the durations of a report. The word of a prompt worker therefore stays zero.
const TIME_UNIT: Duration = Duration::from_millis(4);
const TIME_BITS: usize = 10;
const MAX_TIME: u64 = (1 << TIME_BITS) - 1;
const STEP_SHIFT: usize = 5 * TIME_BITS;
const STEP_MASK: u32 = (1 << 12) - 1;
const HAS_PROXY_BIT: u64 = 1 << 62;
/// Earlier releases neither set nor read it.
const HAS_FULL_LINKS_BIT: u64 = 1 << 63;

/// What a step of a commit can wait for, apart from the work of its own worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delay {
    /// The round trip of the slowest link.
    pub link: Duration,
    /// The longest time for which the worker did not run.
    pub pause: Duration,
}

/// The progress of a worker whose pauses follow each other closely.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PauseSeries {
    /// The time since its first pause began.
    pub duration: Duration,
    /// For how long it has kept a lock held.
    pub lock_time: Duration,
    /// A wrapping count that increases at a fixed rate while the worker runs.
    pub step_count: u32,
}

impl PauseSeries {
    /// Returns the steps since the report `earlier`.
    pub fn count_steps_since(&self, earlier: &Self) -> u32 {
        self.step_count.wrapping_sub(earlier.step_count) & STEP_MASK
    }
}

/// What other workers need to compare a worker with themselves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProgressReport {
    /// The longest recent delays.
    pub peak_delay: Delay,
    /// The latest round trip of the slowest link, less the time in which the worker was paused or busy.
    pub link_delay: Duration,
    /// `link_delay` is long only because of the bytes of the worker, or because of a redo log.
    pub has_full_links: bool,
    /// The series of pauses that the worker is in.
    pub series: Option<PauseSeries>,
    /// The worker leaves its locks to a faster one.
    pub has_proxy: bool,
}

impl ProgressReport {
    /// Returns the word of this report.
    pub fn encode(&self) -> u64 {
        let PauseSeries { duration, lock_time, step_count } = self.series.unwrap_or_default();
        let Delay { link, pause } = self.peak_delay;
        let times = [link, pause, self.link_delay, duration, lock_time];
        let add_time = |word, time: Duration| {
            word << TIME_BITS | MAX_TIME.min(time.div_duration_f64(TIME_UNIT) as u64)
        };
        (u64::from(self.has_proxy) * HAS_PROXY_BIT)
            | (u64::from(self.has_full_links) * HAS_FULL_LINKS_BIT)
            | u64::from(step_count & STEP_MASK) << STEP_SHIFT
            | times.into_iter().fold(0, add_time)
    }

    fn decode(word: u64) -> Self {
        let [link, pause, link_delay, duration, lock_time] = [4, 3, 2, 1, 0]
            .map(|index| TIME_UNIT * (word >> (index * TIME_BITS) & MAX_TIME) as u32);
        let step_count = (word >> STEP_SHIFT) as u32 & STEP_MASK;
        Self {
            peak_delay: Delay { link, pause },
            link_delay,
            has_full_links: word & HAS_FULL_LINKS_BIT != 0,
            series: (!duration.is_zero()).then_some(PauseSeries {
                duration,
                lock_time,
                step_count,
            }),
            has_proxy: word & HAS_PROXY_BIT != 0,
        }
    }
}

impl Session {
    /// Replaces the report of this worker.
    pub fn write_progress_report(&self, report: &ProgressReport) {
        let home = self.directory.get_own_home();
        let link = self.get_member_link(home);
        link.write_word(
            self.scratch.locate_progress_report(self.lease.slots[home]),
            report.encode(),
        );
        if report.series.is_some() {
            // The next pause may precede the reply to the frame in flight.
            link.finish_frame();
        }
    }

    /// Replaces the report of this worker that `status` shows.
    pub fn write_load_report(&self, load: WorkerLoad) {
        load.publish(&self.lease);
    }

    /// Returns the report of `lease`, unless it has ended.
    pub async fn read_progress_report(&self, lease: LeaseId) -> Option<ProgressReport> {
        let (home, slot) = self.directory.locate_home(lease).await?;
        let read = self.get_member_link(home).read(self.scratch.locate_progress_report(slot), 8);
        let word = wait_for_reply(read).await.get_word(0);
        self.directory.is_live(lease).then(|| ProgressReport::decode(word))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_decodes_with_its_times_rounded_down_and_capped() {
        let create_report = |times_ms: [u64; 5]| {
            let [link, pause, link_delay, duration, lock_time] =
                times_ms.map(Duration::from_millis);
            let series = Some(PauseSeries { duration, lock_time, step_count: STEP_MASK });
            ProgressReport {
                peak_delay: Delay { link, pause },
                link_delay,
                has_full_links: true,
                series,
                has_proxy: true,
            }
        };
        let word = create_report([3, 81, 600, 60_000, 900]).encode();
        assert_eq!(ProgressReport::decode(word), create_report([0, 80, 600, 4092, 900]));
        assert_eq!(ProgressReport::decode(0), ProgressReport::default());
    }
}
