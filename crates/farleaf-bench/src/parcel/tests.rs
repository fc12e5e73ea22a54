//! The generator against a literal transcription of the formulas in workloads/README.md.

use std::collections::BTreeMap;

use super::*;
use crate::hash::HashStream;
use crate::hash::mix;
use crate::scenario::Kind;
use crate::view::{OptionalWrites, OwnWrites, Problem, TrimBounds};
use crate::workload::tests::modify_workload;
use crate::workload::{Mix, Spacing};

/// A write: its time, and the new value of its key.
type Writes = BTreeMap<Vec<u8>, Vec<(f64, Option<Vec<u8>>)>>;

fn create_mix(name: &str, changes: &[&str]) -> ParcelMix {
    let Mix::Parcel(mix) = modify_workload(name, changes).unwrap().mix else { unreachable!() };
    *mix
}

/// Returns the writes within `times` of the entries that are generated up to four history lengths.
fn list_reference_writes(workload: &ParcelMix, history: f64, times: Range<f64>) -> Writes {
    let mut all_writes = Writes::new();
    let resolution = workload.timestamp_resolution_us;
    for (d, weight) in (0u64..).zip(workload.list_weights()) {
        let r = workload.event_rate * weight;
        let h = |i: u64, n: u64| mix(mix(mix(workload.seed + d).wrapping_add(i)).wrapping_add(n));
        let u = |i, n| (h(i, n) >> 11) as f64 / 2f64.powi(53);
        let length =
            |i, n, [min, max]: [usize; 2]| min + (h(i, n) % (max - min + 1) as u64) as usize;
        let bytes = |i, n| (n..).flat_map(move |n| h(i, n).to_be_bytes());
        let create_pattern = |p| {
            let mut offsets: Vec<_> = (0..1024).map(|n| mix(mix(p) + n) >> 32).collect();
            offsets.sort_unstable();
            offsets
        };
        let patterns = std::cell::LazyCell::new(|| (0..64).map(create_pattern).collect::<Vec<_>>());
        let get_position = |i: u64| match workload.timestamp_spacing {
            Spacing::Even => i as f64 + u(i, 0),
            Spacing::Poisson => {
                let first = i - i % 1024;
                let p = mix(mix(workload.seed + d).wrapping_add(first)) % 64;
                first as f64 + patterns[p as usize][i as usize % 1024] as f64 / 2f64.powi(22)
            }
        };
        let get_tick = |i| (get_position(i) / r * 1e6 / resolution as f64).floor() as u64;
        let indexes: Vec<_> = (0..(4.0 * history * r) as u64 + 2).collect();
        for group in indexes.chunk_by(|&left, &right| get_tick(left) == get_tick(right)) {
            let (tick, q) = (get_tick(group[0]), u64::MAX / group.len() as u64);
            for (j, &i) in (0u64..).zip(group) {
                let id = (j * q + h(i, 1) % q).to_be_bytes().into_iter().chain(bytes(i, 16));
                let mut key = ((d * 40503 + workload.seed) as u16).to_be_bytes().to_vec();
                key.extend((1_800_000_000_000_000 + tick * resolution).to_be_bytes());
                key.extend(id.take(length(i, 2, workload.parcel_id_bytes)));
                let get_value = |v: u64| {
                    let value = [v as u8].into_iter().chain(bytes(i, 1024 * (v + 1) + 1));
                    Some(value.take(length(i, 1024 * (v + 1), workload.value_bytes)).collect())
                };
                let [min, max] = workload.late_delay_s;
                let late =
                    if u(i, 5) < workload.late_ratio { min + u(i, 6) * (max - min) } else { 0.0 };
                let insert_at = (tick as f64 + u(i, 3)) * resolution as f64 / 1e6
                    + u(i, 4) * workload.jitter_s
                    + late;
                let is_deleted = u(i, 9) < workload.delete_ratio / workload.insert_ratio;
                let delete_at =
                    if is_deleted { insert_at + workload.retention * history } else { f64::MAX };
                let update_count = (workload.update_ratio / workload.insert_ratio + u(i, 7)) as u64;
                let get_update_time =
                    |v| insert_at + v as f64 * u(i, 8) * workload.update_interval_s;
                let updates = (1..=update_count).map(|v| (get_update_time(v), get_value(v)));
                let mut writes = vec![(insert_at, get_value(0))];
                writes.extend(
                    updates.filter(|(time, _)| *time < delete_at).chain([(delete_at, None)]),
                );
                writes.retain(|(time, _)| times.contains(time));
                all_writes.extend((!writes.is_empty()).then_some((key, writes)));
            }
        }
    }
    all_writes
}

