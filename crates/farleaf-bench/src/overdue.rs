//! Whether an answer that misses an overdue write of another generator is stale.
//!
//! The reader cannot tell, since only the writer knows when the write was acknowledged. So both keep
//! a table with one *cell* for each writer and interval of due times. The reader records the last
//! time at which it missed a write of the cell, and the writer its last late acknowledgement. A miss
//! after that acknowledgement is a wrong answer. Tables merge by their maximum, and their size does
//! not depend on the number of operations (journal/bug-stale-answers-in-overload.md).

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::share::{EntryId, Share};

/// Bounds the size of a table: 256 KiB in memory, and about 50 KiB in a result file.
const MAX_CELL_COUNT: u64 = 1 << 15;
const MAX_INTERVAL_COUNT: u64 = 1 << 10;
const TICKS_PER_SECOND: f64 = 100.0;

/// A wall-clock time in units of 10 ms since 1970.
pub(crate) type Tick = u64;
/// The value of a cell without a record.
const NO_TICK: Tick = 0;
/// The acknowledgement time of a write that never had one.
const NEVER: Tick = Tick::MAX;

/// The generator that sends a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Writer {
    Generator(u64),
    /// For an overwrite, whose value does not name its generator.
    Any,
}

/// The division of the writes into cells.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Grid {
    start: f64,
    intervals_per_second: f64,
    interval_count: u64,
    generator_count: u64,
}

impl Grid {
    /// Creates the grid of the writes of `generator_count` generators that are due in `event_times`.
    pub(crate) fn new(event_times: Range<f64>, generator_count: u64) -> Self {
        let interval_count = (MAX_CELL_COUNT / (generator_count + 1)).clamp(1, MAX_INTERVAL_COUNT);
        let length = (event_times.end - event_times.start).max(f64::EPSILON);
        let intervals_per_second = interval_count as f64 / length;
        Self { start: event_times.start, intervals_per_second, interval_count, generator_count }
    }

    fn count_cells(&self) -> usize {
        ((self.generator_count + 1) * self.interval_count) as usize
    }

    #[inline]
    fn get_row(&self, writer: Writer) -> Range<usize> {
        let row = match writer {
            Writer::Generator(index) => index,
            Writer::Any => self.generator_count,
        };
        (row * self.interval_count) as usize..((row + 1) * self.interval_count) as usize
    }

    #[inline]
    fn get_cell(&self, writer: Writer, due_time: f64) -> usize {
        let interval = ((due_time - self.start) * self.intervals_per_second) as u32;
        self.get_row(writer).start + u64::from(interval).min(self.interval_count - 1) as usize
    }

    fn describe_cell(&self, cell: usize) -> String {
        let (row, interval) =
            (cell as u64 / self.interval_count, cell as u64 % self.interval_count);
        let [start, end] =
            [interval, interval + 1].map(|it| self.start + it as f64 / self.intervals_per_second);
        let write = match row < self.generator_count {
            true => format!("a write of generator {row}"),
            false => "an overwrite".to_owned(),
        };
        format!("{write} that was due between the event times {start:.6} and {end:.6}")
    }
}

/// The latest time of each cell. It is empty until its first record. It is serialized as the
/// differences between the cells that have one, which compress well.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Option<i64>>", into = "Vec<Option<i64>>")]
struct TickTable(Vec<Tick>);

impl From<TickTable> for Vec<Option<i64>> {
    fn from(table: TickTable) -> Self {
        let mut previous = NO_TICK;
        let get_difference = |tick: Tick| {
            (tick != NO_TICK)
                .then(|| tick.wrapping_sub(std::mem::replace(&mut previous, tick)) as i64)
        };
        table.0.into_iter().map(get_difference).collect()
    }
}

impl From<Vec<Option<i64>>> for TickTable {
    fn from(differences: Vec<Option<i64>>) -> Self {
        let mut previous = NO_TICK;
        let get_tick = |difference: Option<i64>| {
            difference.map_or(NO_TICK, |difference| {
                previous = previous.wrapping_add_signed(difference);
                previous
            })
        };
        Self(differences.into_iter().map(get_tick).collect())
    }
}

impl TickTable {
    #[inline]
    fn raise_cell(&mut self, grid: &Grid, cell: usize, tick: Tick) {
        if self.0.is_empty() {
            self.0.resize(grid.count_cells(), NO_TICK);
        }
        self.0[cell] = self.0[cell].max(tick);
    }

    fn merge_table(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), NO_TICK);
        self.0.iter_mut().zip(&other.0).for_each(|(tick, added)| *tick = (*tick).max(*added));
    }
}

/// The misses and the late acknowledgements of the writes of one grid.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OverdueWrites {
    grid: Grid,
    /// By every clock, a write of the cell had not taken effect at this time.
    missed_at: TickTable,
    /// Every write of the cell was acknowledged by this time, or within the write timeout.
    acknowledged_at: TickTable,
}

