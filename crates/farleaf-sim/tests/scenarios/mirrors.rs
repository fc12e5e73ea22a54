//! Writes to shards whose mirrors are being filled. The final check compares the replicas.

use std::panic::catch_unwind;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::{add_server, replace_server};
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, Crash, Cut, Direction, HostId, RequiredEvent, ServerId};

use crate::support::*;

const ENTRY_COUNT: u64 = 6000;

/// A pool whose first server is being replaced over a link that takes 50 ms for a full group.
struct Replacement {
    cluster: Cluster,
    writer: HostId,
    command: HostId,
    write_count: u64,
}

impl Replacement {
    fn start(seed: u64, seeded_bug: Option<SeededBug>) -> Self {
        let mut options = create_options(Some(4), 16);
        (options.network.seeded_bug, options.network.torn_permille) = (seeded_bug, 100);
        let mut cluster = Cluster::new(seed, options);
        let writer = cluster.connect_workers(2)[0];
        (0..ENTRY_COUNT)
            .step_by(500)
            .for_each(|it| load_entries(&mut cluster, writer, it..it + 500));
        let (addresses, target) =
            (cluster.engine_options.memory_servers.clone(), cluster.network.add_server());
        cluster.network.set_inbound_rate(target, Some(20_000_000));
        let (command, _) = cluster.network.spawn_task(async move |fabric| {
            replace_server(&fabric, &addresses, &addresses[0], &target.get_address()).await
        });
        Self { cluster, writer, command, write_count: 0 }
    }

    /// Keeps `pending_count` overwrites of scattered keys pending, until `condition` holds.
    fn write_until(&mut self, pending_count: usize, condition: impl Fn(&Cluster) -> bool) {
        loop {
            while self.cluster.get_pending_count(Some(self.writer)) < pending_count {
                self.write_count += 1;
                let key = create_key(self.write_count * 1621 % ENTRY_COUNT);
                self.cluster
                    .submit(self.writer, create_put(&key, &create_value(!self.write_count)));
            }
            if self.cluster.run_until(Duration::from_millis(1), &condition) {
                return;
            }
        }
    }

    fn finish(mut self) -> Cluster {
        self.cluster.wait_for_exit(&[self.command]);
        self.cluster.wait_for_recovery();
        self.cluster.finish();
        self.cluster
    }
}

fn write_during_copies(seed: u64, seeded_bug: Option<SeededBug>) -> Cluster {
    let mut replacement = Replacement::start(seed, seeded_bug);
    let command = replacement.command;
    replacement.write_until(16, |it| !it.network.is_host_running(command));
    replacement.finish()
}

#[test]
fn a_mirror_gets_the_writes_from_before_during_and_after_its_copy() {
    let mut event = RequiredEvent::new("write_followed_mirror_copy");
    for seed in 0..4 {
        let cluster = write_during_copies(seed, None);
        assert_eq!((cluster.get_counts().unknown, cluster.get_counts().not_applied), (0, 0));
        event.observe_network(&cluster.network);
    }
    for bug in [SeededBug("ignore-announced-copy"), SeededBug("write-mirror-during-copy")] {
        assert!(catch_unwind(|| _ = write_during_copies(0, Some(bug))).is_err(), "{bug:?}");
    }
}

/// The writer dies while its requests to one server are stalled, so some of its commits are on one secondary only.
/// The cut begins `write_ms` after `shard_count` shards are mirrored, and lasts `cut_ms`.
fn interrupt_mirrored_commits(
    seed: u64,
    [shard_count, write_ms, cut_ms]: [u64; 3],
    seeded_bug: Option<SeededBug>,
) {
    let mut replacement = Replacement::start(seed, seeded_bug);
    replacement.write_until(8, |it| it.network.get_event_count("shard_mirrored") >= shard_count);
    // Commits in every step are pending at the cut.
    let resume_at = replacement.cluster.network.get_time() + Duration::from_millis(write_ms);
    replacement.write_until(200, |it| it.network.get_time() >= resume_at);
    let Replacement { cluster, writer, command, .. } = &mut replacement;
    // The next change waits for the command, so the mirrors outlast the recovery of the writer.
    cluster.network.set_host_paused(*command, true);
    let (server, direction) = (Some(ServerId(seed as usize % 4)), Some(Direction::Requests));
    cluster.network.add_cut(Cut { host: Some(*writer), server, direction });
    cluster.run_for(Duration::from_millis(cut_ms));
    cluster.kill_host(*writer, Crash::Immediate);
    cluster.network.heal_cut(Cut { host: Some(*writer), server, direction });
    cluster.run_for(Duration::from_millis(300));
    cluster.network.set_host_paused(*command, false);
    replacement.finish();
}

#[test]
fn a_commit_that_has_reached_only_some_replicas_is_rolled_back_on_all() {
    // The first mirrors have few leaves, so the seeded bug needs the later cuts.
    let early_runs = (0..12).map(|seed| (seed, [2 + seed / 4, 10, 150]));
    let mut runs = (0..8).map(|seed| (seed, [8, 5, 60])).chain(early_runs);
    runs.clone().for_each(|(seed, timing)| interrupt_mirrored_commits(seed, timing, None));
    let bug = Some(SeededBug("free-mirrored-lock"));
    assert!(runs.any(|(seed, timing)| {
        catch_unwind(|| interrupt_mirrored_commits(seed, timing, bug)).is_err()
    }));
}

#[test]
fn a_writer_finishes_the_copy_of_a_killed_copier() {
    for seed in 0..6 {
        let mut replacement = Replacement::start(seed, None);
        replacement.write_until(16, |it| it.network.get_event_count("shard_mirrored") > seed);
        let crash = [Crash::Immediate, Crash::Machine][seed as usize % 2];
        replacement.cluster.kill_host(replacement.command, crash);
        replacement.write_until(16, |it| it.network.get_event_count("shard_moved") > 0);
        let counts = replacement.finish().get_counts();
        assert_eq!((counts.unknown, counts.not_applied), (0, 0), "seed {seed}");
    }
}

/// The machine of the first command crashes while the change of a second one drains the writer
/// (journal/bug-copy-lock-outlasts-drain.md).
#[test]
fn a_planned_change_after_the_crash_of_a_copier_interrupts_no_write() {
    for seed in 0..24 {
        let mut replacement = Replacement::start(seed, None);
        replacement.write_until(16, |it| it.network.get_event_count("shard_mirrored") > 0);
        let Replacement { cluster, command, .. } = &mut replacement;
        let (addresses, command) = (cluster.engine_options.memory_servers.clone(), *command);
        let address = cluster.network.add_server().get_address();
        let add = async move |fabric| add_server(&fabric, &addresses, &address).await;
        cluster.network.spawn_task(add);
        let crash_at = cluster.network.get_time() + Duration::from_millis(4 * seed);
        replacement.write_until(16, |it| it.network.get_time() >= crash_at);
        replacement.cluster.kill_host(command, Crash::Machine);
        replacement.write_until(16, |it| it.network.get_event_count("shard_moved") > 0);
        let counts = replacement.finish().get_counts();
        assert_eq!((counts.unknown, counts.not_applied), (0, 0), "seed {seed}");
    }
}