fn list_operations(scenario: &mut ParcelScenario, times: &Range<f64>) -> Vec<(f64, Operation)> {
    let (mut operations, mut start) = (Vec::new(), times.start);
    for slice in 1..=500 {
        let end = times.end - (times.end - times.start) * f64::from(500 - slice) / 500.0;
        let (next_time, first) = (scenario.get_next_time(), operations.len());
        scenario.take_due(end, &mut operations);
        assert!(
            operations[first..].iter().all(|(time, _)| (start.max(next_time)..end).contains(time))
        );
        start = end;
    }
    operations
}

#[test]
fn generators_send_exactly_the_specified_writes() {
    let late = ["late_ratio = 0.3", "late_delay_s = [-0.001, 9]", "update_interval_s = 0.0007"];
    for workload in [
        create_mix("parcel-mix", &[]),
        create_mix("single-tail", &[]),
        create_mix("poisson-timestamps", &["depot_count = 3"]),
        create_mix("poisson-timestamps", &["depot_count = 5", "event_rate = 1000"]),
        create_mix("churn", &late),
        create_mix("churn", &["timestamp_resolution_us = 333", "parcel_id_bytes = [8, 246]"]),
        create_mix("rolling-deletes", &["depot_count = 3", "event_rate = 12.5", "seed = 65535"]),
    ] {
        let history = 3000.0 / workload.event_rate;
        let times = history..2.5 * history;
        let mut actual = Writes::new();
        for index in 0..3 {
            let share = Share { index, count: 3 };
            let mut scenario = ParcelScenario::new(&workload, history, share, times.start, None);
            for (time, operation) in list_operations(&mut scenario, &times) {
                if let Operation::Write { id, is_delete } = operation {
                    assert_eq!((u64::from(id.entry.depot) + id.entry.index) % 3, index);
                    let (key, value) = scenario.create_entry(id);
                    actual
                        .entry(key.to_vec())
                        .or_default()
                        .push((time, (!is_delete).then(|| value.to_vec())));
                }
            }
        }
        let expected = list_reference_writes(&workload.clamp_durations(history), history, times);
        assert!(expected.len() > 3000);
        assert_eq!(actual.iter().zip(&expected).find(|(left, right)| left != right), None);
        assert_eq!(actual.len(), expected.len());
    }
}

#[test]
fn reads_follow_the_specified_distributions() {
    let (workload, history) = (create_mix("parcel-mix", &["scan_window_s = 2"]), 100.0);
    let share = Share { index: 5, count: 10 };
    let mut scenario = ParcelScenario::new(&workload, history, share, history, None);
    let mut counts = BTreeMap::<String, f64>::new();
    let mut count_if = |name: &str, condition: bool| {
        *counts.entry(name.into()).or_default() += f64::from(condition)
    };
    for (time, operation) in list_operations(&mut scenario, &(history..history + 1.0)) {
        count_if("insert", operation.get_kind() == Kind::Insert);
        let get_age = |depot, index| time - index as f64 / scenario.history.get_depot(depot).rate;
        match operation {
            Operation::Lookup { entry, is_miss } => {
                count_if("lookup", true);
                count_if("lookup miss", is_miss);
                count_if("lookup in depot 0", entry.depot == 0);
                count_if("lookup older than 60 s", get_age(entry.depot, entry.index) > 60.0);
                count_if("lookup within 1 s", get_age(entry.depot, entry.index) < 1.0);
            }
            Operation::Scan(Scan { extent, reverse, page_count, .. }) => {
                let [oldest, newest] = [extent.indexes.start, extent.indexes.end]
                    .map(|index| get_age(extent.depot, index));
                assert!((oldest - newest - 2.0).abs() < 0.001);
                (0..page_count).for_each(|_| count_if("page", true));
                count_if("scan reverse", reverse);
                count_if("scan cold", newest > 0.001);
            }
            _ => {}
        }
    }
    let recent_share = 0.8 * 100f64.ln() / 6000f64.ln() + 0.2 / 100.0;
    for (name, expected) in [
        ("insert", 450e3),
        ("lookup", 900e3),
        ("lookup miss", 900e3 * 0.02),
        ("lookup in depot 0", 900e3 * 0.089),
        ("lookup older than 60 s", 900e3 * 0.2 * 0.4),
        ("lookup within 1 s", 900e3 * recent_share),
        ("page", 150e3),
        ("scan reverse", 75e3 * 0.7),
        ("scan cold", 75e3 * 0.1),
    ] {
        assert!((counts[name] / expected - 1.0).abs() < 0.04, "{name}: {}", counts[name]);
    }
}

