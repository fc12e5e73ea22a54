//! Whole runs against an in-memory index, with and without seeded bugs.

use std::time::{Duration, SystemTime};

use farleaf::Bytes;
use farleaf::testing::TestCluster;
use farleaf_resp::{Server, ServerOptions};

use super::{Command, GeneratorGroup, Setup};
use crate::arguments::RunArguments;
use crate::driver::mock::{Bug, MockDriver, SharedMap};
use crate::driver::{Driver, Target};
use crate::pace::{Pace, ScheduleEnd, Step};
use crate::parcel::Retention;
use crate::plan::Plan;
use crate::record::{Findings, Record};
use crate::scenario::Kind;
use crate::unfinished::{StopPoint, UnfinishedWrites};
use crate::workload::tests::modify_workload;
use crate::workload::{BUILT_IN, Mix};
use crate::ycsb::KEY_BYTES;

const ENTRY_COUNT: u64 = 4000;
const DISTANT_DEADLINE: Duration = Duration::from_secs(3600);
const RATE: f64 = 20_000.0;
const STEP_DURATION: Duration = Duration::from_millis(150);

/// No write exceeds its timeout on a slow machine, and so only settled and own writes are required.
fn create_plan(name: &str, changes: &[&str]) -> Plan {
    let plan =
        RunArguments::for_workload(name).create_plan(ENTRY_COUNT, 1, Duration::from_millis(20));
    let workload = modify_workload(name, changes).unwrap();
    let (start, write_timeout) =
        (workload.get_history_length(ENTRY_COUNT), Duration::from_secs(60));
    Plan { workload, start, thread_count: 3, write_timeout, ..plan.unwrap() }
}

fn start_group(
    plan: &Plan,
    process_index: u64,
    map: &SharedMap,
    bug: Option<Bug>,
) -> GeneratorGroup {
    let map = map.clone();
    let connect = move |_: &Plan, _| Ok(Box::new(MockDriver::new(map, bug)) as Box<dyn Driver>);
    GeneratorGroup::start_with(plan, process_index, connect).unwrap()
}

fn create_step(event_start: f64) -> Step {
    let (wall_start, warmup) = (SystemTime::now(), Duration::ZERO);
    Step {
        wall_start,
        event_start,
        rate: RATE,
        warmup,
        duration: STEP_DURATION,
        max_lag: None,
        schedule_end: None,
        ramp: Duration::ZERO,
    }
}

struct Outcome {
    map: SharedMap,
    end: f64,
    steps: Record,
    full_scan: Record,
}

/// Loads, runs two steps, and scans everything.
fn run_benchmark(plan: &Plan, bug: Option<Bug>) -> Outcome {
    let (map, mut end, mut steps) = (SharedMap::default(), plan.start, Record::default());
    let group = start_group(plan, 0, &map, bug);
    assert_eq!(group.execute(Command::Load).unwrap().entry_count, map.lock().unwrap().len() as u64);
    for _ in 0..2 {
        let step = create_step(end);
        steps.merge(group.execute(Command::Run(step)).unwrap());
        end = Pace::new(&plan.workload, &step).get_event_end();
    }
    Outcome { full_scan: group.execute(Command::Verify).unwrap(), map, end, steps }
}

#[track_caller]
fn assert_no_wrong_answer(record: &Record, context: &str) {
    assert_eq!(record.findings.list_wrong_examples(), [""; 0], "{context}");
}

fn with_retention(plan: Plan) -> Plan {
    let Mix::Parcel(mix) = &plan.workload.mix else { unreachable!() };
    Plan { retention: Some(Retention::new(mix, plan.start / 4.0)), ..plan }
}

