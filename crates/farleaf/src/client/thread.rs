//! The threads that run a [`Worker`] each for the callers of one client.

use std::cell::RefCell;
use std::iter::Zip;
use std::ops::RangeFrom;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{array, io, thread, vec};

use farleaf_fabric::prefetch_ahead;
use farleaf_tree::{Cause, Completion, Error, Request};
use futures::channel::oneshot::{self, Sender};
use slab::Slab;

use super::calls::StartedCalls;
use super::inbox::{Inbox, LANE_COUNT, MAX_RUNNING_REQUESTS, Message, iterate_bits};
use super::lane::{Outcome, RELAY_TIMEOUT, SlotIndex};
use super::saturation::SaturationMonitor;
use crate::{ConnectError, Options, Worker};

/// After a thread has failed to join, the next one starts no sooner than this.
const ADDITION_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The worker threads of a client, and those that it may still add.
pub(super) struct ThreadGroup {
    pub(super) options: Options,
    pub(super) calls: StartedCalls,
    inboxes: Vec<Inbox>,
    /// The leading inboxes that callers use.
    active_count: AtomicUsize,
    /// When the next thread may be added. It is `None` while one is joining.
    next_addition_at: Mutex<Option<Instant>>,
}

/// Shared by the threads of a group, and so dropped when the last one exits.
pub(super) type ExitSender = Arc<Sender<()>>;

impl ThreadGroup {
    pub(super) fn new(options: &Options, max_count: usize) -> Self {
        let create_inbox = |_| Inbox::new(options.engine.max_pending);
        Self {
            options: options.clone().with_shared_pool_identity(),
            calls: StartedCalls::default(),
            inboxes: (0..max_count).map(create_inbox).collect(),
            active_count: AtomicUsize::new(options.thread_count),
            next_addition_at: Mutex::new(Some(Instant::now())),
        }
    }

    /// Returns the inbox of each worker. A later call returns at least as many.
    #[inline]
    pub(super) fn get_inboxes(&self) -> &[Inbox] {
        &self.inboxes[..self.active_count.load(Ordering::Acquire)]
    }

    /// Refuses new operations. The threads exit when the started ones have finished.
    pub(super) fn close(&self) {
        match self.calls.start_closing() {
            true => self.close_inboxes(),
            false => self.inboxes.iter().for_each(Inbox::close_lanes),
        }
    }

    pub(super) fn close_inboxes(&self) {
        self.inboxes.iter().for_each(Inbox::close);
    }

    /// Gives up the started calls of a closing client if their futures are not polled. Returns the time
    /// until the next check.
    #[inline]
    fn expire_calls(&self, callers: &Callers<'_>) -> Option<Duration> {
        self.calls.is_closing().then_some(())?;
        let idle_time = self.calls.measure_idle_time(!callers.batches.borrow().is_empty());
        let remaining_time = self.options.engine.timeout.saturating_sub(idle_time);
        if remaining_time.is_zero() {
            self.close_inboxes();
        }
        // A worker with a long request must report it before the others reach the timeout.
        Some(remaining_time / 2)
    }

    /// Starts the thread at `index`, and waits until it has joined the pool.
    pub(super) async fn start_thread(
        self: Arc<Self>,
        index: usize,
        exit_sender: ExitSender,
    ) -> Result<(), ConnectError> {
        let (sender, receiver) = oneshot::channel();
        self.spawn_thread(index, exit_sender, |result| drop(sender.send(result)))?;
        receiver.await.map_err(|_| io::Error::other("the thread panicked"))?
    }

    /// Starts the thread at `index` in the background, and gives it requests once it has joined. It does
    /// nothing if that thread runs or is joining, or has just failed to join.
    fn add_thread(self: &Arc<Self>, index: usize, exit_sender: ExitSender) {
        let is_due = |at: &mut Instant| *at <= Instant::now() && self.get_inboxes().len() == index;
        if self.lock_next_addition().take_if(is_due).is_some() {
            let group = self.clone();
            let report = move |result| group.finish_addition(index, result);
            let spawning = self.clone().spawn_thread(index, exit_sender, report);
            spawning.unwrap_or_else(|error| self.finish_addition(index, Err(error.into())));
        }
    }

