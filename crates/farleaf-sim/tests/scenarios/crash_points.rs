//! A worker dies after each verb of one operation, and the survivors repair what it left.

use std::collections::BTreeSet;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::{create_delete, create_put};
use farleaf_sim::{Cluster, Crash, Cut, Direction, HostId, LOCK_RECOVERY_TIME};
use farleaf_tree::{Bytes, Request};
use fastrand::Rng;

use crate::support::{create_key, create_options, create_value, get_value, load_entries};

/// The background work of an operation, such as a post or a merge, ends within this time.
const OPERATION_TIME: Duration = Duration::from_millis(30);
/// A recovery takes fewer verbs than this.
const MAX_RECOVERY_VERBS: u64 = 120;

/// A sequence of writes, of which the last is interrupted.
struct Script {
    writes: Vec<Request>,
    /// The pool is filled before the last write.
    is_full: bool,
}

/// What one write did.
#[derive(Clone, Copy)]
struct Effects {
    splits: u64,
    merges: u64,
    root_growths: u64,
    verb_count: u64,
}

struct Stage {
    cluster: Cluster,
    victim: HostId,
    survivor: HostId,
}

impl Stage {
    fn new() -> Self {
        let mut cluster = Cluster::new(1, create_options(Some(4), 3));
        Self { victim: cluster.connect_worker(), survivor: cluster.connect_worker(), cluster }
    }

    fn get_totals(&self) -> Effects {
        let statistics = self.cluster.get_statistics(self.victim);
        Effects {
            splits: statistics.splits,
            merges: statistics.merges,
            root_growths: self.cluster.network.get_event_count("root_grown"),
            verb_count: self.cluster.network.get_executed_verb_count(self.victim),
        }
    }

    fn run_write(&mut self, write: &Request) -> Effects {
        let before = self.get_totals();
        _ = self.cluster.execute(self.victim, write.clone());
        self.cluster.run_for(OPERATION_TIME);
        let after = self.get_totals();
        Effects {
            splits: after.splits - before.splits,
            merges: after.merges - before.merges,
            root_growths: after.root_growths - before.root_growths,
            verb_count: after.verb_count - before.verb_count,
        }
    }
}

impl Script {
    /// Returns the prefix of 60 inserts and their deletes that ends with the first match.
    fn find(is_match: impl Fn(Effects) -> bool) -> Self {
        let inserts = (0..60).map(|index| create_put(&create_key(index), &create_value(index)));
        let deletes = (0..60).map(|index| create_delete(&create_key(index)));
        let (mut writes, mut stage) = (inserts.chain(deletes).collect::<Vec<_>>(), Stage::new());
        let position = writes.iter().position(|write| is_match(stage.run_write(write)));
        writes.truncate(position.expect("some write has the effect") + 1);
        Self { writes, is_full: false }
    }

    fn get_last_write(&self) -> &Request {
        self.writes.last().expect("a script has a write")
    }

    /// Runs all but the last write. The cache of the survivor is warm afterwards.
    fn prepare_stage(&self) -> Stage {
        let mut stage = Stage::new();
        self.writes[..self.writes.len() - 1].iter().for_each(|write| _ = stage.run_write(write));
        stage.cluster.scan_all(stage.survivor);
        if self.is_full {
            stage.cluster.fill_pool(stage.victim);
        }
        stage
    }

    /// Kills the victim after `verb_count` verbs, and then its recoverer after `recoverer_verbs`.
    /// Returns the value that the key of the write is left with.
    fn run_crash(&self, verb_count: u64, recoverer_verbs: Option<u64>) -> Option<Bytes> {
        let Stage { mut cluster, victim, mut survivor } = self.prepare_stage();
        let mut ended_leases = vec![cluster.get_lease(victim).unwrap()];
        let deadline = cluster.network.get_time() + LOCK_RECOVERY_TIME;
        cluster.submit(victim, self.get_last_write().clone());
        cluster.run_verbs(victim, verb_count);
        cluster.kill_host(victim, Crash::Immediate);
        if let Some(recoverer_verbs) = recoverer_verbs {
            ended_leases.extend(cluster.get_lease(survivor));
            cluster.run_verbs(survivor, recoverer_verbs);
            cluster.kill_host(survivor, Crash::Immediate);
            survivor = cluster.start_worker();
        }
        cluster.run_for(deadline - cluster.network.get_time());
        assert!(!cluster.list_lock_holders().iter().any(|holder| ended_leases.contains(holder)));
        cluster.settle_killed_requests();
        let report = cluster.check_pool();
        let unfinished_count = report.unfinished_splits + report.unfinished_merges;
        assert_eq!(
            report.leaked_nodes + unfinished_count,
            0,
            "after verb {verb_count}: {report:?}"
        );
        let Request::Write(write) = self.get_last_write() else { unreachable!() };
        let value = get_value(&mut cluster, survivor, &write.key);
        cluster.finish();
        value
    }

