//! A write that has returned never takes effect after a write to its key that began later.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::{ALL_KEYS, create_delete, create_put};
use farleaf_sim::{Cluster, ClusterOptions, Cut, Direction, HostId, ServerId};
use farleaf_tree::{Bytes, Condition, Entries, KeyRange, Request, Write};

use crate::support::{create_options, execute_all, get_value};

const STEP: Duration = Duration::from_millis(2);
const DELAYED_KEY: &[u8] = b"\xfe";

/// Three workers that write to one leaf. Each write of `sender` that fails is followed at once by a
/// write to the same key from `rewriter`.
struct Race {
    cluster: Cluster,
    holder: HostId,
    sender: HostId,
    rewriter: HostId,
    step_count: u64,
    /// The keys of the pending writes of `sender` and of `rewriter`, by tag.
    first_writes: BTreeMap<u64, Bytes>,
    rewrites: BTreeMap<u64, Bytes>,
    /// The keys whose second write was acknowledged.
    rewritten_keys: Vec<Bytes>,
}

impl Race {
    /// Returns once `holder` commits the writes of the other two workers.
    fn start(seed: u64, configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let mut options = create_options(None, 32);
        options.server_count = 4;
        options.network.jitter_percent = 20;
        configure(&mut options);
        let mut cluster = Cluster::new(seed, options);
        let [holder, sender, rewriter] = cluster.connect_workers(3)[..] else { unreachable!() };
        let (first_writes, rewrites, rewritten_keys) = Default::default();
        let mut race = Self {
            cluster,
            holder,
            sender,
            rewriter,
            step_count: 0,
            first_writes,
            rewrites,
            rewritten_keys,
        };
        race.run_for(race.cluster.network.options.round_trip * 100);
        race.holder = race.cluster.find_busiest_holder();
        let mut others = [holder, sender, rewriter].into_iter().filter(|&it| it != race.holder);
        (race.sender, race.rewriter) = (others.next().unwrap(), others.next().unwrap());
        race
    }

    /// Submits a write of `sender` to a new key, which is greater than all earlier ones.
    fn submit_first_write(&mut self, value: &[u8]) {
        self.step_count += 1;
        let key = Bytes::from_slice(&self.step_count.to_be_bytes());
        self.first_writes.insert(self.cluster.submit(self.sender, create_put(&key, value)), key);
    }

    /// Runs for `duration`, while all workers keep the last leaf contended.
    fn run_for(&mut self, duration: Duration) {
        let end = self.cluster.network.get_time() + duration;
        while self.cluster.network.get_time() < end {
            for (index, worker) in (0..).zip([self.holder, self.sender, self.rewriter]) {
                if self.cluster.get_pending_count(Some(worker)) < 4 {
                    self.cluster
                        .submit(worker, create_put(&[0xff, index], &self.step_count.to_le_bytes()));
                }
            }
            if self.cluster.get_pending_count(Some(self.sender)) < 8 {
                self.submit_first_write(b"old");
            }
            self.cluster.run_for(STEP);
            for completion in self.cluster.take_completions() {
                let (tag, is_ok) = (completion.tag, completion.result.is_ok());
                if let Some(key) = self.first_writes.remove(&tag).filter(|_| !is_ok) {
                    self.rewrites
                        .insert(self.cluster.submit(self.rewriter, create_put(&key, b"new")), key);
                }
                self.rewritten_keys.extend(self.rewrites.remove(&tag).filter(|_| is_ok));
            }
        }
    }

    /// Runs for `duration`, checks that each acknowledged second write is in effect, and returns
    /// their number.
    #[track_caller]
    fn finish(mut self, duration: Duration) -> usize {
        assert_eq!(self.count_overwritten(duration), 0, "failed writes overwrote later ones");
        self.cluster.finish();
        self.rewritten_keys.len()
    }

    /// Runs for `duration`, and returns how many acknowledged second writes are not in effect.
    fn count_overwritten(&mut self, duration: Duration) -> usize {
        self.run_for(duration);
        self.cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        let is_overwritten =
            |key: &&Bytes| get_value(&mut self.cluster, self.rewriter, key).unwrap()[..] != *b"new";
        self.rewritten_keys.iter().filter(is_overwritten).count()
    }
}