    fn finish_addition(&self, index: usize, result: Result<(), ConnectError>) {
        let mut next_addition_at = Instant::now();
        match result {
            Ok(()) => self.active_count.store(index + 1, Ordering::Release),
            Err(error) => {
                tracing::warn!(%error, "cannot add a worker thread");
                next_addition_at += ADDITION_RETRY_DELAY;
            }
        }
        *self.lock_next_addition() = Some(next_addition_at);
    }

    fn lock_next_addition(&self) -> MutexGuard<'_, Option<Instant>> {
        self.next_addition_at.lock().expect("no thread panics while it reads the clock")
    }

    fn spawn_thread(
        self: Arc<Self>,
        index: usize,
        exit_sender: ExitSender,
        report_connection: impl FnOnce(Result<(), ConnectError>) + Send + 'static,
    ) -> io::Result<()> {
        let run_thread = move || match Worker::connect(&self.options) {
            Ok(worker) => {
                self.inboxes[index].waker.get_or_init(|| worker.get_waker());
                report_connection(Ok(()));
                self.run_worker(index, worker, &exit_sender);
            }
            Err(error) => report_connection(Err(error)),
        };
        thread::Builder::new().name(format!("farleaf-{index}")).spawn(run_thread).map(drop)
    }

    fn run_worker(self: &Arc<Self>, index: usize, mut worker: Worker, exit_sender: &ExitSender) {
        let inbox = &self.inboxes[index];
        // Callers spread their requests evenly, so the load of the last worker stands for all.
        let can_add_thread = (self.options.thread_count..self.inboxes.len()).contains(&(index + 1));
        let mut monitor = can_add_thread.then(SaturationMonitor::new);
        let mut callers = Callers::new(inbox);
        let (group, batches) = (self.clone(), callers.batches.clone());
        worker
            .set_cancellation_source(move || take_cancelled_tags(&group.inboxes[index], &batches));
        let serving = catch_unwind(AssertUnwindSafe(|| {
            while callers.submit_requests(&mut worker) {
                let timeout = self.expire_calls(&callers);
                let now = callers.complete_requests(&mut worker, timeout)?;
                // The process may have lost cores since it connected.
                let has_core = || index + 1 < self.options.get_max_thread_count();
                if monitor.as_mut().is_some_and(|monitor| {
                    monitor.record_turn(now, callers.count_waiting_batches())
                }) && has_core()
                {
                    self.add_thread(index + 1, exit_sender.clone());
                }
            }
            // From here on no turn checks a relay, and single outcomes need none.
            callers.expire_relays(Instant::now() + RELAY_TIMEOUT);
            worker.close_with(|completion| {
                callers.store_completion(completion);
                callers.publish_outcomes(Instant::now());
            });
            io::Result::Ok(())
        }));
        // After a failure, no caller may wait for a request that stays in a queue.
        inbox.close();
        inbox.take_messages(&mut Vec::new());
        callers.publish_outcomes(Instant::now());
        inbox.lanes.iter().for_each(|lane| lane.fail_pending());
        match serving {
            Ok(Ok(())) => {}
            Ok(Err(error)) => tracing::error!(%error, "a worker thread failed"),
            Err(panic) => resume_unwind(panic),
        }
    }
}

/// Who waits for each pending request of a worker. The upper half of a tag is the index of a lane, or
/// `LANE_COUNT` plus that of a batch. The lower half is the index of the request within it.
struct Callers<'a> {
    inbox: &'a Inbox,
    batches: Rc<RefCell<Slab<Batch>>>,
    /// For each lane, the outcomes of this turn.
    outcomes: [Vec<(SlotIndex, Outcome)>; LANE_COUNT],
    /// The lanes that have some.
    outcome_mask: u64,
    /// The lanes whose published outcomes a task is to relay, and when to check them next.
    relay_mask: u64,
    relay_deadline: Instant,
    /// Empty between turns, and kept for their capacity.
    messages: Vec<Message>,
    requests: Vec<(SlotIndex, Request)>,
}

struct Batch {
    outcomes: Vec<Outcome>,
    pending_count: usize,
    /// The requests that have not started, with their tags. It is `None` after a failure.
    waiting: Option<Zip<RangeFrom<u64>, vec::IntoIter<Request>>>,
    sender: Sender<Vec<Outcome>>,
}

#[inline]
fn encode_tag(source_index: usize, index: SlotIndex) -> u64 {
    (source_index as u64) << 32 | u64::from(index)
}

