//! Verifies that the nodes of each level tile the key space as their parents say.
//!
//! The unmarked children of one level cut the key space into *spans*. The nodes of a span are the
//! child itself and the chain to its left: nodes that are not posted yet, and marked nodes that are
//! not absorbed yet. So each span is verified by itself, from one parent and its left sibling.

use std::rc::Rc;

use farleaf_pool::layout::Pointer;
use futures::future::join_all;
use smallvec::SmallVec;

use super::{Checker, Problem, ProblemKind, Work};
use crate::format::directory::MAX_DIRECTORY_BYTES;
use crate::format::envelope::Envelope;
use crate::format::image::Image;
use crate::format::node::{CHILD_BYTES, Node, ROOT};
use crate::format::overflow;
use crate::key::{Probe, compare_keys};
use crate::request::Bytes;

/// The keys in `[low, high)`. The default is all keys.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Bounds {
    low: Bytes,
    high: Bytes,
}

impl Bounds {
    fn overlaps(&self, low: &[u8], high: &[u8]) -> bool {
        !Probe::at(low).is_after(&self.high) && !Probe::at(&self.low).is_after(high)
    }
}

/// What the parent level says about one unmarked child.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Span {
    pointer: Pointer,
    /// `None` for the root.
    level: Option<u8>,
    bounds: Bounds,
    /// The marked children just before this one.
    marked: SmallVec<[Pointer; 1]>,
    /// The unmarked child before this one, unless the span is leftmost or that child is unknown.
    previous: Option<Pointer>,
}

impl Span {
    pub(super) fn for_root() -> Self {
        let (bounds, marked) = Default::default();
        Self { pointer: ROOT, level: None, bounds, marked, previous: None }
    }
}

impl Checker<'_> {
    /// Verifies the nodes of `span`, and schedules their children that overlap `range`.
    pub(super) async fn check_span(&self, span: &Span, range: &Rc<Bounds>) {
        let work = Work::Range(Rc::new(span.bounds.clone()));
        let is_own = self.is_in_part(span.pointer.node);
        let (mut pointer, mut high) = (span.pointer, span.bounds.high.clone());
        loop {
            let decode =
                |image: &[u8]| Image::decode_locked(self.get_checksum_key(), pointer, image);
            let read = self.read_linked(&work, pointer, is_own, decode, |a, b| a.0 == b.0);
            let Some((node, image)) = read.await else { return };
            // A merge may explain a wrong fence or link, but it never restores the same links.
            let evidence = node.left.map_or(0, |left| left.pointer.to_word())
                ^ span.previous.map_or(0, Pointer::to_word).rotate_left(1)
                ^ pointer.to_word().rotate_left(2);
            let report = |kind, description| {
                self.add_finding(&work, Problem::new(kind, pointer.node, description), evidence);
            };
            if let Some(description) = find_fence_error(span, &high, &node) {
                return report(ProblemKind::Fence, description);
            }
            if let Some(description) = find_entry_error(&node, &image) {
                return report(ProblemKind::Entries, description);
            }
            if self.mark_counted(pointer.node) && is_own {
                self.count_node(&node, pointer != span.pointer && !span.marked.contains(&pointer));
            }
            match node.level {
                0 => self.check_overflow_values(&work, &node).await,
                _ => self.schedule_children(&node, range).await,
            }
            let left = node.left.map(|left| left.pointer);
            match left {
                Some(left) if node.low != span.bounds.low => (pointer, high) = (left, node.low),
                _ if left.is_some() == node.low.is_empty()
                    || span.previous.is_some_and(|previous| left != Some(previous)) =>
                {
                    let previous = span.previous;
                    let description =
                        format!("the left link is {left:?}, and the parents name {previous:?}");
                    return report(ProblemKind::LeftLink, description);
                }
                _ => return,
            }
        }
    }

    fn count_node(&self, node: &Node, is_unposted: bool) {
        let mut report = self.report.borrow_mut();
        report.count_nodes(node.level.into(), 1);
        report.unfinished_splits += u64::from(is_unposted);
        let indexes = 0..node.entries.len();
        match node.level {
            0 => {
                let values = node.entries.iterate_stored(indexes).map(|(_, value)| value);
                report.entries += values.len() as u64;
                report.batch_keys += values.filter(|value| value.is_envelope()).count() as u64;
            }
            _ => {
                report.unfinished_merges +=
                    indexes.filter(|&i| node.get_child(i).is_marked).count() as u64
            }
        }
    }

    async fn schedule_children(&self, parent: &Node, range: &Rc<Bounds>) {
        if !range.overlaps(&parent.low, &parent.high) {
            return;
        }
        let mut previous = self.find_previous_child(parent).await;
        let (mut low, mut marked) = (&parent.low[..], SmallVec::new());
        for index in 0..parent.entries.len() {
            let (child, high) = (parent.get_child(index), parent.get_child_high(index));
            if child.is_marked {
                marked.push(child.pointer);
                continue;
            }
            let marked = std::mem::take(&mut marked);
            if range.overlaps(low, high)
                && (parent.level > 1 || self.is_in_part(child.pointer.node))
            {
                let bounds = Bounds { low: Bytes::from_slice(low), high: Bytes::from_slice(high) };
                let level = Some(parent.level - 1);
                let span = Span { pointer: child.pointer, level, bounds, marked, previous };
                self.pending.borrow_mut().push(Work::Span(Box::new(span), range.clone()));
            }
            (low, previous) = (high, Some(child.pointer));
        }
    }

    /// Returns the last child of the left sibling of `parent`, which is never marked.
    async fn find_previous_child(&self, parent: &Node) -> Option<Pointer> {
        let sibling = self.read_node(parent.left?.pointer).await?;
        let last_index = sibling.entries.len().checked_sub(1)?;
        (sibling.level == parent.level && sibling.high == parent.low)
            .then(|| sibling.get_child(last_index).pointer)
    }

    async fn check_overflow_values(&self, work: &Work, leaf: &Node) {
        let indexes = (0..leaf.entries.len()).filter(|&i| leaf.entries.get_stored(i).is_reference);
        for index in indexes {
            let key = leaf.entries.get_key(index);
            let (length, pointers) = overflow::decode_reference(leaf.entries.get_value(index));
            let check_chunk = async |(position, pointer): (usize, Pointer)| {
                let decode = |image: &[u8]| {
                    let (key, chunk) =
                        overflow::decode_node(self.get_checksum_key(), pointer, image)?;
                    Some((Bytes::from_slice(key), chunk.to_vec()))
                };
                let Some((stored_key, chunk)) =
                    self.read_linked(work, pointer, true, decode, PartialEq::eq).await
                else {
                    return;
                };
                let (chunk_length, capacity) = (chunk.len(), overflow::get_chunk_capacity(key));
                let expected_length = length.saturating_sub(position * capacity).min(capacity);
                if (&stored_key[..], chunk_length) != (key, expected_length) {
                    let description = format!(
                        "chunk {position} of key \"{}\" has key \"{}\" and {chunk_length} bytes, not {expected_length}",
                        key.escape_ascii(),
                        stored_key.escape_ascii(),
                    );
                    self.add_finding(
                        work,
                        Problem::new(ProblemKind::Overflow, pointer.node, description),
                        0,
                    );
                }
                self.report.borrow_mut().overflow_nodes +=
                    u64::from(self.mark_counted(pointer.node));
            };
            join_all(pointers.enumerate().map(check_chunk)).await;
        }
    }
}

