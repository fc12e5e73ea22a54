//! Reads of inner nodes. They yield hints only, so concurrent readers share them.

use std::cell::RefCell;
use std::rc::Rc;

use farleaf_fabric::ReplyData;
use farleaf_pool::layout::Pointer;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared, WeakShared};
use rustc_hash::FxHashMap;

use super::Routes;
use super::window::Window;
use crate::format::node::{Child, ROOT, Route};
use crate::format::view::View;
use crate::key::{OPEN_RANGE_POSITION, Probe, interpolate};
use crate::request::Bytes;

/// After this many failed descents, the unreadable node is rewritten under its lock.
const REPAIR_ATTEMPT: u32 = 4;

/// The mean number of slots that are read of a parent whose slot for a probe is only interpolated
/// (journal/bug-cost-test-depends-on-seed.md).
const GUESSED_SLOTS: f32 = 1.3;

type InnerRead = LocalBoxFuture<'static, ReplyData>;

/// The reads of inner nodes that are in flight.
#[derive(Default)]
pub(super) struct InnerReads(RefCell<FxHashMap<Window, WeakShared<InnerRead>>>);

/// The left links that a descent has followed at one level.
struct Chain {
    /// The node that the parent named.
    first: Pointer,
    next: Pointer,
    link_count: u32,
}

/// The chains of a descent, by level. Another look at a parent passes those of the higher levels again.
#[derive(Default)]
struct Chains(FxHashMap<u8, Chain>);

impl Chains {
    /// A descent looks at the parent again whenever its links above this number have doubled.
    const MIN_LINK_COUNT: u32 = 2;

    /// Returns whether the parent now names the node in `view`, and named another one at its level.
    fn has_moved(&self, view: &View<'_>) -> bool {
        let chain = view.header.and_then(|header| self.0.get(&header.level));
        chain.is_some_and(|chain| chain.first != view.pointer)
    }

    /// Returns the node to read after the one at `pointer`, or `None` for another look at the parent.
    fn follow_link(
        &mut self,
        (level, pointer): (u8, Pointer),
        is_via_link: bool,
        left: Pointer,
    ) -> Option<Pointer> {
        match self.0.get_mut(&level) {
            Some(Chain { next, link_count, .. }) if is_via_link => {
                (*next, *link_count) = (left, *link_count + 1);
                (*link_count <= Self::MIN_LINK_COUNT || !link_count.is_power_of_two())
                    .then_some(left)
            }
            // The parent is unchanged, so the chain is abandoned and has an end.
            Some(chain) if chain.first == pointer => {
                chain.link_count += 1;
                Some(chain.next)
            }
            _ => {
                self.0.insert(level, Chain { first: pointer, next: left, link_count: 1 });
                Some(left)
            }
        }
    }
}

impl Routes {
    /// Reads a window of an inner node, and caches its blocks.
    pub(crate) fn read_inner(self: &Rc<Self>, window: Window) -> Shared<InnerRead> {
        let mut in_flight = self.inner_reads.0.borrow_mut();
        if let Some(shared) = in_flight.get(&window).and_then(WeakShared::upgrade) {
            return shared;
        }
        let (routes, read) = (self.clone(), window.post_read(&self.session).read);
        let receive = async move {
            let data = read.wait().await;
            routes.inner_reads.0.borrow_mut().remove(&window);
            let view = window.create_view(routes.session.get_checksum_key(), &data);
            let parent = Child::new(view.pointer, view.geometry);
            routes.worker.cache.borrow_mut().insert_blocks(parent, view.iterate_inner_blocks());
            data
        };
        let shared = receive.boxed_local().shared();
        in_flight.extend(shared.downgrade().map(|weak| (window, weak)));
        shared
    }

