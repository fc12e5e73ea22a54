//! The words that tell which groups of a new backup are complete.

use std::sync::atomic::Ordering::Relaxed;

use farleaf_membership::Shard;
use farleaf_sim::ServerId;

use crate::harness::{MAX_WRITERS, Pool, milliseconds};

#[test]
fn a_copier_whose_copy_word_has_changed_copies_the_group_again() {
    let mut pool = Pool::with_workers(1, 4, MAX_WRITERS as usize + 1);
    // A waiting writer would have the group copied again anyway.
    let writers = Vec::from_iter(pool.workers[..MAX_WRITERS as usize].iter().map(|it| it.0));
    writers.iter().for_each(|&host| pool.network.set_host_paused(host, true));
    pool.network.kill_server(ServerId(0));
    let copier = pool.workers[MAX_WRITERS as usize].1.clone();
    pool.wait_for_workers(|_, _| {
        copier.get_configuration().is_some_and(|it| it.members.len() == 3)
    });
    let lease = copier.lease.borrow().clone().unwrap();
    let (configuration, geometry) = (&lease.configuration, lease.configuration.geometry);
    let locate_copy_word = |(index, shard): (usize, &Shard)| {
        let table = geometry.get_first_node(index);
        (shard.backup, geometry.locate_copy_word(shard.backup.extent, table))
    };
    let deadline = pool.network.get_time() + milliseconds(1000);
    let (backup, address) = loop {
        assert!(pool.network.step(deadline), "no copy has started");
        let mut copy_words = configuration.shards.iter().enumerate().map(locate_copy_word);
        if let Some(location) = copy_words
            .find(|it| pool.get_word(configuration, it.0, it.1).load(Relaxed) == lease.id.0)
        {
            break location;
        }
    };
    pool.get_word(configuration, backup, address).store(0, Relaxed);
    pool.wait_until_stable(3);
    assert_ne!(pool.get_word(configuration, backup, address).load(Relaxed), 0);
    writers.iter().for_each(|&host| pool.network.set_host_paused(host, false));
    pool.check_writes();
}
