//! Counts and listings of keys: their answers while the tree changes, and their costs.

use std::collections::BTreeSet;
use std::time::Duration;

use farleaf_sim::requests::{ALL_KEYS, create_delete, create_put};
use farleaf_sim::{Cluster, HostId, RequiredEvent};
use farleaf_tree::{Bytes, Entries, KeyRange, Request, Response};
use fastrand::Rng;

use crate::support::{create_key, create_options, create_range, execute_all, load_entries};

/// Returns the count, and whether it is exact.
pub fn count_entries(
    cluster: &mut Cluster,
    worker: HostId,
    range: KeyRange,
    exact_limit: u64,
) -> (u64, bool) {
    match cluster.execute(worker, Request::Count { range, exact_limit }) {
        Ok(Response::Count { count, is_exact }) => (count, is_exact),
        result => panic!("{result:?} answers a count"),
    }
}

pub fn list_keys(
    cluster: &mut Cluster,
    worker: HostId,
    range: KeyRange,
    cursor: u64,
) -> (Vec<Bytes>, u64) {
    match cluster.execute(worker, Request::ListKeys { range, cursor, min_count: 10 }) {
        Ok(Response::Keys { keys, cursor }) => {
            (keys.iter().map(|it| it.0.into()).collect(), cursor)
        }
        result => panic!("{result:?} answers a listing"),
    }
}

/// Returns the result of `action`, and the verbs that `worker` has needed for it.
fn count_verbs<T>(
    cluster: &mut Cluster,
    worker: HostId,
    action: impl FnOnce(&mut Cluster) -> T,
) -> (T, u64) {
    let initial_count = cluster.network.get_executed_verb_count(worker);
    (action(cluster), cluster.network.get_executed_verb_count(worker) - initial_count)
}

#[test]
fn a_count_has_every_stable_key_once_while_leaves_split_and_merge() {
    let (mut cluster, mut random) =
        (Cluster::new(1, create_options(Some(8), 32)), Rng::with_seed(1));
    let [reader, writer] = [(); 2].map(|()| cluster.connect_worker());
    load_entries(&mut cluster, writer, 0..5000);
    for _ in 0..12 {
        let (start, end) = (random.u64(..2000), random.u64(2000..5000));
        let index = random.u64(start..end);
        let keys = Vec::from_iter((0..40).map(|it| [&create_key(index)[..], &[it]].concat()));
        for is_delete in [false, true] {
            let create_write =
                |key: &Vec<u8>| if is_delete { create_delete(key) } else { create_put(key, b"") };
            let tags =
                Vec::from_iter(keys.iter().map(|key| cluster.submit(writer, create_write(key))));
            let (count, _) =
                count_entries(&mut cluster, reader, create_range(start..end), u64::MAX);
            assert!((end - start..=end - start + 40).contains(&count), "{count} in {start}..{end}");
            tags.into_iter().for_each(|tag| _ = cluster.wait_for_completion(tag).result.unwrap());
            let expected = end - start + if is_delete { 0 } else { 40 };
            let exact_limit = [10_000, u64::MAX][usize::from(is_delete)];
            let result = count_entries(&mut cluster, reader, create_range(start..end), exact_limit);
            assert_eq!(result, (expected, true));
        }
    }
    cluster.finish();
}

#[test]
fn an_estimate_of_uneven_leaves_is_close_and_its_cost_is_bounded() {
    let mut cluster = Cluster::new(1, create_options(None, 64));
    let worker = cluster.connect_worker();
    (0..8).for_each(|part| load_entries(&mut cluster, worker, part * 25_000..(part + 1) * 25_000));
    // These leaves have a fifth as many entries.
    let mut entries = Entries::default();
    (200_000..220_000).for_each(|index| entries.push(&create_key(index), &[0; 140]));
    cluster.execute(worker, Request::Load(entries)).unwrap();
    assert_eq!(count_entries(&mut cluster, worker, create_range(7..3007), 0), (3000, true));
    for start in [0, 50_000, 190_000] {
        let range = create_range(start..220_000);
        let ((estimate, is_exact), verb_count) =
            count_verbs(&mut cluster, worker, |it| count_entries(it, worker, range, 0));
        let expected = 220_000 - start;
        assert!(
            !is_exact && estimate.abs_diff(expected) < expected / 20,
            "{estimate} for {expected}"
        );
        assert!(verb_count < 400, "verb_count is {verb_count}");
    }
}