    /// Returns the part of a parent of leaves that probably names the leaf at `probe`.
    fn guess_parent_window(&self, probe: Probe<'_>) -> Option<Window> {
        let cache = self.worker.cache.borrow();
        if let Some((parent, slot)) = cache.find_child(0, probe).and_then(|leaf| leaf.get_source())
        {
            return Some(Window::for_slots(parent, slot..slot + 2));
        }
        let route = cache.find_route(1, probe)?;
        let interpolate_key = || (route.child, interpolate(probe.key, &route.low, &route.high));
        let (child, position) = route.search_directory(probe).unwrap_or_else(interpolate_key);
        let geometry = child.geometry?;
        let start = position * geometry.get_slot_count() as f32 - (GUESSED_SLOTS - 1.0) / 2.0;
        let slots =
            geometry.clamp_slot(start)..geometry.clamp_slot(start + GUESSED_SLOTS - 1.0) + 1;
        let is_plausible = position >= OPEN_RANGE_POSITION && !probe.is_below && !child.is_marked;
        is_plausible.then(|| Window::for_slots(child, slots))
    }

    /// Returns what [`Routes::refresh_route`] probably reads first.
    pub(crate) fn guess_first_window(&self, probe: Probe<'_>) -> Window {
        self.guess_parent_window(probe).unwrap_or_else(|| {
            let cache = self.worker.cache.borrow();
            let route = (1..cache.get_top_level()).find_map(|level| cache.find_route(level, probe));
            Window::for_node(route.map_or(Child::new(ROOT, None), |route| route.child))
        })
    }

    /// Reads the parent of the leaf at `probe` again, starting with the blocks that probably name it.
    /// The route passes over marked children.
    pub(crate) async fn refresh_route(
        self: &Rc<Self>,
        probe: Probe<'_>,
        round_trips: &mut u32,
    ) -> Route {
        if let Some(window) = self.guess_parent_window(probe) {
            *round_trips += 1;
            let data = self.read_inner(window).await;
            if let Some((1, route)) = find_route_in_view(
                &window.create_view(self.session.get_checksum_key(), &data),
                probe,
                false,
            ) {
                return route;
            }
        }
        let route = Box::pin(self.descend(0, probe, true, round_trips)).await;
        route.expect("the root is not a leaf")
    }

    /// Returns the route to the leaf at `probe` from the cache, or else from its parent.
    pub(crate) async fn find_route(
        self: &Rc<Self>,
        probe: Probe<'_>,
        round_trips: &mut u32,
    ) -> Route {
        let cached = self.worker.cache.borrow().find_unmarked_route(0, probe);
        match cached {
            Some(route) => route,
            None => self.refresh_route(probe, round_trips).await,
        }
    }