    /// Stalls the requests of the victim to each server after each verb, and kills it a little later.
    /// A step that does not wait for a reply then overtakes the stalled one.
    fn run_all_stalls(&self) {
        let verb_count = self.prepare_stage().run_write(self.get_last_write()).verb_count;
        for (verb_count, index) in
            (0..verb_count).flat_map(|it| (0..3).map(move |index| (it, index)))
        {
            let Stage { mut cluster, victim, .. } = self.prepare_stage();
            cluster.submit(victim, self.get_last_write().clone());
            cluster.run_verbs(victim, verb_count);
            let (server, direction) =
                (Some(cluster.get_servers()[index]), Some(Direction::Requests));
            cluster.network.add_cut(Cut { host: Some(victim), server, direction });
            cluster.run_for(OPERATION_TIME);
            cluster.kill_host(victim, Crash::Immediate);
            cluster.finish();
        }
    }

    /// Crashes after each verb, with and without a crash of the recoverer. Returns the number of
    /// distinct outcomes.
    fn run_all_crashes(&self) -> usize {
        let mut random = Rng::with_seed(1);
        let verb_count = self.prepare_stage().run_write(self.get_last_write()).verb_count;
        let run_crashes = |verb_count| {
            [None, Some(random.u64(..MAX_RECOVERY_VERBS))].map(|it| self.run_crash(verb_count, it))
        };
        (0..=verb_count).flat_map(run_crashes).collect::<BTreeSet<_>>().len()
    }
}

fn find_leaf_split() -> Script {
    Script::find(|effects| effects.splits == 1)
}

#[test]
fn a_leaf_split_survives_a_crash_at_each_step() {
    assert_eq!(find_leaf_split().run_all_crashes(), 2);
}

#[test]
fn an_inner_split_survives_a_crash_at_each_step() {
    let script = Script::find(|effects| effects.splits > 1 && effects.root_growths == 0);
    assert_eq!(script.run_all_crashes(), 2);
}

#[test]
fn root_growth_survives_a_crash_at_each_step() {
    assert_eq!(Script::find(|effects| effects.root_growths > 0).run_all_crashes(), 2);
}

#[test]
fn a_merge_survives_a_crash_at_each_step() {
    assert_eq!(Script::find(|effects| effects.merges > 0).run_all_crashes(), 2);
}

#[test]
fn replacing_an_overflow_value_survives_a_crash_at_each_step() {
    let writes = vec![create_put(b"label", &[1; 9000]), create_put(b"label", &[2; 9000])];
    assert_eq!(Script { writes, is_full: false }.run_all_crashes(), 2);
}

#[test]
fn a_split_and_a_merge_survive_a_stalled_link_at_each_step() {
    find_leaf_split().run_all_stalls();
    Script::find(|effects| effects.merges > 0).run_all_stalls();
}

#[test]
fn a_refused_write_in_a_full_pool_survives_a_crash_at_each_step() {
    let writes = vec![create_put(b"label", &[1; 9000]), create_put(b"label", &[2; 9000])];
    assert_eq!(Script { writes, is_full: true }.run_all_crashes(), 1);
}

#[test]
fn a_delete_in_a_full_pool_survives_a_crash_at_each_step() {
    let writes = vec![create_put(b"label", &[1; 9000]), create_delete(b"label")];
    assert_eq!(Script { writes, is_full: true }.run_all_crashes(), 2);
}

#[test]
fn a_recovery_survives_a_crash_at_each_step() {
    let script = find_leaf_split();
    let commit_verb =
        (0..).find(|&verb_count| script.run_crash(verb_count, None).is_some()).unwrap();
    for recoverer_verbs in 0..MAX_RECOVERY_VERBS {
        assert_eq!(script.run_crash(commit_verb - 1, Some(recoverer_verbs)), None);
        assert!(script.run_crash(commit_verb, Some(recoverer_verbs)).is_some());
    }
}

/// Splits leaves while the writer cannot reach one server, and kills the writer. Returns whether
/// the pool is intact in every case.
fn split_with_broken_link(seeded_bug: Option<SeededBug>) -> bool {
    (0..20).all(|seed| {
        let mut options = create_options(Some(4), 4);
        (options.server_count, options.network.seeded_bug) = (5, seeded_bug);
        let mut cluster = Cluster::new(seed, options);
        let victim = cluster.connect_worker();
        load_entries(&mut cluster, victim, 0..8);
        cluster.run_for(OPERATION_TIME);
        let server = Some(cluster.get_servers()[seed as usize % 5]);
        cluster.network.add_cut(Cut { host: Some(victim), server, direction: None });
        cluster.submit(victim, create_put(&create_key(8), &create_value(8)));
        cluster.run_for(OPERATION_TIME);
        cluster.kill_host(victim, Crash::Immediate);
        cluster.connect_worker();
        cluster.run_for(LOCK_RECOVERY_TIME);
        cluster.check_pool().ok
    })
}

#[test]
fn a_new_node_is_on_both_replicas_before_it_is_linked() {
    assert!(split_with_broken_link(None));
    assert!(!split_with_broken_link(Some(SeededBug("link-before-write"))));
}