#[test]
fn a_count_of_mixed_sizes_is_exact_up_to_its_limit_and_close_beyond() {
    let mut cluster = Cluster::new(1, create_options(None, 128));
    let worker = cluster.connect_worker();
    // Each group has a few leaves of many small entries, and many leaves of a few large ones.
    for start in (0..100_000).step_by(1000) {
        let mut entries = Entries::default();
        let get_value = |index| &[0; 900][..if index % 1000 < 900 { 0 } else { 900 }];
        (start..start + 1000).for_each(|index| entries.push(&create_key(index), get_value(index)));
        cluster.execute(worker, Request::Load(entries)).unwrap();
    }
    let mut count_all = |exact_limit| count_entries(&mut cluster, worker, ALL_KEYS, exact_limit);
    (0..5).for_each(|_| assert_eq!(count_all(100_000), (100_000, true)));
    let estimates = Vec::from_iter([0, 30_000].repeat(10).into_iter().map(|it| count_all(it).0));
    let close_count = estimates.iter().filter(|it| it.abs_diff(100_000) <= 5000).count();
    assert!(close_count >= 17, "{estimates:?}");
}

#[test]
fn a_count_and_a_listing_read_no_large_value() {
    let mut cluster = Cluster::new(1, create_options(None, 64));
    let worker = cluster.connect_worker();
    execute_all(&mut cluster, worker, (0..100).map(|it| create_put(&create_key(it), &[0; 60_000])));
    cluster.run_for(Duration::from_secs(1));
    let ((), verb_count) = count_verbs(&mut cluster, worker, |cluster| {
        assert_eq!(count_entries(cluster, worker, ALL_KEYS, u64::MAX), (100, true));
        assert!(list_keys(cluster, worker, ALL_KEYS, 0).0.starts_with(&[0, 1].map(create_key)));
    });
    assert!(verb_count < 100, "verb_count is {verb_count}");
}

#[test]
fn a_count_that_advances_outlasts_its_timeout() {
    let mut options = create_options(Some(4), 32);
    options.engine.timeout = Duration::from_millis(500);
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    (0..10).for_each(|part| load_entries(&mut cluster, worker, part * 400..(part + 1) * 400));
    cluster.network.set_host_delay(worker, Duration::from_millis(5));
    let started_at = cluster.network.get_time();
    assert_eq!(count_entries(&mut cluster, worker, ALL_KEYS, u64::MAX), (4000, true));
    assert!(cluster.network.get_time() - started_at > Duration::from_secs(1));
}

#[test]
fn any_worker_continues_a_listing_while_leaves_split() {
    let (mut cluster, mut random) =
        (Cluster::new(1, create_options(Some(8), 8)), Rng::with_seed(1));
    let workers = cluster.connect_workers(3);
    load_entries(&mut cluster, workers[0], 0..1000);
    let (mut listed, mut cursor) = (Vec::new(), 0);
    for &worker in workers.iter().cycle() {
        let (keys, next_cursor) = list_keys(&mut cluster, worker, create_range(100..900), cursor);
        assert!(keys.len() < 100, "a page has {} keys", keys.len());
        (listed, cursor) = ([listed, keys].concat(), next_cursor);
        if cursor == 0 {
            break;
        }
        // New keys surround the cursor.
        let index = 100 + listed.iter().filter(|key| key.len() == 18).count() as u64;
        let create_new_key =
            |it| [&create_key(random.u64(index - 3..index + 3))[..], &[it]].concat();
        execute_all(
            &mut cluster,
            worker,
            (0..6).map(create_new_key).map(|key| create_put(&key, b"")),
        );
    }
    assert!(listed.is_sorted_by(|left, right| left < right));
    assert!(listed.into_iter().filter(|key| key.len() == 18).eq((100..900).map(create_key)));
    cluster.finish();
}

