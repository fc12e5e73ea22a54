//! A full pool, and the reuse of deleted space.

use std::time::{Duration, Instant};

use farleaf::{Cause, Error, MAX_VALUE_BYTES};

use crate::*;

fn create_entry(index: u64, value_length: usize) -> ([u8; 8], Vec<u8>) {
    (index.to_be_bytes(), vec![index as u8; value_length])
}

/// Inserts ascending keys from `first_index` on, and returns the index of the first refused one.
fn fill_pool(client: &Client, first_index: u64, value_length: usize) -> u64 {
    let is_refused = |&index: &u64| {
        let (key, value) = create_entry(index, value_length);
        let result = client.insert(key, value);
        assert!(matches!(result, Ok(true) | Err(Error::PoolFull)), "index {index}: {result:?}");
        result.is_err()
    };
    (first_index..).find(is_refused).unwrap()
}

#[test]
fn a_full_pool_refuses_inserts_serves_the_rest_and_recovers() {
    for value_length in [1000, MAX_VALUE_BYTES] {
        let cluster = TestCluster::start();
        let client = connect_client(&cluster.get_options());
        let entry_count = fill_pool(&client, 0, value_length);
        assert!(entry_count as usize * value_length > 6 << 20, "entry_count is {entry_count}");

        assert_eq!(client.get(entry_count.to_be_bytes()), Ok(None));
        let expected = (0..entry_count).map(|index| create_entry(index, value_length));
        let expected: Vec<_> = expected.map(|(key, value)| (key.to_vec(), value)).collect();
        assert!(collect_entries(client.scan(..)) == expected);
        let more = (entry_count..entry_count + 500).map(|index| create_entry(index, value_length));
        let error = client.bulk_load(more).unwrap_err().error;
        assert!(matches!(error, Error::PoolFull | Error::Incomplete(Cause::PoolFull)), "{error}");
        let loaded_count = client.delete_range(entry_count.to_be_bytes()..).unwrap();
        assert!(loaded_count == 0 || error.may_have_applied());

        // Another client must be able to delete, and the space must become available to the first.
        let other_client = connect_client(&cluster.get_options());
        let deleted_count = entry_count / 2;
        assert_eq!(other_client.delete(0_u64.to_be_bytes()), Ok(true));
        assert_eq!(other_client.delete_range(..deleted_count.to_be_bytes()), Ok(deleted_count - 1));
        drop(other_client);
        let end_index = entry_count + deleted_count / 2;
        let more = (entry_count..end_index).map(|index| create_entry(index, value_length));
        // A worker that has found the pool full refuses inserts briefly before it searches again.
        let deadline = Instant::now() + Duration::from_secs(5);
        while let Err(error) = client.put_many(more.clone()) {
            assert!(Instant::now() < deadline, "{error}");
        }
        drop(client);
        assert_pool_is_clean(&cluster, (end_index - deleted_count) as usize);
    }
}

#[test]
fn a_full_pool_survives_the_loss_of_a_server() {
    let mut cluster = TestCluster::start_with(4, |_| {});
    let client = connect_client(&cluster.get_options());
    let entry_count = fill_pool(&client, 0, MAX_VALUE_BYTES);
    cluster.stop_server(1);
    assert_eq!(client.scan(..).map(Result::unwrap).count() as u64, entry_count);
    // Writes need two copies, so they prove that the lost replicas found room.
    for index in 0..entry_count {
        assert_eq!(client.delete(index.to_be_bytes()), Ok(true));
    }
}

#[test]
fn rolling_retention_passes_ten_times_the_capacity_through_a_pool() {
    const BATCH_SIZE: u64 = 4096;
    const VALUE_LENGTH: usize = 500;
    // A batch is 2 MiB, and the pool has room for less than 16 MiB.
    const BATCH_COUNT: u64 = 80;
    let cluster = TestCluster::start();
    let client = connect_client(&cluster.get_options());
    for start in (0..BATCH_COUNT).map(|batch| batch * BATCH_SIZE) {
        let batch = (start..start + BATCH_SIZE).map(|index| create_entry(index, VALUE_LENGTH));
        assert_eq!(client.put_many(batch), Ok(()), "start is {start}");
        assert_eq!(client.delete_range(..start.to_be_bytes()), Ok(start.min(BATCH_SIZE)));
    }
    drop(client);
    assert_pool_is_clean(&cluster, BATCH_SIZE as usize);
}
