//! The space that a restore needs, compared with the pool that the dump came from.

use farleaf::{Cause, Error, admin};
use fastrand::Rng;

use crate::*;

const BATCH_SIZE: u64 = 256;

fn create_parcel(run_length: u64, index: u64) -> Entry {
    let depot = (index / run_length) as u16;
    let timestamp = 1_800_000_000_000_000 + index % run_length * 1000;
    let key = [&depot.to_be_bytes()[..], &timestamp.to_be_bytes(), &[0; 8]].concat();
    (randomize_end(key, 8, index), vec![1; 16])
}

fn randomize_end(mut key: Vec<u8>, byte_count: usize, seed: u64) -> Vec<u8> {
    let start = key.len() - byte_count;
    Rng::with_seed(seed).fill(&mut key[start..]);
    key
}

/// Writes entries until the pool is full, and restores its dump into a pool of the same size.
fn check_full_pool(create_entry: impl Fn(u64) -> Entry) {
    check_restore(|client| fill_pool(client, create_entry));
}

fn fill_pool(client: &Client, create_entry: impl Fn(u64) -> Entry) {
    for start in (0..).step_by(BATCH_SIZE as usize) {
        let results = client.put_many((start..start + BATCH_SIZE).map(&create_entry));
        if let Err(failure) = results {
            assert!(
                matches!(failure, Error::PoolFull | Error::Incomplete(Cause::PoolFull)),
                "{failure}"
            );
            break;
        }
    }
}

/// Returns the usage of the restored pool.
fn check_restore(write_entries: impl FnOnce(&Client)) -> f64 {
    let source = start_cluster(8);
    let client = connect_client(&source.get_options());
    write_entries(&client);
    let expected = collect_entries(client.scan(..));
    drop(client);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index.dump");
    admin::dump(&source.get_options(), &path, |_| {}).unwrap();
    let source_usage = get_usage(&source);
    drop(source);

    let target = start_cluster(8);
    let result = admin::restore(&target.get_options().with_threads(4), &path, |_| {});
    let usage = get_usage(&target);
    eprintln!("usage: {source_usage:.3} in the source, {usage:.3} restored");
    assert_eq!(result.unwrap().entry_count, expected.len() as u64);
    let repeated_size = restore_with_overwrite(&target.get_options().with_threads(4), &path);
    assert_eq!(repeated_size.entry_count, expected.len() as u64);
    assert!(collect_entries(connect_client(&target.get_options()).scan(..)) == expected);
    assert_pool_is_clean(&target, expected.len());
    connect_client(&target.get_options()).delete_range(..).unwrap();
    assert_pool_is_clean(&target, 0);
    usage
}

#[test]
fn a_restore_into_a_nearly_full_pool_replaces_the_large_values_that_have_changed() {
    let (cluster, directory) = (start_cluster(8), tempfile::tempdir().unwrap());
    let (client, path) =
        (connect_client(&cluster.get_options()), directory.path().join("index.dump"));
    let mut expected: Vec<Entry> = Vec::new();
    while get_usage(&cluster) < 0.7 {
        let start = expected.len();
        expected.extend((start..start + 30).map(|it| (it.to_be_bytes().into(), vec![1; 9000])));
        client.put_many(expected[start..].iter().cloned()).unwrap();
    }
    admin::dump(&cluster.get_options(), &path, |_| {}).unwrap();
    for (index, (key, value)) in expected.iter().enumerate().step_by(7) {
        client.put(key, [&value[..8999 + index % 2], &[2]].concat()).unwrap();
    }
    drop(client);
    restore_with_overwrite(&cluster.get_options(), &path);
    assert!(collect_entries(connect_client(&cluster.get_options()).scan(..)) == expected);
    assert_pool_is_clean(&cluster, expected.len());
}

#[test]
fn a_full_pool_fits_as_a_stream_and_after_an_interrupted_restore() {
    let (source, mut dump) = (start_cluster(8), Vec::new());
    let client = connect_client(&source.get_options());
    fill_pool(&client, |index| create_parcel(1100, index));
    let expected = collect_entries(client.scan(..));
    admin::dump_to_writer(&source.get_options(), &mut dump, Default::default(), |_| {}).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &dump).unwrap();
    for is_stream in [false, true] {
        let target = start_cluster(8);
        let options = target.get_options();
        let restore_bytes =
            |bytes| admin::restore_from_reader(&options, bytes, &Default::default(), |_| {});
        let result = restore_bytes(&dump[..dump.len() - 1]);
        assert!(matches!(result, Err(admin::AdminError::InterruptedInput(_))), "{result:?}");
        if is_stream {
            restore_bytes(&dump)
        } else {
            admin::restore(&options, file.path(), |_| {})
        }
        .unwrap();
        assert!(collect_entries(connect_client(&options).scan(..)) == expected);
        assert_pool_is_clean(&target, expected.len());
    }
}

