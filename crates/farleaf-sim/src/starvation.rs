//! The check that later writes do not starve a request, which needs a load that lasts for as long as that request.

use std::time::Duration;

use fastrand::Rng;

use crate::cluster::Cluster;
use crate::network::NetworkOptions;
use crate::requests::{create_delete, create_get, create_put};
use crate::workload::choose;

/// No other request of a seed stores a key with this first byte.
const KEY_PREFIX: u8 = 101;
/// With the slots of a server without a disk, one commit takes 16 values of this size.
const VALUE_BYTES: usize = 16_000;
/// The number of pending puts, which fill three commits.
const BACKLOG_COUNT: usize = 48;
/// The puts go to the odd key indexes below this one.
const KEY_INDEX_LIMIT: u8 = 8;
/// Commits may prefer other keys to that of a request for two periods of 50 ms.
const MAX_POSTPONEMENT: Duration = Duration::from_millis(100);
/// The number of puts, submitted after [`MAX_POSTPONEMENT`], that may complete before the request.
const MAX_OVERTAKING_COUNT: usize = 2 * BACKLOG_COUNT;

/// Returns whether [`check_starvation`] is cheap with `options`. A short round trip or a large commit takes many more puts.
pub(crate) fn permits_starvation_check(options: &NetworkOptions) -> bool {
    options.disk.is_none() && options.round_trip >= Duration::from_millis(1)
}

/// Has a random worker keep a backlog of puts to adjacent keys, and requires that few of them overtake its request
/// for a key below, between or above those. The check counts puts instead of time, so it holds at any speed.
pub(crate) fn check_starvation(cluster: &mut Cluster, random: &mut Rng) {
    let worker = choose(random, &cluster.get_workers());
    let key = [KEY_PREFIX, choose(random, &[0, 4, KEY_INDEX_LIMIT, KEY_INDEX_LIMIT])];
    let request = match random.u8(..4) {
        0 => create_get(&key),
        1 => create_delete(&key),
        _ => create_put(&key, &random.u64(..).to_le_bytes()),
    };
    let mut key_indexes = (1..KEY_INDEX_LIMIT).step_by(2).cycle();
    let mut run_backlog_step = |cluster: &mut Cluster| {
        let free_count = BACKLOG_COUNT.saturating_sub(cluster.get_pending_count(Some(worker)));
        for key_index in key_indexes.by_ref().take(free_count) {
            let value = random.u64(..).to_le_bytes().repeat(VALUE_BYTES / 8);
            cluster.submit(worker, create_put(&[KEY_PREFIX, key_index], &value));
        }
        let pending_count = cluster.get_pending_count(None);
        cluster.wait_until(|it| it.get_pending_count(None) < pending_count);
        cluster.take_completions()
    };
    drop(run_backlog_step(cluster));
    let tag = cluster.submit(worker, request.clone());
    // A tag is the time of its submission.
    let first_late_tag = tag + MAX_POSTPONEMENT.as_nanos() as u64;
    let mut overtaking_count = 0;
    while cluster.is_pending(tag) {
        assert!(
            overtaking_count <= MAX_OVERTAKING_COUNT,
            "progress: {overtaking_count} later puts have overtaken {request:?}"
        );
        let completions = run_backlog_step(cluster);
        overtaking_count +=
            completions.filter(|it| it.tag >= first_late_tag && it.result.is_ok()).count();
    }
    cluster.wait_until(|it| it.get_pending_count(None) == 0);
    drop(cluster.take_completions());
}