#[test]
fn correct_index_passes_and_ends_in_the_loaded_state() {
    let extreme: &[&[&str]] = &[
        &["update_interval_s = 0", "retention = 1e-9", "depot_count = 1"],
        &["late_ratio = 1", "late_delay_s = [-inf, inf]", "jitter_s = inf", "depot_skew = 2000"],
        &["timestamp_resolution_us = 700", "burst_factor = 5", "burst_period_s = 0.05"],
    ];
    // The mock has no snapshots, so the simulator runs that workload.
    let names = BUILT_IN.iter().map(|(name, _)| *name).filter(|name| *name != "snapshot-scans");
    let built_in = names.map(|name| (name, &[][..]));
    for (name, changes) in built_in.chain(extreme.iter().map(|changes| ("churn", *changes))) {
        let (plan, context) = (create_plan(name, changes), format!("{name} with {changes:?}"));
        let outcome = run_benchmark(&plan, None);
        assert_no_wrong_answer(&outcome.steps, &context);
        assert_no_wrong_answer(&outcome.full_scan, &context);
        assert!(outcome.steps.count_operations() > 0, "{context}");
        let other_count = match &plan.workload.mix {
            Mix::Ycsb(mix) if mix.once_ratio > 0.0 => {
                outcome.map.lock().unwrap().keys().filter(|it| it.starts_with(b"counter:")).count()
            }
            Mix::Ycsb(mix) => mix.counter_count.into(),
            _ => 0,
        };
        let key_count = outcome.full_scan.entry_count + other_count as u64;
        assert_eq!(key_count, outcome.map.lock().unwrap().len() as u64);
        // A trimmed history depends on the times of its range deletes, so only the full scan judges it.
        if matches!(plan.workload.mix, Mix::Parcel(_)) && plan.retention.is_none() {
            let loaded = SharedMap::default();
            let later = Plan { start: outcome.end, thread_count: 2, ..plan };
            start_group(&later, 0, &loaded, None).execute(Command::Load).unwrap();
            assert!(*loaded.lock().unwrap() == *outcome.map.lock().unwrap(), "{context}");
        }
    }
}

#[test]
fn every_seeded_bug_is_detected_during_the_run() {
    use Bug::*;
    let common = [
        LookupMissesKey,
        LookupReturnsTornValue,
        WrongPreviousState,
        ScanSkipsEntry,
        ScanSkipsFirstEntry,
        ScanRepeatsEntry,
        ScanSwapsEntries,
        ScanChangesKey,
        ScanReturnsTornValue,
        ScanEndsEarly,
        ScanIgnoresBound,
        LostInsert,
    ];
    let ycsb = ["lookup_ratio = 0.4", "insert_ratio = 0.2", "scan_ratio = 0.4"];
    let counts = ["lookup_ratio = 0.8998", "count_ratio = 0.1", "count_length = 100"];
    let cases: [(_, &[_], &[_]); 8] = [
        (create_plan("parcel-mix", &[]), &common, &[LookupReturnsNeighbor]),
        (create_plan("churn", &["update_interval_s = 0.0005"]), &common, &[LostUpdate, LostDelete]),
        (create_plan("ycsb-d", &ycsb), &common, &[]),
        (create_plan("ycsb-a", &[]), &[], &[LostUpdate]),
        (create_plan("paired-updates", &["distribution = 'zipfian'"]), &[], &[LostUpdate]),
        (create_plan("hot-counter", &[]), &[], &[LostUpdate]),
        (create_plan("idempotent-increments", &["counter_count = 1"]), &[], &[LostUpdate]),
        (create_plan("range-counts", &counts), &[], &[WrongCount]),
    ];
    std::thread::scope(|scope| {
        for (plan, common, specific) in &cases {
            scope.spawn(move || {
                for &bug in common.iter().chain(*specific) {
                    let wrong_count =
                        run_benchmark(plan, Some(bug)).steps.findings.count_wrong_answers();
                    assert!(wrong_count > 0, "{bug:?} in {}", plan.workload.name);
                }
            });
        }
    });
}

#[test]
fn full_scan_detects_each_single_change() {
    let plan = create_plan("churn", &[]);
    let Outcome { map, end, .. } = run_benchmark(&plan, None);
    let original = map.lock().unwrap().clone();
    let (later, future) = (Plan { start: end, ..plan.clone() }, SharedMap::default());
    start_group(&Plan { start: 2.0 * end, ..plan }, 0, &future, None)
        .execute(Command::Load)
        .unwrap();
    let future = future.lock().unwrap().clone();
    let group = start_group(&later, 0, &map, None);
    let count_errors = |change: &dyn Fn(&mut std::collections::BTreeMap<_, _>)| {
        let mut changed = original.clone();
        change(&mut changed);
        *map.lock().unwrap() = changed;
        group.execute(Command::Verify).unwrap().findings.count_wrong_answers()
    };
    assert_eq!(count_errors(&|_| {}), 0);
    assert_eq!(count_errors(&|map| drop(map.pop_first())), 1);
    assert_eq!(count_errors(&|map| drop(map.pop_last())), 1);
    for (key, value) in
        future.iter().filter(|(key, value)| original.get(*key) != Some(value)).step_by(500)
    {
        assert_eq!(count_errors(&|map| drop(map.insert(key.clone(), value.clone()))), 1);
        assert_eq!(count_errors(&|map| drop(map.insert(key[..2].into(), value.clone()))), 1);
    }
}