/// The writes time out, and the session of their sender goes on.
#[test]
fn an_echo_does_not_confirm_a_write_that_has_timed_out() {
    for seeded_bug in [None, Some(SeededBug("echo-without-withdrawal"))] {
        let mut race = Race::start(1, |options| {
            options.network.seeded_bug = seeded_bug;
            options.engine.timeout = Duration::from_millis(100);
        });
        let cut =
            Cut { host: Some(race.sender), server: None, direction: Some(Direction::Requests) };
        race.cluster.network.add_cut(cut);
        race.run_for(Duration::from_millis(300));
        race.cluster.network.heal_cut(cut);
        let overwritten_count = race.count_overwritten(Duration::from_millis(200));
        assert_eq!(overwritten_count > 0, seeded_bug.is_some());
    }
}

/// Each cancellation also withdraws the earlier requests of the sender, which must still succeed.
#[test]
fn cancelled_writes_overwrite_no_later_write_and_fail_no_other() {
    let mut rewritten_count = 0;
    for seed in 0..6 {
        let mut race =
            Race::start(seed, |it| it.network.round_trip = Duration::from_millis(1 + seed % 2));
        let mut random = fastrand::Rng::with_seed(seed);
        for _ in 0..300 {
            race.run_for(STEP);
            let victims = race.first_writes.iter().filter(|(_, key)| key[7] % 2 == 0);
            if let Some((&tag, _)) = random.choice(victims.collect::<Vec<_>>()) {
                race.cluster.cancel_request(race.sender, tag);
            }
        }
        assert!(race.rewritten_keys.iter().all(|key| key[7] % 2 == 0));
        let now = race.cluster.network.get_time().0;
        let oldest_tag = race.first_writes.keys().next().map_or(now, |&tag| tag);
        assert!(now - oldest_tag < 200_000_000, "a write has waited for {} ns", now - oldest_tag);
        rewritten_count += race.finish(Duration::from_millis(200));
    }
    assert!(rewritten_count > 300, "rewritten_count is {rewritten_count}");
}

/// Runs `request` at the holder after a write of `old` to the absent `DELAYED_KEY` has failed, while that
/// write is in the holder's mailbox. Returns the final value of the key.
fn run_after_failed_write(seeded_bug: Option<SeededBug>, request: Request) -> Option<Bytes> {
    let Race { mut cluster, holder, sender, .. } = Race::start(1, |options| {
        options.network.seeded_bug = seeded_bug;
        options.engine.timeout = Duration::from_millis(100);
    });
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    cluster.network.set_host_paused(holder, true);
    let tag = cluster.submit(sender, create_put(DELAYED_KEY, b"old"));
    cluster.run_for(STEP);
    // The request is in the mailbox, and its withdrawal does not get there.
    let cut = Cut { host: Some(sender), server: None, direction: Some(Direction::Requests) };
    cluster.network.add_cut(cut);
    assert!(cluster.wait_for_completion(tag).result.is_err());
    cluster.network.set_host_paused(holder, false);
    cluster.execute(holder, request).unwrap();
    cluster.run_for(STEP * 10);
    get_value(&mut cluster, holder, DELAYED_KEY)
}

#[test]
fn a_delayed_write_does_not_overwrite_a_later_load_of_its_holder() {
    for seeded_bug in [None, Some(SeededBug("bulk-change-keeps-history"))] {
        let mut entries = Entries::default();
        entries.push(DELAYED_KEY, b"new");
        let value = run_after_failed_write(seeded_bug, Request::Load(entries));
        assert_eq!(value.unwrap()[..] != *b"new", seeded_bug.is_some());
    }
}

#[test]
fn a_delayed_write_does_not_follow_a_later_delete_of_its_absent_key() {
    assert_eq!(run_after_failed_write(None, create_delete(DELAYED_KEY)), None);
}

/// The retry steps in docs/guide/errors.md rely on this.
#[test]
fn a_swap_that_changes_nothing_stops_a_delayed_write_and_a_failed_condition_does_not() {
    for (condition, expected) in
        [(Condition::Absent, None), (Condition::Present, Some(&b"old"[..]))]
    {
        let key = Bytes::from_slice(DELAYED_KEY);
        let write = Write { key, value: None, condition, return_previous: true };
        assert_eq!(run_after_failed_write(None, Request::Write(write)).as_deref(), expected);
    }
}

