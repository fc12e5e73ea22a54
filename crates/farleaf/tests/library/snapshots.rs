//! Snapshots, and the dumps that read one.

use std::sync::atomic::{AtomicBool, Ordering};

use farleaf::admin::{self, AdminError, DumpOptions};
use farleaf::{Error, SnapshotEnd, WriteBatch, parse_integer};

use crate::*;

const ENTRY_COUNT: u32 = 200_000;

fn create_entries(byte: u8) -> impl Iterator<Item = Entry> {
    (0..ENTRY_COUNT).map(move |index| (index.to_be_bytes().to_vec(), vec![byte; 20]))
}

fn start_loaded_cluster(snapshot_bytes: u64) -> (TestCluster, Client) {
    let cluster = TestCluster::start_with(3, |server| {
        (server.memory.capacity_bytes, server.memory.snapshot_bytes) =
            (64 << 20, Some(snapshot_bytes));
    });
    let client = connect_client(&cluster.get_options().with_threads(2));
    client.bulk_load(create_entries(1)).unwrap();
    (cluster, client)
}

fn restore_entries(path: &Path) -> Vec<Entry> {
    let cluster = start_cluster(64);
    admin::restore(&cluster.get_options(), path, |_| {}).unwrap();
    collect_entries(connect_client(&cluster.get_options()).scan(..))
}

#[test]
fn a_long_scan_of_a_snapshot_has_the_old_entries_in_both_directions() {
    let (_cluster, client) = start_loaded_cluster(64 << 20);
    let snapshot = client.create_snapshot().unwrap();
    client.bulk_delete(..).unwrap();
    let mut expected = Vec::from_iter(create_entries(1));
    assert_eq!(snapshot.get(&expected[7].0).unwrap().as_deref(), Some(&expected[7].1[..]));
    assert!(collect_entries(snapshot.scan(..)) == expected);
    let reverse_scan = snapshot.scan(..).reverse();
    drop(snapshot);
    expected.reverse();
    assert!(collect_entries(reverse_scan) == expected);
}

#[test]
fn transfers_keep_their_sum_in_every_snapshot_and_dropped_ones_are_released() {
    let (cluster, is_done) = (TestCluster::start(), AtomicBool::new(false));
    let client = connect_client(&cluster.get_options().with_threads(2));
    let create_account = |index: u32| (index * 500).to_be_bytes();
    client.bulk_load((0..10_000_u32).map(|index| (index.to_be_bytes(), "0"))).unwrap();
    let transfer = || {
        while !is_done.load(Ordering::Relaxed) {
            let mut batch = WriteBatch::new();
            batch.increment(create_account(fastrand::u32(..20)), -1);
            _ = client.write_batch(batch.increment(create_account(fastrand::u32(..20)), 1).clone());
        }
    };
    let sum_snapshot = |_| {
        let values =
            client.create_snapshot()?.scan(..).map(|entry| Ok(parse_integer(&entry?.1).unwrap()));
        values.sum::<Result<i64, Error>>()
    };
    let sums = thread::scope(|scope| {
        (0..4).for_each(|_| _ = scope.spawn(transfer));
        let sums = Vec::from_iter((0..100).map(sum_snapshot));
        is_done.store(true, Ordering::Relaxed);
        sums
    });
    assert_eq!(sums, vec![Ok(0); 100]);
}

#[test]
fn a_dump_has_the_entries_of_its_start() {
    let ((cluster, client), directory) =
        (start_loaded_cluster(64 << 20), tempfile::tempdir().unwrap());
    let (path, mut changes) = (directory.path().join("index.dump"), Some(create_entries(2)));
    let change_entries = |_| _ = changes.take().map(|entries| client.bulk_load(entries).unwrap());
    admin::dump(&cluster.get_options(), &path, change_entries).unwrap();
    assert!(restore_entries(&path).into_iter().eq(create_entries(1)));
}

#[test]
fn a_dump_whose_snapshot_runs_out_of_memory_fails_unless_it_needs_none() {
    let ((cluster, client), directory) =
        (start_loaded_cluster(64 << 10), tempfile::tempdir().unwrap());
    let path = directory.path().join("index.dump");
    let dump_during_changes = |without_snapshot, byte| {
        let (options, mut changes) =
            (DumpOptions { without_snapshot, ..Default::default() }, Some(create_entries(byte)));
        let change_entries =
            |_| _ = changes.take().map(|entries| client.bulk_load(entries).unwrap());
        admin::dump_with_options(
            &cluster.get_options(),
            &path,
            options,
            &false.into(),
            change_entries,
        )
    };
    let error = dump_during_changes(false, 2).unwrap_err();
    assert!(
        matches!(error, AdminError::Snapshot(Error::SnapshotEnded(SnapshotEnd::OutOfMemory))),
        "{error}"
    );
    assert!(error.to_string().contains("--snapshot-memory") && !path.exists());
    assert_eq!(dump_during_changes(true, 3).unwrap().entry_count, u64::from(ENTRY_COUNT));
}

#[test]
fn after_the_loss_of_a_server_a_dump_to_a_file_starts_again_and_one_to_a_stream_fails() {
    let directory = tempfile::tempdir().unwrap();
    let (path, (mut cluster, _client)) =
        (directory.path().join("index.dump"), start_loaded_cluster(64 << 20));
    admin::dump(&cluster.get_options(), &path, |_| cluster.stop_server(0)).unwrap();
    assert!(restore_entries(&path).into_iter().eq(create_entries(1)));

    let (mut cluster, _client) = start_loaded_cluster(64 << 20);
    let result =
        admin::dump_to_writer(&cluster.get_options(), Vec::new(), Default::default(), |_| {
            cluster.stop_server(0)
        });
    assert!(
        matches!(result, Err(AdminError::Snapshot(Error::SnapshotEnded(SnapshotEnd::Interrupted)))),
        "{result:?}"
    );
}
