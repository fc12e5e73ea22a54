//! A recovery of a pool that has the envelopes of unfinished batches.

use farleaf_tree::WriteBatch;

use super::*;

const BATCH_COUNT: u64 = 200;

/// The owner is killed between the commits and their settlement, so the anchors alone say that they committed.
#[test]
fn the_key_of_an_acknowledged_batch_has_its_new_value_or_is_listed_as_lost() {
    let mut event = RequiredEvent::new("intent_without_anchor_listed");
    for value_bytes in [16, 2000] {
        let (mut cluster, owner) = create_loaded_pool(4);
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
        [1, 3].into_iter().for_each(|index| cluster.network.restart_server(ServerId(index)));

        let report = run_recovery(&mut cluster, RecoveryOptions::default());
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
        cluster.scan_all(worker);
        cluster.run_for(Duration::from_secs(4));
        let report = cluster.check_pool();
        assert!(report.ok && report.batch_keys == 0, "{report:?}");
    }
}
