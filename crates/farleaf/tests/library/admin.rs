//! Dump, restore and membership.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;

use farleaf::admin::{self, AdminError, DumpOptions, FormatError, RestoreProgress, RestoreRefusal};
use farleaf::{MAX_KEY_BYTES, MAX_VALUE_BYTES, keys};
use farleaf_fabric::FormatLevel;
use farleaf_membership::estimate_status;

use crate::*;

/// Loads about 5 MiB, which is several dump blocks.
fn load_entries(client: &Client) -> Vec<Entry> {
    let mut entries = vec![(Vec::new(), Vec::new())];
    entries.extend((0..100_000_u64).map(|index| (index.to_be_bytes().to_vec(), vec![7; 30])));
    entries.extend((1..10).map(|byte| (vec![byte; MAX_KEY_BYTES], vec![byte; MAX_VALUE_BYTES])));
    client.bulk_load(entries.clone()).unwrap();
    entries
}

fn create_overwriting_dump() -> DumpOptions {
    DumpOptions { overwrite: true, ..DumpOptions::default() }
}

/// Runs `run_operation` while another client inserts ascending keys with the prefix `FF`. Returns
/// the number of inserts that were acknowledged before it began, and their total number.
fn run_beside_inserts(options: &Options, run_operation: impl FnOnce()) -> (u64, u64) {
    let (acknowledged_count, is_done) = (AtomicU64::new(0), AtomicBool::new(false));
    let client = connect_client(options);
    let insert_next = || {
        let key = keys::encode(&(0xff_u8, acknowledged_count.load(Ordering::SeqCst)));
        // A change of membership can leave an outcome unknown, and a put is safe to repeat.
        match client.put(key, "") {
            Ok(()) => drop(acknowledged_count.fetch_add(1, Ordering::SeqCst)),
            Err(error) => assert!(error.may_have_applied(), "{error}"),
        }
    };
    (0..100).for_each(|_| insert_next());
    let initial_count = thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::SeqCst) {
                insert_next();
            }
            insert_next();
        });
        let initial_count = acknowledged_count.load(Ordering::SeqCst);
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(run_operation));
        is_done.store(true, Ordering::SeqCst);
        result.map(|()| initial_count).unwrap()
    });
    (initial_count, acknowledged_count.into_inner())
}

#[test]
fn a_dump_of_a_live_pool_restores_every_acknowledged_key() {
    let (source, target) = (start_cluster(64), start_cluster(64));
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index.dump");
    let mut expected = load_entries(&connect_client(&source.get_options()));
    let (initial_count, _) = run_beside_inserts(&source.get_options(), || {
        let size = admin::dump(&source.get_options(), &path, |_| {});
        assert_eq!(size.unwrap().byte_count, path.metadata().unwrap().len());
    });

    let mut last_progress = None;
    let options = target.get_options().with_threads(3);
    let size = admin::restore(&options, &path, |progress| last_progress = Some(progress)).unwrap();
    let entry_count = size.entry_count;
    assert_eq!(
        last_progress,
        Some(RestoreProgress::Loading { entry_count, total_entry_count: entry_count })
    );
    let live_count = entry_count - expected.len() as u64;
    assert!(live_count >= initial_count);
    expected.extend(
        (0..live_count).map(|index| (keys::encode(&(0xff_u8, index)).to_vec(), Vec::new())),
    );
    assert!(collect_entries(connect_client(&options).scan(..)) == expected);
    assert_pool_is_clean(&target, expected.len());
}

/// `farleaf dump` of version 0.4.1 wrote the fixture.
#[test]
fn a_dump_of_version_0_4_1_is_restored() {
    let cluster = TestCluster::start();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/library/fixtures/version-0.4.1.dump");
    admin::restore(&cluster.get_options(), path.as_ref(), |_| {}).unwrap();
    let expected: [Entry; 5] = [
        (vec![], b"empty key".into()),
        (vec![0, 0xff, b'\r', b'\n'], (0..=0xff).collect()),
        (b"empty value".into(), vec![]),
        (b"overflow value".into(), vec![b'v'; 5000]),
        (vec![0xff; MAX_KEY_BYTES], b"longest key".into()),
    ];
    assert_eq!(collect_entries(connect_client(&cluster.get_options()).scan(..)), expected);
    assert_pool_is_clean(&cluster, expected.len());
}

