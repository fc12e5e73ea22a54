//! A formatted pool and its workers on a simulated network, with every request recorded.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::future::poll_fn;
use std::rc::{Rc, Weak};
use std::task::Poll;
use std::time::Duration;

use farleaf_fabric::{Fabric, LeaseId, Timestamp};
use farleaf_history::{History, Interval};
use farleaf_tree::{
    Bytes, Cause, Completion, Engine, EngineOptions, EngineState, Error, KeyRange, Request,
    Response, SnapshotEnd, Statistics, Write, format_pool,
};
use futures::channel::oneshot;

use crate::network::{Crash, HostId, Network, NetworkOptions, ServerId};
use crate::workload::atomic::check_audit;

/// A wait that takes this long is stuck.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// The shape of a [`Cluster`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The network and the servers.
    pub network: NetworkOptions,
    /// The number of memory servers that the pool is formatted with.
    pub server_count: usize,
    /// The options of the workers. The cluster fills in the addresses.
    pub engine: EngineOptions,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self { network: Default::default(), server_count: 3, engine: Default::default() }
    }
}

/// How many requests ended in which way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutcomeCounts {
    /// Requests that succeeded.
    pub acknowledged: u64,
    /// Requests that failed because the pool was full.
    pub pool_full: u64,
    /// Requests that failed at once because a shard had no backup.
    pub no_backup: u64,
    /// Other requests that failed as not applied.
    pub not_applied: u64,
    /// Requests of live workers that failed with an unknown outcome.
    pub unknown: u64,
}

/// A key that prints briefly: in hexadecimal, with runs of one byte collapsed.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Key(Bytes);

impl Key {
    fn from_bytes(bytes: &[u8]) -> Self {
        Self(Bytes::from_slice(bytes))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.chunk_by(u8::eq).try_for_each(|run| match run.len() {
            1..4 => run.iter().try_for_each(|byte| write!(formatter, "{byte:02x}")),
            length => write!(formatter, "({:02x}*{length})", run[0]),
        })
    }
}

/// What the cluster passes to the program of a worker.
#[derive(Default)]
struct Commands {
    requests: RefCell<Vec<(u64, Request)>>,
    should_close: Cell<bool>,
}

struct Worker {
    engine: Weak<RefCell<Engine>>,
    commands: Rc<Commands>,
    pending_count: usize,
}

struct PendingRequest {
    worker: HostId,
    start: u64,
    request: Request,
}

/// A pool and its workers. Its methods panic when a promise is broken.
pub struct Cluster {
    /// The network, for faults and measurements. Run it through the cluster, so that completions
    /// are recorded at their time.
    pub network: Network,
    /// The options of workers that start from now on. The addresses are those of the members.
    pub engine_options: EngineOptions,
    workers: BTreeMap<HostId, Worker>,
    pending: BTreeMap<u64, PendingRequest>,
    /// Filled by the workers, and drained after every step.
    new_completions: Rc<RefCell<Vec<Completion>>>,
    completions: BTreeMap<u64, Completion>,
    /// The requests of killed workers, which may still take effect.
    unsettled: Vec<PendingRequest>,
    history: History<Key>,
    /// The virtual time, made strictly increasing.
    last_stamp: u64,
    counts: OutcomeCounts,
    pub(crate) has_submitted_batch: bool,
    /// Whether a delete or a range delete that fails with `PoolFull` is a broken promise.
    pub(crate) checks_refused_deletes: bool,
}

impl Cluster {
    /// Starts the servers and formats the pool. There is no worker yet.
    pub fn new(seed: u64, options: ClusterOptions) -> Self {
        let mut network = Network::new(seed, options.network);
        let addresses: Vec<_> =
            (0..options.server_count).map(|_| network.add_server().get_address()).collect();
        let engine_options = EngineOptions { memory_servers: addresses.clone(), ..options.engine };
        network
            .run_task(async move |fabric| format_pool(&fabric, &addresses).await)
            .expect("formatting succeeds");
        Self {
            network,
            engine_options,
            workers: BTreeMap::new(),
            pending: BTreeMap::new(),
            new_completions: Rc::default(),
            completions: BTreeMap::new(),
            unsettled: Vec::new(),
            history: History::default(),
            last_stamp: 0,
            counts: OutcomeCounts::default(),
            has_submitted_batch: false,
            checks_refused_deletes: false,
        }
    }