#[test]
fn a_listing_misses_no_key_after_the_leaf_of_its_cursor_is_reused() {
    let mut event = RequiredEvent::new("listing_restarted");
    let mut cluster = Cluster::new(1, create_options(Some(8), 3));
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..300);
    let (_, cursor) = list_keys(&mut cluster, worker, create_range(50..300), 0);
    cluster.execute(worker, Request::DeleteRange(create_range(0..200))).unwrap();
    cluster.run_for(Duration::from_secs(5));
    cluster.fill_pool(worker);
    // The other cursors name no node, or are outside the pool.
    for mut cursor in [cursor, 1, 12_345 << 32 | 7, u64::MAX] {
        let mut listed = BTreeSet::new();
        while cursor != 0 {
            let keys;
            (keys, cursor) = list_keys(&mut cluster, worker, create_range(50..300), cursor);
            listed.extend(keys);
        }
        assert!(listed.into_iter().eq((200..300).map(create_key)));
        event.observe_network(&cluster.network);
    }
    cluster.finish();
}

/// Returns a cluster whose two workers track their listings together.
fn create_tracking_cluster(seed: u64, capacity_mib: u64) -> (Cluster, Vec<HostId>) {
    let mut options = create_options(Some(8), capacity_mib);
    options.engine.listing_table = Some(Default::default());
    let mut cluster = Cluster::new(seed, options);
    let workers = cluster.connect_workers(2);
    (cluster, workers)
}

/// Returns the keys of all pages from `cursor` on.
fn list_remaining_keys(cluster: &mut Cluster, worker: HostId, mut cursor: u64) -> Vec<Bytes> {
    let mut listed = Vec::new();
    while cursor != 0 {
        let keys;
        (keys, cursor) = list_keys(cluster, worker, ALL_KEYS, cursor);
        listed.extend(keys);
    }
    listed
}

#[test]
fn a_tracked_listing_repeats_no_key_after_the_leaf_of_its_cursor_is_reused() {
    let (mut cluster, workers) = create_tracking_cluster(1, 3);
    load_entries(&mut cluster, workers[0], 0..300);
    let (mut listed, mut cursor) = (Vec::new(), 0);
    while listed.len() < 100 {
        let keys;
        (keys, cursor) = list_keys(&mut cluster, workers[0], create_range(0..300), cursor);
        listed.extend(keys);
    }
    cluster.execute(workers[0], Request::DeleteRange(create_range(50..200))).unwrap();
    cluster.run_for(Duration::from_secs(5));
    cluster.fill_pool(workers[0]);
    let (keys, _) = list_keys(&mut cluster, workers[1], create_range(0..300), cursor);
    assert_eq!(keys.first(), Some(&create_key(200)));
    cluster.finish();
}

/// Two queues, each with constant keys before and after it.
struct Queues {
    /// The number of the oldest key of each queue, and of the next one.
    numbers: std::ops::Range<u64>,
}

impl Queues {
    const LENGTH: u64 = 100;
    /// Several times the keys of a page.
    const STEP: u64 = 60;

    fn create_queue_keys(numbers: std::ops::Range<u64>) -> impl Iterator<Item = Bytes> {
        let create_keys = |number| ["b:", "b:queue:"].map(|it| format!("{it}{number:06}"));
        numbers.flat_map(create_keys).map(|key| key.as_bytes().into())
    }

    fn list_constant_keys() -> BTreeSet<Bytes> {
        let create_keys = |number| ["a:", "b:name:", "c:"].map(|it| format!("{it}{number:03}"));
        (0..40).flat_map(create_keys).map(|key| key.as_bytes().into()).collect()
    }

