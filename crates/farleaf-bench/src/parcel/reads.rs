//! The lookups and scans of one generator: a Poisson process in event time.

use std::array::from_fn;

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand_distr::Exp1;
use rand_distr::weighted::WeightedAliasIndex;

use super::history::History;
use crate::scenario::{EntryId, Extent, MAX_INDEX, Operation, Scan, Share};
use crate::workload::MAX_EVENT_SECONDS;

/// Reads are drawn this many at a time, which loads the tables of the distributions once for all.
const BLOCK_LENGTH: usize = 256;

/// A read of a time before 0 goes to this first share of the history, which has no recent entries.
const WRAPPED_SHARE: f64 = 0.8;

pub(super) struct ReadSchedule {
    source: ReadSource,
    /// Drawn reads by ascending time. Those from `position` on are not yet taken.
    block: Vec<(f64, Operation)>,
    position: usize,
}

impl ReadSchedule {
    pub(super) fn new(history: &History, share: Share, start: f64) -> Self {
        Self { source: ReadSource::new(history, share, start), block: Vec::new(), position: 0 }
    }

    pub(super) fn get_next_time(&self) -> f64 {
        self.block.get(self.position).map_or(self.source.next_time, |(time, _)| *time)
    }

    pub(super) fn take_due(
        &mut self,
        history: &History,
        end: f64,
        due: &mut Vec<(f64, Operation)>,
    ) {
        while self.get_next_time() < end {
            if self.position == self.block.len() {
                self.source.draw_block(history, &mut self.block);
                self.position = 0;
            }
            let rest = &self.block[self.position..];
            let count = rest.iter().take_while(|(time, _)| *time < end).count();
            due.extend_from_slice(&rest[..count]);
            self.position += count;
        }
    }
}

/// Returns `2 ^ exponent` with a relative error below 10^-5, for `exponent` from 0 to 1000. Unlike [`f64::exp2`], it is
/// vectorized.
#[inline(always)]
fn compute_power_of_two(exponent: f64) -> f64 {
    // This sum has the nearest integer in its lowest bits.
    const ROUNDING_ADDEND: f64 = (3_u64 << 51) as f64;
    let sum = exponent + ROUNDING_ADDEND;
    let rest = (exponent - (sum - ROUNDING_ADDEND)) * std::f64::consts::LN_2;
    let series =
        [120.0, 24.0, 6.0, 2.0, 1.0, 1.0].iter().fold(0.0, |it, divisor| it * rest + 1.0 / divisor);
    f64::from_bits(series.to_bits().wrapping_add(sum.to_bits() << 52))
}

struct ReadSource {
    random: Xoshiro256PlusPlus,
    depots: WeightedAliasIndex<f64>,
    next_time: f64,
    mean_interval: f64,
    /// The share of lookups among the arrivals. The others start a scan.
    lookup_share: f64,
    /// The binary logarithm of the ratio between the bounds of `lookup_recent_age_s`.
    recent_age_span: f64,
    /// The bound on the ages of reads.
    read_history: f64,
}

impl ReadSource {
    fn new(history: &History, share: Share, start: f64) -> Self {
        let mix = &history.mix;
        let [min_pages, max_pages] = mix.scan_page_count.map(f64::from);
        let lookup_ratio =
            (mix.lookup_ratio - mix.read_back_ratio * mix.get_write_ratio()).max(0.0);
        let arrival_ratio = lookup_ratio + mix.scan_ratio * 2.0 / (min_pages + max_pages);
        let arrival_rate = mix.event_rate * arrival_ratio / mix.insert_ratio / share.count as f64;
        let mut source = Self {
            random: share.create_random(mix.seed),
            depots: WeightedAliasIndex::new(history.weights.clone()).expect("the weights sum to 1"),
            next_time: start,
            mean_interval: 1.0 / arrival_rate,
            lookup_share: lookup_ratio / arrival_ratio,
            recent_age_span: (mix.lookup_recent_age_s[1] / mix.lookup_recent_age_s[0]).log2(),
            read_history: mix.get_read_history(history.length),
        };
        source.draw_arrival();
        source
    }

    #[inline]
    fn draw_arrival(&mut self) {
        self.next_time += self.random.sample::<f64, _>(Exp1) * self.mean_interval;
    }

    #[inline]
    fn draw_fraction(&mut self) -> f64 {
        self.random.random()
    }

    /// Replaces `block` by the next reads. Each pass has independent iterations and few branches.
    fn draw_block(&mut self, history: &History, block: &mut Vec<(f64, Operation)>) {
        let mix = &history.mix;
        let depots: [u16; BLOCK_LENGTH] = from_fn(|_| self.random.sample(&self.depots) as u16);
        let fractions: [f64; BLOCK_LENGTH] = from_fn(|_| self.draw_fraction());
        let recent_ages = fractions.map(|fraction| {
            mix.lookup_recent_age_s[0] * compute_power_of_two(fraction * self.recent_age_span)
        });
        block.clear();
        for ((depot, fraction), recent_age) in depots.into_iter().zip(fractions).zip(recent_ages) {
            let (time, depot) = (self.next_time, history.get_depot(depot));
            // With a very low rate of reads, the later ones of a block are beyond any run.
            if time >= MAX_EVENT_SECONDS.min(MAX_INDEX as f64 / mix.event_rate) {
                self.next_time = f64::INFINITY;
                break;
            }
            if self.draw_fraction() < self.lookup_share {
                let is_cold = self.draw_fraction() < mix.lookup_cold_ratio;
                let age = [recent_age, fraction * self.read_history][usize::from(is_cold)];
                let index =
                    ((self.wrap_time(history, time - age) * depot.rate) as i64).max(0) as u64;
                let is_miss = self.draw_fraction() < mix.lookup_miss_ratio;
                block.push((
                    time,
                    Operation::Lookup { entry: EntryId { depot: depot.id, index }, is_miss },
                ));
            } else {
                block.push((time, self.draw_scan(history, depot.id)));
            }
            self.draw_arrival();
        }
    }

    /// Maps a `time` before 0 to the loaded entries, if reads assume a longer history.
    #[inline]
    fn wrap_time(&self, history: &History, time: f64) -> f64 {
        let is_wrapped = self.read_history > history.length && time < 0.0;
        if is_wrapped { time.rem_euclid(WRAPPED_SHARE * history.length) } else { time }
    }

    #[inline(never)]
    fn draw_scan(&mut self, history: &History, depot: u16) -> Operation {
        let (mix, depot) = (&history.mix, history.get_depot(depot));
        let mut newest = self.next_time;
        if self.draw_fraction() < mix.scan_cold_ratio {
            newest -= self.draw_fraction() * (self.read_history - mix.scan_window_s);
        }
        let reverse = self.draw_fraction() < mix.scan_reverse_ratio;
        let mut oldest = newest - mix.scan_window_s;
        let scan_start = if reverse { newest } else { oldest };
        let shift = self.wrap_time(history, scan_start) - scan_start;
        oldest += shift;
        newest = self.next_time.min(newest + shift);
        let indexes = depot.find_first_at(oldest.min(newest))..depot.find_first_after(newest);
        Operation::Scan(Scan {
            extent: Extent { depot: depot.id, indexes },
            reverse,
            page_limit: mix.scan_limit as u32,
            missing_count: mix.scan_limit as u32,
            page_count: self.random.random_range(mix.scan_page_count[0]..=mix.scan_page_count[1]),
            is_snapshot: false,
        })
    }
}
