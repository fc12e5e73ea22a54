//! Filling the cache ahead of need.

use std::rc::Rc;

use futures::{StreamExt, stream};

use super::window::{ALL_UNITS, Extent};
use crate::key::Probe;
use crate::request::Bytes;
use crate::tree::Tree;

/// Bound on the reads in flight, so that they delay requests by little.
const PRELOAD_CONCURRENCY: usize = 96;

impl Tree {
    /// Reads the parents of leaves that are not cached, in key order, until the cache is full.
    pub(crate) async fn preload_cache(self: Rc<Self>) {
        let is_useful = || !self.is_closing.get() && self.worker.cache.borrow().has_room();
        let list_parents = async |cursor: Option<Bytes>| {
            let cursor = cursor.filter(|_| is_useful())?;
            let route = self.descend(2, Probe::at(&cursor), true, &mut 0).await?;
            // A node that is being changed is skipped, since the cache is only a hint.
            let node = self.read_node(route.child.pointer).await.unwrap_or_default();
            let is_missing = |&index: &usize| {
                self.worker
                    .cache
                    .borrow()
                    .find_route(0, Probe::at(node.entries.get_key(index)))
                    .is_none()
            };
            let indexes = (0..node.entries.len()).filter(is_missing);
            let pointers: Vec<_> = indexes.map(|index| node.get_child(index).pointer).collect();
            Some((stream::iter(pointers), Some(route.high).filter(|high| !high.is_empty())))
        };
        let read_parent =
            async |pointer| drop(self.read_inner(Extent { pointer, units: ALL_UNITS }).await);
        stream::unfold(Some(Bytes::new()), list_parents)
            .flatten()
            .for_each_concurrent(PRELOAD_CONCURRENCY, read_parent)
            .await;
        self.worker.is_preloaded.set(true);
    }
}
