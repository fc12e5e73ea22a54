//! Random seeds: they pass, they repeat, they reach every branch, and they catch seeded bugs.

use std::collections::BTreeSet;
use std::path::Path;

use farleaf_fabric::SeededBug;
use farleaf_sim::{Campaign, Summary, run_seed};

/// A search for a coverage mark or a seeded bug fails after this many seeds.
const MAX_SEEDS: u64 = 3000;
const SEEDS_PER_BATCH: u64 = 40;
const THREAD_COUNT: usize = 2;

/// Returns the contents of the Rust files in `directories`, which are relative to this crate.
fn read_sources(directories: &[&str]) -> String {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let entries = directories.iter().flat_map(|it| walkdir::WalkDir::new(root.join(it)));
    let files = entries.map(Result::unwrap).filter(|entry| entry.file_type().is_file());
    files.map(|entry| std::fs::read_to_string(entry.path()).unwrap()).collect()
}

/// Returns the string literals in the calls of `function` in the production code, without those
/// that a scripted test names.
fn list_unscripted_arguments(function: &str) -> BTreeSet<String> {
    let sources = read_sources(&["../farleaf-pool/src", "../farleaf-tree/src"]);
    let scripts = read_sources(&["tests"]);
    let call = format!("{function}(");
    let arguments = sources.split(&call).skip(1).filter_map(|rest| rest.split(';').next());
    let literals = arguments.flat_map(|text| {
        let end = text.find("\")").map_or(text.len(), |index| index + 1);
        text[..end].split('"').skip(1).step_by(2)
    });
    literals.filter(|name| !scripts.contains(&format!("\"{name}\""))).map(String::from).collect()
}

fn run_seeds(seeds: std::ops::Range<u64>, seeded_bug: Option<SeededBug>) -> Summary {
    Campaign { seeds, thread_count: THREAD_COUNT, max_failures: 1, seeded_bug }.run()
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for seed in 0..8 {
        assert_eq!(run_seed(seed, None), run_seed(seed, None));
    }
}

#[test]
fn seeds_pass_and_reach_every_coverage_mark() {
    let mut unreached = list_unscripted_arguments("count_event");
    assert!(unreached.len() > 20, "{unreached:?}");
    let (mut seed_count, mut acknowledged_count, mut fault_count) = (0, 0, 0);
    while !unreached.is_empty() {
        assert!(seed_count < MAX_SEEDS, "no seed and no script reaches {unreached:?}");
        let summary = run_seeds(seed_count..seed_count + SEEDS_PER_BATCH, None);
        assert!(summary.failures.is_empty(), "{summary}");
        unreached.retain(|name| !summary.coverage.contains_key(name.as_str()));
        seed_count += SEEDS_PER_BATCH;
        acknowledged_count += summary.acknowledged_count;
        fault_count += summary.fault_count;
    }
    assert!(acknowledged_count >= 500 * seed_count && fault_count >= 2 * seed_count);
}

#[test]
fn seeds_catch_every_seeded_bug() {
    let names = list_unscripted_arguments("SeededBug");
    assert!(names.len() > 5, "{names:?}");
    for name in names {
        let bug = SeededBug(name.leak());
        assert!(!run_seeds(0..MAX_SEEDS, Some(bug)).failures.is_empty(), "no seed catches {bug:?}");
    }
}
