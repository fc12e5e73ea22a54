//! The cached tails, hints and forecasts that running workers remember from before a recovery.

use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, HostId, ServerId};

use super::accept_any_loss;
use crate::support::*;

const RUN_COUNT: u8 = 32;

fn create_run_key(run: u8, index: u64) -> Vec<u8> {
    [&[run][..], &index.to_be_bytes()].concat()
}

/// Appends `indexes` to each run, from all `workers` in turn, and reads recent keys meanwhile.
fn append_keys(cluster: &mut Cluster, workers: &[HostId], indexes: Range<u64>) {
    for start in indexes.step_by(workers.len()) {
        let mut tags = Vec::new();
        for (&worker, index) in workers.iter().zip(start..) {
            for run in 0..RUN_COUNT {
                let put = create_put(&create_run_key(run, index), &[run; 300]);
                let get = create_get(&create_run_key(run, index.saturating_sub(25)));
                tags.extend([put, get].map(|request| cluster.submit(worker, request)));
            }
        }
        tags.into_iter().for_each(|tag| _ = cluster.wait_for_completion(tag));
        cluster.run_for(Duration::from_millis(5));
    }
}

/// Loses two servers during appends, after a readmission has left old images of the tails in free
/// extents. The history checker and the structure check verify the requests after the recovery.
fn append_across_recovery(seed: u64, seeded_bug: Option<SeededBug>) {
    let mut options = create_options(None, 10);
    (options.server_count, options.network.seeded_bug) = (4 + seed as usize % 3, seeded_bug);
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(seed, options);
    let workers = cluster.connect_workers(2);
    append_keys(&mut cluster, &workers, 0..60);
    cluster.network.kill_server(ServerId(0));
    cluster.run_for(Duration::from_secs(5));
    cluster.network.restart_server(ServerId(0));
    cluster.wait_for_recovery();
    cluster.run_for(Duration::from_secs(10));
    append_keys(&mut cluster, &workers, 60..200);
    let lost_servers = [ServerId(0), ServerId(1 + seed as usize / 3 % 3)];
    lost_servers.iter().for_each(|&server| cluster.network.kill_server(server));
    accept_any_loss(&mut cluster);
    lost_servers.iter().for_each(|&server| cluster.network.restart_server(server));
    append_keys(&mut cluster, &workers, 200..260);
    cluster.finish();
}

/// No pointer outlives the cache, so old images alone lose no write. See journal/restored-fault-tests.md.
#[test]
#[ignore = "it runs 60 seeds: cargo nextest run -p farleaf-sim --run-ignored only catch_old_images"]
#[should_panic(expected = "no seed catches keep-reset-images")]
fn appends_across_a_recovery_catch_old_images_alone() {
    let bug = SeededBug("keep-reset-images");
    let is_caught = |seed| catch_unwind(|| append_across_recovery(seed, Some(bug))).is_err();
    assert!((0..60).any(is_caught), "no seed catches keep-reset-images");
}

#[test]
fn no_remembered_tail_or_forecast_leads_to_a_removed_leaf() {
    let bug = SeededBug("keep-cache-and-reset-images");
    let is_caught = |&seed: &u64| catch_unwind(|| append_across_recovery(seed, Some(bug))).is_err();
    let seed = (0..60).find(is_caught).expect("no seed catches keep-cache-and-reset-images");
    (seed..seed + 9).for_each(|seed| append_across_recovery(seed, None));
    // Either rule suffices without the other, so no pointer survives outside the cache.
    for bug in [SeededBug("keep-reset-images"), SeededBug("keep-cache-after-recovery")] {
        append_across_recovery(seed, Some(bug));
    }
}