#[test]
fn own_writes_are_required_at_once_and_others_after_the_timeout() {
    let changes = ["lookup_cold_ratio = 0", "lookup_recent_age_s = [1e-6, 1e-5]", "jitter_s = 0"];
    let run_step = |plan: &Plan, bug| {
        let map = SharedMap::default();
        let loader = start_group(&Plan { process_count: 1, ..plan.clone() }, 0, &map, None);
        loader.execute(Command::Load).unwrap();
        start_group(plan, 0, &map, bug)
            .execute(Command::Run(create_step(plan.start)))
            .unwrap()
            .findings
    };
    let plan = create_plan("parcel-mix", &changes);
    assert!(run_step(&plan, Some(Bug::LostInsert)).count_wrong_answers() > 0);

    // Process 1 never runs, so its writes are missing.
    let partial = Plan { process_count: 2, ..create_plan("parcel-mix", &[]) };
    assert_eq!(run_step(&partial, None).count_wrong_answers(), 0);
    let strict = Plan { write_timeout: Duration::from_millis(20), ..partial };
    let findings = run_step(&strict, None);
    assert!(findings.count_wrong_answers() > 0);
    let mut tolerant = strict;
    tolerant.set_victims(&[1], tolerant.start);
    assert_eq!(run_step(&tolerant, None).count_wrong_answers(), 0);
}

#[test]
fn each_lost_write_is_detected_when_it_is_read_back() {
    let changes =
        ["lookup_ratio = 0.5", "insert_ratio = 0.5", "update_ratio = 0", "scan_ratio = 0"];
    let Outcome { steps, map, .. } =
        run_benchmark(&create_plan("read-your-writes", &changes), Some(Bug::LostInsert));
    let correct = run_benchmark(&create_plan("read-your-writes", &changes), None);

    let lost_count = correct.map.lock().unwrap().len() - map.lock().unwrap().len();
    assert!(lost_count > 0);
    assert_eq!(steps.findings.count_wrong_answers(), lost_count as u64);
    let [lookup_count, insert_count] =
        [Kind::Lookup, Kind::Insert].map(|kind| steps.get_kind(kind).latency_us.get_count());
    assert_eq!(lookup_count, insert_count);
}

#[test]
fn a_secondary_key_doubles_the_inserts_within_the_rate_and_is_checked() {
    let plan = create_plan("secondary-key", &["jitter_s = 0", "depot_count = 3"]);
    let Outcome { steps, map, end, .. } = run_benchmark(&plan, None);

    let expected_count = 2.0 * RATE * STEP_DURATION.as_secs_f64();
    assert!((steps.count_operations() as f64 / expected_count - 1.0).abs() < 0.1);
    let (secondary, primary): (Vec<_>, Vec<_>) =
        map.lock().unwrap().keys().cloned().partition(|key| key.len() == KEY_BYTES);
    assert!(secondary.len().abs_diff(primary.len()) < 100 && secondary.len() > 5000);
    map.lock().unwrap().remove(&secondary[1000]);
    let record = start_group(&Plan { start: end, ..plan }, 0, &map, None).execute(Command::Verify);
    assert_eq!(record.unwrap().findings.count_wrong_answers(), 1);
}

#[test]
fn failed_writes_are_counted_and_retried() {
    let outcome = run_benchmark(&create_plan("churn", &[]), Some(Bug::UnknownOutcome));
    assert!(outcome.steps.findings.failed_operations > 0);
    assert_no_wrong_answer(&outcome.steps, "steps");
    assert_no_wrong_answer(&outcome.full_scan, "full scan");
}

#[test]
fn range_deletes_bound_the_index() {
    for name in ["parcel-mix", "churn", "late-arrivals"] {
        let outcome = run_benchmark(&with_retention(create_plan(name, &["depot_count = 5"])), None);
        assert_no_wrong_answer(&outcome.steps, name);
        assert_no_wrong_answer(&outcome.full_scan, name);
        assert!(outcome.steps.get_kind(Kind::Trim).latency_us.get_count() > 0);
        assert!(outcome.full_scan.entry_count < ENTRY_COUNT / 3, "{name}");
    }
    let plan = with_retention(create_plan("parcel-mix", &["depot_count = 5"]));
    let outcome = run_benchmark(&plan, Some(Bug::LostRangeDelete));
    assert!(outcome.full_scan.findings.count_wrong_answers() > 0);
}

