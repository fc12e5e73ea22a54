//! Keys and values that collide under unkeyed rapidhash, which was the checksum of pool format 2.

use farleaf_sim::Cluster;
use farleaf_sim::requests::create_put;
use fastrand::Rng;

use crate::support::{create_options, execute_all, get_value};

/// An input word that cancels this constant makes rapidhash ignore the other bytes.
const RAPIDHASH_SECRET: u64 = 0x8bb8_4b93_962e_acc9;

#[test]
fn no_value_hides_the_update_of_an_adjacent_key() {
    const BLOCK_BODY_BYTES: u64 = 58;
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let worker = cluster.connect_worker();
    let adjacent_value = [(RAPIDHASH_SECRET ^ BLOCK_BODY_BYTES).to_le_bytes(), *b"12345678"];
    for (key, value) in [
        (b"parcel:1", &[b'A'; 2000][..]),
        (b"parcel:2", adjacent_value.as_flattened()),
        (b"parcel:1", &[b'B'; 2000]),
    ] {
        execute_all(&mut cluster, worker, [create_put(key, value)]);
    }
    let value = get_value(&mut cluster, worker, b"parcel:1").unwrap();
    assert!(*value == [b'B'; 2000], "the value starts with {:?}", char::from(value[0]));
    cluster.finish();
}

#[test]
fn no_prefix_validates_the_block_of_another() {
    let mut cluster = Cluster::new(1, create_options(None, 8));
    let worker = cluster.connect_worker();
    let mut numbers: Vec<u64> = (0..1 << 20).collect();
    Rng::with_seed(1).shuffle(&mut numbers);
    numbers.truncate(30_000);
    let create_key = |number: u64| [RAPIDHASH_SECRET.to_le_bytes(), number.to_be_bytes()].concat();
    let create_value = |number: u64| format!("value of {number:07}").into_bytes();
    for batch in numbers.chunks(4) {
        let puts = batch.iter().map(|&it| create_put(&create_key(it), &create_value(it)));
        execute_all(&mut cluster, worker, puts);
    }
    for number in numbers {
        let value = get_value(&mut cluster, worker, &create_key(number));
        assert_eq!(value.as_deref(), Some(&create_value(number)[..]), "number {number}");
    }
    cluster.finish();
}
