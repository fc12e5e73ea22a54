//! Where to cut a node that has overflowed.
//!
//! The fences tell whether a node is the end of a run of ascending or descending keys: its entries
//! then occupy a small part of its range. Such a node sheds nearly full nodes, and any other is cut
//! evenly. No history is needed, so the rule also works for a writer that arrives with one key.

use std::ops::{Range, RangeInclusive};

use super::image::Layout;
use super::node::Node;
use super::packing::{Packer, choose_geometry};
use crate::key::{count_common_bytes, get_coordinate, interpolate, join_key};
use crate::request::{Bytes, MAX_KEY_BYTES};

/// The fill of a leaf that is split off a run of evenly spaced keys. Few cells then overflow.
pub(crate) const EVEN_FILL: f32 = 0.93;
/// The same for keys at random distances, of which about one in twelve is then outside its cell.
const RANDOM_FILL: f32 = 0.76;
/// The spacing of keys is judged by the spans of groups of this many entries.
const SPACING_GROUP_LENGTH: usize = 5;
/// Adjacent groups are uneven if their spans differ by this factor. Half of random ones do.
const MAX_EVEN_RATIO: f32 = 1.5;
/// With such a factor interpolation fails at any fill, so free space gains nothing.
const MAX_RANDOM_RATIO: f32 = 16.0;
/// A gap this many times wider than the entries next to it ends a run.
const GAP_FACTOR: f32 = 64.0;
const GAP_SAMPLE_COUNT: usize = 16;
/// Bound on the nodes that one commit sheds by key span.
const MAX_SPAN_CUTS: usize = 96;
/// A load of uniform entries measures the capacity of one leaf in this many.
const LEAVES_PER_SAMPLE: usize = 16;
/// The spacing of keys is measured among this many entries.
const SPACING_SAMPLE_LENGTH: usize = 256;

/// The measured density of an ascending run whose inserts arrive out of order.
#[derive(Clone)]
pub(crate) struct RunDensity {
    /// The newest key when the measurement began.
    pub(crate) origin: Bytes,
    /// Inserts since then.
    pub(crate) insert_count: usize,
}

/// What the commit knows about the change that overflowed a node.
#[derive(Clone, Default)]
pub(crate) struct SplitHint {
    /// The lowest and the highest index of the new entries.
    pub(crate) inserted: Option<RangeInclusive<usize>>,
    pub(crate) density: Option<RunDensity>,
    /// The new entries are sorted input that no later insert falls between.
    pub(crate) is_load: bool,
}

impl SplitHint {
    /// Records an insert at `index`, which shifts the later entries.
    #[inline]
    pub(crate) fn record_insert(&mut self, index: usize) {
        self.inserted = Some(match &self.inserted {
            None => index..=index,
            Some(range) => index.min(*range.start())..=index.max(range.end() + 1),
        });
    }