#[test]
fn overloaded_probe_drops_reads_and_completes_its_writes() {
    let (plan, map) =
        (Plan { max_outstanding: 16, ..create_plan("churn", &[]) }, SharedMap::default());
    let group = start_group(&plan, 0, &map, None);
    group.execute(Command::Load).unwrap();
    let late_start = SystemTime::now() - Duration::from_secs(1);
    let step =
        Step { wall_start: late_start, max_lag: Some(STEP_DURATION), ..create_step(plan.start) };
    assert!(group.execute(Command::Run(step)).unwrap().findings.dropped_reads > 0);
    assert!(group.execute(Command::Trim(plan.start / 2.0)).unwrap().entry_count > 0);
    assert_no_wrong_answer(&group.execute(Command::Verify).unwrap(), "full scan");
}

#[test]
fn a_late_update_is_no_wrong_answer_after_its_step_once_it_is_excused() {
    let plan = create_plan("uniform-updates", &[]);
    let plan = Plan { write_timeout: Duration::from_millis(1), thread_count: 1, ..plan };
    let (map, reference_map) = (SharedMap::default(), SharedMap::default());
    let run_step = |map, duration| {
        let group = start_group(&plan, 0, map, None);
        group.execute(Command::Load).unwrap();
        group.execute(Command::Run(Step { duration, ..create_step(plan.start) })).unwrap();
        group
    };
    let group = run_step(&map, 4 * STEP_DURATION);
    run_step(&reference_map, STEP_DURATION);
    // The updates of the start of the step take effect at its end.
    let is_updated = |(_, value): &(Bytes, Bytes)| value[..8] != [0; 8];
    let early_entries = reference_map.lock().unwrap().clone();
    map.lock().unwrap().extend(early_entries.into_iter().filter(is_updated));
    let count_wrong = || group.execute(Command::Verify).unwrap().findings.count_wrong_answers();
    assert!(count_wrong() > 0);
    group.execute(Command::ExcuseLateWrites).unwrap();
    assert_eq!(count_wrong(), 0);
    map.lock().unwrap().clear();
    start_group(&plan, 0, &map, None).execute(Command::Load).unwrap();
    assert!(count_wrong() > 0, "a value of an earlier step is still wrong");
}

#[test]
fn a_late_insert_may_outlast_the_range_deletes_once_it_is_excused() {
    let plan = with_retention(create_plan("parcel-mix", &["depot_count = 5"]));
    let map = load_map(&plan);
    let (key, value) = map.lock().unwrap().clone().pop_last().unwrap();
    let group = start_group(&plan, 0, &map, None);
    let step = Step { duration: 4 * STEP_DURATION, ..create_step(plan.start) };
    group.execute(Command::Run(step)).unwrap();
    group.execute(Command::Trim(plan.start)).unwrap();
    assert_eq!(map.lock().unwrap().insert(key, value), None);
    let count_wrong = || group.execute(Command::Verify).unwrap().findings.count_wrong_answers();
    assert_eq!(count_wrong(), 1);
    group.execute(Command::ExcuseLateWrites).unwrap();
    assert_eq!(count_wrong(), 0);
}

#[test]
fn a_late_generator_may_see_the_writes_of_later_steps() {
    let plan = Plan { write_timeout: Duration::from_secs(1), ..create_plan("parcel-mix", &[]) };
    let count_wrong_answers = |has_later_steps: bool| {
        let (map, wall_start) = (SharedMap::default(), SystemTime::now() - Duration::from_secs(2));
        let step = Step { wall_start, ..create_step(plan.start) };
        let next = create_step(Pace::new(&plan.workload, &step).get_event_end());
        let end = Pace::new(&plan.workload, &next).get_event_end();
        let group = start_group(&plan, 0, &map, None);
        group.execute(Command::Load).unwrap();
        let early_group =
            start_group(&Plan { start: next.event_start, ..plan.clone() }, 0, &map, None);
        early_group.execute(Command::Run(next)).unwrap();
        let end = ScheduleEnd { event_time: end, deadline: SystemTime::now() + DISTANT_DEADLINE };
        let step = Step { schedule_end: has_later_steps.then_some(end), ..step };
        let record = group.execute(Command::Run(step)).unwrap();
        record.findings.count_wrong_answers()
    };
    assert!(count_wrong_answers(false) > 0);
    assert_eq!(count_wrong_answers(true), 0);
}

