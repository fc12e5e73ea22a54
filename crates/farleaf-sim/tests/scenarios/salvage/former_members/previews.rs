//! What a refused recovery reports about the shards that have only a part of a copy.

use std::time::Duration;

use farleaf_sim::Crash;
use farleaf_sim::requests::create_put;
use farleaf_tree::RecoveryOptions;

use super::{ENTRY_COUNT, EVICTED, LOST, create_four_members};
use crate::salvage::{FORCE, run_recovery};
use crate::support::*;

#[test]
fn a_refused_recovery_counts_the_groups_on_new_backups_and_on_former_members() {
    for seed in 0..8 {
        let (has_reserve, has_returned) = (seed % 2 == 0, seed % 4 < 2);
        let (mut cluster, victim) = create_four_members(seed, has_reserve, None);
        let create_puts =
            |step| (0..ENTRY_COUNT).step_by(step).map(|it| create_put(&create_key(it), b"new"));
        create_puts(10).for_each(|put| _ = cluster.submit(victim, put));
        cluster.run_verbs(victim, 600);
        let image = cluster.network.stop_server(EVICTED);
        cluster.kill_host(victim, Crash::Immediate);
        let worker = cluster.connect_worker();
        create_puts(200).for_each(|put| _ = cluster.submit(worker, put));
        cluster.run_for(Duration::from_millis(100));
        cluster.kill_host(worker, Crash::Immediate);
        cluster.network.kill_server(LOST);
        if has_returned {
            cluster.network.resume_server(EVICTED, image.as_ref());
        }
        let spare = cluster.network.add_server().get_address();
        cluster.engine_options.memory_servers.push(spare);
        let [preview, report] =
            [RecoveryOptions::default(), FORCE].map(|it| run_recovery(&mut cluster, it));
        assert!(preview.refusal.is_some() && report.refusal.is_none(), "seed {seed}");
        assert_eq!(preview.entries, report.entries, "seed {seed}");
        assert_eq!(preview.lost_ranges, report.lost_ranges, "seed {seed}");
    }
}