/// The range delete finds no key, so it commits nothing.
#[test]
fn a_delayed_write_does_not_follow_a_later_delete_of_its_empty_range() {
    for seeded_bug in [None, Some(SeededBug("skip-range-without-barrier"))] {
        let Race { mut cluster, holder, sender, rewriter, .. } = Race::start(1, |options| {
            options.network.seeded_bug = seeded_bug;
            options.engine.timeout = Duration::from_millis(100);
            options.engine.max_node_entries = Some(32);
        });
        cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        let cut = Cut { host: Some(sender), server: None, direction: Some(Direction::Requests) };
        cluster.network.add_cut(cut);
        let tag = cluster.submit(sender, create_put(DELAYED_KEY, b"old"));
        // These writes keep the leaf with its holder.
        while cluster.is_pending(tag) {
            execute_all(&mut cluster, rewriter, [create_put(&[0xff, 0], b"")]);
        }
        assert!(cluster.wait_for_completion(tag).result.is_err());
        let bound = Bound::Included(Bytes::from_slice(DELAYED_KEY));
        let range = KeyRange { start: bound.clone(), end: bound };
        execute_all(&mut cluster, rewriter, [Request::DeleteRange(range)]);
        // The request arrives, and its withdrawal does not.
        cluster.network.set_host_paused(sender, true);
        cluster.network.heal_cut(cut);
        cluster.run_for(STEP * 10);
        assert_eq!(get_value(&mut cluster, holder, DELAYED_KEY).is_some(), seeded_bug.is_some());
    }
}

#[test]
fn a_write_that_times_out_in_an_overload_does_not_overwrite_a_later_write() {
    let mut rewritten_count = 0;
    for seed in 0..3 {
        let mut race = Race::start(seed, |options| {
            options.network.round_trip = Duration::from_millis(5);
            options.engine.timeout = Duration::from_millis(500);
        });
        // The mailbox carries only a part of these bytes within the timeout.
        (0..4000).for_each(|_| race.submit_first_write(&[7; 1000]));
        for _ in 0..8 {
            race.submit_first_write(b"old");
        }
        // Rewrites of the whole burst would overload `rewriter` too.
        race.first_writes.retain(|_, key| key[7] % 64 == 0);
        rewritten_count += race.finish(Duration::from_secs(8));
    }
    assert!(rewritten_count > 0);
}

/// The cut suspends the session of the sender. Its writes fail only if they time out, or if that session ends.
#[test]
fn a_write_whose_request_is_held_for_800_ms_does_not_overwrite_a_later_write() {
    let hold_requests = |seed, timeout: Option<Duration>, ends_session: bool| {
        let mut race = Race::start(seed, |options| {
            options.engine.timeout = timeout.unwrap_or(options.engine.timeout);
        });
        let cut =
            Cut { host: Some(race.sender), server: None, direction: Some(Direction::Requests) };
        race.cluster.network.add_cut(cut);
        race.run_for(Duration::from_millis(700));
        if ends_session {
            race.cluster.network.reset_connections(race.sender, ServerId(seed as usize % 4));
        }
        race.run_for(Duration::from_millis(100));
        race.cluster.network.heal_cut(cut);
        race.finish(Duration::from_secs(2))
    };
    // A write in flight gets a second timeout.
    let timeout = Some(Duration::from_millis(375));
    assert!((0..12).map(|seed| hold_requests(seed, None, true)).sum::<usize>() > 0);
    assert!((0..6).map(|seed| hold_requests(seed, timeout, false)).sum::<usize>() > 0);
    (0..12).for_each(|seed| _ = hold_requests(seed, None, false));
}

#[test]
fn a_write_whose_connection_is_reset_while_the_holder_is_delayed_does_not_overwrite_a_later_write()
{
    let mut rewritten_count = 0;
    for seed in 0..24 {
        let mut race = Race::start(seed, |_| {});
        let direction = Some([Direction::Requests, Direction::Replies][seed as usize % 2]);
        let cut = Cut { host: Some(race.holder), server: None, direction };
        race.cluster.network.add_cut(cut);
        race.run_for(Duration::from_millis(10));
        let server = race.cluster.get_servers()[seed as usize / 2 % 4];
        race.cluster.network.reset_connections(race.sender, server);
        race.run_for(Duration::from_millis(290));
        race.cluster.network.heal_cut(cut);
        rewritten_count += race.finish(Duration::from_secs(2));
    }
    assert!(rewritten_count > 0);
}

