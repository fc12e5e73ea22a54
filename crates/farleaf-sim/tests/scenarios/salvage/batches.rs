//! A recovery of a pool that has the envelopes of unfinished batches.

use farleaf_tree::WriteBatch;

use super::*;

const BATCH_COUNT: u64 = 200;

/// The owner is killed between the commits and their settlement, so the anchors alone say that they committed.
#[test]
fn the_key_of_an_acknowledged_batch_has_its_new_value_or_is_listed_as_lost() {
    lose_anchors(None);
    assert!(catch_unwind(|| lose_anchors(Some(SeededBug("keep-intent-without-anchor")))).is_err());
}

fn lose_anchors(seeded_bug: Option<SeededBug>) {
    let mut event = RequiredEvent::new("intent_without_anchor_listed");
    let mut exported_counts = BTreeMap::from([(16, 0), (2000, 0)]);
    let pairs = [[1, 3], [0, 1], [0, 2], [0, 3], [1, 2], [2, 3]];
    for (value_bytes, pair) in pairs.into_iter().flat_map(|pair| [(16, pair), (2000, pair)]) {
        let (mut cluster, owner) = create_loaded_pool(4);
        cluster.network.options.seeded_bug = seeded_bug;
        let create_keys = |index| [index * 10, ENTRY_COUNT / 2 + index * 10].map(create_key);
        let value = vec![7; value_bytes];
        let tags = Vec::from_iter((0..BATCH_COUNT).map(|index| {
            let ([anchor, key], mut batch) = (create_keys(index), WriteBatch::new());
            batch.put(anchor, "anchor").put(key, &value);
            cluster.submit(owner, Request::Batch(batch))
        }));
        cluster.wait_until(|cluster| cluster.get_pending_count(None) < tags.len() / 2);
        let acknowledged = Vec::from_iter((0..).zip(&tags).filter(|it| !cluster.is_pending(*it.1)));
        cluster.kill_host(owner, Crash::Immediate);
        pair.into_iter().for_each(|index| cluster.network.restart_server(ServerId(index)));

        let exports = Exports::default();
        let report = run_exporting_recovery(&mut cluster, RecoveryOptions::default(), &exports);
        let worker = cluster.connect_worker();
        for key in acknowledged.iter().map(|&(index, _)| create_keys(index)[1].clone()) {
            let is_lost = |it: &KeyRange| (it.start.clone(), it.end.clone()).contains(&key);
            let expected = match report.lost_ranges.iter().any(is_lost) {
                true => Err(Error::DataLost),
                false => Ok(Response::Value(Some(Bytes::from_slice(&value)))),
            };
            assert_eq!(cluster.execute(worker, create_get(&key)), expected);
        }
        scan_around(&mut cluster, worker, &report.lost_ranges);
        event.observe_network(&cluster.network);
        // The keys are usable again once the loss is accepted.
        accept_loss(&mut cluster);
        cluster.wait_for_recovery();
        assert_eq!(Some(cluster.scan_all(worker).len() as u64), report.entries);
        for &(index, _) in &acknowledged {
            let (key, previous) =
                (&create_keys(index)[1], create_value(ENTRY_COUNT / 2 + index * 10));
            let stored = get_value(&mut cluster, worker, key);
            assert!(stored.is_none_or(|it| it[..] == value), "batch {index} is undone");
            assert_eq!(exports.contains_entry(key, &previous), exports.contains_entry(key, &value));
            *exported_counts.entry(value_bytes).or_default() +=
                u32::from(exports.contains_entry(key, &value));
        }
        cluster.run_for(Duration::from_secs(4));
        let report = cluster.check_pool();
        assert!(report.ok && report.batch_keys == 0 && report.leaked_nodes == 0, "{report:?}");
    }
    let is_exported = exported_counts.values().all(|&count| count > 0);
    assert!(is_exported || seeded_bug.is_some(), "{exported_counts:?}");
}