    /// Returns the servers that belong in the pool.
    pub fn get_servers(&self) -> Vec<ServerId> {
        let addresses = self.engine_options.memory_servers.iter();
        addresses.filter_map(|address| ServerId::from_address(address)).collect()
    }

    /// Returns the workers that were neither killed nor closed.
    pub fn get_workers(&self) -> Vec<HostId> {
        self.workers.keys().copied().collect()
    }

    /// Returns the counts of the requests that have ended.
    pub fn get_counts(&self) -> OutcomeCounts {
        self.counts
    }

    /// Starts a worker, which joins the pool as time passes.
    pub fn start_worker(&mut self) -> HostId {
        let commands = Rc::<Commands>::default();
        let mut weak_engine = Weak::new();
        let host = self.network.spawn_host(|fabric| {
            let engine = Rc::new(RefCell::new(Engine::new(fabric, self.engine_options.clone())));
            weak_engine = Rc::downgrade(&engine);
            run_worker(engine, commands.clone(), self.new_completions.clone())
        });
        self.workers.insert(host, Worker { engine: weak_engine, commands, pending_count: 0 });
        host
    }

    /// Starts workers and waits until they have joined.
    pub fn connect_workers(&mut self, worker_count: usize) -> Vec<HostId> {
        let workers: Vec<_> = (0..worker_count).map(|_| self.start_worker()).collect();
        for &worker in &workers {
            self.wait_until(|cluster| cluster.get_lease(worker).is_some());
        }
        workers
    }

    /// As [`Cluster::connect_workers`], for one worker.
    pub fn connect_worker(&mut self) -> HostId {
        self.connect_workers(1)[0]
    }

    /// Returns the worker that has committed the most operations of others.
    pub fn find_busiest_holder(&self) -> HostId {
        let get_served_count = |&worker: &HostId| self.get_statistics(worker).delegated_served;
        let holders = self.get_workers().into_iter().filter(|it| get_served_count(it) > 0);
        holders.max_by_key(get_served_count).expect("some operation was delegated")
    }

    /// Kills a worker or another host. Its pending writes have unknown outcomes.
    pub fn kill_host(&mut self, worker: HostId, crash: Crash) {
        self.network.kill_host(worker, crash);
        self.workers.remove(&worker);
        let requests = self.pending.extract_if(.., |_, pending| pending.worker == worker);
        self.unsettled.extend(requests.map(|(_, pending)| pending));
    }

    /// Asks `worker` to finish its requests and exit.
    pub fn close_worker(&mut self, worker: HostId) {
        self.workers.remove(&worker).inspect(|worker| worker.commands.should_close.set(true));
        self.network.wake_host(worker);
    }

    /// Waits until none of `hosts` runs.
    pub fn wait_for_exit(&mut self, hosts: &[HostId]) {
        self.wait_until(|cluster| !hosts.iter().any(|&host| cluster.network.is_host_running(host)));
    }

    /// Returns the state of `worker`.
    pub fn get_state(&self, worker: HostId) -> EngineState {
        self.get_engine(worker).borrow().get_state()
    }

    /// Returns the lease of `worker`, if it has joined.
    pub fn get_lease(&self, worker: HostId) -> Option<LeaseId> {
        match self.get_state(worker) {
            EngineState::Ready { lease, .. } => Some(lease),
            _ => None,
        }
    }

    /// Returns the statistics of `worker`.
    pub fn get_statistics(&self, worker: HostId) -> Statistics {
        self.get_engine(worker).borrow().get_statistics()
    }

    fn get_engine(&self, worker: HostId) -> Rc<RefCell<Engine>> {
        self.workers[&worker].engine.upgrade().expect("a worker runs until it is closed or killed")
    }