#[test]
fn a_long_read_history_keeps_the_share_of_recent_reads_on_a_short_history() {
    let (workload, history) = (create_mix("parcel-mix", &["read_history_s = 1000"]), 10.0);
    let share = Share { index: 0, count: 100 };
    let mut scenario = ParcelScenario::new(&workload, history, share, history, None);
    let mut ages = Vec::new();
    for (time, operation) in list_operations(&mut scenario, &(history..history + 1.0)) {
        match operation {
            Operation::Lookup { entry, .. } => {
                let rate = scenario.history.get_depot(entry.depot).rate;
                ages.push(time - entry.index as f64 / rate);
            }
            Operation::Scan(scan) => assert!(scan.extent.indexes.start <= scan.extent.indexes.end),
            _ => {}
        }
    }
    let get_share = |range: Range<f64>| {
        ages.iter().filter(|age| range.contains(age)).count() as f64 / ages.len() as f64
    };
    let (recent_share, expected) = (get_share(0.0..1.0), 0.8 * 100f64.ln() / 6000f64.ln());
    assert!((recent_share - expected).abs() < 0.01, "{recent_share}");
    // Old reads spread over the entries, instead of all going to the first one.
    assert!(get_share(history..history + 1.0) < 0.04);
}

#[test]
fn batch_creates_and_identifies_exactly_the_unchanged_inserts() {
    for changes in [
        &["event_rate = 990_000"][..],
        &["event_rate = 400_000", "value_bytes = [8, 8]"],
        &["event_rate = 1000", "timestamp_resolution_us = 700", "value_bytes = [13, 13]"],
        &["event_rate = 900_000", "value_bytes = [9, 40]", "parcel_id_bytes = [8, 20]"],
    ] {
        let history = History::new(&create_mix("single-tail", changes), 1.0);
        let (depot, mut batch) = (&history.get_depot(0), Batch::EMPTY);
        let (mut created, mut expected) = (Entries::default(), Entries::default());
        if batch.append_inserts(depot, 0..10_000, &mut created) {
            for entry in (0..10_000).map(|index| depot.get_entry(index)) {
                expected.push(&depot.create_key(entry, false), &depot.create_value(entry, 0));
            }
        }
        assert!(created == expected && created.is_empty() != depot.is_head_complete());
        let mut identify_insert = |key: &[u8], value: &[u8]| {
            let mut page = Entries::default();
            page.push(key, value);
            batch.identify_inserts(depot, &page, 0..1, false)[0]
        };
        for index in (0..300).chain(3_000_000_000..3_000_000_100) {
            let entry = depot.get_entry(index);
            let (key, value) = (depot.create_key(entry, false), depot.create_value(entry, 0));
            assert_eq!(identify_insert(&key, &value), index as i64, "{changes:?}");
            assert!(identify_insert(&depot.create_key(entry, true), &value) < 0);
            assert!(identify_insert(&key, &depot.create_value(entry, 1)) < 0);
            assert!(identify_insert(&key[..key.len() - 1], &value) < 0);
            assert!(identify_insert(&key, &value[..value.len() - 1]) < 0);
            assert!(identify_insert(&[&key[..], &[0]].concat(), &value) < 0);
            assert!(identify_insert(&key, &[&value[..], &[0]].concat()) < 0);
            for bit in 0..8 * (key.len() + value.len()) {
                let mut bytes = [&key[..], &value[..]].concat();
                bytes[bit / 8] ^= 1 << (bit % 8);
                let (key, value) = bytes.split_at(key.len());
                assert!(identify_insert(key, value) < 0, "{changes:?}, entry {index}, bit {bit}");
            }
        }
    }
}

