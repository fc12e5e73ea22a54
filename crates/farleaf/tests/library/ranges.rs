//! Counting and trimming.

use std::collections::BTreeSet;
use std::ops::{Bound, RangeBounds};

use farleaf::{Error, Grouping, MAX_KEY_BYTES, keys};

use crate::*;

#[test]
fn several_threads_count_a_large_range() {
    let cluster = start_cluster(64);
    let client = connect_client(&cluster.get_options().with_threads(3));
    client.bulk_load((0..300_000_u32).map(|index| (index.to_be_bytes(), [0; 16]))).unwrap();
    assert_eq!(client.count(..), Ok(300_000));
    assert_eq!(client.count(keys::encode(&7_u32)..=keys::encode(&250_006_u32)), Ok(250_000));
    assert_eq!(client.count("b".."a"), Ok(0));
    assert_eq!(client.count(..[0; 257]), Err(Error::KeyTooLarge(257)));
    assert!((240_000..360_000).contains(&client.estimate_count(..).unwrap()));
}

#[test]
fn trim_deletes_exactly_the_expired_keys_of_each_group() {
    let (cluster, mut random) = (start_cluster(16), fastrand::Rng::with_seed(1));
    let client = connect_client(&cluster.get_options().with_threads(2).with_max_pending(50));
    let mut generate_bytes = |max_length| {
        Vec::from_iter((0..random.usize(..=max_length)).map(|_| [0, 1, 2, 0xff][random.usize(..4)]))
    };
    let mut deleted_count = 0;
    for round in 0..90 {
        let (has_filter, filter) = (round >= 60, |rest: &[u8]| rest.last() != Some(&2));
        // With the long start, some bounds exceed the largest key.
        let start = vec![0xff; [0, MAX_KEY_BYTES - 6][usize::from(round % 4 == 3)]];
        let keys =
            BTreeSet::from_iter((0..3000).map(|_| [start.clone(), generate_bytes(6)].concat()));
        let prefix = [start.clone(), generate_bytes(1)].concat();
        let (terminator, length) = ([vec![1], generate_bytes(1)].concat(), round % 5);
        let lower = [Bound::Unbounded, Bound::Included(generate_bytes(4))][round / 2 % 2].clone();
        let expired = (lower, Bound::Excluded(generate_bytes(4)));
        let is_expired = |key: &Vec<u8>| {
            let rest = key.strip_prefix(&prefix[..])?;
            let name_length = match round % 3 {
                0 => {
                    rest.windows(terminator.len()).position(|it| it == terminator)?
                        + terminator.len()
                }
                _ => length,
            };
            let rest = rest.get(name_length..)?;
            Some(expired.contains(&rest.to_vec()) && (!has_filter || filter(rest)))
        };
        let kept = Vec::from_iter(keys.iter().filter(|key| is_expired(key) != Some(true)).cloned());
        let grouping = match round % 3 {
            0 => Grouping::Terminator(terminator),
            _ => Grouping::Length(length),
        };
        client.bulk_load(keys.iter().map(|key| (key, ""))).unwrap();
        let expected_count = (keys.len() - kept.len()) as u64;
        let result = match has_filter {
            true => client.trim_if(&prefix, grouping, expired, filter),
            false => client.trim(&prefix, grouping, expired),
        };
        assert_eq!(result, Ok(expected_count), "round {round}");
        assert!(collect_entries(client.scan(..)).into_iter().map(|it| it.0).eq(kept));
        client.delete_range(..).unwrap();
        deleted_count += expected_count;
    }
    assert!(deleted_count > 1000, "deleted_count is {deleted_count}");
}
