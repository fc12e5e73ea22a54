//! More concurrent loads than one worker has locks for.

use std::time::Duration;

use farleaf_sim::Cluster;
use farleaf_tree::{Entries, Request};

use crate::support::{create_key, create_options, load_entries};

const LOAD_COUNT: u64 = 600;
const LEAVES_PER_LOAD: u64 = 8;
const NODE_ENTRIES: u64 = 4;

#[test]
fn concurrent_loads_that_split_every_leaf_finish_and_keep_no_lock() {
    let mut cluster = Cluster::new(1, create_options(Some(NODE_ENTRIES as usize), 96));
    let worker = cluster.connect_worker();
    let leaf_count = LOAD_COUNT * LEAVES_PER_LOAD;
    load_entries(&mut cluster, worker, 0..leaf_count * NODE_ENTRIES);
    cluster.run_for(Duration::from_secs(1));

    // Each load adds one key to each of its own full leaves.
    for load_index in 0..LOAD_COUNT {
        let mut entries = Entries::default();
        for leaf_index in load_index * LEAVES_PER_LOAD..(load_index + 1) * LEAVES_PER_LOAD {
            entries.push(&[&create_key(leaf_index * NODE_ENTRIES)[..], b"+"].concat(), b"");
        }
        cluster.submit(worker, Request::Load(entries));
    }
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    let errors: Vec<_> = cluster.take_completions().filter_map(|it| it.result.err()).collect();
    cluster.run_for(Duration::from_secs(2));
    let locked_count = cluster.check_pool().locked_nodes;
    assert!(
        errors.is_empty() && locked_count == 0,
        "{} of {LOAD_COUNT} loads failed, the first with {:?}, and {locked_count} nodes are locked",
        errors.len(),
        errors.first(),
    );
    assert_eq!(cluster.finish().entries, leaf_count * (NODE_ENTRIES + 1));
}

/// journal/bug-concurrent-loads-outlast-lease.md
#[test]
fn concurrent_loads_share_one_limit_on_their_commits() {
    const LEAF_COUNT: u64 = 4096;
    /// Each of 256 leaves has two replicas. The limit of a load follows the number of loads only at its next round.
    const MAX_LOCK_WORD_COUNT: usize = 2 * 256 * 3 / 2;
    let mut options = create_options(None, 96);
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    let create_load = |part: u64, byte: u8| {
        let (mut entries, entry_count) = (Entries::default(), 3 * LEAF_COUNT / 32);
        (part * entry_count..(part + 1) * entry_count)
            .for_each(|index| entries.push(&create_key(index), &[byte; 1000]));
        Request::Load(entries)
    };
    (0..32).for_each(|part| _ = cluster.execute(worker, create_load(part, 0)).unwrap());
    cluster.run_for(Duration::from_secs(1));

    let tags = Vec::from_iter((0..32).map(|part| cluster.submit(worker, create_load(part, 1))));
    let mut peak_count = 0;
    while cluster.get_pending_count(None) > 0 {
        cluster.run_for(cluster.network.options.round_trip / 2);
        peak_count = cluster.network.list_lock_words().len().max(peak_count);
    }
    assert!(tags.into_iter().all(|tag| cluster.wait_for_completion(tag).result.is_ok()));
    assert!((128..=MAX_LOCK_WORD_COUNT).contains(&peak_count), "peak_count is {peak_count}");
    assert_eq!(cluster.finish().entries, 3 * LEAF_COUNT);
}
