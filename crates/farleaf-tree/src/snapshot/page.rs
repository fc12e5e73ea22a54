//! One page of a scan of a snapshot. It reads the leaves of one parent at a time, in parallel.

use std::rc::Rc;

use farleaf_pool::layout::Pointer;
use futures::future::try_join_all;

use super::reader::SnapshotTree;
use crate::entries::Entries;
use crate::format::node::Node;
use crate::format::overflow::decode_reference;
use crate::key::{Probe, copy_bytes, join_key};
use crate::request::{Error, Response, Span};

const MAX_PAGE_BYTES: usize = 1 << 20;
/// The first round of a page assumes that a leaf has this many entries, and reads at most `FIRST_CHILD_COUNT` children.
const ASSUMED_LEAF_ENTRIES: usize = 32;
const FIRST_CHILD_COUNT: usize = 32;
/// Each later round reads at most this multiple of the children of all earlier ones.
const GROWTH_FACTOR: usize = 4;

/// The stored entries of a page.
struct Page {
    /// The keys that have not been read.
    rest: Option<Span>,
    is_reverse: bool,
    limit: usize,
    entries: Entries,
    /// The size of the values of `entries` that are in overflow nodes.
    overflow_bytes: usize,
    /// The children whose leaves have been read.
    child_count: usize,
}

pub(super) async fn read_page(
    tree: &SnapshotTree<'_>,
    mut rest: Option<Span>,
    is_reverse: bool,
    limit: usize,
) -> Result<Response, Error> {
    let fabric = &tree.context.fabric;
    let deadline = fabric.get_time() + tree.context.worker.options.timeout / 4;
    loop {
        let entries = Entries::default();
        let mut page = Page { rest, is_reverse, limit, entries, overflow_bytes: 0, child_count: 0 };
        while let Some(span) = page.rest.clone()
            && !page.is_full()
            && (page.entries.is_empty() || fabric.get_time() < deadline)
        {
            page.read_round(tree, span).await?;
        }
        rest = page.rest;
        // Every entry may be the envelope of an absent key.
        let entries = resolve_values(tree, page.entries).await?;
        if rest.is_none() || !entries.is_empty() {
            return Ok(Response::Page { entries, is_last: rest.is_none() });
        }
    }
}

impl Page {
    fn get_byte_count(&self) -> usize {
        self.entries.get_byte_count() + self.overflow_bytes
    }

    fn is_full(&self) -> bool {
        self.entries.len() == self.limit || self.get_byte_count() >= MAX_PAGE_BYTES
    }

    /// Returns how many more children probably fill the page.
    fn estimate_child_count(&self) -> usize {
        if self.child_count == 0 {
            return self.limit.div_ceil(ASSUMED_LEAF_ENTRIES).min(FIRST_CHILD_COUNT);
        }
        let filled_share = (self.entries.len() as f64 / self.limit as f64)
            .max(self.get_byte_count() as f64 / MAX_PAGE_BYTES as f64);
        let factor = (1.0 / filled_share - 1.0).min(GROWTH_FACTOR as f64);
        1 + (self.child_count as f64 * factor) as usize
    }

    /// Adds the first entries of `span`, which is `self.rest`.
    async fn read_round(&mut self, tree: &SnapshotTree<'_>, span: Span) -> Result<(), Error> {
        let cursor = if self.is_reverse { Probe::below(&span.high) } else { Probe::at(&span.low) };
        let parent = tree.find_node(1, cursor).await?;
        let mut children = list_children(&parent, &span);
        if self.is_reverse {
            children.reverse();
        }
        children.truncate(self.estimate_child_count());
        self.child_count += children.len();
        let chains = children.iter().map(|&(pointer, low)| read_chain(tree, pointer, low));
        for mut chain in try_join_all(chains).await? {
            if !self.is_reverse {
                chain.reverse();
            }
            chain.iter().for_each(|leaf| self.add_leaf(leaf));
        }
        Ok(())
    }

    /// Adds the entries of the next `leaf` in the order of the scan that fit, and moves the cursor past them.
    fn add_leaf(&mut self, leaf: &Node) {
        let leaf_span = Span { low: leaf.low.clone(), high: leaf.high.clone() };
        let has_room = !self.is_full();
        let Some(mut span) = self.rest.take_if(|rest| has_room && rest.overlaps(&leaf_span)) else {
            return;
        };
        let start = leaf.entries.partition_keys(|key| *key < *span.low);
        let mut indexes = start..leaf.entries.count_below_fence(&span.high);
        while !self.is_full()
            && let Some(index) = if self.is_reverse { indexes.next_back() } else { indexes.next() }
        {
            let value = leaf.entries.get_stored(index);
            self.entries.push_stored(&[], leaf.entries.get_key(index), value);
            if value.is_reference {
                self.overflow_bytes += decode_reference(value.bytes).0;
            }
        }
        let is_exhausted = match (self.is_reverse, indexes.is_empty()) {
            (false, true) => !span.ends_after(&leaf_span),
            (true, true) => leaf.low <= span.low,
            (_, false) => false,
        };
        match (self.is_reverse, indexes.is_empty()) {
            (false, true) => span.low = leaf_span.high,
            (true, true) => span.high = leaf_span.low,
            (false, false) => span.low = copy_bytes(leaf.entries.get_key(indexes.start)),
            (true, false) => span.high = join_key(leaf.entries.get_key(indexes.end - 1), &[0]),
        }
        self.rest = Some(span).filter(|_| !is_exhausted);
    }
}

/// Returns the unmarked children of `parent` whose chains overlap `span`, each with the lowest such key.
///
/// The *chain* of a child is that child and its left siblings up to the previous unmarked child.
fn list_children<'a>(parent: &'a Node, span: &'a Span) -> Vec<(Pointer, &'a [u8])> {
    let (mut children, mut low) = (Vec::new(), &parent.low[..]);
    for index in (0..parent.entries.len()).filter(|&index| !parent.get_child(index).is_marked) {
        let high = parent.get_child_high(index);
        if !Probe::at(&span.low).is_after(high) && !Probe::at(low).is_after(&span.high) {
            children.push((parent.get_child(index).pointer, low.max(&span.low)));
        }
        low = high;
    }
    children
}

/// Returns the leaf at `pointer` and its left siblings up to the one that covers `low`, in descending order.
async fn read_chain(
    tree: &SnapshotTree<'_>,
    pointer: Pointer,
    low: &[u8],
) -> Result<Vec<Rc<Node>>, Error> {
    let mut leaves = vec![tree.read_node(pointer).await?];
    while let Some(leaf) = leaves.last().filter(|leaf| *low < *leaf.low) {
        leaves.push(Box::pin(tree.read_left_sibling(leaf)).await?);
    }
    Ok(leaves)
}

/// Replaces the references and envelopes of `stored` with their values.
async fn resolve_values(tree: &SnapshotTree<'_>, stored: Entries) -> Result<Entries, Error> {
    let references = stored.iterate_stored(0..stored.len()).filter(|(_, value)| value.is_reference);
    let reads = Vec::from_iter(references.map(|(key, value)| tree.resolve_value(key, value)));
    let mut values = try_join_all(reads).await?.into_iter();
    if values.len() == 0 {
        return Ok(stored);
    }
    let mut entries = Entries::default();
    for (key, value) in stored.iterate_stored(0..stored.len()) {
        match value.is_reference {
            true => values.next().flatten().iter().for_each(|value| entries.push(key, value)),
            false => entries.push(key, value.bytes),
        }
    }
    Ok(entries)
}
