//! Cuts a load into as few nodes as possible, for a pool that has no room for more.
//!
//! Inserts can fill a leaf completely, in any geometry that it has kept. So only this packing is
//! certain to be as dense as the pool that a dump came from. Its lookups read more bytes, and the
//! first insert into a leaf splits it.

use super::geometry::{MAX_INNER_SLOT_COUNT, SlotGeometry};
use super::layout::Layout;
use super::node::Node;
use super::packing::Packer;

/// Cuts `node`, which has no marked child, into full nodes and a remainder. They are in key order and have no links.
pub(super) fn split_densely(node: &Node) -> Vec<(Node, Layout)> {
    let (mut parts, mut start) = (Vec::new(), 0);
    while start < node.entries.len() {
        let geometry = find_densest_geometry(node, start);
        let plan_part = |end: usize| {
            let low = if start == 0 { &node.low } else { node.get_separator(start) };
            let high = if end == node.entries.len() { &node.high } else { node.get_separator(end) };
            let part = Node { geometry: Some(geometry), ..node.copy_part(start..end, low, high) };
            let layout = match end - start {
                1 => Layout::plan_any_size(&part),
                _ => Layout::plan(&part, None),
            }?;
            Some((Node { geometry: Some(layout.geometry), ..part }, layout))
        };
        // The last leaf of a run holds fewer entries, since it has room for a forecast.
        let ends = start + 1..=start + Packer::new(node, geometry).count_fitting(start);
        let part = ends.rev().find_map(plan_part).expect("a node with one entry fits");
        start += part.0.entries.len();
        parts.push(part);
    }
    parts
}

/// Returns the geometry that holds the most entries from `start` on, and of those the one with the most slots.
/// Any is a candidate, since a leaf keeps its geometry while the sizes of its entries change.
fn find_densest_geometry(node: &Node, start: usize) -> SlotGeometry {
    SlotGeometry::list_all()
        .filter(|geometry| node.level == 0 || geometry.get_slot_count() <= MAX_INNER_SLOT_COUNT)
        .max_by_key(|&geometry| Packer::new(node, geometry).count_fitting(start))
        .expect("the geometry with one slot is a candidate")
}