    /// Returns the number of requests without a completion, on `worker` or on all workers.
    pub fn get_pending_count(&self, worker: Option<HostId>) -> usize {
        worker.map_or(self.pending.len(), |worker| self.workers[&worker].pending_count)
    }

    /// Returns whether the request with `tag` has no completion yet.
    pub fn is_pending(&self, tag: u64) -> bool {
        self.pending.contains_key(&tag)
    }

    /// Submits `request` and returns its tag, which is about the current time in nanoseconds.
    pub fn submit(&mut self, worker: HostId, request: Request) -> u64 {
        let tag = self.take_stamp();
        tracing::debug!(?worker, tag, "submitting {:.400}", format!("{request:x?}"));
        self.has_submitted_batch |= matches!(request, Request::Batch(_));
        let state = self.workers.get_mut(&worker).expect("the worker runs");
        state.commands.requests.borrow_mut().push((tag, request.clone()));
        state.pending_count += 1;
        self.pending.insert(tag, PendingRequest { worker, start: tag, request });
        self.network.wake_host(worker);
        tag
    }

    /// Cancels the request with `tag` on `worker`, if that has received it.
    pub fn cancel_request(&mut self, worker: HostId, tag: u64) {
        self.get_engine(worker).borrow_mut().cancel_requests(|other| other == tag);
        self.network.wake_host(worker);
    }

    /// Calls [`Engine::request_fences`] on `worker`, and returns the receiver of the fences.
    pub fn request_fences(
        &mut self,
        worker: HostId,
        range: &KeyRange,
    ) -> oneshot::Receiver<Vec<Bytes>> {
        let (sender, receiver) = oneshot::channel();
        self.get_engine(worker).borrow().request_fences(range, false, sender);
        self.network.wake_host(worker);
        receiver
    }

    /// Waits for the completion of the request with `tag`.
    pub fn wait_for_completion(&mut self, tag: u64) -> Completion {
        self.wait_until(|cluster| !cluster.is_pending(tag));
        self.completions.remove(&tag).expect("the completion was not taken before")
    }

    /// Submits `request` and waits for its result.
    pub fn execute(&mut self, worker: HostId, request: Request) -> Result<Response, Error> {
        let tag = self.submit(worker, request);
        self.wait_for_completion(tag).result
    }

