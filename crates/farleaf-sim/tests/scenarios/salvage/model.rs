//! The values that each key may have after writes of which some have an unknown outcome.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use farleaf_sim::requests::{create_delete, create_put};
use farleaf_sim::{Cluster, HostId};
use farleaf_tree::{Bytes, KeyRange, Request};

/// `None` is an absent key.
pub(super) type Value = Option<Vec<u8>>;

#[derive(Default)]
pub(super) struct Model {
    /// By key: its last acknowledged value, and the later ones with an unknown outcome.
    pub(super) values: BTreeMap<Bytes, Vec<Value>>,
    /// By tag: the keys of a request and their new value.
    pending: BTreeMap<u64, (Vec<Bytes>, Value)>,
}

impl Model {
    pub(super) fn submit_write(
        &mut self,
        cluster: &mut Cluster,
        worker: HostId,
        key: Bytes,
        value: Value,
    ) {
        let request = value.as_ref().map_or(create_delete(&key), |value| create_put(&key, value));
        self.add_request(cluster.submit(worker, request), vec![key], value);
    }

    pub(super) fn submit_range_delete(
        &mut self,
        cluster: &mut Cluster,
        worker: HostId,
        range: KeyRange,
    ) {
        let keys = self.values.range((range.start.clone(), range.end.clone()));
        let keys = keys.map(|(key, _)| key.clone()).collect();
        self.add_request(cluster.submit(worker, Request::DeleteRange(range)), keys, None);
    }

    fn add_request(&mut self, tag: u64, keys: Vec<Bytes>, value: Value) {
        for key in &keys {
            self.values.entry(key.clone()).or_insert(vec![None]).push(value.clone());
        }
        self.pending.insert(tag, (keys, value));
    }

    /// Returns whether a request without a result has a key in `range`.
    pub(super) fn has_pending_write(&self, range: &KeyRange) -> bool {
        let bounds = (range.start.clone(), range.end.clone());
        self.pending.values().flat_map(|(keys, _)| keys).any(|key| bounds.contains(key))
    }

    /// Records the acknowledged writes. The outcome of one that has failed, or whose worker was killed, stays unknown.
    pub(super) fn collect_results(&mut self, cluster: &mut Cluster) {
        for completion in cluster.take_completions().filter(|it| it.result.is_ok()) {
            let Some((keys, value)) = self.pending.remove(&completion.tag) else { continue };
            self.values.extend(keys.into_iter().map(|key| (key, vec![value.clone()])));
        }
        self.pending.retain(|&tag, _| cluster.is_pending(tag));
    }

    /// Leaves the outcome of the writes that are still pending unknown.
    pub(super) fn forget_pending_writes(&mut self) {
        self.pending.clear();
    }
}