    /// Returns a node at `level` from which left links lead to `probe`, by a fresh read of its
    /// parent. Returns `None` if the root is below `level`.
    pub(crate) async fn descend(
        self: &Rc<Self>,
        level: u8,
        probe: Probe<'_>,
        use_cache: bool,
        round_trips: &mut u32,
    ) -> Option<Route> {
        // The next lowest node above `level` that the cache names.
        let top_level = if use_cache { self.worker.cache.borrow().get_top_level() } else { 0 };
        let mut start_levels = level + 1..top_level;
        let mut take_cached_start = || {
            let cache = self.worker.cache.borrow();
            let route = start_levels.find_map(|level| cache.find_unmarked_route(level, probe));
            route.map_or(ROOT, |route| route.child.pointer)
        };
        let (mut pointer, mut is_from_cache) = (take_cached_start(), true);
        let (mut attempt, mut was_root_low, mut follows_link) = (0, false, false);
        let mut chains = Chains::default();
        loop {
            *round_trips += 1;
            let data = self.read_inner(Window::for_node(Child::new(pointer, None))).await;
            let kept = self.kept_images.borrow().get(&pointer).cloned();
            let (view, is_via_link) = (
                View::from_start(
                    self.session.get_checksum_key(),
                    pointer,
                    kept.as_deref().unwrap_or(&data),
                ),
                std::mem::take(&mut follows_link),
            );
            let is_linked = is_via_link || view.header.is_some_and(|header| !header.is_frozen);
            let route = match view.find_left(probe) {
                // The node moves left faster than links can be followed. Its first child leads to
                // `probe` too, and the holder of the leaves can answer in the end.
                Some((low, _)) if is_linked && !is_via_link && chains.has_moved(&view) => {
                    self.fabric.count_event("descent_left_moving_chain");
                    find_route_in_view(&view, Probe::at(&low), false)
                }
                _ => find_route_in_view(&view, probe, is_via_link),
            };
            pointer = match route {
                Some((node_level, _)) if node_level < level => {
                    // The first read may be a shared one from before the root grew.
                    if std::mem::replace(&mut was_root_low, true) {
                        return None;
                    }
                    ROOT
                }
                Some((node_level, _)) if node_level == level => {
                    return Some(Route::new(Child::new(ROOT, None), Bytes::new(), Bytes::new()));
                }
                Some((node_level, route)) if node_level == level + 1 => return Some(route),
                Some((_, route)) => {
                    is_from_cache = false;
                    route.child.pointer
                }
                None => match view.find_left(probe) {
                    // Left links would lead through every split since the parent was cached, and
                    // leave the parent stale for the next descent.
                    Some(_) if is_from_cache => take_cached_start(),
                    Some((_, left)) if is_linked => {
                        let next = view.header.and_then(|header| {
                            chains.follow_link((header.level, pointer), is_via_link, left.pointer)
                        });
                        follows_link = next.is_some();
                        next.unwrap_or(ROOT)
                    }
                    _ => {
                        self.fabric.count_event("descent_restarted");
                        (attempt, chains) = (attempt + 1, Chains::default());
                        if attempt % REPAIR_ATTEMPT == 0 {
                            self.request_repair(pointer);
                        }
                        if attempt > 1 {
                            self.session.back_off(attempt - 2).await;
                        }
                        ROOT
                    }
                },
            };
        }
    }
}

/// Returns the level of an inner node and its first unmarked child at or right of `probe`.
///
/// A frozen node counts only if a left link led to it. Otherwise it may have been merged away long
/// ago, and its blocks stay valid until the node is reused.
fn find_route_in_view(view: &View<'_>, probe: Probe<'_>, is_via_link: bool) -> Option<(u8, Route)> {
    let find_route = |probe: Probe<'_>| match view.find_block(probe) {
        Some((_, block)) if block.get_level() > 0 && (is_via_link || !block.is_frozen()) => Some((
            block.get_level(),
            block.iterate_children().find(|route| !probe.is_after(&route.high))?,
        )),
        _ => None,
    };
    let (level, mut route) = find_route(probe)?;
    while route.child.is_marked && !route.high.is_empty() {
        route = find_route(Probe::at(&route.high)).filter(|found| found.0 == level)?.1;
    }
    Some((level, route))
}

#[cfg(test)]
mod tests {
    use farleaf_pool::layout::NodeId;

    use super::*;

    /// Returns the reads of a descent that must follow `link_counts` links at each level, unless they reach 1,000.
    fn count_reads(link_counts: [u32; 3]) -> Option<u32> {
        let create_pointer = |index| Pointer { node: NodeId(index), generation: 1 };
        let (mut chains, mut level, mut index) = (Chains::default(), 2, 0);
        for read_count in 1..1000 {
            if index < link_counts[usize::from(level)] {
                let [pointer, left] = [index, index + 1].map(create_pointer);
                let next = chains.follow_link((level, pointer), index > 0, left);
                (level, index) = next.map_or((2, 0), |next| (level, next.node.0));
            } else if level > 0 {
                (level, index) = (level - 1, 0);
            } else {
                return Some(read_count);
            }
        }
        None
    }

    #[test]
    fn a_descent_passes_abandoned_chains_at_several_levels_in_linear_time() {
        for link_counts in [[100, 0, 0], [4, 1, 0], [100, 0, 1], [100, 100, 100]] {
            let max_count = 2 * link_counts.iter().sum::<u32>() + 4;
            let read_count = count_reads(link_counts);
            assert!(
                read_count.is_some_and(|it| it <= max_count),
                "{read_count:?} reads for {link_counts:?}"
            );
        }
    }
}
