//! Lookups that wait for their blocks outside the table of pending requests, and end in any other way than by a reply.

use std::time::Duration;

use farleaf_sim::requests::create_get;
use farleaf_sim::{Cluster, Cut, Direction, HostId};
use farleaf_tree::{Cause, Error, Response};

use crate::support::{create_key, create_options, create_value, execute_all, load_entries};

const TIMEOUT: Duration = Duration::from_millis(400);
const REPLY_CUT: Cut = Cut { host: None, server: None, direction: Some(Direction::Replies) };

fn list_indexes() -> impl Iterator<Item = u64> {
    (100..19_000).step_by(300)
}

/// Returns a worker whose cache has the leaves of [`list_indexes`], and whose replies are held back.
fn create_cluster() -> (Cluster, HostId) {
    let mut options = create_options(None, 8);
    options.engine.timeout = TIMEOUT;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    load_entries(&mut cluster, worker, 0..20_000);
    execute_all(&mut cluster, worker, list_indexes().map(|it| create_get(&create_key(it))));
    cluster.network.add_cut(REPLY_CUT);
    (cluster, worker)
}

/// Posts a lookup for each of [`list_indexes`], and returns their tags.
fn post_lookups(cluster: &mut Cluster, worker: HostId) -> Vec<u64> {
    let tags = list_indexes().map(|it| cluster.submit(worker, create_get(&create_key(it))));
    let tags = tags.collect();
    cluster.run_for(Duration::from_millis(1));
    tags
}

/// Asserts that each lookup has its own value, unless `get_cause` returns a cause for its tag.
fn check_results(cluster: &mut Cluster, tags: &[u64], get_cause: impl Fn(u64) -> Option<Cause>) {
    for (&tag, index) in tags.iter().zip(list_indexes()) {
        let value = Response::Value(Some(create_value(index)[..].into()));
        let expected = get_cause(tag).map_or(Ok(value), |cause| Err(Error::NotApplied(cause)));
        assert_eq!(cluster.wait_for_completion(tag).result, expected, "index {index}");
    }
}

#[test]
fn cancelled_lookups_leave_the_others_of_their_batch_their_own_values() {
    let (mut cluster, worker) = create_cluster();
    let tags = post_lookups(&mut cluster, worker);
    let cancelled: Vec<_> = tags.iter().copied().step_by(3).collect();
    cancelled.iter().for_each(|&tag| cluster.cancel_request(worker, tag));
    cluster.network.heal_cut(REPLY_CUT);
    check_results(&mut cluster, &tags, |tag| cancelled.contains(&tag).then_some(Cause::Cancelled));
    cluster.finish();
}

#[test]
fn each_posted_lookup_times_out_at_its_own_deadline() {
    let (mut cluster, worker) = create_cluster();
    let early_tags = post_lookups(&mut cluster, worker);
    cluster.run_for(TIMEOUT / 2);
    let late_tags = post_lookups(&mut cluster, worker);
    cluster.run_for(TIMEOUT * 5 / 8);
    assert_eq!(cluster.get_pending_count(Some(worker)), late_tags.len());
    cluster.network.heal_cut(REPLY_CUT);
    check_results(&mut cluster, &early_tags, |_| Some(Cause::Timeout));
    check_results(&mut cluster, &late_tags, |_| None);
    cluster.finish();
}

#[test]
fn posted_lookups_run_again_in_the_next_session() {
    let (mut cluster, worker) = create_cluster();
    let tags = post_lookups(&mut cluster, worker);
    for server in cluster.get_servers() {
        cluster.network.reset_connections(worker, server);
    }
    cluster.network.heal_cut(REPLY_CUT);
    check_results(&mut cluster, &tags, |_| None);
    assert_eq!(cluster.get_statistics(worker).sessions_lost, 1);
    cluster.finish();
}