    fn create(cluster: &mut Cluster, worker: HostId) -> Self {
        let keys = Self::create_queue_keys(0..Self::LENGTH).chain(Self::list_constant_keys());
        execute_all(cluster, worker, keys.map(|key| create_put(&key, b"")));
        Self { numbers: 0..Self::LENGTH }
    }

    /// Appends `STEP` keys to each queue, and deletes its `delete_count` oldest.
    fn advance_queues(&mut self, cluster: &mut Cluster, worker: HostId, delete_count: u64) {
        let std::ops::Range { start, end } = self.numbers;
        let puts = Self::create_queue_keys(end..end + Self::STEP).map(|key| create_put(&key, b""));
        let deletes = Self::create_queue_keys(start..start + delete_count);
        execute_all(cluster, worker, puts.chain(deletes.map(|key| create_delete(&key))));
        self.numbers = start + delete_count..end + Self::STEP;
    }
}

#[test]
fn a_tracked_listing_passes_queues_that_advance_faster_than_its_pages() {
    let mut event = RequiredEvent::new("listing_skipped_new_keys");
    for (seed, delete_count) in [(1, Queues::STEP), (2, Queues::STEP), (3, Queues::STEP - 10)] {
        let (mut cluster, workers) = create_tracking_cluster(seed, 32);
        let mut queues = Queues::create(&mut cluster, workers[0]);
        let (mut listed, mut cursor) = (Vec::new(), 0);
        let has_ended = workers.iter().cycle().take(100).any(|&worker| {
            let keys;
            (keys, cursor) = list_keys(&mut cluster, worker, ALL_KEYS, cursor);
            assert!(cursor < 1 << f64::MANTISSA_DIGITS, "cursor is {cursor}");
            listed.extend(keys);
            queues.advance_queues(&mut cluster, worker, delete_count);
            cursor == 0
        });
        assert!(has_ended, "seed {seed}: the listing is at {:?}", listed.last());
        assert!(listed.is_sorted_by(|left, right| left < right));
        assert!(BTreeSet::from_iter(listed).is_superset(&Queues::list_constant_keys()));
        event.observe_network(&cluster.network);
        cluster.finish();
    }
}

/// The first listing follows queues that only grow. The second begins later, and passes the same leaves.
#[test]
fn a_listing_skips_no_key_that_is_new_only_for_an_earlier_listing() {
    let (mut cluster, workers) = create_tracking_cluster(1, 32);
    let (worker, mut cursor) = (workers[0], 0);
    let mut queues = Queues::create(&mut cluster, worker);
    while cluster.network.get_event_count("listing_skipped_new_keys") == 0 {
        cursor = list_keys(&mut cluster, worker, ALL_KEYS, cursor).1;
        queues.advance_queues(&mut cluster, worker, 0);
    }
    let mut expected = Queues::list_constant_keys();
    expected.extend(Queues::create_queue_keys(queues.numbers.clone()));
    let (mut listed, later_cursor) = list_keys(&mut cluster, worker, ALL_KEYS, 0);
    listed.extend(list_remaining_keys(&mut cluster, worker, later_cursor));
    assert!(listed.iter().eq(&expected));
    let earlier_keys = BTreeSet::from_iter(list_remaining_keys(&mut cluster, worker, cursor));
    assert!(earlier_keys.len() < expected.clone().split_off(earlier_keys.first().unwrap()).len());
    // That cursor is now unknown, as it is in any other process.
    assert!(list_remaining_keys(&mut cluster, worker, cursor).iter().eq(&expected));
    cluster.finish();
}

