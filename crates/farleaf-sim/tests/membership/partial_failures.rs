//! Memory servers that only some processes, or only small frames, can reach.

use std::time::Duration;

use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, ClusterOptions, Cut, Direction, RequiredEvent, ServerId};

use crate::harness::Pool;

const FAULTY: ServerId = ServerId(3);

#[test]
fn a_server_that_most_processes_cannot_reach_stays_evicted_until_they_can() {
    let mut pool = Pool::with_workers(1, 4, 3);
    let cuts = [1, 2].map(|it| Cut {
        host: Some(pool.workers[it].0),
        server: Some(FAULTY),
        direction: None,
    });
    cuts.into_iter().for_each(|cut| pool.network.add_cut(cut));
    pool.network.run_for(Duration::from_secs(60));
    assert!(pool.get_event_count("eviction_chosen") <= 2, "{:?}", pool.network.get_event_counts());
    RequiredEvent::new("readmission_vetoed").observe_network(&pool.network);
    pool.check_writes();
    cuts.into_iter().for_each(|cut| pool.network.heal_cut(cut));
    pool.wait_until_stable(4);
    pool.check_writes();
}

#[test]
fn a_server_whose_link_passes_only_small_frames_is_evicted_once() {
    for direction in [Direction::Requests, Direction::Replies] {
        let mut cluster = Cluster::new(1, ClusterOptions { server_count: 4, ..Default::default() });
        let workers = cluster.connect_workers(3);
        let create_key = |index: usize| format!("{:03}", index % 600).into_bytes();
        for index in 0..600 {
            cluster
                .execute(workers[index % 3], create_put(&create_key(index), &[7; 1000]))
                .unwrap();
        }
        cluster.network.set_frame_limit(FAULTY, Some((direction, 1000)));
        for index in 0..1500 {
            let key = create_key(index * 7);
            let request =
                if index % 2 == 0 { create_get(&key) } else { create_put(&key, &[8; 1000]) };
            cluster.submit(workers[index % 3], request);
            cluster.run_for(Duration::from_millis(20));
            if index == 250 {
                assert_eq!(cluster.network.get_event_count("eviction_chosen"), 1, "{direction:?}");
            }
        }
        assert_eq!(cluster.network.get_event_count("admission_chosen"), 0, "{direction:?}");
        cluster.network.set_frame_limit(FAULTY, None);
        cluster.finish();
    }
}