impl OverdueWrites {
    pub(crate) fn has_same_grid(&self, other: &Self) -> bool {
        self.grid == other.grid
    }

    pub(crate) fn merge_tables(&mut self, other: &Self) {
        self.missed_at.merge_table(&other.missed_at);
        self.merge_acknowledgements(other);
    }

    pub(crate) fn merge_acknowledgements(&mut self, other: &Self) {
        self.acknowledged_at.merge_table(&other.acknowledged_at);
    }

    /// Notes that the writes of `generator` from the event time `due_from` on have no acknowledgement.
    pub(crate) fn add_unsent_writes(&mut self, generator: u64, due_from: f64) {
        let generator = generator.min(self.grid.generator_count);
        for writer in [Writer::Generator(generator), Writer::Any] {
            for cell in self.grid.get_cell(writer, due_from)..self.grid.get_row(writer).end {
                self.acknowledged_at.raise_cell(&self.grid, cell, NEVER);
            }
        }
    }

    /// Returns a description of each cell with a miss after its last acknowledgement.
    pub(crate) fn list_stale_cells(&self) -> impl Iterator<Item = String> {
        self.missed_at.0.iter().enumerate().filter_map(|(cell, &missed_at)| {
            let acknowledged_at = self.acknowledged_at.0.get(cell).copied().unwrap_or(NO_TICK);
            (missed_at > acknowledged_at).then(|| {
                let [missed_seconds, delay] =
                    [missed_at, missed_at - acknowledged_at].map(|it| it as f64 / TICKS_PER_SECOND);
                let acknowledgement = match acknowledged_at {
                    NO_TICK => "within the write timeout".to_owned(),
                    _ => format!("at least {delay:.2} s earlier"),
                };
                format!(
                    "stale answer: at {missed_seconds:.2} s since 1970, an answer missed {}, and \
                     acknowledged {acknowledgement}",
                    self.grid.describe_cell(cell)
                )
            })
        })
    }
}

/// Fills the tables of one generator during one step. Times are wall-clock seconds of the step.
pub(crate) struct OverdueRecorder {
    tables: RefCell<OverdueWrites>,
    /// The start of the step, in seconds since 1970.
    wall_start: f64,
    clock_error: f64,
    miss_count: Cell<u64>,
    /// The first entry with a missed write in the current answer.
    first_missed: Cell<Option<EntryId>>,
}

impl OverdueRecorder {
    /// The clocks of two generators differ by at most `clock_error`.
    pub(crate) fn new(grid: Grid, wall_start: SystemTime, clock_error: Duration) -> Self {
        let (missed_at, acknowledged_at) = Default::default();
        let wall_start = wall_start.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Self {
            tables: RefCell::new(OverdueWrites { grid, missed_at, acknowledged_at }),
            wall_start: wall_start.as_secs_f64(),
            clock_error: clock_error.as_secs_f64(),
            miss_count: Cell::new(0),
            first_missed: Cell::new(None),
        }
    }

    /// Returns a tick that no clock reached after this generator's clock showed `time`.
    #[inline]
    pub(crate) fn get_earliest_tick(&self, time: f64) -> Tick {
        (((self.wall_start + time - self.clock_error) * TICKS_PER_SECOND) as i64).max(1) as Tick
    }

    /// Returns the length of an interval of the grid, in event seconds.
    pub(crate) fn get_interval_length(&self) -> f64 {
        1.0 / self.tables.borrow().grid.intervals_per_second
    }

    /// Notes that an overdue write of `entry`, due at the event time `due_time`, had not taken effect
    /// at `tick`.
    #[inline]
    pub(crate) fn add_miss(&self, entry: EntryId, writer: Writer, due_time: f64, tick: Tick) {
        let OverdueWrites { grid, missed_at, .. } = &mut *self.tables.borrow_mut();
        missed_at.raise_cell(grid, grid.get_cell(writer, due_time), tick);
        self.count_miss(entry);
    }

    /// Adds the misses of a read of the generator with `share` that was sent at `sent_at`. At most 64
    /// consecutive entries from `first` on have their inserts due at `times`. It adds those of other
    /// generators within `due_times`, and returns a bit mask of their offsets.
    #[inline]
    pub(crate) fn add_missed_inserts(
        &self,
        first: EntryId,
        share: Share,
        times: &[f64],
        due_times: Range<f64>,
        sent_at: f64,
    ) -> u64 {
        let OverdueWrites { grid, missed_at, .. } = &mut *self.tables.borrow_mut();
        let (tick, mut owner, mut mask) =
            (self.get_earliest_tick(sent_at), share.get_owner(first), 0_u64);
        for (offset, &time) in times.iter().enumerate() {
            if due_times.contains(&time) && owner != share.index {
                missed_at.raise_cell(grid, grid.get_cell(Writer::Generator(owner), time), tick);
                mask |= 1 << offset;
            }
            owner = if owner + 1 == share.count { 0 } else { owner + 1 };
        }
        if mask != 0 {
            self.count_miss(EntryId {
                index: first.index + u64::from(mask.trailing_zeros()),
                ..first
            });
        }
        mask
    }

