//! Where to cut a node that has overflowed.
//!
//! The fences tell whether a node is the end of a run of ascending or descending keys: its entries
//! then occupy a small part of its range. Such a node sheds nearly full nodes, and any other is cut
//! evenly. No history is needed, so the rule also works for a writer that arrives with one key.

use std::ops::{Range, RangeInclusive};

use super::dense_split::split_densely;
use super::geometry::SlotGeometry;
use super::image::{Layout, UnsealedImage};
use super::node::Node;
use super::packing::Packer;
use super::sizing::{choose_geometry, estimate_capacity, revise_geometry};
use super::spacing::Spacing;
use super::uniform_leaf::encode_uniform_leaf;
use crate::entries::Entries;
use crate::key::{copy_bytes, count_common_bytes, interpolate};
use crate::request::Bytes;

/// A gap this many times wider than the entries next to it ends a run.
const GAP_FACTOR: f32 = 64.0;
const GAP_SAMPLE_COUNT: usize = 16;
/// A load of uniform entries measures the capacity of one leaf in this many.
const LEAVES_PER_SAMPLE: usize = 16;
/// A load gives a run a last leaf of its own only if that leaves at most this share of its leaves empty.
const MAX_RUN_WASTE: f32 = 1.0 / 8.0;

/// How many entries like those of some leaf fit in one.
#[derive(Clone, Copy)]
pub(crate) struct LeafCapacity {
    pub(crate) geometry: SlotGeometry,
    pub(crate) entry_count: usize,
}

impl LeafCapacity {
    /// Measures the entries of `leaf`, which has overflowed. A leaf with keys as dense as those of a
    /// full leaf has the same sizes, even if late inserts have yet to fill `leaf`.
    pub(crate) fn measure(leaf: &Node, spacing: Spacing, max_entries: Option<usize>) -> Self {
        let (geometry, entry_count) = estimate_capacity(leaf, spacing);
        Self { geometry, entry_count: entry_count.min(max_entries.unwrap_or(usize::MAX)) }
    }

    /// Returns how many entries a tail holds, whose last block has long keys.
    pub(crate) fn get_tail_entry_count(&self) -> usize {
        let block_count = self.geometry.count_tail_slots().saturating_sub(1);
        self.entry_count * block_count / self.geometry.get_slot_count()
    }
}

/// What the commit knows about the change that overflowed a node.
#[derive(Clone, Default)]
pub(crate) struct SplitHint {
    /// The lowest and the highest index of the new entries.
    pub(crate) inserted: Option<RangeInclusive<usize>>,
    /// The new entries are sorted input that no later insert falls between.
    pub(crate) is_load: bool,
    /// The node is cut into as few as possible.
    pub(crate) is_dense: bool,
    /// The node is a leaf that is split here, even if it fits.
    pub(crate) fence: Option<Bytes>,
}

impl SplitHint {
    /// Returns whether further entries probably follow the last one of `node`, which has had the change.
    pub(crate) fn is_append(&self, node: &Node) -> bool {
        self.is_load || self.inserted.as_ref().is_some_and(|it| it.end() + 1 == node.entries.len())
    }

    /// Records an insert at `index`, which shifts the later entries.
    #[inline]
    pub(crate) fn record_insert(&mut self, index: usize) {
        self.inserted = Some(match &self.inserted {
            None => index..=index,
            Some(range) => index.min(*range.start())..=index.max(range.end() + 1),
        });
    }
}

/// A node that is split off another. A leaf has dropped its entries, so the next part reuses their memory while
/// that is cached.
pub(crate) struct LowerPart {
    pub(crate) node: Node,
    pub(crate) image: UnsealedImage,
}

impl LowerPart {
    pub(crate) fn encode((mut node, layout): (Node, Layout)) -> Self {
        let image = UnsealedImage::encode(&node, layout);
        if node.level == 0 {
            node.entries = Entries::default();
        }
        Self { node, image }
    }
}