#[test]
fn a_count_and_a_listing_outlive_a_memory_server() {
    for verb_count in [5, 200, 600] {
        let mut cluster = Cluster::new(1, create_options(Some(8), 8));
        let worker = cluster.connect_worker();
        load_entries(&mut cluster, worker, 0..3000);
        let requests = [
            Request::Count { range: ALL_KEYS, exact_limit: u64::MAX },
            Request::ListKeys { range: ALL_KEYS, cursor: 0, min_count: 4000 },
        ];
        let [count, listing] = requests.map(|request| cluster.submit(worker, request));
        cluster.run_verbs(worker, verb_count);
        assert!(cluster.is_pending(count) && cluster.is_pending(listing));
        cluster.network.crash_server(cluster.get_servers()[1]);
        let expected = Response::Count { count: 3000, is_exact: true };
        assert_eq!(cluster.wait_for_completion(count).result, Ok(expected));
        let result = cluster.wait_for_completion(listing).result;
        let Ok(Response::Keys { keys, .. }) = result else {
            panic!("{result:?} answers a listing")
        };
        assert!(
            keys.len() > 1 && (0..).zip(keys.iter()).all(|(index, it)| *it.0 == *create_key(index))
        );
    }
}

#[test]
fn a_short_count_does_not_wait_for_the_end_of_long_ones() {
    let mut cluster = Cluster::new(1, create_options(Some(64), 64));
    let worker = cluster.connect_worker();
    (0..6).for_each(|part| load_entries(&mut cluster, worker, part * 25_000..(part + 1) * 25_000));
    let request = Request::Count { range: ALL_KEYS, exact_limit: u64::MAX };
    let (_, long_verb_count) =
        count_verbs(&mut cluster, worker, |it| it.execute(worker, request.clone()));
    (0..4).for_each(|_| _ = cluster.submit(worker, request.clone()));
    cluster.run_verbs(worker, 200);
    let (result, verb_count) = count_verbs(&mut cluster, worker, |it| {
        count_entries(it, worker, create_range(0..1000), u64::MAX)
    });
    assert_eq!(result, (1000, true));
    assert!(
        verb_count < 2 * long_verb_count,
        "{verb_count} verbs, and a long count has {long_verb_count}"
    );
}

/// Submits more exact counts and estimates than have permits. Returns their tags.
fn submit_many_counts(cluster: &mut Cluster, worker: HostId) -> Vec<u64> {
    load_entries(cluster, worker, 0..5000);
    cluster.network.set_host_delay(worker, Duration::from_millis(50));
    let exact_limits = [[u64::MAX; 600].as_slice(), &[0; 100]].concat();
    let submit_count =
        |exact_limit| cluster.submit(worker, Request::Count { range: ALL_KEYS, exact_limit });
    exact_limits.into_iter().map(submit_count).collect()
}

#[test]
fn counts_that_wait_for_each_other_succeed_and_delay_no_short_count() {
    let (mut options, timeout) = (create_options(None, 16), Duration::from_secs(1));
    options.engine.timeout = timeout;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    let tags = submit_many_counts(&mut cluster, worker);
    cluster.run_for(timeout);
    let started_at = cluster.network.get_time();
    assert_eq!(count_entries(&mut cluster, worker, create_range(0..10), u64::MAX), (10, true));
    let duration = cluster.network.get_time() - started_at;
    assert!(duration < timeout / 4, "the short count has taken {duration:?}");
    assert!(cluster.is_pending(tags[599]), "the long counts have not waited for a timeout");
    for tag in tags {
        let result = cluster.wait_for_completion(tag).result;
        let is_correct = match result {
            Ok(Response::Count { count, is_exact: true }) => count == 5000,
            Ok(Response::Count { count, .. }) => count.abs_diff(5000) < 500,
            _ => false,
        };
        assert!(is_correct, "{result:?}");
    }
}

#[test]
fn counts_that_wait_for_each_other_time_out_if_none_advances() {
    let (mut options, timeout) = (create_options(None, 16), Duration::from_millis(400));
    options.engine.timeout = timeout;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    submit_many_counts(&mut cluster, worker);
    cluster.run_for(timeout);
    assert!(cluster.get_pending_count(Some(worker)) > 300);
    cluster.get_servers().into_iter().for_each(|it| cluster.network.set_server_paused(it, true));
    cluster.run_for(timeout * 3 / 2);
    assert_eq!(cluster.get_pending_count(Some(worker)), 0);
}