/// Returns the tags of the writes whose futures were dropped.
#[inline]
fn take_cancelled_tags(inbox: &Inbox, batches: &RefCell<Slab<Batch>>) -> Vec<u64> {
    let (flag, mut tags) = (&inbox.has_cancellation, Vec::new());
    if flag.load(Ordering::SeqCst) && flag.swap(false, Ordering::SeqCst) {
        for (lane_index, lane) in inbox.lanes.iter().enumerate() {
            tags.extend(lane.take_cancellations().into_iter().map(|it| encode_tag(lane_index, it)));
        }
        for (index, batch) in batches.borrow().iter().filter(|(_, it)| it.sender.is_canceled()) {
            tags.extend((encode_tag(LANE_COUNT + index, 0)..).take(batch.outcomes.len()));
        }
    }
    tags
}

impl<'a> Callers<'a> {
    fn new(inbox: &'a Inbox) -> Self {
        Self {
            inbox,
            batches: Rc::default(),
            outcomes: array::from_fn(|_| Vec::new()),
            outcome_mask: 0,
            relay_mask: 0,
            relay_deadline: Instant::now(),
            messages: Vec::new(),
            requests: Vec::new(),
        }
    }

    /// Passes all that is queued to `worker`. Returns whether more can follow.
    fn submit_requests(&mut self, worker: &mut Worker) -> bool {
        let (is_open, lane_mask) = self.inbox.take_messages(&mut self.messages);
        for lane_index in iterate_bits(lane_mask) {
            self.inbox.lanes[lane_index].take_requests(&mut self.requests);
            for (index, request) in self.requests.drain(..) {
                worker.submit(encode_tag(lane_index, index), request);
            }
        }
        for message in self.messages.drain(..) {
            match message {
                Message::Batch(_, sender) if sender.is_canceled() => {}
                Message::Batch(requests, sender) => {
                    let (outcomes, pending_count) = (
                        vec![Err(Error::NotApplied(Cause::Timeout)); requests.len()],
                        requests.len().min(MAX_RUNNING_REQUESTS),
                    );
                    let mut batches = self.batches.borrow_mut();
                    let tags = encode_tag(LANE_COUNT + batches.vacant_key(), 0)..;
                    let mut waiting = tags.zip(requests);
                    waiting
                        .by_ref()
                        .take(pending_count)
                        .for_each(|(tag, request)| worker.submit(tag, request));
                    batches.insert(Batch {
                        outcomes,
                        pending_count,
                        waiting: Some(waiting),
                        sender,
                    });
                }
                Message::Fences { range, is_reverse, sender } => {
                    worker.request_fences(&range, is_reverse, sender);
                }
                Message::Metrics(sender) => drop(sender.send(worker.get_metrics())),
            }
        }
        is_open
    }

    /// Polls `worker` once and delivers its completions. Returns the time after the poll.
    fn complete_requests(
        &mut self,
        worker: &mut Worker,
        timeout: Option<Duration>,
    ) -> io::Result<Instant> {
        let relay_timeout = (self.relay_mask != 0).then(|| self.relay_deadline - Instant::now());
        worker.poll(relay_timeout.or(timeout))?;
        while let Some(completion) = worker.pop_completion() {
            if let Some((tag, request)) = self.store_completion(completion) {
                worker.submit(tag, request);
            }
        }
        let now = Instant::now();
        if now >= self.relay_deadline {
            self.expire_relays(now);
        }
        self.publish_outcomes(now);
        Ok(now)
    }

    fn count_waiting_batches(&self) -> u32 {
        let is_waiting =
            |batch: &Batch| batch.waiting.as_ref().is_some_and(|it| it.size_hint().0 > 0);
        self.batches.borrow().iter().filter(|(_, batch)| is_waiting(batch)).count() as u32
    }

    fn expire_relays(&mut self, now: Instant) {
        self.relay_deadline = now + RELAY_TIMEOUT;
        for index in iterate_bits(self.relay_mask) {
            self.relay_mask ^= u64::from(!self.inbox.lanes[index].expire_relay(now)) << index;
        }
    }