/// Submits overlapping writes to `holder`, after which it keeps the last leaf locked.
fn lock_last_leaf(cluster: &mut Cluster, holder: HostId) {
    execute_all(cluster, holder, (0..3).map(|index| create_put(&[0xff, index], b"")));
}

/// Delays a write of `old` to `DELAYED_KEY` until it has failed and `run_later_writes` has run. That gets
/// the holder and another worker. Returns the value of the key after the holder has received the write.
fn deliver_after(run_later_writes: impl FnOnce(&mut Cluster, HostId, HostId)) -> Option<Bytes> {
    let Race { mut cluster, holder, sender, rewriter, .. } = Race::start(1, |options| {
        options.engine.timeout = Duration::from_millis(100);
        options.engine.max_node_entries = Some(32);
    });
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    // The request then echoes the latest tick.
    execute_all(&mut cluster, sender, [create_put(&[0xff, 9], b"")]);
    let cut = Cut { host: Some(sender), server: None, direction: Some(Direction::Requests) };
    cluster.network.add_cut(cut);
    let tag = cluster.submit(sender, create_put(DELAYED_KEY, b"old"));
    while cluster.is_pending(tag) {
        lock_last_leaf(&mut cluster, holder);
    }
    assert!(cluster.wait_for_completion(tag).result.is_err());
    // The request arrives, and its withdrawal does not.
    cluster.network.set_host_paused(sender, true);
    run_later_writes(&mut cluster, holder, rewriter);
    let served_count = cluster.get_statistics(holder).delegated_served;
    cluster.network.heal_cut(cut);
    (0..20).for_each(|_| lock_last_leaf(&mut cluster, holder));
    assert_eq!(cluster.get_statistics(holder).delegated_served, served_count + 1);
    get_value(&mut cluster, holder, DELAYED_KEY)
}

#[test]
fn a_delayed_write_does_not_overwrite_one_that_arrived_in_the_tick_of_its_echo() {
    let value = deliver_after(|cluster, _, rewriter| {
        execute_all(cluster, rewriter, [create_put(DELAYED_KEY, b"new")]);
    });
    assert_eq!(value.as_deref(), Some(&b"new"[..]));
}

#[test]
fn a_delayed_write_does_not_overwrite_one_that_another_holder_has_committed() {
    let value = deliver_after(|cluster, holder, rewriter| {
        let lease = cluster.get_lease(holder).unwrap();
        cluster
            .wait_until(|it| it.network.list_lock_words().iter().all(|word| word.holder != lease));
        execute_all(cluster, rewriter, [create_put(DELAYED_KEY, b"new")]);
        lock_last_leaf(cluster, holder);
    });
    assert_eq!(value.as_deref(), Some(&b"new"[..]));
}

#[test]
fn a_delayed_write_does_not_follow_a_later_delete_whose_leaf_has_split() {
    let value = deliver_after(|cluster, holder, _| {
        execute_all(cluster, holder, [create_delete(DELAYED_KEY)]);
        execute_all(cluster, holder, (10..60).map(|index| create_put(&[0xff, index], b"")));
    });
    assert_eq!(value, None);
}

