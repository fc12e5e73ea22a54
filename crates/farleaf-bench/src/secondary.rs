//! A parcel workload with a secondary key: one more entry, under a hashed key, for each of its own.

use std::ops::Range;

use farleaf::{Bytes, Entries, KeyRange};

use crate::parcel::ParcelScenario;
use crate::scenario::{EntryId, Extent, Operation, Scan, Scenario, Share, WriteId};
use crate::view::{View, Violation};
use crate::workload::{Distribution, ParcelMix, SecondaryKey, YcsbMix};
use crate::ycsb::{Placement, YcsbScenario};

/// The secondary entries take the last depot, which no parcel workload with them has.
const SECONDARY_DEPOT: u16 = u16::MAX;

pub(crate) struct SecondaryKeyScenario {
    primary: ParcelScenario,
    secondary: YcsbScenario,
    mix: ParcelMix,
}

impl SecondaryKeyScenario {
    /// Creates the scenario of one generator. `start` is not within the history.
    pub(crate) fn new(
        mix: &ParcelMix,
        key: SecondaryKey,
        entry_count: u64,
        share: Share,
        start: f64,
    ) -> Self {
        let history_length = entry_count as f64 / mix.event_rate;
        let insert_ratio = 1.0 / (1.0 + key.lookups_per_insert);
        let secondary_mix = YcsbMix {
            seed: !mix.seed,
            lookup_ratio: 1.0 - insert_ratio,
            insert_ratio,
            update_ratio: 0.0,
            scan_ratio: 0.0,
            read_modify_write_ratio: 0.0,
            batch_ratio: 0.0,
            increment_ratio: 0.0,
            once_ratio: 0.0,
            counter_count: 0,
            count_ratio: 0.0,
            estimate_ratio: 0.0,
            count_length: 0,
            snapshot_ratio: 0.0,
            distribution: Distribution::Latest,
            value_bytes: key.value_bytes,
            scan_limit: 1,
        };
        let placement = Placement {
            depot: SECONDARY_DEPOT,
            key_prefix: u32::from(mix.get_key_prefix(SECONDARY_DEPOT)) << 16,
            history_length,
            operation_density: mix.event_rate / insert_ratio,
        };
        Self {
            primary: ParcelScenario::new(mix, history_length, share, start, None),
            secondary: YcsbScenario::new(&secondary_mix, placement, entry_count, share, start),
            mix: mix.clone(),
        }
    }

    fn get_scenario(&self, depot: u16) -> &dyn Scenario {
        if depot == SECONDARY_DEPOT { &self.secondary } else { &self.primary }
    }
}

impl Scenario for SecondaryKeyScenario {
    fn take_due(&mut self, end: f64, operations: &mut Vec<(f64, Operation)>) {
        self.primary.take_due(end, operations);
        self.secondary.take_due(end, operations);
    }

    fn get_next_time(&self) -> f64 {
        self.primary.get_next_time().min(self.secondary.get_next_time())
    }

    fn get_write_time(&self, write: WriteId) -> f64 {
        self.get_scenario(write.entry.depot).get_write_time(write)
    }

    fn is_read_back(&self, write: WriteId) -> bool {
        self.get_scenario(write.entry.depot).is_read_back(write)
    }

    fn create_key(&self, entry: EntryId, is_miss: bool) -> Bytes {
        self.get_scenario(entry.depot).create_key(entry, is_miss)
    }

    fn create_entry(&self, write: WriteId) -> (Bytes, Bytes) {
        self.get_scenario(write.entry.depot).create_entry(write)
    }

    fn list_extents(&self, times: Range<f64>) -> Vec<Extent> {
        let mut extents = self.primary.list_extents(times.clone());
        extents.extend(self.secondary.list_extents(times));
        extents.sort_by_key(|extent| self.mix.get_key_prefix(extent.depot));
        extents
    }

    fn append_entries(&self, extent: &Extent, time: f64, entries: &mut Entries) {
        self.get_scenario(extent.depot).append_entries(extent, time, entries);
    }

    fn get_depot_range(&self, depot: u16, cutoff: f64) -> KeyRange {
        self.get_scenario(depot).get_depot_range(depot, cutoff)
    }

    fn check_lookup(
        &self,
        entry: EntryId,
        value: Option<&[u8]>,
        view: &View<'_>,
    ) -> Result<(), Violation> {
        self.get_scenario(entry.depot).check_lookup(entry, value, view)
    }

    fn check_page(
        &self,
        scan: &mut Scan,
        page: &Entries,
        is_last: bool,
        view: &View<'_>,
    ) -> Result<(), Violation> {
        self.get_scenario(scan.extent.depot).check_page(scan, page, is_last, view)
    }
}
