//! The commands that pass over all entries. Each generator takes an equal, contiguous key range,
//! and splits it into *lanes* that have one request in flight each.

use std::ops::{Bound, Range};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use farleaf::{Entries, Error, KeyRange, Request, Response};

use super::Generator;
use crate::driver::Driver;
use crate::record::Record;
use crate::scenario::{Extent, Kind, MAX_INDEX, Scan, Scenario, Share};
use crate::view::{TrimBounds, View};

const LANE_COUNT: u64 = 4;
const CHUNK_BYTES: usize = 1 << 20;
/// A chunk grows by this many indexes at a time.
const CHUNK_INCREMENT: u64 = 256;
const PAGE_LIMIT: usize = 10_000;
/// A request is sent at most this often. All are idempotent.
const MAX_ATTEMPTS: u32 = 60;
const POLL_TIMEOUT: Duration = Duration::from_millis(100);
/// Beyond the event time of any write.
const DISTANT_TIME: f64 = 1e9;

/// Numbers the entries of all depots in key order. Each depot ends with one more position, which
/// stands for the keys after its last entry.
struct Layout {
    extents: Vec<Extent>,
    /// The position after each extent.
    ends: Vec<u64>,
}

/// The part of one depot in a range of positions.
struct Piece {
    extent: Extent,
    is_first: bool,
    is_last: bool,
    end_position: u64,
}

impl Layout {
    fn new(extents: Vec<Extent>) -> Self {
        let add_extent = |end: &mut u64, extent: &Extent| {
            *end += extent.indexes.end - extent.indexes.start + 1;
            Some(*end)
        };
        Self { ends: extents.iter().scan(0, add_extent).collect(), extents }
    }

    fn list_lanes(&self, share: Share) -> impl Iterator<Item = Range<u64>> {
        let total = u128::from(self.ends.last().copied().unwrap_or(0));
        let lane_count = u128::from(share.count * LANE_COUNT);
        let get_start = move |lane| (total * u128::from(lane) / lane_count) as u64;
        let lanes = share.index * LANE_COUNT..(share.index + 1) * LANE_COUNT;
        lanes.map(move |lane| get_start(lane)..get_start(lane + 1))
    }

    /// Returns the first piece of `positions`.
    fn get_piece(&self, positions: Range<u64>) -> Option<Piece> {
        let index = self.ends.partition_point(|&end| end <= positions.start);
        let Extent { depot, indexes } =
            self.extents.get(index).filter(|_| !positions.is_empty())?;
        let end_position = positions.end.min(self.ends[index]);
        let get_index = |position| indexes.end + 1 - (self.ends[index] - position);
        let (start, end) = (get_index(positions.start), get_index(end_position));
        Some(Piece {
            extent: Extent { depot: *depot, indexes: start..end.min(indexes.end) },
            is_first: start == indexes.start,
            is_last: end > indexes.end,
            end_position,
        })
    }
}

trait Lane {
    /// Returns the next request, which is the same until `handle_response` is called.
    fn create_request(&mut self) -> Option<Request>;

    fn handle_response(&mut self, response: Response, record: &mut Record) -> Result<()>;
}

async fn run_lanes<L: Lane>(
    driver: &mut dyn Driver,
    lanes: impl Iterator<Item = L>,
) -> Result<Record> {
    let (start, mut record) = (Instant::now(), Record::default());
    let mut lanes: Vec<_> = lanes.map(|lane| (lane, 0)).collect();
    let mut ready: Vec<_> = (0..lanes.len()).collect();
    let mut active_count = lanes.len();
    loop {
        for index in ready.drain(..) {
            match lanes[index].0.create_request() {
                Some(request) => driver.submit(index as u64, request),
                None => active_count -= 1,
            }
        }
        if active_count == 0 {
            record.elapsed_seconds = start.elapsed().as_secs_f64();
            return Ok(record);
        }
        driver.run_turn(POLL_TIMEOUT).await?;
        while let Some(completion) = driver.pop_completion() {
            let (lane, failure_count) = &mut lanes[completion.tag as usize];
            match completion.result {
                Ok(response) => {
                    *failure_count = 0;
                    lane.handle_response(response, &mut record)?;
                }
                Err(Error::PoolFull) => {
                    bail!("the pool is full: raise --capacity or lower --entries")
                }
                Err(error) if *failure_count + 1 == MAX_ATTEMPTS => return Err(error.into()),
                Err(_) => *failure_count += 1,
            }
            ready.push(completion.tag as usize);
        }
    }
}

struct LoadLane<'a> {
    scenario: &'a dyn Scenario,
    layout: &'a Layout,
    time: f64,
    positions: Range<u64>,
    chunk_end: u64,
    chunk_length: usize,
}

