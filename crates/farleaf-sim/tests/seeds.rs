//! Random seeds: they pass, they repeat, they reach every branch, and they catch seeded bugs.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;
use std::{mem, thread};

use farleaf_fabric::SeededBug;
use farleaf_sim::{Campaign, Plan, Summary, has_slow_disks, run_seed};

/// A search for a coverage mark or a seeded bug fails after this many seeds.
const MAX_SEEDS: u64 = 3000;
const SEEDS_PER_BATCH: u64 = 40;
const MAX_THREAD_COUNT: usize = 16;

const PRODUCTION_DIRECTORIES: &[&str] =
    &["../farleaf-membership/src", "../farleaf-pool/src", "../farleaf-tree/src"];

/// Returns the Rust files in `directories`, which are relative to this crate, without comment lines
/// and without this file.
fn read_sources(directories: &[&str]) -> String {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let entries = directories.iter().flat_map(|it| walkdir::WalkDir::new(root.join(it)));
    let paths = entries.map(|entry| entry.unwrap().into_path());
    let files = paths.filter(|path| path.is_file() && !path.ends_with(file!()));
    let text: String = files.map(|path| std::fs::read_to_string(path).unwrap()).collect();
    text.split_inclusive('\n').filter(|line| !line.trim_start().starts_with("//")).collect()
}

/// Returns the string literals in `sources` between each `opening` and the next `closing`.
fn list_literals(sources: &str, opening: &str, closing: char) -> BTreeSet<String> {
    let mut literals = BTreeSet::new();
    for rest in sources.split(opening).skip(1) {
        let mut depth = 0;
        let is_end = |character| {
            depth += i32::from("({".contains(character)) - i32::from(")}".contains(character));
            character == closing && depth < i32::from(!opening.ends_with('('))
        };
        let text = &rest[..rest.find(is_end).unwrap()];
        literals.extend(text.split('"').skip(1).step_by(2).map(String::from));
    }
    literals
}

/// Returns the names of the coverage marks. A name is a literal in a call of `count_event`, or in a
/// function `get_event_name`.
fn list_events() -> BTreeSet<String> {
    let sources = read_sources(PRODUCTION_DIRECTORIES);
    &list_literals(&sources, "count_event(", ')')
        | &list_literals(&sources, "fn get_event_name", '}')
}

fn get_thread_count() -> usize {
    thread::available_parallelism().unwrap().get().min(MAX_THREAD_COUNT)
}

fn run_seeds(
    seeds: impl Iterator<Item = u64> + Clone + Send + Sync,
    seeded_bug: Option<SeededBug>,
) -> Summary {
    Campaign { seeds, thread_count: get_thread_count(), max_failures: 1, seeded_bug }.run()
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for seed in 0..8 {
        assert_eq!(run_seed(seed, None), run_seed(seed, None));
    }
}

#[test]
fn seeds_pass_and_reach_every_coverage_mark() {
    // A test that names one of these fails unless the event occurs.
    let required = list_literals(&read_sources(&["tests"]), "RequiredEvent::new(", ')');
    let mut unreached = &list_events() - &required;
    assert!(unreached.len() > 20, "{unreached:?}");
    let (mut seed_count, mut acknowledged_count, mut fault_count) = (0, 0, 0);
    while !unreached.is_empty() {
        assert!(
            seed_count < MAX_SEEDS,
            "no seed reaches {unreached:?}, and no test has a RequiredEvent for them"
        );
        let summary = run_seeds(seed_count..seed_count + SEEDS_PER_BATCH, None);
        assert!(summary.failures.is_empty(), "{summary}");
        unreached.retain(|name| !summary.coverage.contains_key(name.as_str()));
        seed_count += SEEDS_PER_BATCH;
        acknowledged_count += summary.acknowledged_count;
        fault_count += summary.fault_count;
    }
    assert!(acknowledged_count >= 500 * seed_count && fault_count >= 2 * seed_count);
}

/// The count of a deleted or misspelled event is always 0, so a check of it could never fail.
#[test]
fn every_event_that_the_simulator_reads_exists() {
    let read = list_literals(&read_sources(&["src", "tests"]), "get_event_count(", ')');
    assert_eq!(&read - &list_events(), BTreeSet::new());
}

