//! Settled batches of which only one key is in a lost range.

use farleaf_tree::WriteBatch;

use super::*;

const BATCH_COUNT: u64 = 200;

/// Empties `lost_servers` after batches of two distant keys have been settled, and accepts any loss. Returns the
/// number of batches of which exactly one key has the new value.
fn count_partial_batches(lost_servers: &[ServerId]) -> usize {
    let (mut cluster, worker) = create_loaded_pool(4);
    let create_keys = |index| [index * 10, ENTRY_COUNT / 2 + index * 10].map(create_key);
    let batches = (0..BATCH_COUNT).map(create_keys).map(|[first_key, second_key]| {
        let mut batch = WriteBatch::new();
        batch.put(first_key, "new").put(second_key, "new");
        Request::Batch(batch)
    });
    execute_all(&mut cluster, worker, batches);
    cluster.run_for(Duration::from_secs(4));
    assert_eq!(cluster.check_pool().batch_keys, 0);

    lost_servers.iter().for_each(|&server| cluster.network.restart_server(server));
    if lost_servers.len() > 1 {
        assert!(!run_recovery(&mut cluster, RecoveryOptions::default()).lost_ranges.is_empty());
        accept_loss(&mut cluster);
    }
    cluster.wait_for_recovery();
    let is_partial = |keys: &[Bytes; 2]| {
        let values = keys.each_ref().map(|key| get_value(&mut cluster, worker, key));
        values.iter().flatten().filter(|value| value[..] == *b"new").count() == 1
    };
    (0..BATCH_COUNT).map(create_keys).filter(is_partial).count()
}

#[test]
fn no_batch_is_partly_applied_after_the_loss_of_one_server() {
    assert_eq!(count_partial_batches(&[ServerId(1)]), 0);
}

/// See journal/bug-batch-divided-by-lost-range.md.
#[test]
#[should_panic(expected = "known issue: a lost range takes a part of a batch")]
fn no_batch_is_partly_applied_after_an_accepted_loss() {
    let partial_count = count_partial_batches(&[ServerId(1), ServerId(3)]);
    assert_eq!(partial_count, 0, "known issue: a lost range takes a part of a batch");
}