/// Checks a node of `span` whose parent or right sibling gives it the high fence `high`.
fn find_fence_error(span: &Span, high: &[u8], node: &Node) -> Option<String> {
    let is_valid = span.level.is_none_or(|level| level == node.level)
        && *node.high == *high
        && node.low >= span.bounds.low
        && !Probe::at(&node.low).is_after(high)
        && (span.level.is_some() || node.low.is_empty());
    (!is_valid).then(|| {
        format!(
            "level {} and fences [\"{}\", \"{}\") do not fit level {:?} and [\"{}\", \"{}\")",
            node.level,
            node.low.escape_ascii(),
            node.high.escape_ascii(),
            span.level,
            span.bounds.low.escape_ascii(),
            high.escape_ascii(),
        )
    })
}

fn find_entry_error(node: &Node, image: &Image) -> Option<String> {
    let entries = &node.entries;
    let is_unordered =
        |&i: &usize| compare_keys(entries.get_key(i - 1), entries.get_key(i)).is_ge();
    if let Some(index) = (1..entries.len()).find(is_unordered) {
        return Some(format!("key \"{}\" is out of order", entries.get_key(index).escape_ascii()));
    }
    if let Some(slot) = image.find_misplaced_key(node) {
        return Some(format!("the block in slot {slot} has a key outside its fences"));
    }
    let is_malformed = |&index: &usize| {
        let value = entries.get_stored(index);
        if node.level > 0 {
            return value.is_reference
                || !(CHILD_BYTES..=CHILD_BYTES + MAX_DIRECTORY_BYTES).contains(&value.bytes.len());
        }
        if value.is_envelope() && !value.is_overflow() {
            return Envelope::decode(value.bytes).is_none();
        }
        value.is_reference && {
            let (length, pointers) = overflow::decode_reference(value.bytes);
            pointers.count()
                != length.div_ceil(overflow::get_chunk_capacity(entries.get_key(index)))
        }
    };
    if let Some(index) = (0..entries.len()).find(is_malformed) {
        return Some(format!(
            "the value of key \"{}\" is malformed",
            entries.get_key(index).escape_ascii()
        ));
    }
    let has_valid_ends = || {
        !entries.is_empty()
            && *entries.get_key(0) == *node.low
            && !node.get_child(entries.len() - 1).is_marked
    };
    (node.level > 0 && !has_valid_ends())
        .then(|| "the first child is not at the low fence, or the last is marked".to_owned())
}
