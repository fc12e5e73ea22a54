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

/// Kills the owner of batches that split leaves, and lets a session start in a later epoch, so that those leaves
/// are kept and listed as lost. Returns how many keys of acknowledged batches have their previous value in the end.
fn count_undone_keys(seed: u64, seeded_bug: Option<SeededBug>) -> usize {
    let mut options = create_options(Some(4), 10);
    (options.server_count, options.network.seeded_bug) = (5, seeded_bug);
    let mut cluster = Cluster::new(seed, options);
    let [owner, other] = [(); 2].map(|()| cluster.connect_worker());
    let create_keys = |index| [index, 1000 + 8 * index].map(create_key);
    let puts = (0..100).flat_map(create_keys).map(|key| create_put(&key, b"old"));
    execute_all(&mut cluster, owner, puts);
    cluster.run_for(Duration::from_secs(2));
    let tags = Vec::from_iter((0..100).map(|index| {
        for offset in 1..4 {
            cluster.submit(owner, create_put(&create_key(1000 + 8 * index + offset), b""));
        }
        let ([anchor, key], mut batch) = (create_keys(index), WriteBatch::new());
        batch.put(anchor, "new").put(key, "new");
        cluster.submit(owner, Request::Batch(batch))
    }));
    let max_pending_count = 20 + seed as usize * 7 % 70;
    cluster.wait_until(|it| {
        tags.iter().filter(|&&tag| it.is_pending(tag)).count() < max_pending_count
    });
    let acknowledged = (0..).zip(&tags).filter(|it| !cluster.is_pending(*it.1));
    let acknowledged = Vec::from_iter(acknowledged.map(|(index, _)| create_keys(index)));
    let lease = cluster.get_lease(other);
    cluster.kill_host(owner, Crash::Immediate);
    let [first, second] = [seed % 5, (seed + 1 + seed / 5 % 4) % 5].map(|it| ServerId(it as usize));
    cluster.network.kill_server(first);
    cluster.wait_until(|cluster| cluster.get_lease(other).is_some_and(|it| Some(it) != lease));
    cluster.kill_host(other, Crash::Immediate);
    [first, second].into_iter().for_each(|server| cluster.network.restart_server(server));
    run_recovery(&mut cluster, FORCE);

    // A write to an anchor removes its commit record.
    let worker = cluster.connect_worker();
    for [anchor, _] in &acknowledged {
        let result = cluster.execute(worker, create_put(anchor, b"later"));
        assert!(matches!(result, Ok(_) | Err(Error::DataLost)), "{result:?}");
    }
    accept_loss(&mut cluster);
    let values = acknowledged.iter().filter_map(|[_, key]| get_value(&mut cluster, worker, key));
    values.filter(|value| value[..] != *b"new").count()
}

#[test]
fn an_intent_in_a_listed_leaf_is_settled_with_its_surviving_anchor() {
    let bug = Some(SeededBug("skip-intent-in-lost-range"));
    let seeds = Vec::from_iter((0..200).filter(|&seed| count_undone_keys(seed, bug) > 0).take(3));
    assert!(!seeds.is_empty(), "no seed catches {bug:?}");
    seeds.into_iter().chain(0..20).for_each(|seed| assert_eq!(count_undone_keys(seed, None), 0));
}