#[test]
fn a_write_that_leaves_no_entry_still_makes_a_restore_need_overwrite() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/library/fixtures/version-0.4.1.dump");
    for (key, value_length) in [("", 0), ("a", 1), ("\u{ffff}", 500), ("key", MAX_VALUE_BYTES)] {
        let cluster = TestCluster::start();
        let options = cluster.get_options().with_threads(1);
        let client = connect_client(&options);
        client.put(key, vec![0xa5; value_length]).unwrap();
        client.delete(key).unwrap();
        let result = admin::restore(&options, path.as_ref(), |_| {});
        assert!(
            matches!(result, Err(AdminError::RestoreRefused(RestoreRefusal::PoolWritten))),
            "{key:?}: {result:?}"
        );
        assert_eq!(collect_entries(connect_client(&options).scan(..)), []);
    }
}

#[test]
fn a_client_that_only_reads_does_not_prevent_a_restore() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/library/fixtures/version-0.4.1.dump");
    let cluster = TestCluster::start();
    let client = connect_client(&cluster.get_options());
    assert!(client.get("").unwrap().is_none() && collect_entries(client.scan(..)).is_empty());
    let refusal = Some(farleaf::Error::NotApplied(farleaf::Cause::Restoring));
    // The first call is during the verification of the file.
    let try_requests = |_| {
        assert_eq!(client.get("").err(), refusal);
        assert_eq!(client.put("", "newer").err(), refusal);
    };
    admin::restore(&cluster.get_options(), path.as_ref(), try_requests).unwrap();
    assert_eq!(collect_entries(client.scan(..)).len(), 5);
}

#[test]
fn a_damaged_dump_changes_nothing() {
    let (source, target) = (start_cluster(64), TestCluster::start());
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index.dump");
    load_entries(&connect_client(&source.get_options()));
    admin::dump(&source.get_options(), &path, |_| {}).unwrap();
    let intact = fs::read(&path).unwrap();
    let mut flipped = intact.clone();
    flipped[intact.len() - 100] ^= 1;
    for (content, expected) in [(&intact[..intact.len() - 1], "truncated"), (&flipped, "checksum")]
    {
        fs::write(&path, content).unwrap();
        let error = admin::restore(&target.get_options(), &path, |_| {}).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        let result = connect_client(&target.get_options()).get("key");
        assert_eq!(result, Err(farleaf::Error::NotApplied(farleaf::Cause::Restoring)));
    }
    assert!(admin::abandon_restore(&target.get_options()).unwrap());
    assert_pool_is_clean(&target, 0);
}

#[test]
fn a_restore_loads_the_file_that_it_has_verified() {
    let (source, target) = (start_cluster(64), start_cluster(64));
    let directory = tempfile::tempdir().unwrap();
    let [path, empty_path] = ["index.dump", "empty.dump"].map(|name| directory.path().join(name));
    admin::dump(&source.get_options(), &empty_path, |_| {}).unwrap();
    connect_client(&source.get_options()).put("key", "value").unwrap();
    admin::dump(&source.get_options(), &path, |_| {}).unwrap();
    let [intact, empty] = [&path, &empty_path].map(|path| fs::read(path).unwrap());
    let restore_with = |change_file: &dyn Fn()| {
        admin::restore(&target.get_options(), &path, |progress| {
            if matches!(progress, RestoreProgress::Verifying { byte_count, total_byte_count } if byte_count == total_byte_count)
            {
                change_file();
            }
        })
    };
    let error = restore_with(&|| fs::write(&path, &empty).unwrap()).unwrap_err();
    assert!(error.to_string().contains("changed"), "{error}");

    fs::write(&path, intact).unwrap();
    restore_with(&|| fs::rename(&empty_path, &path).unwrap()).unwrap();
    assert_pool_is_clean(&target, 1);
}

