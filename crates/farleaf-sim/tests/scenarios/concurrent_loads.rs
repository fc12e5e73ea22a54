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
