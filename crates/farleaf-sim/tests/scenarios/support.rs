//! Clusters, keys and loads that several scenarios use.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::{Bound, Range};
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::{Fabric, SeededBug};
use farleaf_membership::{Configuration, RecoveryError, observe, replace_server};
use farleaf_pool::layout::{GROUP_NODES, Geometry, NodeId};
use farleaf_pool::table::GROUP_CAPACITY;
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, ClusterOptions, Crash, HostId, ServerId};
use farleaf_tree::{
    Bytes, Completion, Entries, KeyRange, RecoveryOptions, RecoveryReport, Request, Response,
};
use fastrand::Rng;

/// Splits then give their leaves the nodes in descending order. No two leaves of a chain are consecutive, as in a
/// fragmented pool, so each left link takes a round trip. It changes no code that follows the links.
pub const SCATTERED_LEAVES: SeededBug = SeededBug("reverse-new-nodes");

pub fn create_options(max_node_entries: Option<usize>, capacity_mib: u64) -> ClusterOptions {
    let mut options = ClusterOptions::default();
    options.engine.max_node_entries = max_node_entries;
    options.engine.opens_all_shards = true;
    options.network.memory.capacity_bytes = capacity_mib << 20;
    options
}

/// Returns a key of 18 bytes: a depot, a timestamp that grows with `index`, and a parcel id.
pub fn create_key(index: u64) -> Bytes {
    let parcel = Rng::with_seed(index).u64(..);
    [&[0, 7][..], &(index * 1000).to_be_bytes(), &parcel.to_be_bytes()].concat().into()
}

/// Returns a value of 16 bytes.
pub fn create_value(index: u64) -> [u8; 16] {
    u128::from(index).to_le_bytes()
}

pub fn create_range(indexes: Range<u64>) -> KeyRange {
    KeyRange {
        start: Bound::Included(create_key(indexes.start)),
        end: Bound::Excluded(create_key(indexes.end)),
    }
}

pub fn load_entries(cluster: &mut Cluster, worker: HostId, indexes: Range<u64>) {
    let mut entries = Entries::default();
    indexes.for_each(|index| entries.push(&create_key(index), &create_value(index)));
    assert_eq!(cluster.execute(worker, Request::Load(entries)), Ok(Response::Loaded));
}

pub fn get_value(cluster: &mut Cluster, worker: HostId, key: &[u8]) -> Option<Bytes> {
    match cluster.execute(worker, create_get(key)) {
        Ok(Response::Value(value)) => value,
        other => panic!("the lookup failed: {other:?}"),
    }
}

/// Submits all `requests` at once, and returns their completions, which must be successes.
pub fn execute_all(
    cluster: &mut Cluster,
    worker: HostId,
    requests: impl IntoIterator<Item = Request>,
) -> Vec<Completion> {
    let tags: Vec<_> = requests.into_iter().map(|it| cluster.submit(worker, it)).collect();
    let completions: Vec<_> = tags.iter().map(|&tag| cluster.wait_for_completion(tag)).collect();
    assert_eq!(completions.iter().find_map(|completion| completion.result.as_ref().err()), None);
    completions
}

/// Returns a full pool with a chain of at least 100 unposted leaves, and the length of that chain.
pub fn create_long_chain(server_count: usize, seeded_bug: Option<SeededBug>) -> (Cluster, u64) {
    let find_chain = |batch_size: u64| {
        let mut options = create_options(Some(4), 3);
        (options.server_count, options.network.seeded_bug) = (server_count, seeded_bug);
        options.network.memory.scratch_slot_bytes = 2 << 20;
        let mut cluster = Cluster::new(1, options);
        let (worker, mut key_count) = (cluster.connect_worker(), 0);
        while cluster.network.get_event_count("pool_full") == 0 {
            let indexes = key_count..key_count + batch_size;
            let tags: Vec<_> = indexes
                .map(|index| cluster.submit(worker, create_put(&create_key(index), b"")))
                .collect();
            tags.into_iter().for_each(|tag| _ = cluster.wait_for_completion(tag));
            key_count += batch_size;
            // With a forecast, readers would not follow the chain.
            cluster.run_for(Duration::from_millis(600));
        }
        cluster.run_for(Duration::from_secs(1));
        let unposted_count = cluster.check_pool().unfinished_splits;
        (unposted_count >= 100).then_some((cluster, unposted_count))
    };
    (400..1000).step_by(10).find_map(find_chain).expect("some batch_size leaves a chain")
}

/// Runs `deletes` on `worker`, and kills its machine once it has marked nodes for a merge.
pub fn crash_after_mark(
    cluster: &mut Cluster,
    worker: HostId,
    deletes: impl IntoIterator<Item = Request>,
) {
    let get_mark_count = |cluster: &Cluster| cluster.network.get_event_count("merge_marked");
    let initial_count = get_mark_count(cluster);
    deletes.into_iter().for_each(|request| _ = cluster.submit(worker, request));
    cluster.wait_until(|cluster| get_mark_count(cluster) > initial_count);
    cluster.kill_host(worker, Crash::Machine);
}

