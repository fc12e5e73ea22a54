//! The lookups and scans of one generator: a Poisson process in event time.

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand_distr::Exp1;
use rand_distr::weighted::WeightedAliasIndex;

use super::depot::Depot;
use super::history::History;
use crate::scenario::{EntryId, Extent, Operation, Scan, Share};

pub(super) struct ReadSchedule {
    random: Xoshiro256PlusPlus,
    depots: WeightedAliasIndex<f64>,
    next_time: f64,
    mean_interval: f64,
    /// The share of lookups among the arrivals. The others start a scan.
    lookup_share: f64,
    /// The logarithm of the ratio between the bounds of `lookup_recent_age_s`.
    recent_age_span: f64,
}

impl ReadSchedule {
    pub(super) fn new(history: &History, share: Share, start: f64) -> Self {
        let mix = &history.mix;
        let [min_pages, max_pages] = mix.scan_page_count.map(f64::from);
        let arrival_ratio = mix.lookup_ratio + mix.scan_ratio * 2.0 / (min_pages + max_pages);
        let arrival_rate = mix.event_rate * arrival_ratio / mix.insert_ratio / share.count as f64;
        let mut schedule = Self {
            random: share.create_random(mix.seed),
            depots: WeightedAliasIndex::new(history.weights.clone()).expect("the weights sum to 1"),
            next_time: start,
            mean_interval: 1.0 / arrival_rate,
            lookup_share: mix.lookup_ratio / arrival_ratio,
            recent_age_span: (mix.lookup_recent_age_s[1] / mix.lookup_recent_age_s[0]).ln(),
        };
        schedule.draw_arrival();
        schedule
    }

    #[inline]
    fn draw_arrival(&mut self) {
        self.next_time += self.random.sample::<f64, _>(Exp1) * self.mean_interval;
    }

    #[inline]
    fn draw_fraction(&mut self) -> f64 {
        self.random.random()
    }

    pub(super) fn get_next_time(&self) -> f64 {
        self.next_time
    }

    pub(super) fn take_due(
        &mut self,
        history: &History,
        end: f64,
        due: &mut Vec<(f64, Operation)>,
    ) {
        while self.next_time < end {
            let depot = &history.get_depot(self.random.sample(&self.depots) as u16);
            let operation = if self.draw_fraction() < self.lookup_share {
                self.draw_lookup(history, depot)
            } else {
                self.draw_scan(history, depot)
            };
            due.push((self.next_time, operation));
            self.draw_arrival();
        }
    }

    #[inline]
    fn draw_lookup(&mut self, history: &History, depot: &Depot) -> Operation {
        let fraction = self.draw_fraction();
        let age = if self.draw_fraction() < history.mix.lookup_cold_ratio {
            fraction * history.length
        } else {
            history.mix.lookup_recent_age_s[0] * (fraction * self.recent_age_span).exp()
        };
        let entry =
            EntryId { depot: depot.id, index: ((self.next_time - age) * depot.rate) as u64 };
        Operation::Lookup { entry, is_miss: self.draw_fraction() < history.mix.lookup_miss_ratio }
    }

    fn draw_scan(&mut self, history: &History, depot: &Depot) -> Operation {
        let mix = &history.mix;
        let mut newest = self.next_time;
        if self.draw_fraction() < mix.scan_cold_ratio {
            newest -= self.draw_fraction() * (history.length - mix.scan_window_s);
        }
        let indexes =
            depot.find_first_at(newest - mix.scan_window_s)..depot.find_first_after(newest);
        Operation::Scan(Scan {
            extent: Extent { depot: depot.id, indexes },
            reverse: self.draw_fraction() < mix.scan_reverse_ratio,
            page_limit: mix.scan_limit as u32,
            missing_count: mix.scan_limit as u32,
            page_count: self.random.random_range(mix.scan_page_count[0]..=mix.scan_page_count[1]),
        })
    }
}