#[test]
fn a_dump_that_is_cancelled_after_its_last_page_keeps_the_previous_file() {
    let (cluster, directory) = (TestCluster::start(), tempfile::tempdir().unwrap());
    let path = directory.path().join("index.dump");
    fs::write(&path, "previous").unwrap();
    let result = admin::dump_with_options(
        &cluster.get_options(),
        &path,
        create_overwriting_dump(),
        &true.into(),
        |_| {},
    );
    assert!(matches!(result, Err(AdminError::Cancelled)), "{result:?}");
    assert_eq!(fs::read(&path).unwrap(), b"previous");
}

#[test]
fn a_dump_replaces_neither_a_link_without_a_target_nor_a_missing_directory() {
    let (cluster, directory) = (TestCluster::start(), tempfile::tempdir().unwrap());
    let link = directory.path().join("index.dump");
    std::os::unix::fs::symlink(directory.path().join("volume/index.dump"), &link).unwrap();
    for path in
        [link.clone(), directory.path().join("missing/"), directory.path().join("missing/.")]
    {
        admin::dump(&cluster.get_options(), &path, |_| {}).unwrap_err();
    }
    assert!(link.is_symlink() && fs::read_dir(&directory).unwrap().count() == 1);
}

#[test]
fn a_failed_dump_keeps_the_previous_file() {
    let mut cluster = start_cluster(64);
    let options = cluster.get_options().with_timeout(std::time::Duration::from_secs(1));
    load_entries(&connect_client(&cluster.get_options()));
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index.dump");
    fs::write(&path, "previous").unwrap();
    let mut has_stopped = false;
    let stop_servers = |_| {
        (0..3).for_each(|index| cluster.stop_server(index));
        has_stopped = true;
    };
    let result = admin::dump_with_options(
        &options,
        &path,
        create_overwriting_dump(),
        &false.into(),
        stop_servers,
    );
    assert!(has_stopped && matches!(result, Err(AdminError::Scan(_))), "{result:?}");
    assert_eq!(fs::read(&path).unwrap(), b"previous");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);

    let error = admin::dump(&options, directory.path(), |_| {}).unwrap_err();
    assert!(error.to_string().contains("not a regular file"), "{error}");
}

/// The eviction ends the snapshot. The other servers stop when the dump logs that it starts again.
#[test]
fn a_dump_whose_pool_stops_before_its_restart_reports_a_failed_scan() {
    let cluster = Arc::new(Mutex::new(start_cluster(64)));
    let options = cluster.lock().unwrap().get_options();
    load_entries(&connect_client(&options));
    let options = options.with_timeout(std::time::Duration::from_secs(3));
    let log_cluster = cluster.clone();
    let stop_servers = move || {
        (0..3).for_each(|index| log_cluster.lock().unwrap().stop_server(index));
        std::io::sink()
    };
    let subscriber =
        tracing_subscriber::fmt().with_max_level(tracing::Level::WARN).with_writer(stop_servers);
    let _guard = tracing::subscriber::set_default(subscriber.finish());
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index.dump");
    let result = admin::dump(&options, &path, |_| cluster.lock().unwrap().stop_server(0));
    assert!(matches!(result, Err(AdminError::Scan(_))), "{result:?}");
}

#[test]
fn restore_into_a_pool_that_is_too_small_fails() {
    let (source, target) = (start_cluster(128), TestCluster::start());
    let entries = (0..30_000_u32).map(|index| (index.to_be_bytes(), [0; 1000]));
    connect_client(&source.get_options()).bulk_load(entries).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index.dump");
    admin::dump(&source.get_options(), &path, |_| {}).unwrap();
    let error = admin::restore(&target.get_options().with_threads(2), &path, |_| {}).unwrap_err();
    assert!(error.to_string().contains("the pool is full"), "{error}");
}