/// The later write follows a hint to the former holder of a leaf that has been merged. That returns it to
/// its own worker, which has locked the merged leaf in the meantime.
#[test]
fn a_delayed_write_does_not_overwrite_one_that_a_former_holder_has_declined() {
    const KEY: &[u8] = &[0];
    let mut cluster = Cluster::new(1, create_options(Some(8), 8));
    let [former, holder, sender] = cluster.connect_workers(3)[..] else { unreachable!() };
    let delegate_writes = |cluster: &mut Cluster, from: HostId, to: HostId| {
        let served_count = cluster.get_statistics(to).delegated_served;
        (0..3).for_each(|_| _ = execute_all(cluster, from, [create_put(&[0, 0], b"")]));
        assert!(cluster.get_statistics(to).delegated_served >= served_count + 3);
    };
    execute_all(&mut cluster, former, (0..9).map(|index| create_put(&[0, index], b"")));
    execute_all(&mut cluster, former, (0..3).map(|index| create_put(&[0, index], b"")));
    delegate_writes(&mut cluster, holder, former);
    execute_all(&mut cluster, holder, [Request::DeleteRange(ALL_KEYS)]);
    cluster.wait_until(|cluster| cluster.get_statistics(holder).merges > 0);
    (0..5).for_each(|_| lock_last_leaf(&mut cluster, holder));
    delegate_writes(&mut cluster, sender, holder);

    let cut = Cut { host: Some(sender), server: None, direction: Some(Direction::Requests) };
    cluster.network.add_cut(cut);
    let tag = cluster.submit(sender, create_put(KEY, b"old"));
    cluster.run_for(STEP);
    cluster.cancel_request(sender, tag);
    assert!(cluster.wait_for_completion(tag).result.is_err());
    // The request arrives, and its withdrawal does not.
    cluster.network.set_host_paused(sender, true);
    let count_served = |cluster: &Cluster| {
        [former, holder].map(|worker| cluster.get_statistics(worker).delegated_served)
    };
    let served_counts = count_served(&cluster);
    let tag = cluster.submit(holder, create_put(KEY, b"new"));
    while cluster.is_pending(tag) {
        lock_last_leaf(&mut cluster, holder);
    }
    cluster.network.heal_cut(cut);
    (0..20).for_each(|_| lock_last_leaf(&mut cluster, holder));

    assert_eq!(count_served(&cluster), served_counts.map(|count| count + 1));
    assert_eq!(get_value(&mut cluster, holder, KEY).as_deref(), Some(&b"new"[..]));
}

/// A pending write is still confirmed to its holder, and the bound for a closed RESP connection is its deadline.
#[test]
fn a_delegated_write_ends_at_its_deadline() {
    const TIMEOUT: Duration = Duration::from_millis(300);
    let mut race = Race::start(1, |options| {
        (options.engine.timeout, options.engine.outcome_timeout) = (TIMEOUT, Some(TIMEOUT / 5));
    });
    let Race { cluster, holder, sender, .. } = &mut race;
    cluster.network.set_host_paused(*holder, true);
    let mut writes = Vec::new();
    for _ in 0..10 {
        let deadline = cluster.network.get_time() + TIMEOUT + TIMEOUT / 5;
        writes.push((cluster.submit(*sender, create_put(DELAYED_KEY, b"")), deadline));
        cluster.run_for(STEP);
    }
    for (tag, deadline) in writes {
        cluster.run_for(deadline + STEP - cluster.network.get_time());
        assert!(!cluster.is_pending(tag), "a delegated write stays pending after its deadline");
    }
}

/// The later write does not wait for the result of the first, which a closed connection never gets.
#[test]
fn a_delegated_write_does_not_overwrite_one_that_begins_at_its_deadline() {
    const TIMEOUT: Duration = Duration::from_millis(250);
    // The offsets cover one interval of the periodic check for timeouts.
    for offset_ms in 0..8 {
        let outcome_timeout = TIMEOUT / 5 + Duration::from_millis(offset_ms);
        let Race { mut cluster, holder, sender, .. } = Race::start(1, |options| {
            options.engine.timeout = TIMEOUT;
            options.engine.outcome_timeout = Some(outcome_timeout);
            options.network.round_trip = Duration::from_micros(100);
        });
        cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
        cluster.network.set_host_paused(holder, true);
        // The withdrawal of this write ends the backoff of the polls of `sender`.
        cluster.submit(sender, create_put(&[0xff, 9], b""));
        cluster.run_for(STEP * 5);
        cluster.submit(sender, create_delete(DELAYED_KEY));
        cluster.run_for(TIMEOUT + outcome_timeout);
        let served_count = cluster.get_statistics(holder).delegated_served;
        cluster.network.set_host_paused(holder, false);
        execute_all(&mut cluster, holder, [create_put(DELAYED_KEY, b"new")]);
        cluster.run_for(STEP * 10);
        assert_eq!(cluster.get_statistics(holder).delegated_served, served_count + 2);
        let value = get_value(&mut cluster, holder, DELAYED_KEY);
        assert_eq!(value.as_deref(), Some(&b"new"[..]), "offset_ms is {offset_ms}");
    }
}
