//! The two threads of a running server: one writes the log, and the other the checkpoints.

use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use farleaf_fabric::SeededBug;
use farleaf_socket::start_thread;
use rayon::ThreadPool;

use super::checkpointer::{Checkpointer, Pacer};
use super::image::Image;
use super::log_ring::LogRing;
use super::metrics::StorageMetrics;
use super::overwrite_detector::OverwriteDetector;
use super::root::LogPoint;
use crate::memory::Memory;
use crate::redo::{Backpressure, CHECKPOINT_START_SHARE, RedoLog};

/// The space for the headers and the padding of the blocks that are written while frames wait.
const PADDING_RESERVE_BYTES: u64 = 1 << 20;
/// A checkpoint is paced to end when this share of the usable ring is used. Writers then stay within their grant.
const CHECKPOINT_END_SHARE: f64 = 0.75;
/// A checkpoint writes a batch at least this often, so that it ends even if the log does not grow.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(32);
/// After this time without a record, the log writer seals the log and notices a stop.
const IDLE_INTERVAL: Duration = Duration::from_millis(50);
/// A checkpoint that has written no batch for this time has stalled.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_millis(if cfg!(test) { 200 } else { 3000 });
const NO_PANIC: &str = "no thread panics with the state of the writers";

type PathCheck<'a> = &'a dyn Fn() -> io::Result<()>;

struct State {
    /// The offset of the block at which a replay would start.
    head_offset: u64,
    /// The end of the durable log.
    tail: LogPoint,
    /// The position that the checkpoint waits for.
    awaited_position: u64,
    /// The used share of the ring that the checkpoint thread waits for.
    awaited_share: Option<f64>,
    backpressure: Backpressure,
    /// When the running checkpoint has started, or written its last batch.
    progressed_at: Option<Instant>,
    is_stopping: bool,
    failure: Option<io::Error>,
}

impl State {
    fn get_used_bytes(&self) -> u64 {
        self.tail.offset - self.head_offset
    }

    fn has_stalled_checkpoint(&self) -> bool {
        self.tail.position >= self.awaited_position
            && self.progressed_at.is_some_and(|time| time.elapsed() > CHECKPOINT_TIMEOUT)
    }
}

struct Shared {
    memory: Arc<Memory>,
    /// Frames wait while this much of the ring is used. The rest is for the frames that are running then,
    /// because a checkpoint cannot end before their records are durable.
    usable_bytes: u64,
    state: Mutex<State>,
    changed: Condvar,
    metrics: StorageMetrics,
}

/// Dropping it stops the threads. An unfinished checkpoint is abandoned.
pub(crate) struct Writers {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

impl Writers {
    /// `loop_count` is the number of event loops. The writes of a checkpoint run on `io_threads`.
    /// `check_path` fails if the next start would not find the image.
    pub(crate) fn start(
        memory: Arc<Memory>,
        Image { ring, checkpointer }: Image,
        loop_count: usize,
        io_threads: ThreadPool,
        check_path: impl Fn() -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let root = checkpointer.get_root();
        let reserve_bytes =
            memory.get_options().get_max_log_overrun(loop_count) + PADDING_RESERVE_BYTES;
        let usable_bytes = root.layout.log_bytes - reserve_bytes.min(root.layout.log_bytes / 2);
        let state = State {
            head_offset: root.replay_start.offset,
            tail: ring.tail,
            awaited_position: 0,
            awaited_share: None,
            backpressure: Backpressure::new(usable_bytes),
            progressed_at: None,
            is_stopping: false,
            failure: None,
        };
        let shared = Arc::new(Shared {
            memory,
            usable_bytes,
            state: Mutex::new(state),
            changed: Condvar::new(),
            metrics: StorageMetrics::new(checkpointer.get_written_bytes().clone()),
        });
        shared.metrics.log_limit_bytes.set(shared.usable_bytes);
        shared.update_state(|_| {});
        let mut writers = Self { shared, threads: Vec::new() };
        let detector = OverwriteDetector::new(&ring)?;
        writers.start_thread("log-writer", move |shared| {
            shared.write_log(ring, detector, &check_path)
        })?;
        writers.start_thread("checkpointer", move |shared| {
            shared.write_checkpoints(checkpointer, &io_threads)
        })?;
        Ok(writers)
    }

