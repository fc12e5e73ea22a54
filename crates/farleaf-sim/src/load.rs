//! Closed-loop clients that submit a workload to the workers of a cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_memory::PlannedStop;
use farleaf_tree::{Cause, Completion, Error, Request, Response};
use fastrand::Rng;

use crate::cluster::Cluster;
use crate::network::{HostId, ServerId};
use crate::workload::{KeyOrder, Workload, WorkloadShape};

/// Submits requests as long as it has a budget, to random workers that have room.
pub struct Load {
    /// The source of the requests.
    pub workload: Workload,
    random: Rng,
    /// A worker gets no request while it has this many pending.
    pub concurrency: usize,
    /// The number of requests that may still be submitted.
    pub budget: usize,
    /// The completions so far. The caller may drain them.
    pub completions: Vec<Completion>,
    /// Whether [`Load::run_until`] follows each unknown outcome at once with a write to the same key
    /// from another worker. Those writes ignore `budget` and `concurrency`.
    pub overwrites_unknown_outcomes: bool,
    /// The worker and the request of each tag whose unknown outcome would be overwritten.
    submitted: BTreeMap<u64, (HostId, Request)>,
}

impl Load {
    /// Creates a load without a budget.
    pub fn new(shape: WorkloadShape, concurrency: usize, mut random: Rng) -> Self {
        let workload = Workload::new(shape, random.fork());
        Self {
            workload,
            random,
            concurrency,
            budget: 0,
            completions: Vec::new(),
            overwrites_unknown_outcomes: false,
            submitted: BTreeMap::new(),
        }
    }

    /// Creates a load that only stores small entries.
    pub fn from_inserts(key_order: KeyOrder, partition_count: u8, concurrency: usize) -> Self {
        Self::from_stores(key_order, partition_count, concurrency, true)
    }

    /// As [`Load::from_inserts`] with ascending keys, of which none is written twice.
    pub fn from_new_keys(partition_count: u8, concurrency: usize) -> Self {
        Self::from_stores(KeyOrder::Ascending, partition_count, concurrency, false)
    }

    fn from_stores(
        key_order: KeyOrder,
        partition_count: u8,
        concurrency: usize,
        has_overwrites: bool,
    ) -> Self {
        let shape = WorkloadShape {
            has_overwrites,
            key_order,
            partition_count,
            prefix_bytes: 0,
            max_suffix_bytes: 8,
            max_value_bytes: 24,
            large_value_percent: 0,
            weights: [0, 0, 1, 0, 0, 0],
        };
        Self::new(shape, concurrency, Rng::with_seed(1))
    }

    /// Runs `cluster` under this load until `condition` holds. Returns `false` if `timeout` passes
    /// first.
    #[must_use]
    pub fn run_until(
        &mut self,
        cluster: &mut Cluster,
        timeout: Duration,
        mut condition: impl FnMut(&Cluster) -> bool,
    ) -> bool {
        let deadline = cluster.network.get_time() + timeout;
        loop {
            self.submit_requests(cluster);
            let pending_count = cluster.get_pending_count(None);
            let mut is_met = false;
            let is_in_time = cluster.run_until(deadline - cluster.network.get_time(), |cluster| {
                is_met = condition(cluster);
                is_met || cluster.get_pending_count(None) != pending_count
            });
            for completion in cluster.take_completions() {
                self.continue_request(cluster, &completion);
                self.add_completion(completion);
            }
            if is_met || !is_in_time {
                return is_met;
            }
        }
    }

    /// Runs `cluster` under this load for `duration`.
    pub fn run_for(&mut self, cluster: &mut Cluster, duration: Duration) {
        let _ = self.run_until(cluster, duration, |_| false);
    }

    /// Runs `cluster` under this load for as long as `server` serves after a `SIGTERM`. The caller then stops it.
    pub fn run_planned_stop(&mut self, cluster: &mut Cluster, server: ServerId) {
        let Some(memory) = cluster.network.get_memory(server).cloned() else { return };
        let mut stop = PlannedStop::new(cluster.network.get_time());
        while !stop.poll_completion(&memory, cluster.network.get_time()) {
            self.run_for(cluster, Duration::from_millis(1));
        }
    }

    /// Submits `request_count` requests, and waits until no request is pending.
    pub fn run_requests(&mut self, cluster: &mut Cluster, request_count: usize) {
        self.budget = request_count;
        while self.budget > 0 {
            self.submit_requests(cluster);
            let pending_count = cluster.get_pending_count(None);
            cluster.wait_until(|cluster| cluster.get_pending_count(None) < pending_count);
        }
        cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        cluster.take_completions().for_each(|completion| self.add_completion(completion));
    }

    /// Returns the request of each timeout in `completions` that [`Load::run_requests`] has added.
    /// It needs `overwrites_unknown_outcomes`, and omits the reads of snapshots.
    pub(crate) fn list_timed_out_requests(&self) -> Vec<Request> {
        let timeouts = self.completions.iter().filter(|it| has_timed_out(&it.result));
        timeouts.filter_map(|it| Some(self.submitted.get(&it.tag)?.1.clone())).collect()
    }

    /// A snapshot goes to the workload instead, which releases it.
    fn add_completion(&mut self, completion: Completion) {
        match completion.result {
            Ok(Response::Snapshot(handle)) => self.workload.add_snapshot(handle),
            _ => self.completions.push(completion),
        }
    }

    /// Continues the listing of `completion`, or overwrites its key after an unknown outcome.
    fn continue_request(&mut self, cluster: &mut Cluster, completion: &Completion) {
        let Some((sender, request)) = self.submitted.remove(&completion.tag) else { return };
        if let (Request::ListKeys { range, .. }, Ok(Response::Keys { cursor: cursor @ 1.., .. })) =
            (&request, &completion.result)
        {
            self.workload.continue_listing(range.clone(), *cursor);
        } else if completion.result.as_ref().is_err_and(Error::may_have_applied)
            && let Some(overwrite) = self.workload.generate_overwrite(&request)
        {
            let mut workers = cluster.get_workers();
            if workers.len() > 1 {
                workers.retain(|&worker| worker != sender);
            }
            if let Some(worker) = self.random.choice(workers) {
                cluster.submit(worker, overwrite);
            }
        }
    }

    fn submit_requests(&mut self, cluster: &mut Cluster) {
        if self.budget == 0 {
            return;
        }
        let mut workers = cluster.get_workers();
        while self.budget > 0 && !workers.is_empty() {
            let index = self.random.usize(..workers.len());
            if cluster.get_pending_count(Some(workers[index])) < self.concurrency {
                let request = self.workload.generate_request();
                if self.overwrites_unknown_outcomes && !matches!(request, Request::AtSnapshot(..)) {
                    let tag = cluster.submit(workers[index], request.clone());
                    self.submitted.insert(tag, (workers[index], request));
                } else {
                    cluster.submit(workers[index], request);
                }
                self.budget -= 1;
            } else {
                workers.swap_remove(index);
            }
        }
    }
}

/// Returns whether `result` is a timeout with any outcome.
pub(crate) fn has_timed_out(result: &Result<Response, Error>) -> bool {
    matches!(
        result,
        Err(Error::NotApplied(Cause::Timeout)
            | Error::OutcomeUnknown(Cause::Timeout)
            | Error::Incomplete(Cause::Timeout))
    )
}