#[test]
fn seeds_catch_every_seeded_bug() {
    let list_bugs = |directories| list_literals(&read_sources(directories), "SeededBug(", ')');
    let names = &list_bugs(PRODUCTION_DIRECTORIES) - &list_bugs(&["tests"]);
    assert!(names.len() > 5, "{names:?}");
    // The threads take turns among the uncaught bugs, so none waits for the last seeds of a caught one.
    let next_seeds = Mutex::new(BTreeMap::from_iter(names.into_iter().map(|it| (&*it.leak(), 0))));
    let take_seed = || {
        let mut next_seeds = next_seeds.lock().unwrap();
        let (&name, next_seed) = next_seeds.iter_mut().min_by_key(|(_, seed)| **seed)?;
        (*next_seed < MAX_SEEDS).then(|| (name, mem::replace(next_seed, *next_seed + 1)))
    };
    let search_bugs = || {
        while let Some((name, seed)) = take_seed() {
            if catch_unwind(|| run_seed(seed, Some(SeededBug(name)))).is_err() {
                println!("seed {seed} catches {name}");
                next_seeds.lock().unwrap().remove(name);
            }
        }
    };
    thread::scope(|scope| (0..get_thread_count()).for_each(|_| _ = scope.spawn(search_bugs)));
    let uncaught = Vec::from_iter(next_seeds.into_inner().unwrap().into_keys());
    assert!(uncaught.is_empty(), "no seed catches {uncaught:?}");
}

/// Requires that one of the seeds whose plan `is_relevant` catches `bug`. Only seeds with few workers and long round
/// trips run, which take a third of the time.
fn search_quick_seeds(bug: SeededBug, is_relevant: fn(&Plan) -> bool) {
    let seeds = (0..MAX_SEEDS).filter(|&seed| {
        let (plan, _) = Plan::from_seed(seed);
        let round_trip = plan.cluster.network.round_trip;
        plan.worker_count <= 4 && round_trip >= Duration::from_micros(500) && is_relevant(&plan)
    });
    let summary = run_seeds(seeds, Some(bug));
    assert!(!summary.failures.is_empty(), "no seed catches {bug:?}");
}

#[test]
fn seeds_catch_an_image_without_leases() {
    search_quick_seeds(SeededBug("image-without-leases"), |_| true);
}

#[test]
fn seeds_catch_a_log_that_lacks_what_clients_have_seen() {
    for bug in [
        SeededBug("unlogged-lock-list"),
        SeededBug("log-failed-swap"),
        SeededBug("checkpoint-without-lock-lists"),
    ] {
        search_quick_seeds(bug, |plan| plan.cluster.network.disk.is_some());
    }
}

/// The `random_plans_catch_*` tests of `durability.rs` catch the same bugs within seconds.
#[test]
#[ignore = "it runs up to 3,000 seeds for each bug: cargo test -p farleaf-sim --test seeds -- --ignored general_seeds"]
fn general_seeds_catch_an_old_image_and_a_reply_before_its_sync() {
    for bug in [SeededBug("trust-old-image"), SeededBug("reply-before-sync")] {
        assert!(!run_seeds(0..MAX_SEEDS, Some(bug)).failures.is_empty(), "no seed catches {bug:?}");
    }
}

#[test]
fn seeds_catch_a_log_without_backpressure() {
    let seeds = (0..MAX_SEEDS).filter(|&seed| {
        let (plan, _) = Plan::from_seed(seed);
        has_slow_disks(seed, &plan) && plan.free_value_count.is_some()
    });
    assert!(!run_seeds(seeds, Some(SeededBug("no-log-backpressure"))).failures.is_empty());
}

/// journal/bug-large-fleet-stops-writes.md
#[test]
fn seeds_catch_a_change_that_waits_for_slots() {
    let seeds = (0..MAX_SEEDS).filter(|&seed| {
        let (plan, _) = Plan::from_seed(seed);
        (8..=12).contains(&plan.worker_count)
    });
    assert!(!run_seeds(seeds, Some(SeededBug("change-awaits-slots"))).failures.is_empty());
}

/// journal/bug-high-key-in-backlog.md
#[test]
fn seeds_catch_a_write_that_starves_behind_lower_keys() {
    search_quick_seeds(SeededBug("commit-lowest-keys-only"), |plan| {
        plan.cluster.network.disk.is_none()
    });
}