    /// Returns the request that is to start next in the same batch, and its tag.
    #[inline]
    fn store_completion(
        &mut self,
        Completion { tag, result, .. }: Completion,
    ) -> Option<(u64, Request)> {
        let (source_index, index) = ((tag >> 32) as usize, tag as SlotIndex);
        if let Some(outcomes) = self.outcomes.get_mut(source_index) {
            self.outcome_mask |= 1 << source_index;
            outcomes.push((index, result));
            // The calling thread has read this buffer last.
            prefetch_ahead(&outcomes[outcomes.len() - 1]);
            return None;
        }
        let mut batches = self.batches.borrow_mut();
        let batch = &mut batches[source_index - LANE_COUNT];
        batch.waiting.take_if(|_| result.is_err());
        batch.outcomes[index as usize] = result;
        let waiting = batch.waiting.as_mut().filter(|_| !batch.sender.is_canceled());
        let next = waiting.and_then(Iterator::next);
        batch.pending_count -= usize::from(next.is_none());
        if batch.pending_count == 0 {
            let Batch { outcomes, sender, .. } = batches.remove(source_index - LANE_COUNT);
            // The send fails if the caller has dropped its future, which is allowed.
            drop(sender.send(outcomes));
        }
        next
    }

    fn publish_outcomes(&mut self, now: Instant) {
        for index in iterate_bits(std::mem::take(&mut self.outcome_mask)) {
            let is_relayed =
                self.inbox.lanes[index].publish_outcomes(&mut self.outcomes[index], now);
            self.relay_mask |= u64::from(is_relayed) << index;
        }
    }
}

#[cfg(test)]
mod tests {
    use farleaf_tree::{Bytes, Response};
    use futures::executor::block_on;

    use super::*;
    use crate::testing::{TestCluster, clear_cached_addresses, override_lookup};

    /// Requests the thread at `index` as a saturated worker does, until it has joined.
    fn wait_for_addition(group: &Arc<ThreadGroup>, index: usize, exit_sender: &ExitSender) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while group.get_inboxes().len() <= index {
            assert!(Instant::now() < deadline, "thread {index} was not added");
            group.add_thread(index, exit_sender.clone());
            thread::sleep(Duration::from_millis(10));
        }
    }

    /// Makes `name` lead to the first server of `cluster`, with no cached address.
    fn point_name_at(name: &str, cluster: &TestCluster) {
        let address = cluster.get_addresses()[0].parse().unwrap();
        override_lookup(name, move || Ok(vec![address]));
        clear_cached_addresses(name);
    }

    fn start_group(options: &Options) -> (Arc<ThreadGroup>, ExitSender) {
        let group = Arc::new(ThreadGroup::new(options, 2));
        let exit_sender = Arc::new(oneshot::channel().0);
        block_on(group.clone().start_thread(0, exit_sender.clone())).unwrap();
        (group, exit_sender)
    }

    #[test]
    fn an_added_thread_stays_with_the_pool_when_its_address_leads_to_another() {
        let (name, clusters) = ("repointed.invalid:7400", [(); 2].map(|()| TestCluster::start()));
        let writer = crate::blocking::Client::connect(&clusters[0].get_options()).unwrap();
        writer.put("", "value").unwrap();
        point_name_at(name, &clusters[0]);
        let (group, exit_sender) = start_group(&Options::new([name]));
        point_name_at(name, &clusters[1]);
        wait_for_addition(&group, 1, &exit_sender);
        let reply = group.get_inboxes()[1].submit_request(0, Request::Get(Bytes::new()));
        assert_eq!(block_on(reply), Ok(Response::Value(Some(Bytes::from_slice(b"value")))));
        group.close();
    }

    #[test]
    fn a_failed_addition_is_repeated_after_a_delay() {
        let cluster = TestCluster::start();
        let (group, exit_sender) = start_group(&cluster.get_options());
        let failed_at = Instant::now();
        group.finish_addition(1, Err(io::Error::other("no file descriptor").into()));
        wait_for_addition(&group, 1, &exit_sender);
        assert!(failed_at.elapsed() >= ADDITION_RETRY_DELAY);
        group.close();
    }

    #[test]
    fn an_added_thread_serves_requests_and_exits_with_the_group() {
        let cluster = TestCluster::start();
        let group = Arc::new(ThreadGroup::new(&cluster.get_options(), 3));
        let (exit_sender, exit) = oneshot::channel();
        let exit_sender = Arc::new(exit_sender);
        block_on(group.clone().start_thread(0, exit_sender.clone())).unwrap();
        wait_for_addition(&group, 1, &exit_sender);
        let reply = group.get_inboxes()[1].submit_request(0, Request::Get(Bytes::new()));
        assert_eq!(block_on(reply), Ok(Response::Value(None)));

        // This one joins the pool after the group has closed.
        group.close();
        group.add_thread(2, exit_sender);
        block_on(exit).unwrap_err();
    }
}
