//! A pool without a tree. Each worker keeps a counter in every shard, and checks before each write
//! that both replicas still hold the last value that was acknowledged.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::control::{Answer, Call};
use farleaf_fabric::{Address, Fabric, Link, LinkError, Timestamp};
use farleaf_membership::{
    self, Configuration, JoinError, Joiner, Lease, Recovery, RecoveryError, Replica, Status,
    Supervisor,
};
use farleaf_pool::layout::lock_word::WRITTEN;
use farleaf_pool::layout::{NODE_BYTES, NodeId};
use farleaf_pool::table::{NodeState, Table, TableEntry};
use farleaf_sim::{HostId, Network, NetworkOptions, ServerId};
use futures::future::{join_all, select, try_join};

/// Workers beyond this many only hold leases.
pub const MAX_WRITERS: u32 = 8;
const WRITE_INTERVAL: Duration = Duration::from_millis(10);

pub const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub struct Worker {
    index: u32,
    joiner: Rc<Joiner>,
    pub lease: RefCell<Option<Rc<Lease>>>,
    pub session_count: Cell<u32>,
    /// Sessions that ended while a write may have been in flight.
    pub interrupted_count: Cell<u32>,
    acknowledged: RefCell<BTreeMap<usize, u64>>,
    /// When every shard last took a write within one session.
    pub last_round_at: Cell<Timestamp>,
    pub lost_write_count: Cell<u32>,
    /// What the worker also reads from the first member in each round.
    pub extra_read_bytes: Cell<usize>,
}

impl Worker {
    pub fn get_configuration(&self) -> Option<Rc<Configuration>> {
        self.lease.borrow().as_ref().map(|lease| lease.configuration.clone())
    }

    pub fn get_last_error(&self) -> Option<JoinError> {
        self.joiner.get_last_error()
    }

    async fn run(self: Rc<Self>) {
        loop {
            let lease = farleaf_pool::join_pool(&self.joiner).await;
            self.lease.replace(Some(lease.clone()));
            self.session_count.update(|count| count + 1);
            let supervisor = Supervisor::new(self.joiner.clone(), lease.clone());
            let is_drained = Cell::new(false);
            let work = async {
                if supervisor.accepts_writes() {
                    let change = supervisor.wait_for_planned_change();
                    select(pin!(self.write(&lease, &supervisor)), pin!(change)).await;
                }
                is_drained.set(true);
                supervisor.report_drained();
                std::future::pending::<()>().await;
            };
            select(pin!(supervisor.clone().run()), pin!(work)).await;
            self.interrupted_count.update(|count| count + u32::from(!is_drained.get()));
            self.lease.take();
            lease.links.iter().for_each(|link| link.close());
        }
    }

    async fn write(&self, lease: &Lease, supervisor: &Rc<Supervisor>) {
        if self.index >= MAX_WRITERS {
            return std::future::pending().await;
        }
        loop {
            release_ended_leases(lease).await;
            let write_shard = async |shard| {
                if self.increment_counter(lease, supervisor, shard).await.is_err() {
                    std::future::pending::<()>().await;
                }
            };
            if self.extra_read_bytes.get() > 0 {
                let address = lease.configuration.geometry.locate_image(0, NodeId(0));
                lease.links[0].read(address, self.extra_read_bytes.get());
            }
            join_all((0..lease.configuration.shards.len()).map(write_shard)).await;
            self.last_round_at.set(lease.fabric.get_time());
            lease.fabric.sleep(WRITE_INTERVAL).await;
        }
    }

    async fn increment_counter(
        &self,
        lease: &Lease,
        supervisor: &Rc<Supervisor>,
        shard: usize,
    ) -> Result<(), LinkError> {
        let configuration = &lease.configuration;
        let replicas = configuration.shards[shard];
        let table_node = configuration.geometry.get_first_node(shard);
        let locate =
            |replica: Replica, node| configuration.geometry.locate_image(replica.extent, node);
        let get_link = |replica: Replica| &lease.links[usize::from(replica.member)];
        let node = NodeId(table_node.0 + 1 + self.index);
        let acknowledged = self.acknowledged.borrow().get(&shard).copied().unwrap_or(0);
        let has_complete_backup = supervisor.is_writable(node);
        let own_table = create_table(shard);
        let read_replica = async |replica| {
            let link = get_link(replica);
            let table = link.read(locate(replica, table_node), NODE_BYTES);
            let words = link.read(locate(replica, node), 16).await?;
            // A node that was never written can hold the counter of another shard, and a table cannot.
            let value = if words.get_word(1) == u64::from(node.0) { words.get_word(0) } else { 0 };
            let generation = Table::decode(&table.await?).get_entry(node).generation;
            let is_foreign = ![0, own_table.get_entry(node).generation].contains(&generation);
            Ok((value, value < acknowledged || is_foreign))
        };
        let ((value, is_primary_lost), (_, is_backup_lost)) =
            try_join(read_replica(replicas.primary), read_replica(replicas.backup)).await?;
        if is_primary_lost || has_complete_backup && is_backup_lost {
            self.lost_write_count.update(|count| count + 1);
        }
        supervisor.clone().wait_until_writable(node).await;
        let write_replica = async |replica| {
            if acknowledged == 0 {
                get_link(replica).write(locate(replica, table_node), own_table.as_bytes());
            }
            let words = [value + 1, node.0.into()].map(u64::to_le_bytes);
            get_link(replica).write(locate(replica, node), words.as_flattened()).await
        };
        let (geometry, backup) = (configuration.geometry, replicas.backup);
        if supervisor.get_commit_log().is_tracked(shard) {
            for node in [table_node, node] {
                get_link(backup).write_word(geometry.locate_lock(backup.extent, node), WRITTEN);
            }
        }
        write_replica(backup).await?;
        if let Some(&Some(mirror)) = supervisor.list_mirrors().get(shard) {
            let copy_word =
                get_link(backup).read(geometry.locate_copy_word(backup.extent, node), 8);
            if copy_word.await?.get_word(0) == mirror.announcement {
                if supervisor.complete_mirrored_group(table_node).await.is_err() {
                    std::future::pending::<()>().await;
                }
                write_replica(mirror.replica).await?;
            }
        }
        write_replica(replicas.primary).await?;
        self.acknowledged.borrow_mut().insert(shard, value + 1);
        Ok(())
    }
}