#[test]
fn batch_identifies_the_inserts_of_a_page_with_gaps_and_changed_values() {
    let history = History::new(&create_mix("single-tail", &["event_rate = 900_000"]), 1.0);
    let (depot, mut batch) = (&history.get_depot(0), Batch::EMPTY);
    for seed in 0..2000 {
        let (random, is_reverse) = (HashStream::new(0, seed), seed % 2 == 0);
        let mut indexes = vec![random.get_length(0, [0, 3]) as u64];
        for position in 1..random.get_length(1, [1, BATCH_LENGTH]) {
            let max_gap = [1, 2, 10, 1000][seed as usize / 2 % 4];
            let gap = random.get_length(1 + position as u64, [1, max_gap]);
            indexes.push(indexes[position - 1] + gap as u64);
        }
        if is_reverse {
            indexes.reverse();
        }
        let (mut page, mut expected) = (Entries::default(), Vec::new());
        for entry in indexes.into_iter().map(|index| depot.get_entry(index)) {
            let version = u8::from(random.get_fraction(100 + entry.index) < 0.1);
            page.push(&depot.create_key(entry, false), &depot.create_value(entry, version));
            expected.push(if version == 0 { entry.index as i64 } else { -1 });
        }
        assert_eq!(batch.identify_inserts(depot, &page, 0..page.len(), is_reverse), expected);
    }
}

#[test]
fn page_may_miss_an_own_insert_only_if_it_was_not_acknowledged_before_the_read() {
    let (share, times) = (Share { index: 1, count: 3 }, 0.01..0.015);
    let mut scenario =
        ParcelScenario::new(&create_mix("single-tail", &[]), 0.01, share, 0.01, None);
    let (mut own_writes, mut writes, mut due) =
        (OwnWrites::new(share, OptionalWrites::default(), 0), Vec::new(), Vec::new());
    for slice_end in (1..=50).map(|slice| times.start + f64::from(slice) * 0.0001) {
        scenario.take_due(slice_end, &mut due);
        for (_, operation) in due.drain(..) {
            let Operation::Write { id, .. } = operation else { unreachable!() };
            writes.push((id.entry, own_writes.add_write(id, slice_end)));
        }
    }
    let first_index = scenario.history.get_depot(0).find_first_at(times.start);
    writes.retain(|(entry, _)| entry.index >= first_index);
    let check_empty_page = |own_writes: &OwnWrites, sent_at| {
        let quiet = View::for_quiet_index(times.clone(), TrimBounds::NONE, own_writes);
        let view = View { issued_before: times.end, sent_at, ..quiet };
        let extent = Extent { depot: 0, indexes: first_index..1 << 20 };
        scenario.check_page(&mut Scan::for_extent(extent, true), &Entries::default(), true, &view)
    };
    assert_eq!(check_empty_page(&own_writes, 1.0), Ok(()));

    let &(entry, position) = writes.iter().max_by_key(|(entry, _)| entry.index).unwrap();
    own_writes.acknowledge_write(entry, position, 2.0);
    own_writes.forget_writes(1.0);
    assert_eq!(check_empty_page(&own_writes, 1.0), Ok(()));
    assert_eq!(
        check_empty_page(&own_writes, 2.0),
        Err(Violation { problem: Problem::Stale, entry })
    );

    // Each of these is in another lane of the vectors that cover the gap.
    writes.sort_by_key(|(entry, _)| entry.index);
    for &(entry, position) in &writes[1000..1010] {
        own_writes.acknowledge_write(entry, position, 1.5);
        let expected = Err(Violation { problem: Problem::Stale, entry });
        assert_eq!(check_empty_page(&own_writes, 1.5), expected);
        own_writes.acknowledge_write(entry, position, 3.0);
    }
}