/// The parts of a node in key order, without links.
pub(crate) struct Parts {
    pub(crate) lower: Vec<LowerPart>,
    /// The part that keeps the address of the node.
    pub(crate) upper: (Node, Layout),
}

impl Parts {
    pub(crate) fn encode(mut parts: Vec<(Node, Layout)>) -> Self {
        let upper = parts.pop().expect("a split has a part");
        Self { lower: parts.into_iter().map(LowerPart::encode).collect(), upper }
    }
}

/// The index of the first entry of the upper part, and the fence between the parts.
type Cut = (usize, Bytes);

/// Cuts `node`, which does not fit, into nodes that do. They are in key order and have no links.
pub(crate) fn split_node(
    node: &Node,
    hint: &SplitHint,
    max_entries: Option<usize>,
) -> Vec<(Node, Layout)> {
    let can_cut_anywhere =
        || node.level == 0 || (0..node.entries.len()).all(|index| !node.get_child(index).is_marked);
    if hint.is_dense && max_entries.is_none() && node.entries.len() > 1 && can_cut_anywhere() {
        return split_densely(node);
    }
    let mut parts = Vec::new();
    append_parts(node, hint, max_entries, &mut parts);
    parts
}

/// Cuts `leaf` at `fences`, and further where a part does not fit. The parts have `geometry` if they can.
pub(crate) fn split_at_fences(
    leaf: &Node,
    fences: &[Bytes],
    geometry: SlotGeometry,
    max_entries: Option<usize>,
) -> Parts {
    let plan_part = |indexes, low: &Bytes, high: &Bytes| {
        let mut part = leaf.copy_part(indexes, low, high);
        (part.geometry, part.prefers_reversed) =
            (Some(geometry), leaf.prefers_reversed && *high == leaf.high);
        match Layout::plan(&part, max_entries) {
            Some(layout) => vec![(part, layout)],
            None => split_node(&part, &SplitHint::default(), max_entries),
        }
    };
    let (mut lower, mut start, mut low) = (Vec::with_capacity(fences.len()), 0, &leaf.low);
    for high in fences {
        let indexes = start..leaf.entries.find_fence_after(start, high);
        let source = Some((&leaf.entries, indexes.clone()))
            .filter(|_| max_entries.is_none_or(|max| indexes.len() <= max));
        start = indexes.end;
        match source.and_then(|source| encode_uniform_leaf(source, [low, high], geometry)) {
            Some(image) => {
                let (low, high, geometry) = (copy_bytes(low), copy_bytes(high), Some(geometry));
                lower.push(LowerPart {
                    node: Node { low, high, geometry, ..Node::default() },
                    image,
                })
            }
            None => lower.extend(plan_part(indexes, low, high).into_iter().map(LowerPart::encode)),
        }
        low = high;
    }
    let mut parts = Parts::encode(plan_part(start..leaf.entries.len(), low, &leaf.high));
    lower.append(&mut parts.lower);
    Parts { lower, ..parts }
}

fn append_parts(
    node: &Node,
    hint: &SplitHint,
    max_entries: Option<usize>,
    parts: &mut Vec<(Node, Layout)>,
) {
    let splitter = Splitter { node, max_entries, spacing: Spacing::measure(node, 0) };
    let (cuts, is_gap) = splitter.choose_cuts(hint);
    if cuts.is_empty() {
        // Runs of marked children are bounded, and so is the size of one entry.
        let layout = Layout::plan_any_size(node).expect("a node that cannot be cut fits");
        return parts.push((node.clone(), layout));
    }
    let (mut start, mut low) = (0, node.low.clone());
    for (end, high) in cuts.into_iter().chain([(node.entries.len(), node.high.clone())]) {
        let mut part = node.copy_part(start..end, &low, &high);
        // The highest part keeps the address of the node, and readers expect its geometry.
        part.geometry = node.geometry.filter(|_| end == node.entries.len());
        part.geometry = Some(revise_geometry(&part, splitter.spacing));
        if let Some(layout) = Layout::plan(&part, max_entries) {
            part.geometry = Some(layout.geometry);
            parts.push((part, layout));
        } else {
            let inserted = hint
                .inserted
                .as_ref()
                .filter(|range| is_gap && (start..end).contains(range.start()));
            let inserted = inserted.map(|range| range.start() - start..=range.end() - start);
            let part_hint = SplitHint { inserted, is_load: hint.is_load, ..SplitHint::default() };
            append_parts(&part, &part_hint, max_entries, parts);
        }
        (start, low) = (end, high);
    }
}