/// Returns a table in which the counters of all writers are in use. It differs for each shard.
fn create_table(shard: usize) -> Table {
    let (mut table, generation) = (Table::default(), shard as u32 + 1);
    for index in 1..=MAX_WRITERS {
        table.set_entry(NodeId(index), TableEntry { generation, state: NodeState::InUse });
    }
    table
}

/// No worker takes node locks, so the writers free the slots of ended leases without recovery.
async fn release_ended_leases(lease: &Lease) {
    let release_on = async |link: &Rc<Link>| {
        if let Ok(Answer::Leases(table)) = link.call(&Call::ListLeases).await {
            for ended in table.leases.iter().filter(|lease| lease.ended_for_ms.is_some()) {
                drop(link.call(&Call::Release { lease: ended.id }));
            }
        }
    };
    join_all(lease.links.iter().map(release_on)).await;
}

pub struct Pool {
    pub network: Network,
    pub servers: Vec<ServerId>,
    pub workers: Vec<(HostId, Rc<Worker>)>,
}

impl Pool {
    /// Starts servers of 12 MiB, and formats them.
    pub fn new(seed: u64, server_count: usize, mut options: NetworkOptions) -> Self {
        options.memory.capacity_bytes = 12 << 20;
        let mut network = Network::new(seed, options);
        let servers = (0..server_count).map(|_| network.add_server()).collect();
        let mut pool = Self { network, servers, workers: Vec::new() };
        let addresses = pool.get_addresses();
        let format = async move |fabric| {
            farleaf_membership::format(&fabric, &addresses, |_| Vec::new()).await
        };
        pool.network.run_task(format).unwrap();
        pool
    }

    /// Returns a pool whose workers have each written to every shard.
    pub fn with_workers(seed: u64, server_count: usize, worker_count: usize) -> Self {
        let options = NetworkOptions { jitter_percent: 50, ..NetworkOptions::default() };
        let mut pool = Self::new(seed, server_count, options);
        pool.start_workers(worker_count);
        pool
    }

    pub fn get_addresses(&self) -> Vec<String> {
        self.servers.iter().map(|server| server.get_address()).collect()
    }

    pub fn start_workers(&mut self, count: usize) {
        (0..count).for_each(|_| self.start_worker());
        self.wait_for_writes();
    }

    pub fn start_worker(&mut self) {
        let (addresses, index) = (self.get_addresses(), self.workers.len() as u32);
        let mut worker = None;
        let host = self.network.spawn_host(|fabric: Rc<Fabric>| {
            let new_worker = Rc::new(Worker {
                index,
                joiner: Rc::new(Joiner::new(fabric, addresses)),
                lease: RefCell::default(),
                session_count: Cell::default(),
                interrupted_count: Cell::default(),
                acknowledged: RefCell::default(),
                last_round_at: Cell::default(),
                lost_write_count: Cell::default(),
                extra_read_bytes: Cell::default(),
            });
            worker.insert(new_worker).clone().run()
        });
        self.workers.push((host, worker.unwrap()));
    }

    fn list_running(&self) -> Vec<(HostId, Rc<Worker>)> {
        let is_running = |(host, _): &&(HostId, _)| self.network.is_host_running(*host);
        self.workers.iter().filter(is_running).cloned().collect()
    }

