//! The clock, randomness, connections and counters of one thread.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, select};
use serde::{Deserialize, Serialize};

use crate::control::{LogPosition, StartId};
use crate::estimator::{LinkEstimator, LinkStatistics};
use crate::level::FormatLevel;
use crate::link::{Link, LinkShared};
use crate::pace::PaceSuspension;
use crate::purpose::{Purpose, PurposeTraffic};
use crate::time::{Clock, Sleep, Timestamp};
use crate::time_slice::TimeSlice;

/// A deliberate violation of one protocol rule, which the simulator must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeededBug(pub &'static str);

impl SeededBug {
    /// Whether any bug can be enabled in this build.
    pub const ARE_COMPILED: bool = cfg!(feature = "seeded-bugs");
}

/// Totals over all links of a [`Fabric`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Request frames handed to the driver.
    pub frame_count: u64,
    /// Verbs in those frames.
    pub verb_count: u64,
    /// Bytes of requests, headers included.
    pub sent_bytes: u64,
    /// Bytes of replies, headers included.
    pub received_bytes: u64,
}

/// Everything that protocol code knows about the outside world.
pub struct Fabric {
    shared: Rc<LinkShared>,
    random: RefCell<fastrand::Rng>,
    process_id: Cell<u64>,
    thread_index: Cell<u64>,
    max_level: Cell<FormatLevel>,
    new_links: RefCell<Vec<Rc<Link>>>,
    /// By address.
    estimators: RefCell<BTreeMap<String, Rc<LinkEstimator>>>,
    /// By address: until when a connection waited for the first DNS lookup of its name.
    first_lookup_ends: RefCell<BTreeMap<String, Timestamp>>,
    events: RefCell<BTreeMap<&'static str, u64>>,
    task_interruption_permille: Cell<u32>,
    draw_step_delay: RefCell<Option<Box<dyn FnMut() -> Duration>>>,
    pub(crate) time_slice: TimeSlice,
    read_work_time: RefCell<Box<dyn FnMut() -> Duration>>,
}

impl Fabric {
    /// Creates a fabric at time 0. Lease ids derive from `seed`, so it must be unique.
    pub fn new(seed: u64) -> Rc<Self> {
        Rc::new(Self {
            shared: Rc::new(LinkShared::new(Rc::new(Clock::default()))),
            random: RefCell::new(fastrand::Rng::with_seed(seed)),
            process_id: Cell::new(fastrand::Rng::with_seed(!seed).u64(..)),
            thread_index: Cell::new(0),
            max_level: Cell::new(FormatLevel::LATEST),
            new_links: RefCell::default(),
            estimators: RefCell::default(),
            first_lookup_ends: RefCell::default(),
            events: RefCell::default(),
            task_interruption_permille: Cell::new(0),
            draw_step_delay: RefCell::default(),
            time_slice: TimeSlice::default(),
            read_work_time: RefCell::new(Box::new(Duration::default)),
        })
    }

    /// Returns the time that the driver set last.
    #[inline]
    pub fn get_time(&self) -> Timestamp {
        self.shared.clock.now.get()
    }

    /// Returns a future that completes after `duration`.
    pub fn sleep(&self, duration: Duration) -> Sleep {
        self.shared.clock.sleep(duration)
    }

