//! The extreme values of requests and options.

use std::time::Duration;

use farleaf_sim::Cluster;
use farleaf_sim::requests::{ALL_KEYS, create_put};
use farleaf_tree::{Cause, Error, Request, Response};

use crate::support::{create_key, create_options, execute_all, load_entries};

#[test]
fn the_largest_scan_limit_timeout_and_node_size_act_as_no_limit() {
    let mut options = create_options(Some(usize::MAX), 16);
    options.engine.timeout = Duration::MAX;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..5000);
    execute_all(&mut cluster, worker, [create_put(&create_key(5000), b"")]);
    for reverse in [false, true] {
        match cluster.execute(worker, Request::Scan { range: ALL_KEYS, reverse, limit: usize::MAX })
        {
            Ok(Response::Page { entries, is_last }) => {
                assert_eq!((entries.len(), is_last), (5001, true))
            }
            other => panic!("the scan failed: {other:?}"),
        }
    }
    cluster.finish();
}

#[test]
fn requests_for_fences_count_toward_max_pending() {
    let mut options = create_options(Some(4), 4);
    options.engine.max_pending = 4;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..200);
    let mut receivers: Vec<_> =
        (0..10).map(|_| cluster.request_fences(worker, &ALL_KEYS)).collect();
    let store = create_put(&create_key(0), b"");
    assert_eq!(cluster.execute(worker, store.clone()), Err(Error::NotApplied(Cause::Overloaded)));
    cluster.run_for(Duration::from_millis(100));
    receivers.retain_mut(|receiver| matches!(receiver.try_recv(), Ok(Some(_))));
    assert_eq!(receivers.len(), 4);
    execute_all(&mut cluster, worker, [store]);
}