    /// Waits until `condition` holds for every running worker, and returns how long that took.
    #[track_caller]
    pub fn wait_for_workers(&mut self, condition: impl Fn(HostId, &Worker) -> bool) -> Duration {
        let (started_at, mut waiting) = (self.network.get_time(), self.list_running());
        let is_met = self.network.run_until(Duration::from_secs(30), |_| {
            while waiting.pop_if(|(host, worker)| condition(*host, worker)).is_some() {}
            waiting.is_empty()
        });
        let errors: Vec<_> = waiting.iter().map(|(_, worker)| worker.get_last_error()).collect();
        assert!(is_met, "no progress: {errors:?}, {:?}", self.network.get_event_counts());
        self.network.get_time() - started_at
    }

    /// Waits until every running worker has a session with `member_count` members.
    #[track_caller]
    pub fn wait_for_members(&mut self, member_count: usize) -> Duration {
        self.wait_for_workers(|_, worker| {
            worker.get_configuration().is_some_and(|it| it.members.len() == member_count)
        })
    }

    /// Waits until every running worker has a session, and each writer has written to every shard.
    #[track_caller]
    pub fn wait_for_writes(&mut self) {
        for _ in 0..2 {
            let get_round =
                |(host, worker): &(HostId, Rc<Worker>)| (*host, worker.last_round_at.get());
            let rounds: BTreeMap<_, _> = self.workers.iter().map(get_round).collect();
            self.wait_for_workers(|host, worker| {
                worker.lease.borrow().is_some()
                    && (worker.index >= MAX_WRITERS || worker.last_round_at.get() > rounds[&host])
            });
        }
    }

    pub fn get_status(&mut self) -> Status {
        let addresses = self.get_addresses();
        let get_status =
            async move |fabric| farleaf_membership::get_status(&fabric, &addresses).await;
        self.network.run_task(get_status).unwrap()
    }

    /// Waits until the pool has `member_count` members, full redundancy and nothing left to move.
    #[track_caller]
    pub fn wait_until_stable(&mut self, member_count: usize) -> Status {
        for _ in 0..300 {
            let status = self.get_status();
            if (status.memory_servers.len(), status.degraded_shards) == (member_count, 0)
                && !status.is_reconfiguring
            {
                return status;
            }
            self.network.run_for(milliseconds(100));
        }
        panic!("not stable: {:?}, {:?}", self.get_status(), self.network.get_event_counts());
    }

    /// Removes the missing members, none of which has the only copy of a shard.
    pub fn run_recovery(&mut self, is_forced: bool) -> Result<(), RecoveryError> {
        let addresses = self.get_addresses();
        self.network.run_task(async move |fabric| {
            let recovery = Recovery::new(&fabric, &addresses, is_forced, false);
            recovery.acquire_pool().await?;
            recovery.commit_progress(None, true).await
        })
    }

    pub fn get_event_count(&self, name: &str) -> u64 {
        self.network.get_event_count(name)
    }

    pub fn count_lost_writes(&self) -> u32 {
        self.workers.iter().map(|(_, worker)| worker.lost_write_count.get()).sum()
    }

    /// Checks that every shard takes writes and that no acknowledged write is lost.
    #[track_caller]
    pub fn check_writes(&mut self) {
        self.wait_for_writes();
        assert_eq!(self.count_lost_writes(), 0);
    }

    pub fn get_word(
        &self,
        configuration: &Configuration,
        replica: Replica,
        address: Address,
    ) -> &AtomicU64 {
        let member = &configuration.members[usize::from(replica.member)];
        let memory = self.network.get_memory(ServerId::from_address(&member.address).unwrap());
        &memory.unwrap().get_words(address, 8).unwrap()[0]
    }

    /// Leaves the node at `offset` of every shard as a crashed commit does: locked, with a newer backup.
    pub fn interrupt_commits(&self, configuration: &Configuration, offset: u32) {
        let geometry = configuration.geometry;
        for (index, shard) in configuration.shards.iter().enumerate() {
            let node = NodeId(geometry.get_first_node(index).0 + offset);
            let lock = geometry.locate_lock(shard.primary.extent, node);
            self.get_word(configuration, shard.primary, lock).store(12_345, Relaxed);
            let image = geometry.locate_image(shard.backup.extent, node).add_offset(64);
            self.get_word(configuration, shard.backup, image).store(1, Relaxed);
        }
    }

    /// Counts the shards whose node at `offset` is unlocked and differs between the replicas.
    pub fn count_unlocked_mismatches(&self, configuration: &Configuration, offset: u32) -> usize {
        let geometry = configuration.geometry;
        let is_mismatch = |&index: &usize| {
            let shard = configuration.shards[index];
            let node = NodeId(geometry.get_first_node(index).0 + offset);
            let load =
                |replica, address| self.get_word(configuration, replica, address).load(Relaxed);
            let load_image = |replica: Replica| {
                load(replica, geometry.locate_image(replica.extent, node).add_offset(64))
            };
            load(shard.primary, geometry.locate_lock(shard.primary.extent, node)) == 0
                && load_image(shard.primary) != load_image(shard.backup)
        };
        (0..configuration.shards.len()).filter(is_mismatch).count()
    }
}
