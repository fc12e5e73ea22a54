//! Filling the cache ahead of need.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};

use super::Routes;
use super::window::Window;
use crate::format::node::{Child, ROOT};
use crate::key::Probe;
use crate::request::Bytes;

/// Bound on the reads in flight, so that they delay requests by little.
const PRELOAD_CONCURRENCY: usize = 96;
/// While this worker has requests, each read waits for `YIELD_TIME` if the frames of its link queue for longer than this.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(5);
const YIELD_TIME: Duration = Duration::from_millis(500);

/// Reads the parents of leaves that are not cached, until the cache is full.
///
/// Neighboring parents share a memory server. Workers that start together therefore begin at
/// different keys, or all of them would queue at one server after another.
pub(crate) async fn preload_cache(routes: Rc<Routes>) {
    let start = choose_start_key(&routes).await;
    preload_range(&routes, start.clone(), None).await;
    preload_range(&routes, Bytes::new(), Some(&start)).await;
    routes.worker.is_preloaded.set(true);
}

/// Returns the low fence of a random node at level 2.
async fn choose_start_key(routes: &Rc<Routes>) -> Bytes {
    let (mut key, mut pointer, mut parent_level) = (Bytes::new(), ROOT, u8::MAX);
    while let Some(node) = routes.read_node(pointer).await
        && (3..parent_level).contains(&node.level)
        && !node.entries.is_empty()
    {
        let index = routes.fabric.choose_index(node.entries.len());
        key = Bytes::from_slice(node.entries.get_key(index));
        (pointer, parent_level) = (node.get_child(index).pointer, node.level);
    }
    key
}

async fn preload_range(routes: &Rc<Routes>, start: Bytes, end: Option<&Bytes>) {
    let is_useful = || !routes.is_closing.get() && routes.worker.cache.borrow().has_room();
    let list_parents = async |cursor: Option<Bytes>| {
        let cursor = cursor.filter(|key| is_useful() && end.is_none_or(|end| key < end))?;
        let route = routes.descend(2, Probe::at(&cursor), true, &mut 0).await?;
        // A node that is being changed is skipped, since the cache is only a hint.
        let node = routes.read_node(route.child.pointer).await.unwrap_or_default();
        let is_missing = |&index: &usize| {
            routes
                .worker
                .cache
                .borrow()
                .find_route(0, Probe::at(node.entries.get_key(index)))
                .is_none()
        };
        let indexes = (0..node.entries.len()).filter(is_missing);
        let parents: Vec<_> = indexes.map(|index| node.get_child(index)).collect();
        Some((stream::iter(parents), Some(route.high).filter(|high| !high.is_empty())))
    };
    let read_parent = async |parent: Child| {
        let link =
            routes.session.get_member_link(routes.session.get_read_member(parent.pointer.node));
        if routes.worker.pending.get_request_count() > 0
            && link.get_queueing_delay() > MAX_QUEUEING_DELAY
        {
            routes.fabric.count_event("preload_yielded");
            routes.fabric.sleep(YIELD_TIME).await;
        }
        drop(routes.read_inner(Window::for_node(parent)).await);
    };
    stream::unfold(Some(start), list_parents)
        .flatten()
        .for_each_concurrent(PRELOAD_CONCURRENCY, read_parent)
        .await;
}
