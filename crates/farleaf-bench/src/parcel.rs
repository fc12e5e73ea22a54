//! The parcel workloads of workloads/README.md: timestamped entries in depots.

mod batch;
mod check;
mod depot;
mod history;
mod poisson;
mod reads;
#[cfg(test)]
mod tests;
mod writes;

use std::cell::RefCell;
use std::ops::{Bound, Range};

use farleaf::{Bytes, Condition, Entries, KeyRange, Request};

use crate::request::{create_request, create_write};
use crate::scenario::{EntryId, Extent, Operation, PageCheck, Scan, Scenario, Share, WriteId};
use crate::view::{View, Violation};
use crate::workload::ParcelMix;
use batch::{BATCH_LENGTH, Batch};
use check::Checker;
use depot::TickGroup;
use history::History;
use reads::ReadSchedule;
use writes::WriteSchedule;

pub(crate) use writes::Retention;

pub(crate) struct ParcelScenario {
    history: History,
    writes: WriteSchedule,
    reads: ReadSchedule,
    /// Reused for every page and chunk.
    batch: RefCell<Batch>,
}

impl ParcelScenario {
    /// Creates the scenario of one generator, whose first operation is at `start` or later.
    pub(crate) fn new(
        mix: &ParcelMix,
        history_length: f64,
        share: Share,
        start: f64,
        retention: Option<Retention>,
    ) -> Self {
        let history = History::new(mix, history_length);
        let writes = WriteSchedule::new(&history, share, start, retention);
        let reads = ReadSchedule::new(&history, share, start);
        Self { history, writes, reads, batch: RefCell::new(Batch::EMPTY) }
    }
}

impl Scenario for ParcelScenario {
    fn take_due(&mut self, end: f64, operations: &mut Vec<(f64, Operation)>) {
        self.writes.take_due(&self.history, end, operations);
        self.reads.take_due(&self.history, end, operations);
    }

    fn get_next_time(&self) -> f64 {
        self.writes.get_next_time().min(self.reads.get_next_time())
    }

    fn get_write_time(&self, write: WriteId) -> f64 {
        let entry = self.history.get_depot(write.entry.depot).get_entry(write.entry.index);
        self.history.get_write_times(entry).get_time(write.number).unwrap_or(f64::INFINITY)
    }

    fn is_read_back(&self, write: WriteId) -> bool {
        let hashes = self.history.get_depot(write.entry.depot).get_hashes(write.entry.index);
        hashes.get_fraction(10) < self.history.mix.read_back_ratio
    }

    fn create_key(&self, entry: EntryId, is_miss: bool) -> Bytes {
        let depot = self.history.get_depot(entry.depot);
        depot.create_key(depot.get_entry(entry.index), is_miss)
    }

    fn create_requests(&self, due: &[(f64, Operation)], requests: &mut Vec<Request>) {
        let (mut batch, history) = (self.batch.borrow_mut(), &self.history);
        let get_entry = |(_, operation): &(f64, Operation)| match *operation {
            Operation::Lookup { entry, .. }
            | Operation::Write { id: WriteId { entry, .. }, .. } => entry,
            _ => EntryId { depot: 0, index: 0 },
        };
        for chunk in due.chunks(BATCH_LENGTH) {
            let get_head = batch.create_heads(history, chunk.iter().map(get_entry));
            requests.extend(chunk.iter().enumerate().map(|(position, due)| {
                let depot = history.get_depot(get_entry(due).depot);
                match (&due.1, get_head(position)) {
                    (Operation::Lookup { is_miss: false, .. }, Some(head))
                        if depot.has_short_keys() =>
                    {
                        Request::Get(depot.create_head_key(head))
                    }
                    (Operation::Write { id: WriteId { number: 0, .. }, .. }, Some(head))
                        if depot.is_head_complete() =>
                    {
                        let value = Some(depot.create_head_value(head));
                        create_write(depot.create_head_key(head), value, Condition::Absent)
                    }
                    (operation, _) => create_request(self, operation, None),
                }
            }));
        }
    }