/// Calls `visit` with the lock word at the index of `node` in every extent of a pool of 4 MiB servers.
pub fn visit_lock_words(cluster: &Cluster, node: NodeId, mut visit: impl FnMut(&AtomicU64)) {
    for server in cluster.get_servers() {
        let memory = cluster.network.get_memory(server).unwrap();
        for extent in 0..3 {
            let address = Geometry { shard_shift: 8 }.locate_lock(extent, node);
            visit(&memory.get_words(address, 8).unwrap()[0]);
        }
    }
}

/// Nodes that the first words of the allocation tables count as used although they are free. They fill a pool of any size.
pub struct Ballast(Vec<(NodeId, u64)>);

impl Ballast {
    /// Leaves at most `free_count` nodes free in each table. No commit to a table may be running.
    pub fn fill_tables(cluster: &mut Cluster, free_count: u32) -> Self {
        let configuration = read_configuration(cluster);
        let end = configuration.geometry.get_first_node(configuration.shards.len());
        let fill_table = |table| {
            let words = list_count_words(cluster, &configuration, table);
            let used_count = words[0].load(Relaxed) as u32;
            let added_count = u64::from((GROUP_CAPACITY - free_count).saturating_sub(used_count));
            words.iter().for_each(|word| _ = word.fetch_add(added_count, Relaxed));
            (table, added_count)
        };
        Self((0..end.0).step_by(GROUP_NODES as usize).map(NodeId).map(fill_table).collect())
    }

    /// Returns the number of tables that are still filled.
    pub fn get_table_count(&self) -> usize {
        self.0.len()
    }

    /// Restores the counts of the last `table_count` filled tables. No commit to a table may be running.
    pub fn free_tables(&mut self, cluster: &mut Cluster, table_count: usize) {
        let configuration = read_configuration(cluster);
        for (table, added_count) in self.0.split_off(self.0.len() - table_count) {
            let words = list_count_words(cluster, &configuration, table);
            words.iter().for_each(|word| _ = word.fetch_sub(added_count, Relaxed));
        }
    }
}

fn read_configuration(cluster: &mut Cluster) -> Rc<Configuration> {
    let addresses = cluster.engine_options.memory_servers.clone();
    cluster.run_task(async move |fabric| {
        let lease = observe(&fabric, &addresses).await.unwrap();
        lease.release().await;
        lease.configuration.clone()
    })
}

/// Returns the first word of `table` on its primary and on its backup.
fn list_count_words<'a>(
    cluster: &'a Cluster,
    configuration: &Configuration,
    table: NodeId,
) -> [&'a AtomicU64; 2] {
    let shard = &configuration.shards[configuration.geometry.get_shard(table)];
    [shard.primary, shard.backup].map(|replica| {
        let address = &configuration.members[usize::from(replica.member)].address;
        let memory = cluster.network.get_memory(ServerId::from_address(address).unwrap()).unwrap();
        &memory.get_words(configuration.geometry.locate_image(replica.extent, table), 8).unwrap()[0]
    })
}

pub fn cycle_power(cluster: &mut Cluster, server: ServerId) {
    let image = cluster.network.crash_server(server);
    cluster.network.resume_server(server, image.as_ref());
}

/// Moves the pool to new servers, which have no record of an earlier lease.
pub fn replace_every_server(cluster: &mut Cluster) {
    for old in cluster.get_servers() {
        let addresses = cluster.engine_options.memory_servers.clone();
        let (old, new) = (old.get_address(), cluster.network.add_server().get_address());
        let replace = async move |fabric| replace_server(&fabric, &addresses, &old, &new).await;
        cluster.run_task(replace).unwrap();
        cluster.wait_for_recovery();
    }
}

type EntrySet = BTreeSet<(Bytes, Vec<u8>)>;

/// The entries that recoveries have exported. Its clones share them.
#[derive(Clone, Default)]
pub struct Exports(Rc<RefCell<EntrySet>>);

impl Exports {
    pub async fn recover_pool(
        self,
        fabric: &Rc<Fabric>,
        addresses: &[String],
        options: RecoveryOptions,
    ) -> Result<RecoveryReport, RecoveryError> {
        let export = |_: &_, layers: &[Entries]| {
            let entries = layers.iter().flat_map(Entries::iter);
            self.0.borrow_mut().extend(entries.map(|(key, value)| (key.into(), value.into())));
            Ok(())
        };
        farleaf_tree::recover_pool(fabric, addresses, options, export, |_| None).await
    }

    pub fn contains_entry(&self, key: &[u8], value: &[u8]) -> bool {
        self.0.borrow().contains(&(key.into(), value.into()))
    }

    pub fn list_entries(&self) -> EntrySet {
        self.0.borrow().clone()
    }
}

/// Runs a recovery, and discards its export.
pub async fn recover_pool(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    options: RecoveryOptions,
) -> Result<RecoveryReport, RecoveryError> {
    Exports::default().recover_pool(fabric, addresses, options).await
}