/// Runs one step of `plan` in one process after the other, each with its map and its bug, and so far
/// behind the schedule that every write is late. Returns the findings of all.
fn run_late_processes(plan: &Plan, processes: [(u64, &SharedMap, Option<Bug>); 2]) -> Findings {
    let plan = Plan { process_count: 2, write_timeout: Duration::from_millis(10), ..plan.clone() };
    let wall_start = SystemTime::now() - Duration::from_secs(2);
    let step = Step { wall_start, ..create_step(plan.start) };
    let run_process = |(process_index, map, bug)| {
        std::thread::sleep(3 * plan.clock_error);
        start_group(&plan, process_index, map, bug).execute(Command::Run(step)).unwrap()
    };
    let findings = Record::from_iter(processes.map(run_process)).findings;
    assert!(findings.late_writes > 0 && findings.get_overdue_count() > 0);
    assert_eq!(findings.count_unjudged_answers(), 0);
    findings
}

fn load_map(plan: &Plan) -> SharedMap {
    let map = SharedMap::default();
    start_group(plan, 0, &map, None).execute(Command::Load).unwrap();
    map
}

#[test]
fn a_stale_answer_is_told_from_a_late_write() {
    for name in ["parcel-mix", "churn", "ycsb-d"] {
        let plan = create_plan(name, &[]);
        let (map, replica) = (load_map(&plan), load_map(&plan));
        let findings = run_late_processes(&plan, [(0, &map, None), (1, &map, None)]);
        assert_eq!(findings.list_wrong_examples(), [""; 0], "{name}");

        // Each process sees its own writes. The second misses those of the first, which were acknowledged.
        let findings =
            run_late_processes(&plan, [(0, &load_map(&plan), None), (1, &replica, None)]);
        let examples = findings.list_wrong_examples();
        assert!(findings.count_wrong_answers() > 0, "{name}");
        assert!(examples.iter().all(|it| it.contains("of generator 0 ")), "{name}: {examples:?}");
    }
}

#[test]
fn a_lost_overwrite_is_told_from_a_late_one() {
    // With a small `max_outstanding`, lookups follow the acknowledgements of updates.
    let plan = create_plan(
        "ycsb-a",
        &["lookup_ratio = 0.8", "update_ratio = 0.2", "distribution = 'uniform'"],
    );
    let plan = Plan { max_outstanding: 4, thread_count: 1, entry_count: 100, ..plan };
    let list_wrong_examples = |bug| {
        let map = load_map(&plan);
        run_late_processes(&plan, [(0, &map, None), (1, &map, bug)]).list_wrong_examples()
    };
    assert_eq!(list_wrong_examples(None), [""; 0]);
    let examples = list_wrong_examples(Some(Bug::LostUpdate));
    assert!(examples.iter().any(|it| it.contains("missed an overwrite")), "{examples:?}");
}

#[test]
fn an_entry_whose_delete_was_not_sent_is_required() {
    let plan = create_plan("rolling-deletes", &["jitter_s = 0", "depot_count = 1"]);
    let map = load_map(&plan);
    let end = Pace::new(&plan.workload, &create_step(plan.start)).get_event_end();
    let count_wrong_answers = |is_assumed| {
        let (unsent_from, mut unfinished) = (plan.start, UnfinishedWrites::default());
        let stop =
            StopPoint { generator: 0, unsent_from, is_assumed, unacknowledged: Default::default() };
        unfinished.add_run(end, 1, vec![stop]).unwrap();
        let mut later = Plan { start: end, ..plan.clone() };
        later.optional_writes.unfinished = unfinished.into();
        let record = start_group(&later, 0, &map, None).execute(Command::Verify).unwrap();
        record.findings.count_wrong_answers()
    };
    assert_eq!(count_wrong_answers(false), 0);

    // The delete of the oldest entry is the first that was due.
    map.lock().unwrap().pop_first();

    assert_eq!(count_wrong_answers(false), 1);
    assert_eq!(count_wrong_answers(true), 0, "a generator without a record may have deleted it");
}

