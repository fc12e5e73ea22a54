//! The space of leaves whose first values are larger than the later ones.

use std::time::Duration;

use farleaf_pool::layout::NODE_BYTES;
use farleaf_sim::Cluster;
use farleaf_sim::requests::create_put;

use crate::support::{create_options, execute_all};

/// The bytes of leaves per byte of keys and values, for one replica. It is twice the ratio of the controls.
const MAX_SPACE_RATIO: f64 = 3.6;

/// Measures the leaves before the sweep can merge them, and then ends the run.
fn measure_space_ratio(mut cluster: Cluster, stored_bytes: usize) -> f64 {
    let leaf_count = cluster.check_pool().nodes_by_level[0];
    cluster.finish();
    leaf_count as f64 * NODE_BYTES as f64 / stored_bytes as f64
}

/// Stores records with descending ids. Each has 4 large values named `large_field`, and 150 small ones named `event`.
fn measure_records(large_field: &str) -> f64 {
    let mut cluster = Cluster::new(1, create_options(None, 64));
    let (worker, mut stored_bytes) = (cluster.connect_worker(), 0);
    for record_id in (0..30).rev() {
        let large_fields = (0..4).map(|index| (format!("{large_field}:{index}"), 1000));
        let small_fields = (0..150).map(|index| (format!("event:{index:04}"), 8));
        let puts = large_fields.chain(small_fields).map(|(field, value_bytes)| {
            let key = format!("parcel:{record_id:08x}:{field}");
            stored_bytes += key.len() + value_bytes;
            create_put(key.as_bytes(), &vec![7; value_bytes])
        });
        execute_all(&mut cluster, worker, puts);
    }
    measure_space_ratio(cluster, stored_bytes)
}

/// Inserts an ascending run whose values shrink from 400 to 16 bytes. The run pauses for `pause_time` at that point.
fn measure_shrinking_run(pause_time: Duration) -> f64 {
    const LARGE_ENTRY_COUNT: u64 = 500;
    const BATCH_SIZE: u64 = 50;
    const FIRST_TIMESTAMP_US: u64 = 1_800_000_000_000_000;
    let mut cluster = Cluster::new(1, create_options(None, 64));
    let (worker, mut stored_bytes) = (cluster.connect_worker(), 0);
    for start in (0..20_000).step_by(BATCH_SIZE as usize) {
        if start == LARGE_ENTRY_COUNT {
            cluster.run_for(pause_time);
        }
        let value = vec![7; if start < LARGE_ENTRY_COUNT { 400 } else { 16 }];
        let puts = (start..start + BATCH_SIZE).map(|index| {
            let key = [&b"d1"[..], &(FIRST_TIMESTAMP_US + 100 * index).to_be_bytes()].concat();
            stored_bytes += key.len() + value.len();
            create_put(&key, &value)
        });
        execute_all(&mut cluster, worker, puts);
        cluster.run_for(Duration::from_micros(2500));
    }
    measure_space_ratio(cluster, stored_bytes)
}

#[test]
fn records_that_end_with_large_values_fill_their_leaves() {
    let space_ratio = measure_records("pic");
    assert!(space_ratio <= MAX_SPACE_RATIO, "space_ratio is {space_ratio:.1}");
}

/// See journal/bug-leaves-sized-by-first-values.md.
#[test]
fn records_that_begin_with_large_values_fill_their_leaves() {
    let space_ratio = measure_records("doc");
    assert!(space_ratio <= MAX_SPACE_RATIO, "space_ratio is {space_ratio:.1}");
}

#[test]
fn a_run_whose_values_shrink_after_a_pause_fills_its_leaves() {
    let space_ratio = measure_shrinking_run(Duration::from_secs(1));
    assert!(space_ratio <= MAX_SPACE_RATIO, "space_ratio is {space_ratio:.1}");
}

/// See journal/bug-leaves-sized-by-first-values.md.
#[test]
fn a_run_whose_values_shrink_without_a_pause_fills_its_leaves() {
    let space_ratio = measure_shrinking_run(Duration::ZERO);
    assert!(space_ratio <= MAX_SPACE_RATIO, "space_ratio is {space_ratio:.1}");
}