impl Lane for LoadLane<'_> {
    fn create_request(&mut self) -> Option<Request> {
        let mut entries = Entries::with_capacity(self.chunk_length, CHUNK_BYTES + (1 << 16));
        self.chunk_end = self.positions.start;
        while entries.get_byte_count() < CHUNK_BYTES {
            let end = self.positions.end.min(self.chunk_end + CHUNK_INCREMENT);
            let Some(piece) = self.layout.get_piece(self.chunk_end..end) else { break };
            self.scenario.append_entries(&piece.extent, self.time, &mut entries);
            self.chunk_end = piece.end_position;
        }
        self.chunk_length = entries.len();
        (!entries.is_empty()).then_some(Request::Load(entries))
    }

    fn handle_response(&mut self, _response: Response, record: &mut Record) -> Result<()> {
        self.positions.start = self.chunk_end;
        record.entry_count += self.chunk_length as u64;
        Ok(())
    }
}

struct ScanLane<'a> {
    scenario: &'a dyn Scenario,
    layout: &'a Layout,
    view: &'a View<'a>,
    positions: Range<u64>,
    current: Option<(Scan, KeyRange)>,
}

impl Lane for ScanLane<'_> {
    fn create_request(&mut self) -> Option<Request> {
        if self.current.is_none() {
            let Piece { mut extent, is_first, is_last, end_position } =
                self.layout.get_piece(self.positions.clone())?;
            self.positions.start = end_position;
            let mut range = self.scenario.create_range(&extent);
            let depot_range = self.scenario.get_depot_range(extent.depot, f64::INFINITY);
            if is_first {
                (extent.indexes.start, range.start) = (0, depot_range.start);
            }
            if is_last {
                (extent.indexes.end, range.end) = (MAX_INDEX, depot_range.end);
            }
            self.current = Some((Scan::for_extent(extent, false), range));
        }
        let (_, range) = self.current.as_ref()?;
        Some(Request::Scan { range: range.clone(), reverse: false, limit: PAGE_LIMIT })
    }

    fn handle_response(&mut self, response: Response, record: &mut Record) -> Result<()> {
        let (Response::Page { entries, is_last }, Some((mut scan, mut range))) =
            (response, self.current.take())
        else {
            bail!("a scan did not return a page");
        };
        record.entry_count += entries.len() as u64;
        if let Err(violation) = self.scenario.check_page(&mut scan, &entries, is_last, self.view) {
            record.findings.add_violation(Kind::Scan, violation);
        } else if let Some(key) = entries.get_last_key().filter(|_| !is_last) {
            range.start = Bound::Excluded(key.into());
            self.current = Some((scan, range));
        }
        Ok(())
    }
}

struct TrimLane<'a> {
    scenario: &'a dyn Scenario,
    cutoff: f64,
    depots: Vec<u16>,
}

impl Lane for TrimLane<'_> {
    fn create_request(&mut self) -> Option<Request> {
        Some(Request::DeleteRange(self.scenario.get_depot_range(*self.depots.last()?, self.cutoff)))
    }

    fn handle_response(&mut self, response: Response, record: &mut Record) -> Result<()> {
        let Response::Deleted(count) = response else { bail!("a range delete returned no count") };
        record.entry_count += count;
        self.depots.pop();
        Ok(())
    }
}

impl Generator {
    fn create_layout(&self) -> Layout {
        Layout::new(self.scenario.list_extents(self.trim.permitted_before..self.time))
    }

    pub(super) async fn load_entries(&mut self) -> Result<Record> {
        let (layout, scenario, time) = (&self.create_layout(), &*self.scenario, self.time);
        let create_lane = |positions| LoadLane {
            scenario,
            layout,
            time,
            positions,
            chunk_end: 0,
            chunk_length: 0,
        };
        run_lanes(&mut *self.driver, layout.list_lanes(self.own_writes.share).map(create_lane))
            .await
    }

    pub(super) async fn inspect_depots(&mut self) -> Result<Record> {
        self.scan_depots(-DISTANT_TIME..DISTANT_TIME, TrimBounds::NONE).await
    }

    pub(super) async fn verify_depots(&mut self) -> Result<Record> {
        self.scan_depots(self.time..self.time, self.trim).await
    }

    /// Scans every depot. The writes before `times` are required, and those within it permitted.
    async fn scan_depots(&mut self, times: Range<f64>, trim: TrimBounds) -> Result<Record> {
        let (layout, scenario) = (&self.create_layout(), &*self.scenario);
        let view = &View::for_quiet_index(times, trim, &self.own_writes);
        let create_lane = |positions| ScanLane { scenario, layout, view, positions, current: None };
        run_lanes(&mut *self.driver, layout.list_lanes(self.own_writes.share).map(create_lane))
            .await
    }

    pub(super) async fn trim_depots(&mut self, cutoff: f64) -> Result<Record> {
        let (layout, share) = (self.create_layout(), self.own_writes.share);
        let scenario = &*self.scenario;
        let create_lane = |lane: u64| {
            let extents = layout.extents.iter().skip((lane * share.count + share.index) as usize);
            let extents = extents.step_by((LANE_COUNT * share.count) as usize);
            TrimLane { scenario, cutoff, depots: extents.map(|extent| extent.depot).collect() }
        };
        run_lanes(&mut *self.driver, (0..LANE_COUNT).map(create_lane)).await
    }
}
