//! A worker answers most reads only when its caller pops their completions.

use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};
use std::time::Duration;

use farleaf::testing::TestCluster;
use farleaf::{Bytes, Cause, Completion, Error, KeyRange, Request, Response, Worker};

use crate::connect_client;

const READ_COUNT: u64 = 4000;
const PAGE_LIMIT: u64 = 20;

fn create_key(index: u64) -> Bytes {
    Bytes::from_slice(&index.to_be_bytes())
}

/// Returns a lookup of the key with `index`, or a scan from there.
fn create_read(index: u64) -> Request {
    let range = KeyRange { start: Included(create_key(index)), end: Unbounded };
    match index % 4 {
        0 => Request::Scan { range, reverse: false, limit: PAGE_LIMIT as usize },
        _ => Request::Get(create_key(index)),
    }
}

fn is_cancelled(tag: u64) -> bool {
    tag.is_multiple_of(3)
}

fn check_completion(Completion { tag, result, .. }: Completion, tags: &mut BTreeSet<u64>) {
    assert!(tags.insert(tag), "tag {tag} has completed twice");
    match result {
        Ok(Response::Value(value)) => assert_eq!(value, Some(create_key(tag))),
        Ok(Response::Page { entries, .. }) => {
            let expected = (tag..tag + PAGE_LIMIT).map(|it| (create_key(it), create_key(it)));
            assert!(entries.iter().map(|(key, value)| (key.into(), value.into())).eq(expected));
        }
        Err(Error::NotApplied(Cause::Cancelled)) if is_cancelled(tag) => {}
        result => panic!("tag {tag} has the result {result:?}"),
    }
}

#[test]
fn each_read_completes_once_if_the_caller_pops_only_some_and_then_polls_cancels_or_closes() {
    let cluster = TestCluster::start();
    let options = cluster.get_options().with_timeout(Duration::from_secs(60));
    let entries = (0..READ_COUNT + PAGE_LIMIT).map(|it| (create_key(it), create_key(it)));
    connect_client(&options).bulk_load(entries).unwrap();
    for (polled_count, has_cancellation) in [(READ_COUNT, false), (30, false), (30, true)] {
        let (mut worker, mut tags) = (Worker::connect(&options).unwrap(), BTreeSet::new());
        (0..READ_COUNT).for_each(|tag| worker.submit(tag, create_read(tag)));
        while (tags.len() as u64) < polled_count {
            worker.poll(None).unwrap();
            let completions = std::iter::from_fn(|| worker.pop_completion());
            completions.take(30).for_each(|completion| check_completion(completion, &mut tags));
        }
        worker.cancel_requests(|tag| has_cancellation && is_cancelled(tag));
        worker.close_with(|completion| check_completion(completion, &mut tags));
        assert_eq!(tags.len() as u64, READ_COUNT);
    }
}