    #[inline]
    fn count_miss(&self, entry: EntryId) {
        self.miss_count.update(|count| count + 1);
        self.first_missed.update(|first| first.or(Some(entry)));
    }

    /// Returns a number that grows with each call that adds a miss.
    #[inline]
    pub(crate) fn get_miss_count(&self) -> u64 {
        self.miss_count.get()
    }

    /// Ends the check of an answer, and returns the first entry of which it missed a write.
    #[inline]
    pub(crate) fn take_first_miss(&self) -> Option<EntryId> {
        self.first_missed.take()
    }

    /// Notes that a write that was due at the event time `due_time` exceeded the write timeout. It
    /// was acknowledged at `time`, which is infinite if it never was.
    pub(crate) fn add_late_write(&mut self, writer: Writer, due_time: f64, time: f64) {
        let OverdueWrites { grid, acknowledged_at, .. } = self.tables.get_mut();
        let tick = ((self.wall_start + time) * TICKS_PER_SECOND).ceil() as Tick;
        acknowledged_at.raise_cell(grid, grid.get_cell(writer, due_time), tick);
    }

    /// Notes that `generator` sent no write from the event time `due_from` on.
    pub(crate) fn add_unsent_writes(&mut self, generator: u64, due_from: f64) {
        self.tables.get_mut().add_unsent_writes(generator, due_from);
    }

    /// Returns the tables, unless both are empty.
    pub(crate) fn into_tables(self) -> Option<OverdueWrites> {
        Some(self.tables.into_inner()).filter(|tables| {
            !(tables.missed_at.0.is_empty() && tables.acknowledged_at.0.is_empty())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use flate2::Compression;
    use flate2::write::GzEncoder;

    use super::*;
    use crate::hash::mix;

    const ENTRY: EntryId = EntryId { depot: 0, index: 0 };

    fn create_recorder(generator_count: u64) -> OverdueRecorder {
        let wall_start = SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000);
        let grid = Grid::new(100.0..160.0, generator_count);
        OverdueRecorder::new(grid, wall_start, Duration::from_millis(100))
    }

    #[test]
    fn a_miss_is_stale_only_after_the_acknowledgements_of_its_cell() {
        let mut writer = create_recorder(2);
        writer.add_late_write(Writer::Generator(1), 110.0, 15.0);
        writer.add_late_write(Writer::Generator(1), 120.0, f64::INFINITY);
        let mut acknowledgements = writer.into_tables().unwrap();
        acknowledgements.add_unsent_writes(1, 150.0);
        let count_stale_cells = |generator, due_time, sent_at| {
            let reader = create_recorder(2);
            let tick = reader.get_earliest_tick(sent_at);
            reader.add_miss(ENTRY, Writer::Generator(generator), due_time, tick);
            let mut tables = reader.into_tables().unwrap();
            tables.merge_tables(&acknowledgements);
            tables.list_stale_cells().count()
        };
        assert_eq!(count_stale_cells(1, 110.0, 15.09), 0, "within the clock error");
        assert_eq!(count_stale_cells(1, 110.0, 15.12), 1);
        assert_eq!(count_stale_cells(0, 110.0, 12.0), 1, "generator 0 had no late write");
        assert_eq!(count_stale_cells(1, 120.0, 99.0), 0, "a write had no acknowledgement");
        assert_eq!(count_stale_cells(1, 121.0, 99.0), 1, "that write is in another interval");
        assert_eq!(count_stale_cells(1, 155.0, 99.0), 0, "the write was not sent");
    }

    #[test]
    fn full_tables_of_200_generators_are_small_and_survive_serialization() {
        let mut recorder = create_recorder(200);
        for sample in 0..500_000 {
            let (writer, due_time) =
                (Writer::Generator(sample % 200), 100.0 + sample as f64 * 12e-5);
            let delay = (mix(sample) % 20_000) as f64 / 1e3;
            recorder.add_miss(
                ENTRY,
                writer,
                due_time,
                recorder.get_earliest_tick(due_time + delay),
            );
            recorder.add_late_write(Writer::Generator(7), due_time, due_time + delay);
        }
        let mut tables = recorder.into_tables().unwrap();
        tables.add_unsent_writes(7, 150.0);

        let json = serde_json::to_vec(&tables).unwrap();

        assert_eq!(serde_json::from_slice::<OverdueWrites>(&json).unwrap(), tables);
        let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
        encoder.write_all(&json).unwrap();
        let compressed_bytes = encoder.finish().unwrap().len();
        assert!(compressed_bytes < 64 << 10, "{compressed_bytes} bytes");
    }
}
