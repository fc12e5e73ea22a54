//! Waits for a pool to recover, and checks its state.

use std::time::Duration;

use farleaf_fabric::LeaseId;
use farleaf_membership::{MemberState, MemberStatus, Status, get_status, observe};
use farleaf_pool::layout::NodeId;
use farleaf_tree::{CheckOptions, CheckReport, EngineOptions, EngineState, check_pool};

use crate::cluster::Cluster;
use crate::network::ServerId;

/// The promised time within which the locks of a failed worker are free.
pub const LOCK_RECOVERY_TIME: Duration = Duration::from_secs(2);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(40);
const SWEEP_TIMEOUT: Duration = Duration::from_secs(200);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

impl Cluster {
    /// Returns the status of the pool, unless it is unavailable.
    pub fn get_status(&mut self) -> Option<Status> {
        let addresses = self.engine_options.memory_servers.clone();
        self.run_task(async move |fabric| get_status(&fabric, &addresses).await.ok())
    }

    /// Waits until every server is a member again, every shard has two complete replicas and every
    /// worker has joined. The pool then tolerates another loss.
    pub fn wait_for_recovery(&mut self) -> Status {
        let deadline = self.network.get_time() + RECOVERY_TIMEOUT;
        loop {
            match self.get_status() {
                Some(status) if self.is_recovered(&status) => {
                    let addresses = status.memory_servers.iter().map(|it| it.address.clone());
                    self.engine_options.memory_servers = addresses.collect();
                    return status;
                }
                status => assert!(
                    self.network.get_time() < deadline,
                    "the pool did not recover: {status:?}, {}",
                    self.describe_state()
                ),
            }
            self.run_for(STATUS_INTERVAL);
        }
    }

    fn is_recovered(&self, status: &Status) -> bool {
        let has_joined = |worker| match self.get_state(worker) {
            EngineState::Ready { epoch, .. } => epoch.0 == status.epoch,
            _ => false,
        };
        let is_healthy = |member: &MemberStatus| {
            let server = ServerId::from_address(&member.address);
            let has_stalls = server.is_some_and(|server| self.network.has_stalls(server));
            member.state == MemberState::Up || (member.state == MemberState::Slow && has_stalls)
        };
        status.memory_servers.iter().all(is_healthy)
            && status.evicted_servers.is_empty()
            && status.degraded_shards == 0
            && !status.is_reconfiguring
            && self.get_workers().into_iter().all(has_joined)
    }

    /// Returns the holder of each lock. The pool must be available.
    pub fn list_lock_holders(&mut self) -> Vec<LeaseId> {
        // A former primary keeps lock words that mean nothing. They are read first, because the
        // configuration takes time to read.
        let lock_words = self.network.list_lock_words();
        let addresses = self.engine_options.memory_servers.clone();
        let configuration = self.run_task(async move |fabric| {
            let lease = observe(&fabric, &addresses).await.expect("the pool is available");
            lease.release().await;
            lease.configuration.clone()
        });
        let is_on_primary = |server: ServerId, offset: u64| {
            let geometry = configuration.geometry;
            let extent = offset / geometry.get_extent_bytes();
            let is_copy_word = offset >= geometry.locate_copy_word(extent as u32, NodeId(0)).offset;
            !is_copy_word
                && configuration.shards.iter().map(|shard| shard.primary).any(|primary| {
                    let address = &configuration.members[usize::from(primary.member)].address;
                    u64::from(primary.extent) == extent && *address == server.get_address()
                })
        };
        let locks = lock_words.into_iter().filter(|word| is_on_primary(word.server, word.offset));
        locks.map(|word| word.holder).collect()
    }

    /// Waits until every ended lease is recovered and released.
    pub fn wait_for_released_leases(&mut self) {
        let deadline = self.network.get_time() + RECOVERY_TIMEOUT;
        let find_ended_lease = |cluster: &Self| {
            let servers = cluster.get_servers().into_iter();
            let memories = servers.filter_map(|server| cluster.network.get_memory(server));
            let mut leases = memories.flat_map(|it| it.get_lease_table(deadline).leases);
            leases.find(|lease| lease.ended_for_ms.is_some())
        };
        while let Some(lease) = find_ended_lease(self) {
            assert!(self.network.get_time() < deadline, "{lease:?} is never released");
            self.run_for(STATUS_INTERVAL);
        }
    }

    /// Ends a run whose faults have been healed. It closes the workers, lets a new one finish the
    /// recovery and read the whole index, and checks the history and the pool.
    pub fn finish(&mut self) -> CheckReport {
        self.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        self.close_workers();
        self.engine_options.timeout = EngineOptions::default().timeout;
        let deadline = self.network.get_time() + SWEEP_TIMEOUT;
        let reader = self.connect_worker();
        self.wait_for_recovery();
        self.wait_for_released_leases();
        if self.has_submitted_batch {
            // A reader has the batches of ended leases settled, without waiting for that.
            self.scan_all(reader);
            self.run_for(2 * LOCK_RECOVERY_TIME);
        }
        let entry_count = self.scan_all(reader).len();
        self.check_history();
        loop {
            self.close_workers();
            let report = self.check_pool();
            assert!(report.ok && report.unverified_findings == 0, "check: {report:?}");
            // A split, a merge or the settlement of a batch that needs a node cannot finish in a full pool.
            let was_full = self.network.get_event_count("pool_full") > 0;
            assert!(was_full || report.batch_keys == 0, "a batch is never settled: {report:?}");
            assert!(
                (report.entries - report.batch_keys..=report.entries)
                    .contains(&(entry_count as u64)),
                "check and the final scan of {entry_count} entries disagree: {report:?}"
            );
            let residue = report.locked_nodes + report.leaked_nodes + report.spare_nodes;
            if residue == 0
                && (was_full || report.unfinished_splits + report.unfinished_merges == 0)
            {
                return report;
            }
            // Only the sweep finds work whose record has left the pool or has moved in a split.
            assert!(self.network.get_time() < deadline, "never finished: {report:?}");
            self.connect_worker();
            self.run_for(SWEEP_TIMEOUT / 4);
        }
    }

    fn close_workers(&mut self) {
        let workers = self.get_workers();
        workers.iter().for_each(|&worker| self.close_worker(worker));
        self.wait_for_exit(&workers);
    }

    /// Returns the report of the structure check. The pool must be available.
    pub fn check_pool(&mut self) -> CheckReport {
        let addresses = self.engine_options.memory_servers.clone();
        self.run_task(async move |fabric| {
            check_pool(&fabric, &addresses, CheckOptions::default()).await.expect("the check runs")
        })
    }
}
