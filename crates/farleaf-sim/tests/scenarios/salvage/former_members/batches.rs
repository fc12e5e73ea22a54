//! The batches whose anchor has lost its backup, and whose other key is written before the last replica is lost too.

use farleaf_sim::Image;
use farleaf_tree::{Condition, Request, Write, WriteBatch};

use super::*;

const BATCH_COUNT: u64 = 50;

fn create_keys(index: u64) -> [farleaf_tree::Bytes; 2] {
    [0, ENTRY_COUNT / 2].map(|start| create_key(start + index * ENTRY_COUNT / 2 / BATCH_COUNT))
}

fn create_batch_value(seed: u64) -> Vec<u8> {
    // The large values rule out direct attempts.
    vec![7; [8, 2000][seed as usize % 2]]
}

/// Interrupts batches by the loss of a member that has executed more verbs than it has answered. Returns a worker
/// that has run none of them, and the image of that member.
fn interrupt_batches(seed: u64, bug: Option<SeededBug>) -> (Cluster, HostId, Option<Image>) {
    let (mut cluster, worker) = create_four_members(seed, false, bug);
    let owner = cluster.connect_worker();
    [worker, owner].into_iter().for_each(|it| _ = read_all_values(&mut cluster, it));
    let value = create_batch_value(seed);
    for [anchor, key] in (0..BATCH_COUNT).map(create_keys) {
        let mut batch = WriteBatch::new();
        batch.put(anchor, &value).put(key, &value);
        cluster.submit(owner, Request::Batch(batch));
    }
    cluster.run_verbs(owner, 100 * (seed / 4 % 12));
    let cut = Cut { host: None, server: Some(EVICTED), direction: Some(Direction::Replies) };
    cluster.network.add_cut(cut);
    cluster.run_for(Duration::from_millis(5));
    let image = cluster.network.stop_server(EVICTED);
    cluster.network.heal_cut(cut);
    if seed % 4 < 2 {
        cluster.kill_host(owner, Crash::Immediate);
    }
    (cluster, worker, image)
}

/// Overwrites the second key of each interrupted batch, and recovers the pool from the lost member. Returns the number
/// of batches that have changed only one key.
fn count_partial_batches(
    (seed, lost): (u64, ServerId),
    bug: Option<SeededBug>,
    event: &mut RequiredEvent,
) -> usize {
    let ((mut cluster, worker, image), value) =
        (interrupt_batches(seed, bug), create_batch_value(seed));
    let tags = Vec::from_iter((0..BATCH_COUNT).map(create_keys).map(|[_, key]| {
        let value = Some(b"later"[..].into());
        let write = Write { key, value, condition: Condition::Always, return_previous: true };
        cluster.submit(worker, Request::Write(write))
    }));
    let results = Vec::from_iter(tags.into_iter().map(|it| cluster.wait_for_completion(it).result));
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    event.observe_network(&cluster.network);

    lose_server(&mut cluster, lost);
    cluster.network.resume_server(EVICTED, image.as_ref());
    let report = run_recovery(&mut cluster, RecoveryOptions::default());
    assert!(
        report.refusal.is_none() && (report.lost_ranges.is_empty() || bug.is_some()),
        "{report:?}"
    );
    let values = read_all_values(&mut cluster, worker);
    let is_partial = |(index, result): &(usize, &Result<Response, Error>)| {
        let Ok(Response::Written { previous, .. }) = result else { return false };
        let [has_anchor, has_key] = [0, ENTRY_COUNT / 2].map(|start| {
            let index = start + *index as u64 * ENTRY_COUNT / 2 / BATCH_COUNT;
            values[index as usize].as_ref().map(|it| *it == value)
        });
        let (Some(has_anchor), Some(has_key)) = (has_anchor, has_key) else { return false };
        // A live owner can repeat its batch after the overwrite.
        has_anchor != (has_key || previous.as_deref() == Some(&value))
    };
    let partial_count = results.iter().enumerate().filter(is_partial).count();
    if bug.is_none() {
        cluster.check_history();
    }
    partial_count
}

#[test]
fn a_batch_that_is_aborted_without_a_write_to_its_anchor_stays_aborted_after_a_recovery() {
    let mut event = RequiredEvent::new("batch_aborted_without_anchor");
    let create_case = |seed: u64| (seed, ServerId(1 + seed as usize % 3));
    let bug = Some(SeededBug("roll-back-without-mark"));
    let mut cases = (8..400).step_by(4).map(create_case);
    let caught = cases.find(|&case| count_partial_batches(case, bug, &mut event) > 0);
    for case in (8..24).map(create_case).chain([caught.expect("a seed catches the bug")]) {
        assert_eq!(count_partial_batches(case, None, &mut event), 0, "{case:?}");
    }
}

/// See journal/bug-anchor-without-a-backup.md.
#[test]
#[should_panic = "known issue: an unresolved anchor blocks its intents"]
fn an_unresolved_anchor_blocks_no_key_of_another_shard() {
    for seed in (8..40).step_by(4) {
        let (mut cluster, worker, _) = interrupt_batches(seed, None);
        cluster.run_for(Duration::from_secs(5));
        let values = read_resolved_values(&mut cluster, worker);
        let indexes = (ENTRY_COUNT / 2..ENTRY_COUNT - 1).map(|index| index as usize);
        // The leaf of such a key is readable, since those of its neighbors are.
        let is_blocked = |&index: &usize| {
            values[index].is_none() && values[index - 1].is_some() && values[index + 1].is_some()
        };
        let blocked_count = indexes.filter(is_blocked).count();
        assert_eq!(blocked_count, 0, "known issue: an unresolved anchor blocks its intents");
    }
}