    /// Records a removal at `index` that leaves `entry_count` entries.
    pub(crate) fn record_removal(&mut self, index: usize, entry_count: usize) {
        let shift =
            |other: usize| (other - usize::from(other > index)).min(entry_count.saturating_sub(1));
        self.inserted =
            self.inserted.take().map(|range| shift(*range.start())..=shift(*range.end()));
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
    let mut parts = Vec::new();
    append_parts(node, hint, max_entries, &mut parts);
    parts
}

fn append_parts(
    node: &Node,
    hint: &SplitHint,
    max_entries: Option<usize>,
    parts: &mut Vec<(Node, Layout)>,
) {
    let splitter = Splitter { node, max_entries, fill: choose_fill(node) };
    let (cuts, is_gap) = splitter.choose_cuts(hint);
    if cuts.is_empty() {
        // Runs of marked children are bounded, and so is the size of one entry.
        let layout = Layout::plan_any_size(node).expect("a node that cannot be cut fits");
        return parts.push((node.clone(), layout));
    }
    let (mut start, mut low) = (0, node.low.clone());
    for (end, high) in cuts.into_iter().chain([(node.entries.len(), node.high.clone())]) {
        let mut part = node.copy_part(start..end, &low, &high);
        if let Some(layout) = Layout::plan(&part, max_entries) {
            part.geometry = Some(layout.geometry);
            parts.push((part, layout));
        } else {
            let inserted = hint
                .inserted
                .as_ref()
                .filter(|range| is_gap && (start..end).contains(range.start()));
            let inserted = inserted.map(|range| range.start() - start..=range.end() - start);
            let part_hint = SplitHint { inserted, density: None, is_load: hint.is_load };
            append_parts(&part, &part_hint, max_entries, parts);
        }
        (start, low) = (end, high);
    }
}

/// Returns the fill at which most entries of a leaf like `node` are in the slot of their cell.
pub(crate) fn choose_fill(node: &Node) -> f32 {
    let get_key = |group: usize| node.entries.get_key(group * SPACING_GROUP_LENGTH);
    let pair_count =
        (node.entries.len().min(SPACING_SAMPLE_LENGTH) / SPACING_GROUP_LENGTH).saturating_sub(2);
    let (mut uneven_count, mut clustered_count) = (0, 0);
    for group in (0..pair_count).filter(|_| node.level == 0) {
        let share = interpolate(get_key(group + 1), get_key(group), get_key(group + 2));
        let ratio = share.max(1.0 - share) / share.min(1.0 - share);
        uneven_count += usize::from(ratio > MAX_EVEN_RATIO);
        clustered_count += usize::from(ratio > MAX_RANDOM_RATIO);
    }
    // A few uneven groups are the edges of runs, or the gaps that late inserts will fill.
    let is_random = uneven_count * 4 > pair_count && clustered_count * 8 <= pair_count;
    if is_random { RANDOM_FILL } else { EVEN_FILL }
}

struct Splitter<'a> {
    node: &'a Node,
    max_entries: Option<usize>,
    /// The fill of a node that is split off a run.
    fill: f32,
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
            self.list_load_cuts()
        } else if is_ascending {
            match hint.density.as_ref().map(|density| self.list_span_cuts(density)) {
                Some(cuts) if !cuts.is_empty() => return (cuts, false),
                _ => self.list_ascending_cuts(|start| self.get_capacity(start)),
            }
        } else if is_wide(left_gap) && is_in_upper_half != Some(true) {
            let step = self.get_run_count(self.get_capacity(0));
            (1..count.div_ceil(step)).rev().map(|part| count - part * step).collect()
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
            Packer::new(self.node, choose_geometry(self.node, start)).count_fitting(start),
        )
    }

    fn limit_capacity(&self, capacity: usize) -> usize {
        capacity.min(self.max_entries.unwrap_or(usize::MAX)).max(1)
    }

    fn get_run_count(&self, capacity: usize) -> usize {
        ((capacity as f32 * self.fill).round() as usize).max(1)
    }

    /// Finds the boundary between the run that received the inserts and unrelated keys. Without a
    /// cut there, those keys would stay in the run's last node for ever.
    fn find_gap(&self, inserted: RangeInclusive<usize>) -> Option<Cut> {
        let count = self.node.entries.len();
        let get_share =
            |key, low, high| interpolate(self.get_key(key), self.get_key(low), self.get_key(high));
        let ends_ascending_run = |&index: &usize| {
            index >= 3
                && get_share(index - 1, index.saturating_sub(GAP_SAMPLE_COUNT), index)
                    < 1.0 / GAP_FACTOR
        };
        let starts_descending_run = |&index: &usize| {
            index + 3 <= count
                && get_share(index, index - 1, (index + GAP_SAMPLE_COUNT).min(count - 1))
                    > 1.0 - 1.0 / GAP_FACTOR
        };
        let (first, last) = inserted.into_inner();
        let mut above = (last + 1..count).take(2 * GAP_SAMPLE_COUNT);
        let mut below = (1..=first).rev().take(2 * GAP_SAMPLE_COUNT).filter(|_| last + 1 < count);
        // The run takes the whole gap, so that interpolation finds the keys above it.
        let cut_above = |index| (index, Bytes::from_slice(self.get_key(index)));
        let cut_below = || below.find(starts_descending_run).map(|index| self.create_cut(index));
        above.find(ends_ascending_run).map(cut_above).or_else(cut_below)
    }

    fn list_ascending_cuts(&self, mut get_capacity: impl FnMut(usize) -> usize) -> Vec<usize> {
        let (mut indexes, mut start) = (Vec::new(), 0);
        let (count, mut capacity) = (self.node.entries.len(), get_capacity(0));
        while start + capacity < count {
            start += self.get_run_count(capacity);
            indexes.push(start);
            capacity = get_capacity(start);
        }
        indexes
    }

    /// Leaves of entries of one size have nearly the same capacity, so few of them are measured. A
    /// part that does not fit after all is cut again.
    fn list_load_cuts(&self) -> Vec<usize> {
        if !self.node.entries.is_uniform() {
            return self.list_ascending_cuts(|start| self.get_capacity(start));
        }
        let (mut leaf_count, mut capacity) = (0, 0);
        self.list_ascending_cuts(|start| {
            if leaf_count % LEAVES_PER_SAMPLE == 0 {
                capacity = self.get_capacity(start);
            }
            leaf_count += 1;
            capacity
        })
    }

    /// Cuts by key span, so that each shed leaf is nearly full once its late inserts have arrived.
    fn list_span_cuts(&self, density: &RunDensity) -> Vec<Cut> {
        let (entries, low) = (&self.node.entries, &self.node.low);
        let (newest_key, capacity) = (self.get_key(entries.len() - 1), self.get_capacity(0));
        let skip_count = count_common_bytes(&density.origin, newest_key)
            .min(count_common_bytes(low, newest_key));
        let get_position = |key: &[u8]| get_coordinate(key, skip_count);
        let measured_span = get_position(newest_key).saturating_sub(get_position(&density.origin));
        let leaf_count = density.insert_count as f64 / self.get_run_count(capacity) as f64;
        let span = (measured_span as f64 / leaf_count) as u64;
        // A fence keeps only the bytes that resolve a small fraction of the span.
        let fence_length = (span.leading_zeros() as usize + 7).div_ceil(8).min(8);
        let mask = u64::MAX << (64 - 8 * fence_length);
        let (mut cuts, mut start, mut position) = (Vec::new(), 0, get_position(low));
        while leaf_count >= 2.0
            && span > 256
            && entries.len() - start > capacity * 3 / 4
            && cuts.len() < MAX_SPAN_CUTS
        {
            // The span restarts at the first entry after a pause in the keys.
            let first_position = get_position(self.get_key(start));
            position = if first_position - position >= span { first_position } else { position };
            position = position.saturating_add(span) & mask;
            let fence =
                join_key(&newest_key[..skip_count], &position.to_be_bytes()[..fence_length]);
            let end = entries.partition_keys(|key| key < &fence[..]);
            if end == entries.len() || end == start || fence.len() > MAX_KEY_BYTES {
                break;
            }
            cuts.push((end, fence));
            start = end;
        }
        cuts
    }

    fn list_even_cuts(&self) -> Vec<usize> {
        let count = self.node.entries.len();
        let part_count = count.div_ceil(self.get_run_count(self.get_capacity(0))).clamp(2, count);
        let slack = count / part_count / 10;
        let choose_near = |center: usize, candidates: Range<usize>| {
            let rank = |&index: &usize| {
                (
                    count_common_bytes(self.get_key(index - 1), self.get_key(index)),
                    index.abs_diff(center),
                )
            };
            candidates.filter(|&index| self.can_cut(index)).min_by_key(rank)
        };
        let centers = (1..part_count).map(|part| part * count / part_count);
        let indexes: Vec<usize> = centers
            .filter_map(|center| choose_near(center, center - slack..center + slack + 1))
            .collect();
        if !indexes.is_empty() {
            return indexes;
        }
        let legal = (1..count).filter(|&index| self.can_cut(index));
        legal.min_by_key(|index| index.abs_diff(count / 2)).into_iter().collect()
    }
}