    /// Runs until `condition` holds, which it must within a minute.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl FnMut(&Self) -> bool) {
        let is_met = self.run_until(STALL_TIMEOUT, condition);
        assert!(is_met, "no progress in {STALL_TIMEOUT:?}: {}", self.describe_state());
    }

    /// Returns the state of each worker and the oldest pending request.
    pub fn describe_state(&self) -> String {
        let states: Vec<_> = self.workers.keys().map(|&id| (id, self.get_state(id))).collect();
        let oldest = self.pending.values().next().map(|it| (it.worker, it.start, &it.request));
        format!("workers {states:?}, oldest pending request {:.400}", format!("{oldest:?}"))
    }

    /// Returns the completions that nobody has waited for.
    pub fn take_completions(&mut self) -> impl Iterator<Item = Completion> + use<> {
        std::mem::take(&mut self.completions).into_values()
    }

    /// Runs until `condition` holds, and returns `false` if `timeout` passes first.
    #[must_use]
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> bool {
        let deadline = self.network.get_time() + timeout;
        while !condition(self) {
            if !self.network.step(deadline) {
                return false;
            }
            if !self.new_completions.borrow().is_empty() {
                self.new_completions.take().into_iter().for_each(|it| self.record_completion(it));
            }
        }
        true
    }

    /// Runs for `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        let _ = self.run_until(duration, |_| false);
    }

    /// Runs until the servers have executed `verb_count` more verbs of `host`.
    pub fn run_verbs(&mut self, host: HostId, verb_count: u64) {
        let target = self.network.get_executed_verb_count(host) + verb_count;
        self.wait_until(|cluster| cluster.network.get_executed_verb_count(host) >= target);
    }

    /// Runs `task` on a new host, and returns its output.
    pub fn run_task<T: 'static>(&mut self, task: impl AsyncFnOnce(Rc<Fabric>) -> T + 'static) -> T {
        let (host, output) = self.network.spawn_task(task);
        self.wait_for_exit(&[host]);
        output.take().expect("nothing kills the host of this task")
    }

    /// Declares that the requests of killed workers can no longer take effect.
    pub fn settle_killed_requests(&mut self) {
        for pending in std::mem::take(&mut self.unsettled) {
            let interval = Interval { start: pending.start, end: self.take_stamp() };
            self.history.record_interrupted_request(interval, &pending.request, Key::from_bytes);
        }
    }

    /// Declares that the keys of `ranges` may have vanished since `start`.
    pub fn record_accepted_loss(&mut self, start: Timestamp, ranges: &[KeyRange]) {
        let interval = Interval { start: start.0, end: self.take_stamp() };
        for range in ranges {
            let request = Request::DeleteRange(range.clone());
            self.history.record_interrupted_request(interval, &request, Key::from_bytes);
        }
    }

    /// Checks the history so far. No request may be pending or follow.
    pub fn check_history(&mut self) {
        self.settle_killed_requests();
        let violations = std::mem::take(&mut self.history).find_violations();
        if let Some(first) = violations.first() {
            panic!("history: {first}\n({} violations)", violations.len());
        }
    }

    fn record_completion(&mut self, completion: Completion) {
        let pending = self.pending.remove(&completion.tag).expect("a request completes once");
        if let Some(worker) = self.workers.get_mut(&pending.worker) {
            worker.pending_count -= 1;
        }
        let end = self.take_stamp();
        tracing::debug!(end, "{}", describe_completion(&completion));
        match &completion.result {
            Err(error @ Error::SnapshotEnded(SnapshotEnd::InvalidNode)) => panic!("{error}"),
            Ok(_) => self.counts.acknowledged += 1,
            Err(Error::PoolFull | Error::Incomplete(Cause::PoolFull)) => {
                let is_delete = matches!(
                    pending.request,
                    Request::Write(Write { value: None, .. }) | Request::DeleteRange(_)
                );
                assert!(
                    !(is_delete && self.checks_refused_deletes),
                    "progress: {completion:?} for {:?}",
                    pending.request
                );
                self.counts.pool_full += 1;
            }
            Err(Error::NotApplied(Cause::NoBackup) | Error::Incomplete(Cause::NoBackup)) => {
                self.counts.no_backup += 1
            }
            Err(error) if error.may_have_applied() => self.counts.unknown += 1,
            Err(_) => self.counts.not_applied += 1,
        }
        check_audit(&pending.request, &completion.result);
        let interval = Interval { start: pending.start, end };
        self.history.record_request(
            interval,
            &pending.request,
            &completion.result,
            Key::from_bytes,
        );
        self.completions.insert(completion.tag, completion);
    }

    fn take_stamp(&mut self) -> u64 {
        self.last_stamp = self.network.get_time().0.max(self.last_stamp + 1);
        self.last_stamp
    }
}

fn run_worker(
    engine: Rc<RefCell<Engine>>,
    commands: Rc<Commands>,
    completions: Rc<RefCell<Vec<Completion>>>,
) -> impl Future<Output = ()> {
    poll_fn(move |context| {
        let mut engine = engine.borrow_mut();
        for (tag, request) in commands.requests.borrow_mut().drain(..) {
            engine.submit(tag, request);
        }
        if commands.should_close.take() {
            engine.close();
        }
        engine.poll(context);
        completions.borrow_mut().extend(std::iter::from_fn(|| engine.pop_completion()));
        if matches!(engine.get_state(), EngineState::Closed) {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    })
}

fn describe_completion(Completion { tag, result, .. }: &Completion) -> String {
    match result {
        Ok(Response::Page { entries, is_last }) => {
            let keys: Vec<_> = entries.iter().map(|(key, _)| Key::from_bytes(key)).collect();
            format!("completed tag={tag} is_last={is_last} {keys:?}")
        }
        _ => format!("completed tag={tag} {:.300}", format!("{result:x?}")),
    }
}