fn get_usage(cluster: &TestCluster) -> f64 {
    let status = admin::get_status(&cluster.get_options()).unwrap();
    status.used_bytes as f64 / status.capacity_bytes as f64
}

#[test]
fn a_full_pool_of_short_runs_fits() {
    for run_length in [50, 120, 135, 1100] {
        check_full_pool(|index| create_parcel(run_length, index));
    }
}

#[test]
fn a_full_pool_of_decimal_keys_fits() {
    for value_length in [4, 100, 300, 1000] {
        check_full_pool(|index| (format!("key:{index:010}").into(), vec![1; value_length]));
    }
}

#[test]
fn a_full_pool_of_long_keys_fits() {
    check_full_pool(|index| (randomize_end(vec![0; 256], 256, index), vec![1; 16]));
    check_full_pool(|index| {
        let key = format!("{}/{:08}/{:0>100}", "d".repeat(90), index / 50, index % 50);
        (key.into(), vec![1; 16])
    });
    check_full_pool(|index| {
        (format!("{:08}/{}/{:04}", index / 200, "d".repeat(186), index % 200).into(), Vec::new())
    });
}

/// Late inserts fill leaves beyond what a split or a load puts into them.
#[test]
fn a_full_pool_with_late_inserts_fits() {
    const PERIOD: u64 = 16 * BATCH_SIZE;
    check_full_pool(|index| {
        let (start, offset) = (index / PERIOD * PERIOD, index % PERIOD);
        let number = match offset.checked_sub(PERIOD - BATCH_SIZE) {
            Some(late_index) => 16 * late_index + 15,
            None => offset / 15 * 16 + offset % 15,
        };
        create_parcel(u64::MAX, start + number)
    });
}

/// The leaves keep the geometry of their large entries, and the small ones fill all room that is left.
#[test]
fn a_full_pool_with_small_entries_between_large_ones_fits() {
    let create_entry = |index: u64| {
        let is_large = index < 40_000 && Rng::with_seed(!index).bool();
        (randomize_end(vec![0; 8], 8, index), vec![1; if is_large { 1000 } else { 8 }])
    };
    check_restore(|client| {
        fill_pool(client, create_entry);
        for start in (0..120_000).step_by(BATCH_SIZE as usize) {
            let entries = (start..start + BATCH_SIZE).map(create_entry);
            let puts = entries.map(|(key, value)| client.as_async().put(key, value));
            let results = futures::executor::block_on(futures::future::join_all(puts));
            assert!(results.iter().all(|it| matches!(it, Ok(_) | Err(Error::PoolFull))));
        }
    });
}

/// The large values take a third of the pool, and one block of over 64 in the dump.
#[test]
fn a_full_pool_with_one_cluster_of_large_values_fits() {
    for start in [0, 4200] {
        check_full_pool(|index| {
            let value_length = if (start..start + 700).contains(&index) { 1025 } else { 4 };
            (format!("{index:0250}").into(), vec![1; value_length])
        });
    }
}

/// A leaf holds over 1,000 of these keys, and the last leaf of the pool only about 760.
#[test]
fn keys_with_a_long_common_prefix_take_less_space_than_after_a_load() {
    let usage = check_restore(|client| {
        let entries =
            (0..).map(|it| (format!("{it:0250}"), vec![1; if it < 1200 { 1025 } else { 0 }]));
        let error = client.bulk_load(entries).unwrap_err().error;
        assert!(matches!(error, Error::PoolFull | Error::Incomplete(Cause::PoolFull)), "{error}");
    });
    assert!(usage < 0.95, "usage is {usage}");
}

/// Both pools have the same leaves, and the source has taken its last inner nodes from the reserve.
#[test]
fn a_full_pool_of_large_entries_fits() {
    for (key_length, value_length) in
        [(10, 500), (10, 700), (10, 1024), (256, 1024), (10, 3000), (10, 65536)]
    {
        check_full_pool(|index| (format!("{index:0key_length$}").into(), vec![1; value_length]));
    }
    for run_length in 14..24 {
        check_full_pool(|index| {
            let run = index / run_length;
            let prefix = randomize_end(format!("{run:08}{:240}", "").into(), 240, run);
            ([&prefix[..], &index.to_be_bytes()].concat(), vec![1; 1024])
        });
    }
}