    fn create_entry(&self, write: WriteId) -> (Bytes, Bytes) {
        let depot = self.history.get_depot(write.entry.depot);
        let entry = depot.get_entry(write.entry.index);
        (depot.create_key(entry, false), depot.create_value(entry, write.number as u8))
    }

    fn list_extents(&self, times: Range<f64>) -> Vec<Extent> {
        let mut depots: Vec<_> = self.history.list_depots().collect();
        depots.sort_by_key(|depot| depot.key_prefix);
        let deleted_before = self.history.get_all_deleted_time(times.end);
        let create_extent = |depot: depot::Depot| {
            let end = depot.find_first_after(times.end - self.history.insert_delay.start);
            let start = depot.find_first_at(times.start.max(deleted_before));
            Extent { depot: depot.id, indexes: start.min(end)..end }
        };
        depots.into_iter().map(create_extent).collect()
    }

    fn append_entries(&self, extent: &Extent, time: f64, entries: &mut Entries) {
        let depot = &self.history.get_depot(extent.depot);
        if self.history.is_settled(depot.get_entry(extent.indexes.end), time)
            && self.batch.borrow_mut().append_inserts(depot, extent.indexes.clone(), entries)
        {
            return;
        }
        for entry in extent.indexes.clone().map(|index| depot.get_entry(index)) {
            if let Some(version) = self.history.get_version(entry, time) {
                entries.push(&depot.create_key(entry, false), &depot.create_value(entry, version));
            }
        }
    }

    fn get_depot_range(&self, depot: u16, cutoff: f64) -> KeyRange {
        let depot = self.history.get_depot(depot);
        let create_prefix = |prefix: u16| Bytes::from_slice(&prefix.to_be_bytes());
        let end = if cutoff.is_finite() {
            Some(depot.create_tick_prefix(depot.find_tick_at(cutoff)))
        } else {
            depot.key_prefix.checked_add(1).map(create_prefix)
        };
        let start = Bound::Included(create_prefix(depot.key_prefix));
        KeyRange { start, end: end.map_or(Bound::Unbounded, Bound::Excluded) }
    }

    fn check_lookup(
        &self,
        entry: EntryId,
        value: Option<&[u8]>,
        view: &View<'_>,
    ) -> Result<(), Violation> {
        let depot = &self.history.get_depot(entry.depot);
        let checker = Checker::new(&self.history, depot, view);
        match value {
            Some(value) => checker.check_present(entry.index, depot.get_hashes(entry.index), value),
            None => checker.check_absent(depot.get_entry(entry.index)),
        }
    }

    fn is_trimmable(&self, entry: EntryId, view: &View<'_>) -> bool {
        let depot = self.history.get_depot(entry.depot);
        entry.index < depot.find_first_at(view.trim.permitted_before)
    }

    fn check_page(
        &self,
        scan: &mut Scan,
        page: &Entries,
        is_last: bool,
        view: &View<'_>,
    ) -> Result<(), Violation> {
        let depot = &self.history.get_depot(scan.extent.depot);
        let checker = Checker::new(&self.history, depot, view);
        let suspects = checker.find_suspects();
        let check_gap = |gap| checker.check_gap(gap, &suspects);
        let is_reverse = scan.reverse;
        let mut check = PageCheck::start(scan, page.len(), is_last, check_gap)?;
        let (mut batch, mut group) = (self.batch.borrow_mut(), TickGroup::NONE);
        for start in (0..page.len()).step_by(BATCH_LENGTH) {
            let positions = start..page.len().min(start + BATCH_LENGTH);
            let indexes = batch.identify_inserts(depot, page, positions, is_reverse);
            if checker.are_settled(indexes) && check.add_adjacent_entries(indexes)? {
                continue;
            }
            for (position, &index) in (start..).zip(indexes) {
                if index >= 0 {
                    checker.check_version(index as u64, 0)?;
                    check.add_entry(index as u64)?;
                    continue;
                }
                let entry = depot.identify_key(page.get_key(position), &mut group);
                let entry = entry.ok_or_else(|| check.report_unknown_key())?;
                checker.check_present(entry.index, entry.hashes, page.get_value(position))?;
                check.add_entry(entry.index)?;
            }
        }
        check.finish()
    }
}