    /// A failed write may have dropped its data, so it is not repeated, and both threads end.
    fn start_thread(
        &mut self,
        name: &str,
        run: impl FnOnce(&Shared) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let shared = self.shared.clone();
        self.threads.push(start_thread(name, move || shared.stop(run(&shared).err()))?);
        Ok(())
    }

    pub(crate) fn get_metrics(&self) -> &StorageMetrics {
        &self.shared.metrics
    }

    /// Returns the error that has ended the threads, once.
    pub(crate) fn take_failure(&self) -> Option<io::Error> {
        self.shared.lock_state().failure.take()
    }

    pub(crate) fn stop(&mut self) {
        self.shared.stop(None);
        // The panic of a thread was reported when it happened.
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Drop for Writers {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Shared {
    fn get_log(&self) -> &RedoLog {
        self.memory.get_log().expect("a server with an image has a log")
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NO_PANIC)
    }

    fn get_used_share(&self, state: &State) -> f64 {
        state.get_used_bytes() as f64 / self.usable_bytes as f64
    }

    /// Returns the state once `is_ready` holds, or an error once the threads must stop.
    fn wait_until(&self, is_ready: impl Fn(&State) -> bool) -> io::Result<MutexGuard<'_, State>> {
        let is_waiting = |state: &mut State| !(state.is_stopping || is_ready(state));
        let state = self.changed.wait_while(self.lock_state(), is_waiting).expect(NO_PANIC);
        if state.is_stopping { Err(io::ErrorKind::Interrupted.into()) } else { Ok(state) }
    }

    /// Returns the state once `share` of the ring is used or after `timeout`, or an error once the threads must stop.
    fn wait_for_share(&self, share: f64, timeout: Duration) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.lock_state();
        state.awaited_share = Some(share);
        let is_waiting =
            |state: &mut State| !state.is_stopping && self.get_used_share(state) < share;
        state = self.changed.wait_timeout_while(state, timeout, is_waiting).expect(NO_PANIC).0;
        state.awaited_share = None;
        if state.is_stopping { Err(io::ErrorKind::Interrupted.into()) } else { Ok(state) }
    }

    fn stop(&self, failure: Option<io::Error>) {
        let mut state = self.lock_state();
        if !std::mem::replace(&mut state.is_stopping, true) {
            state.failure = failure;
        }
        self.changed.notify_all();
    }

    /// Applies `update`, confirms the durable log, and sets the limits that follow.
    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.lock_state();
        let had_stalled = state.has_stalled_checkpoint();
        update(&mut state);
        let limits = state.backpressure.compute_limits(state.tail.position, state.get_used_bytes());
        self.get_log().confirm_with_limits(state.tail.position, limits);
        self.metrics.write_rate_limit.set(limits.write_rate.into());
        self.metrics.log_used_bytes.set(state.get_used_bytes());
        // Most blocks concern no thread that waits.
        let is_due = state.awaited_share.is_some_and(|it| self.get_used_share(&state) >= it);
        if state.awaited_position > 0 || is_due || had_stalled {
            self.changed.notify_all();
        }
    }