#[test]
fn a_stopped_run_requires_exactly_its_acknowledged_writes() {
    for name in ["parcel-mix", "churn"] {
        // The requests without a reply fill the table, so the later writes are never sent.
        let plan =
            Plan { max_outstanding: 60, ..create_plan(name, &["update_interval_s = 0.001"]) };
        let map = SharedMap::default();
        start_group(&plan, 0, &map, None).execute(Command::Load).unwrap();
        let loaded = map.lock().unwrap().clone();
        let step = Step { rate: 4.0 * RATE, ..create_step(plan.start) };
        let end = Pace::new(&plan.workload, &step).get_event_end();
        let deadline = SystemTime::now() + Duration::from_secs(2);
        let step = Step { schedule_end: Some(ScheduleEnd { event_time: end, deadline }), ..step };

        let record = start_group(&plan, 0, &map, Some(Bug::NoReply)).execute(Command::Run(step));

        let findings = record.unwrap().findings;
        assert_eq!(findings.list_wrong_examples(), [""; 0], "{name}");
        let stops = findings.stop_points;
        assert_eq!(stops.len(), 3);
        assert!(
            stops.iter().all(|stop| stop.unsent_from < end && stop.unacknowledged.get_length() > 0)
        );
        let count_errors = |plan: &Plan, command| {
            start_group(plan, 0, &map, None)
                .execute(command)
                .unwrap()
                .findings
                .count_wrong_answers()
        };
        let mut later = Plan { start: end, thread_count: 2, ..plan };
        assert!(count_errors(&later, Command::Verify) > 0);
        let mut unfinished = UnfinishedWrites::default();
        unfinished.add_run(end, 3, stops).unwrap();
        later.optional_writes.unfinished = unfinished.into();
        assert_eq!(count_errors(&later, Command::Verify), 0, "{name}");
        if name == "parcel-mix" {
            let stored = map.lock().unwrap().clone();
            assert!(stored.len() > loaded.len());
            for (key, value) in
                stored.iter().filter(|(key, _)| !loaded.contains_key(*key)).step_by(20)
            {
                map.lock().unwrap().remove(key);
                assert_eq!(count_errors(&later, Command::Verify), 1);
                map.lock().unwrap().insert(key.clone(), value.clone());
            }
        }
        let next = create_step(end);
        assert_eq!(count_errors(&later, Command::Run(next)), 0, "{name}");
        later.start = Pace::new(&later.workload, &next).get_event_end();
        assert_eq!(count_errors(&later, Command::Verify), 0, "{name}");
    }
}

#[test]
fn inspection_tells_an_earlier_run_from_other_data() {
    let plan = create_plan("parcel-mix", &[]);
    let Outcome { map, .. } = run_benchmark(&plan, None);
    let group = start_group(&plan, 0, &map, None);
    let found = group.execute(Command::Inspect).unwrap();
    assert_no_wrong_answer(&found, "earlier run");
    assert_eq!(found.entry_count, map.lock().unwrap().len() as u64);
    map.lock().unwrap().insert(b"\0\x01user data"[..].into(), b"value"[..].into());
    assert_eq!(group.execute(Command::Inspect).unwrap().findings.count_wrong_answers(), 1);
    group.execute(Command::Clear).unwrap();
    assert!(map.lock().unwrap().is_empty());
}

#[test]
fn every_farleaf_driver_continues_the_run_of_another() {
    let cluster = TestCluster::start();
    let server = Server::start(ServerOptions::new("127.0.0.1:0", cluster.get_options())).unwrap();
    let pool =
        RunArguments::for_workload("churn").create_pool_settings(cluster.get_addresses().to_vec());
    let resp = Target::Resp(vec![server.get_address().to_string()]);
    let mut plan = with_retention(create_plan("churn", &["depot_count = 5"]));
    for (index, target) in
        [Target::Library(pool.clone()), Target::Client(pool), resp].into_iter().enumerate()
    {
        let context = format!("{target:?}");
        let group =
            GeneratorGroup::start(&Setup { plan: plan.clone(), target, process_index: 0 }, None)
                .unwrap();
        if index == 0 {
            group.execute(Command::Load).unwrap();
        }
        let step = create_step(plan.start);
        let record = group.execute(Command::Run(step)).unwrap();
        assert!(
            record.count_operations() > 0 && record.counters["received_bytes"] > 0,
            "{context}"
        );
        assert_no_wrong_answer(&record, &context);
        assert_no_wrong_answer(&group.execute(Command::Verify).unwrap(), &context);
        group.close();
        plan.start = Pace::new(&plan.workload, &step).get_event_end();
    }
}
