//! Hot leaves: the failure of their holder, their handoff, and readers that chase them.

use std::time::Duration;

use farleaf_sim::requests::{ALL_KEYS, create_get};
use farleaf_sim::{Cluster, Crash, KeyOrder, Load};
use farleaf_tree::Request;

use crate::support::create_options;

#[test]
fn only_what_a_dead_holder_had_read_has_an_unknown_outcome() {
    for (index, crash) in
        [Crash::Immediate, Crash::Process, Crash::Machine].repeat(4).into_iter().enumerate()
    {
        let mut cluster = Cluster::new(index as u64, create_options(None, 4));
        cluster.connect_workers(4);
        let mut load = Load::from_inserts(KeyOrder::Ascending, 1, 8);
        load.budget = usize::MAX;
        load.run_for(&mut cluster, Duration::from_micros(80_000 + 300 * index as u64));
        let holder = cluster.find_busiest_holder();
        cluster.kill_host(holder, crash);
        let killed_at = cluster.network.get_time().0;

        // These are delegated to the dead holder too, and must all run again.
        load.concurrency = 200;
        load.run_requests(&mut cluster, 600);
        for failure in load.completions.iter().filter(|completion| completion.result.is_err()) {
            assert!(failure.result.as_ref().is_err_and(|error| error.may_have_applied()));
            assert!(failure.tag < killed_at + 1000, "{failure:?} was submitted after the crash");
        }
        cluster.finish();
    }
}

#[test]
fn a_holder_of_several_hot_leaves_hands_one_off() {
    let mut cluster = Cluster::new(1, create_options(None, 16));
    cluster.connect_workers(4);
    Load::from_inserts(KeyOrder::Ascending, 5, 128).run_requests(&mut cluster, 30_000);
    assert!(cluster.network.get_event_count("leaf_handed_off") > 0);
    assert_eq!(cluster.get_counts().acknowledged, 30_000);
    cluster.finish();
}

#[test]
fn reads_at_the_moving_end_terminate_under_heavy_inserts() {
    for (key_order, beyond_newest) in [(KeyOrder::Ascending, 0xff), (KeyOrder::Descending, 0)] {
        let mut cluster = Cluster::new(1, create_options(Some(16), 32));
        let reader = cluster.connect_workers(4)[3];
        let mut load = Load::from_inserts(key_order, 1, 64);
        load.budget = 20_000;
        let reverse = key_order == KeyOrder::Ascending;
        let reads =
            [create_get(&[beyond_newest]), Request::Scan { range: ALL_KEYS, reverse, limit: 50 }];
        let mut round_trips = Vec::new();
        while load.budget > 0 {
            for read in &reads {
                let tag = cluster.submit(reader, read.clone());
                assert!(
                    load.run_until(&mut cluster, Duration::from_secs(1), |it| !it.is_pending(tag))
                );
                let completion = load.completions.drain(..).find(|it| it.tag == tag).unwrap();
                assert!(completion.result.is_ok(), "{completion:?}");
                round_trips.push(completion.round_trips);
            }
        }
        // The reads finished while the inserts went on, and not because they stopped.
        assert!(round_trips.len() >= 20, "{key_order:?}: {round_trips:?}");
        assert!(round_trips.iter().all(|&count| count <= 100), "{key_order:?}: {round_trips:?}");
        cluster.finish();
    }
}