#[test]
fn a_new_pool_has_the_level_of_its_oldest_server() {
    let servers = [FormatLevel::LATEST, FormatLevel::LEVEL_4, FormatLevel::LATEST]
        .map(|level| TestCluster::start_unformatted(1, |it| it.memory.max_level = level));
    let options = farleaf::Options::new(servers.iter().map(|it| it.get_addresses()[0].clone()));
    admin::format_pool(&options).unwrap();
    assert_eq!(admin::get_status(&options).unwrap().format_level, 4);
}

#[test]
fn format_refuses_a_formatted_pool() {
    let cluster = TestCluster::start();
    connect_client(&cluster.get_options()).put("key", "").unwrap();
    let result = admin::format_pool(&cluster.get_options());
    assert!(matches!(result, Err(AdminError::Format(FormatError::AlreadyFormatted { .. }))));
    assert_pool_is_clean(&cluster, 1);
}

#[test]
fn add_and_drain_lose_no_write() {
    let mut cluster = start_cluster(64);
    let options = cluster.get_options();
    let entry_count = load_entries(&connect_client(&options)).len();
    let (old_address, new_address) = (cluster.get_addresses()[0].clone(), cluster.start_server());
    let (_, inserted_count) = run_beside_inserts(&options, || {
        admin::add_server(&options, &new_address).unwrap();
        admin::drain_server(&options, &old_address).unwrap();
    });
    cluster.stop_server(0);
    let status = admin::get_status(&options).unwrap();
    assert_eq!((status.memory_servers.len(), status.degraded_shards), (3, 0));
    assert!(status.memory_servers.iter().any(|member| member.address == new_address));
    assert_pool_is_clean(&cluster, entry_count + inserted_count as usize);
}

#[test]
fn an_unfinished_dump_has_no_file_that_a_signal_could_leave() {
    let cluster = start_cluster(64);
    load_entries(&connect_client(&cluster.get_options()));
    let (directory, mut file_counts) = (tempfile::tempdir().unwrap(), Vec::new());
    let path = directory.path().join("index.dump");
    let count_files = |_| file_counts.push(fs::read_dir(&directory).unwrap().count());
    admin::dump(&cluster.get_options(), &path, count_files).unwrap();
    assert_eq!(file_counts.pop(), Some(1));
    assert_eq!(file_counts.iter().max(), Some(&0));
    assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
}

#[test]
fn blocking_functions_work_inside_an_executor() {
    let (cluster, directory) = (TestCluster::start(), tempfile::tempdir().unwrap());
    let (options, path) = (cluster.get_options(), directory.path().join("index.dump"));
    futures::executor::block_on(async {
        let client = connect_client(&options);
        client.put("key", "value").unwrap();
        admin::dump(&options, &path, |_| {}).unwrap();
        client.delete("key").unwrap();
        restore_with_overwrite(&options, &path);
        assert_eq!(collect_entries(client.scan(..)), [(b"key".to_vec(), b"value".to_vec())]);
    });
}

#[test]
fn an_estimated_status_reads_only_a_sample_of_the_allocation_tables() {
    let cluster = start_cluster(256);
    let entries = (0..40_000_u32).map(|index| (index.to_be_bytes(), [7; 1000]));
    connect_client(&cluster.get_options()).bulk_load(entries).unwrap();
    let read_status = |max_table_count| {
        let mut driver = farleaf::transport::Driver::new(None).unwrap();
        let fabric = driver.get_fabric();
        let reading = estimate_status(&fabric, cluster.get_addresses(), max_table_count);
        let status = driver.block_on(reading).unwrap().unwrap();
        (status, fabric.get_traffic().verb_count)
    };
    let ((exact, exact_verb_count), (estimate, verb_count)) =
        (read_status(usize::MAX), read_status(64));
    let table_count = exact.capacity_bytes >> 21;
    assert!(
        verb_count + table_count / 2 < exact_verb_count,
        "{verb_count} of {exact_verb_count} verbs"
    );
    let expected_bytes = exact.used_bytes / 2..exact.used_bytes * 2;
    assert!(expected_bytes.contains(&estimate.used_bytes), "{estimate:?}, {exact:?}");
}