    /// Returns the output of `future`, or `None` if it takes longer than `timeout`.
    pub async fn run_with_timeout<F: Future>(
        &self,
        timeout: Duration,
        future: F,
    ) -> Option<F::Output> {
        match select(pin!(future), self.sleep(timeout)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    /// Returns 64 random bits.
    pub fn generate_random(&self) -> u64 {
        self.random.borrow_mut().u64(..)
    }

    /// Returns the random id that the fabrics of one process share.
    pub fn get_process_id(&self) -> u64 {
        self.process_id.get()
    }

    /// Returns the index of this fabric among those of its process.
    pub fn get_thread_index(&self) -> u64 {
        self.thread_index.get()
    }

    /// For the driver: makes this the fabric with `thread_index` of a process that has several.
    pub fn set_process_id(&self, process_id: u64, thread_index: u64) {
        self.process_id.set(process_id);
        self.thread_index.set(thread_index);
    }

    /// Returns the highest format level that this program supports.
    pub fn get_max_level(&self) -> FormatLevel {
        self.max_level.get()
    }

    /// For the simulator: makes this a program of another release.
    pub fn set_max_level(&self, max_level: FormatLevel) {
        self.max_level.set(max_level);
    }

    /// Returns a random index below `length`, which must not be 0.
    pub fn choose_index(&self, length: usize) -> usize {
        self.random.borrow_mut().u64(..length as u64) as usize
    }

    /// Starts a connection to a memory server. Verbs and calls can be posted at once.
    pub fn connect(&self, address: &str) -> Rc<Link> {
        let estimator = self.estimators.borrow_mut().entry(address.to_owned()).or_default().clone();
        let link = Rc::new(Link::new(address, self.shared.clone(), estimator));
        self.new_links.borrow_mut().push(link.clone());
        link
    }

    /// Returns the highest position of the log of `start` that is known to have been confirmed, or 0. It covers
    /// every result that a link has handed out.
    pub fn get_log_position(&self, start: StartId) -> u64 {
        self.shared.log_positions.get_position(start)
    }

    /// Adds a confirmed `position` that another server has reported. The next frame of each link passes it on.
    pub fn raise_log_position(&self, position: LogPosition) {
        self.shared.log_positions.raise_position(position);
    }

    /// Makes the links that are created from now on keep only as many bytes in flight as pass promptly.
    /// That is for bulk transfers. It costs a few round trips per link, and a copy of each frame that is cut.
    pub fn enable_flow_control(&self) {
        self.shared.window.get_or_init(Rc::default);
    }

    /// Returns whether a connection to `address` has waited for the first DNS lookup of its name at
    /// some time after `start`. The silence of that period is no evidence against the server.
    pub fn has_awaited_lookup(&self, address: &str, start: Timestamp) -> bool {
        self.first_lookup_ends.borrow().get(address).is_some_and(|&end| end > start)
    }

    /// For the driver: sets the end of that wait, which is the maximum while it lasts.
    pub fn set_first_lookup_end(&self, address: &str, end: Timestamp) {
        self.first_lookup_ends.borrow_mut().insert(address.to_owned(), end);
    }

    /// Returns the mean time from posting a verb to its reply, which includes the wait for the pace.
    #[inline]
    pub fn get_round_trip(&self) -> Duration {
        self.get_frame_round_trip() + self.get_pace() / 2
    }

    /// Returns the moving average of the frame round trip over all links.
    #[inline]
    pub fn get_frame_round_trip(&self) -> Duration {
        Duration::from_nanos(self.shared.round_trip_ns.get())
    }

    /// Returns the mean time that links leave between their frames.
    #[inline]
    pub fn get_pace(&self) -> Duration {
        self.shared.pacer.get_mean_pace()
    }

    /// Returns the longest time by which a timer has fired late since the last call.
    pub fn take_longest_lateness(&self) -> Duration {
        self.shared.clock.longest_lateness.take()
    }

    /// Returns the processor time that the driver and its tasks have used. It tells a busy worker from a paused
    /// one, and may take a system call.
    pub fn get_work_time(&self) -> Duration {
        self.read_work_time.borrow_mut()()
    }

    /// For the driver: sets the source of [`Fabric::get_work_time`], which is zero without one.
    pub fn set_work_clock(&self, read_work_time: impl FnMut() -> Duration + 'static) {
        *self.read_work_time.borrow_mut() = Box::new(read_work_time);
    }

    /// Expedites every frame until the result is dropped. It is for a short chain of steps that all
    /// workers wait for.
    pub fn suspend_pace(&self) -> PaceSuspension {
        self.shared.pacer.suspend_pace()
    }

    /// Sets what the pace follows: the operations that this worker runs, and the workers of the pool.
    #[inline]
    pub fn set_load(&self, operation_count: usize, worker_count: usize) {
        self.shared.pacer.set_load(operation_count, worker_count);
    }

    /// Returns the longest round trip of the last seconds. It halves once per second.
    pub fn get_peak_round_trip(&self) -> Duration {
        self.shared.peak_round_trip.get_value(self.get_time())
    }

    /// Counts the duration of a control call toward [`Fabric::get_peak_round_trip`], which otherwise follows only verbs.
    pub fn record_call_time(&self, duration: Duration) {
        self.shared.peak_round_trip.add_round_trip(duration, Duration::ZERO, self.get_time());
    }

    /// Has the read windows of all links forget the delay that they have taken for constant, since it may be a queue.
    pub fn reset_base_delays(&self) {
        self.estimators.borrow().values().for_each(|it| it.reset_base_delay());
    }

    /// Returns the number of the last frame that has left on any link. The frames count from 1.
    #[inline]
    pub fn get_last_frame_number(&self) -> u64 {
        self.shared.last_frame_number.get()
    }

    /// Has the waker of `context` woken when any link gets a reply to a frame of verbs.
    pub fn wake_at_next_reply(&self, context: &mut Context<'_>) {
        _ = self.shared.replied.wait().poll_unpin(context);
    }

    /// Returns the traffic totals.
    pub fn get_traffic(&self) -> Traffic {
        *self.shared.traffic.borrow()
    }

    /// Returns the statistics of each address that this fabric has connected to.
    pub fn list_link_statistics(&self) -> BTreeMap<String, LinkStatistics> {
        let estimators = self.estimators.borrow();
        estimators
            .iter()
            .map(|(address, estimator)| (address.clone(), estimator.get_statistics()))
            .collect()
    }

    /// Returns the traffic of every purpose. Once each frame has its reply, the sums equal
    /// [`Fabric::get_traffic`].
    pub fn get_traffic_by_purpose(&self) -> BTreeMap<Purpose, PurposeTraffic> {
        self.shared.purposes.list_totals()
    }

    /// Counts an uncommon event. The counts are metrics, and coverage marks in the simulator.
    pub fn count_event(&self, name: &'static str) {
        *self.events.borrow_mut().entry(name).or_default() += 1;
    }

    /// Returns the count of each event that has occurred.
    pub fn get_event_counts(&self) -> BTreeMap<&'static str, u64> {
        self.events.borrow().clone()
    }

    /// Returns whether `bug` is enabled. It is constant `false` without the `seeded-bugs` feature.
    #[inline]
    pub fn has_bug(&self, bug: SeededBug) -> bool {
        self.shared.has_bug(bug)
    }

    /// Enables `bug`.
    #[cfg(feature = "seeded-bugs")]
    pub fn enable_bug(&self, bug: SeededBug) {
        self.shared.enabled_bug.set(Some(bug));
    }

    /// Makes each [`TaskSet`](crate::TaskSet) leave ready tasks for its next poll, at `permille` of the
    /// points where it may. `permille` must be less than 1,000.
    #[cfg(feature = "seeded-bugs")]
    pub fn set_task_interruption_permille(&self, permille: u32) {
        self.task_interruption_permille.set(permille);
    }

    /// It is constant `false` without the `seeded-bugs` feature.
    #[inline]
    pub(crate) fn draw_task_interruption(&self) -> bool {
        cfg!(feature = "seeded-bugs")
            && self.task_interruption_permille.get() > 0
            && self.random.borrow_mut().u32(..1000) < self.task_interruption_permille.get()
    }

    /// Sets the source of the duration of each [`Fabric::delay_step`].
    #[cfg(feature = "seeded-bugs")]
    pub fn set_step_delays(&self, draw_step_delay: impl FnMut() -> Duration + 'static) {
        self.draw_step_delay.replace(Some(Box::new(draw_step_delay)));
    }

    /// Lets the simulator suspend one task between a read and the write that depends on it, while the other tasks
    /// and the lease of its worker continue. It returns at once without the `seeded-bugs` feature.
    pub async fn delay_step(&self) {
        let draw_delay = || self.draw_step_delay.borrow_mut().as_mut().map(|draw| draw());
        if cfg!(feature = "seeded-bugs")
            && let Some(delay) = draw_delay().filter(|delay| !delay.is_zero())
        {
            self.sleep(delay).await;
        }
    }

    /// For the driver: moves the clock forward and wakes the timers that are due.
    pub fn advance_time(&self, now: Timestamp) {
        self.shared.clock.advance(now);
    }

    /// For the driver: returns the deadline of the earliest timer or paced frame. Call it after
    /// [`Link::is_frame_due`] of every link.
    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        let frame_deadline = self.shared.pacer.get_next_deadline();
        self.shared.clock.get_next_deadline().into_iter().chain(frame_deadline).min()
    }

    /// For the driver: fixes which paced frames leave next, so that tasks can add to them. Call it
    /// before each run of the tasks.
    pub fn start_turn(&self) {
        self.shared.pacer.start_turn(self.get_time());
        self.time_slice.is_expired.set(false);
    }

    /// For the driver: limits the time for which a [`TaskSet`](crate::TaskSet) runs tasks in one turn.
    /// `read_clock` must be monotonic, and advance while tasks run.
    pub fn enable_time_slices(&self, read_clock: impl Fn() -> Duration + 'static) {
        self.time_slice.read_clock.get_or_init(|| Box::new(read_clock));
    }

    /// Returns whether the tasks have used up the time of this turn. Those that are ready wait for the next.
    #[inline]
    pub fn is_time_slice_expired(&self) -> bool {
        self.time_slice.is_expired.get()
    }

    /// For the driver: returns the links that were created since the last call.
    pub fn take_new_links(&self) -> Vec<Rc<Link>> {
        self.new_links.take()
    }
}