    /// Each block has all records that were appended during the write of the previous one.
    ///
    /// A start takes an invalid last block for a torn write. So an empty block *seals* the log when it becomes
    /// idle and at a stop, after which damage to any block with records is detected.
    fn write_log(
        &self,
        mut ring: LogRing,
        mut detector: OverwriteDetector,
        check_path: PathCheck<'_>,
    ) -> io::Result<()> {
        let (mut records, mut is_sealed) = (Vec::new(), false);
        // Many small blocks could fill the reserve, so it takes only those that the checkpoint needs.
        let may_write = |state: &State| {
            state.get_used_bytes() < self.usable_bytes
                || state.tail.position < state.awaited_position
        };
        let mut idle_from = Instant::now();
        while self.wait_until(may_write).is_ok() {
            self.get_log().take_block(&mut records, IDLE_INTERVAL);
            if self.get_log().get_write_rate() > 0 {
                self.update_state(|it| it.backpressure.record_idle_time(idle_from.elapsed()));
                // The rate would hold back the writes of the whole pool without end. A silent server is evicted.
                if self.wait_until(|state| !state.has_stalled_checkpoint()).is_err() {
                    break;
                }
            }
            let mut delay = Duration::ZERO;
            detector.check_modification(&mut ring)?;
            if is_sealed && records.is_empty() {
                check_path()?;
            } else {
                delay = self.write_block(&mut ring, &records, &mut detector, check_path)?;
                is_sealed = records.is_empty();
            }
            idle_from = Instant::now();
            std::thread::sleep(delay);
        }
        if !is_sealed {
            self.write_block(&mut ring, &[], &mut detector, check_path)?;
        }
        Ok(())
    }

    /// Returns the time to wait before the next block.
    fn write_block(
        &self,
        ring: &mut LogRing,
        records: &[u8],
        detector: &mut OverwriteDetector,
        check_path: PathCheck<'_>,
    ) -> io::Result<Duration> {
        let (head_offset, started_at) = (self.lock_state().head_offset, Instant::now());
        let byte_count = ring.append_block(records, head_offset)?;
        let sync_time = started_at.elapsed();
        // A write to a removed file succeeds.
        check_path()?;
        detector.check_length(ring)?;
        let (records_length, mut delay) = (records.len() as u64, Duration::ZERO);
        self.update_state(|state| {
            state.tail = ring.tail;
            state.backpressure.record_block(records_length, sync_time);
            delay = state.backpressure.get_block_delay(records_length, state.get_used_bytes());
        });
        self.metrics.sync_seconds.observe(sync_time.as_secs_f64());
        self.metrics.log_written_bytes.inc_by(byte_count);
        detector.check_witness(ring)?;
        Ok(delay)
    }

    fn write_checkpoints(
        &self,
        mut checkpointer: Checkpointer,
        io_threads: &ThreadPool,
    ) -> io::Result<()> {
        loop {
            let mut state = self.wait_for_share(CHECKPOINT_START_SHARE, Duration::MAX)?;
            let (tail_offset, used_bytes) = (state.tail.offset, state.get_used_bytes());
            state.backpressure.start_checkpoint(used_bytes);
            state.progressed_at = Some(Instant::now());
            let mut pacer = LogPacer { shared: self, start_share: self.get_used_share(&state) };
            drop(state);
            io_threads
                .install(|| checkpointer.write_checkpoint(&self.memory, tail_offset, &mut pacer))?;
            self.update_state(|state| {
                (state.head_offset, state.progressed_at) = (tail_offset, None);
                state.backpressure.finish_checkpoint();
            });
            self.changed.notify_all();
            self.metrics.checkpoints.inc();
        }
    }
}

/// Spreads the writes of a checkpoint over the growth of the log, so that they delay its syncs little.
struct LogPacer<'a> {
    shared: &'a Shared,
    start_share: f64,
}

impl Pacer for LogPacer<'_> {
    fn wait_for_turn(&mut self, progress: f64) -> io::Result<()> {
        self.shared.update_state(|state| {
            state.backpressure.record_progress(progress);
            state.progressed_at = Some(Instant::now());
        });
        let due_share = self.start_share + progress * (CHECKPOINT_END_SHARE - self.start_share);
        self.shared
            .wait_for_share(due_share.min(CHECKPOINT_END_SHARE), MAX_BATCH_INTERVAL)
            .map(drop)
    }

    fn wait_for_log(&mut self) -> io::Result<u64> {
        let position = self.shared.get_log().get_end_position();
        if self.shared.get_log().has_bug(SeededBug("checkpoint-before-log")) {
            return Ok(position);
        }
        self.shared.update_state(|state| state.awaited_position = position);
        self.shared.wait_until(|state| state.tail.position >= position)?.awaited_position = 0;
        Ok(position)
    }
}