/// Measures the entries of a node by the space that they take, in units of which a part holds `part_size`.
struct SpaceScale {
    /// The index of the first entry of each part if they are filled from the left, and the end of the last one
    /// if further entries filled it.
    bounds: Vec<usize>,
    part_size: usize,
    total_size: usize,
}

impl SpaceScale {
    fn get_part_count(&self) -> usize {
        self.bounds.len() - 1
    }

    /// Returns the distinct indexes above 0 of the entries at the ascending `offsets`, which are below `total_size`.
    fn list_indexes(&self, offsets: impl Iterator<Item = usize>) -> Vec<usize> {
        let get_index = |offset: usize| {
            let part = offset / self.part_size;
            let (start, end) = (self.bounds[part], self.bounds[part + 1]);
            start + offset % self.part_size * (end - start) / self.part_size
        };
        let mut indexes: Vec<_> = offsets.map(get_index).filter(|&index| index > 0).collect();
        indexes.dedup();
        indexes
    }
}

struct Splitter<'a> {
    node: &'a Node,
    max_entries: Option<usize>,
    spacing: Spacing,
}

impl Splitter<'_> {
    /// Returns the cuts, and whether they are the single cut at the end of a run.
    fn choose_cuts(&self, hint: &SplitHint) -> (Vec<Cut>, bool) {
        let count = self.node.entries.len();
        if count < 2 {
            return (Vec::new(), false);
        }
        let gap = hint.inserted.clone().and_then(|inserted| self.find_gap(inserted));
        if let Some(cut) = gap.filter(|cut| self.can_cut(cut.0)) {
            return (vec![cut], true);
        }
        let get_position =
            |index| interpolate(self.get_key(index), &self.node.low, &self.node.high);
        let (left_gap, right_gap) = (get_position(0), 1.0 - get_position(count - 1));
        let is_wide = |gap: f32| gap > 4.0 * (1.0 - left_gap - right_gap).max(f32::EPSILON);
        let is_in_upper_half =
            hint.inserted.as_ref().map(|range| range.start() + range.end() >= count - 1);
        let is_ascending =
            is_wide(right_gap) && (!is_wide(left_gap) || is_in_upper_half == Some(true));
        let mut indexes = if hint.is_load {
            let cuts = self.list_load_cuts();
            if !cuts.is_empty() {
                return (cuts, false);
            }
            Vec::new()
        } else if is_ascending {
            self.list_ascending_cuts()
        } else if is_wide(left_gap) && is_in_upper_half != Some(true) {
            let scale = self.measure_scale();
            let get_offset = |part| scale.total_size - part * scale.part_size;
            scale.list_indexes((1..scale.get_part_count()).rev().map(get_offset))
        } else {
            Vec::new()
        };
        indexes.retain(|&index| self.can_cut(index));
        if indexes.is_empty() {
            indexes = self.list_even_cuts();
        }
        (indexes.into_iter().map(|index| self.create_cut(index)).collect(), false)
    }

    fn get_key(&self, index: usize) -> &[u8] {
        self.node.entries.get_key(index)
    }

    /// The last child of an inner node is never marked, so that routing can skip marked children.
    fn can_cut(&self, index: usize) -> bool {
        self.node.level == 0 || !self.node.get_child(index - 1).is_marked
    }

    fn create_cut(&self, index: usize) -> Cut {
        (index, Bytes::from_slice(self.node.get_separator(index)))
    }

    fn get_capacity(&self, start: usize) -> usize {
        self.limit_capacity(
            Packer::new(self.node, choose_geometry(self.node, start, self.spacing))
                .count_fitting(start),
        )
    }

    fn limit_capacity(&self, capacity: usize) -> usize {
        capacity.min(self.max_entries.unwrap_or(usize::MAX)).max(1)
    }

    fn get_run_count(&self, capacity: usize) -> usize {
        self.spacing.choose_entry_count(capacity)
    }

    /// Measures the capacity of each part, or only that of the first if all entries have one size.
    fn measure_scale(&self) -> SpaceScale {
        let (entries, mut bounds) = (&self.node.entries, vec![0]);
        let (mut start, mut capacity, is_uniform) = (0, self.get_capacity(0), entries.is_uniform());
        loop {
            let part_size = self.get_run_count(capacity);
            bounds.push(start + part_size);
            if start + part_size >= entries.len() {
                let total_size = (bounds.len() - 2) * part_size + entries.len() - start;
                return SpaceScale { bounds, part_size, total_size };
            }
            start += part_size;
            if !is_uniform {
                // The last entries may be too few to fill a part.
                let fitting_count = self.get_capacity(start);
                let is_last = start + fitting_count == entries.len();
                capacity = if is_last { fitting_count.max(capacity) } else { fitting_count };
            }
        }
    }

    /// Finds the boundary between the run that received the inserts and unrelated keys. Without a
    /// cut there, those keys would stay in the run's last node for ever.
    fn find_gap(&self, inserted: RangeInclusive<usize>) -> Option<Cut> {
        let count = self.node.entries.len();
        let get_share =
            |key, low, high| interpolate(self.get_key(key), self.get_key(low), self.get_key(high));
        let starts_descending_run = |&index: &usize| {
            index + 3 <= count
                && get_share(index, index - 1, (index + GAP_SAMPLE_COUNT).min(count - 1))
                    > 1.0 - 1.0 / GAP_FACTOR
        };
        let (first, last) = inserted.into_inner();
        let mut above = (last + 1..count).take(2 * GAP_SAMPLE_COUNT);
        let mut below = (1..=first).rev().take(2 * GAP_SAMPLE_COUNT).filter(|_| last + 1 < count);
        let cut_below = || below.find(starts_descending_run).map(|index| self.create_cut(index));
        above
            .find(|&index| self.ends_ascending_run(index))
            .map(|index| self.create_gap_cut(index))
            .or_else(cut_below)
    }

    fn list_ascending_cuts(&self) -> Vec<usize> {
        // A tail overflows with fewer entries than the leaves that it splits off could hold.
        let (count, estimate) =
            (self.node.entries.len(), estimate_capacity(self.node, self.spacing).1);
        let capacity = Some(self.get_capacity(0)).filter(|&capacity| capacity < count);
        let capacity = capacity.unwrap_or_else(|| self.limit_capacity(estimate.max(count)));
        let mut start = self.get_run_count(capacity).min(count - 1);
        let (mut indexes, mut capacity) = (vec![start], self.get_capacity(start));
        while start + capacity < count {
            start += self.get_run_count(capacity);
            indexes.push(start);
            capacity = self.get_capacity(start);
        }
        indexes
    }

    /// Cuts a leaf into full ones, and at the end of each run where that wastes little. Leaves of entries of
    /// one size have nearly the same capacity, so few of them are measured. A part that does not fit
    /// after all is cut again.
    fn list_load_cuts(&self) -> Vec<Cut> {
        let count = self.node.entries.len();
        let sample_interval = if self.node.entries.is_uniform() { LEAVES_PER_SAMPLE } else { 1 };
        let (mut cuts, mut start, mut capacity) = (Vec::<Cut>::new(), 0, 0);
        // The leaves since the start of the current run. One that starts left of the node may be short, so
        // its cut must waste little of this commit, which has few leaves if its keys have a long prefix.
        let mut leaf_count =
            if self.node.low.is_empty() { 0 } else { count / self.get_capacity(0) / 4 };
        for sample_index in 0.. {
            // The entries near the end would give too low a capacity.
            if sample_index % sample_interval == 0
                || leaf_count == 0
                || start + 2 * capacity > count
            {
                capacity = self.get_capacity(start);
            }
            let is_last = start + capacity >= count;
            let end = if is_last { count } else { start + self.get_run_count(capacity) };
            let wastes_little = |index: usize| {
                let waste = 1.0 - (index - start) as f32 / self.get_run_count(capacity) as f32;
                leaf_count > 0 && waste <= MAX_RUN_WASTE * (leaf_count + 1) as f32
            };
            match self.find_run_end(start..count.min(end + 1)) {
                Some(index) if wastes_little(index) && (index > start + 1 || start > 0) => {
                    cuts.push(self.create_gap_cut(index));
                    (start, leaf_count) = (index, 0);
                }
                _ if is_last => break,
                gap => {
                    cuts.push(self.create_cut(end));
                    (start, leaf_count) = (end, if gap.is_some() { 0 } else { leaf_count + 1 });
                }
            }
        }
        cuts
    }

    /// Returns the first of `indexes` whose key is far above those before it.
    fn find_run_end(&self, indexes: Range<usize>) -> Option<usize> {
        let (first, last) = (indexes.start, indexes.end - 1);
        let get_share =
            |key, low, high| interpolate(self.get_key(key), self.get_key(low), self.get_key(high));
        // Without a gap, the middle key is not near either end.
        let share = get_share(first.midpoint(last), first, last);
        let is_even = (4.0 / GAP_FACTOR..1.0 - 4.0 / GAP_FACTOR).contains(&share);
        (first + 1..=last).take_while(|_| !is_even).find(|&index| self.ends_ascending_run(index))
    }

    /// Returns whether the key at `index` is far above those before it.
    fn ends_ascending_run(&self, index: usize) -> bool {
        let get_key = |index| self.get_key(index);
        index >= 3
            && interpolate(
                get_key(index - 1),
                get_key(index.saturating_sub(GAP_SAMPLE_COUNT)),
                get_key(index),
            ) < 1.0 / GAP_FACTOR
    }

    /// Returns a cut that gives the whole gap below `index` to the run that ends there, so that
    /// interpolation finds the keys above it.
    fn create_gap_cut(&self, index: usize) -> Cut {
        (index, Bytes::from_slice(self.get_key(index)))
    }

    fn list_even_cuts(&self) -> Vec<usize> {
        let (count, scale) = (self.node.entries.len(), self.measure_scale());
        let part_count = scale.get_part_count().max(2);
        let centers =
            scale.list_indexes((1..part_count).map(|part| part * scale.total_size / part_count));
        let choose_near = |center: usize, candidates: Range<usize>| {
            let rank = |&index: &usize| {
                (
                    count_common_bytes(self.get_key(index - 1), self.get_key(index)),
                    index.abs_diff(center),
                )
            };
            candidates.filter(|&index| self.can_cut(index)).min_by_key(rank)
        };
        let bounds = [&[0], &centers[..], &[count]].concat();
        let choose_cut = |&[start, center, end]: &[usize; 3]| {
            let slack = (count / part_count).min(center - start).min(end - center) / 10;
            choose_near(center, center - slack..center + slack + 1)
        };
        let indexes: Vec<usize> = bounds.array_windows().filter_map(choose_cut).collect();
        if !indexes.is_empty() {
            return indexes;
        }
        let legal = (1..count).filter(|&index| self.can_cut(index));
        legal.min_by_key(|index| index.abs_diff(count / 2)).into_iter().collect()
    }
}
