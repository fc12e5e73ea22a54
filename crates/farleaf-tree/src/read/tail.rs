//! Hints about the *tail* of a run of ascending keys: its last leaf, which sheds leaves faster than
//! any cache follows.
//!
//! A hint holds the links that readers have seen, the key span of a shed leaf, and how fast the
//! newest key advances. From these a reader predicts whether its key is still in the tail, and where.

use std::time::Duration;

use farleaf_fabric::{Fabric, Timestamp, prefetch};
use farleaf_pool::layout::NodeId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::guess::{ESTIMATE_MARGIN, Guess, GuessKind, UNIT_SHARE, UNKNOWN_BOTTOM};
use crate::cache::Cache;
use crate::format::block::{Block, UNIT_COUNT};
use crate::format::node::{Child, Route};
use crate::format::split::RUN_FILL;
use crate::key::{OPEN_RANGE_POSITION, Probe, compare_keys, count_common_bytes, get_coordinate};
use crate::request::Bytes;

const MAX_HINT_COUNT: usize = 1 << 15;
const MAX_LINK_COUNT: usize = 64;
/// Coordinates include this many bytes that the fences of a leaf share, so that the run can grow.
const CARRY_BYTES: usize = 3;
/// A leaf is a tail if its range is this many times that of the leaf before it.
const MIN_TAIL_SPANS: f32 = 64.0;
/// The key span, in shed leaves, that stays in the tail when it sheds.
const MIN_TAIL_FILL: f32 = 1.0 / RUN_FILL - 1.0;
const MEAN_TAIL_FILL: f32 = MIN_TAIL_FILL + 0.5;
/// Errors of the span add up, so the fill of the tail is predicted across this many sheds only.
const MAX_PREDICTED_SHEDS: f32 = 2.0;
/// Two fences that are closer than this many spans belong to one leaf.
const MAX_LEAF_SPANS: f32 = 1.5;
const MAX_TAIL_MARGIN: f32 = 2.0 * UNIT_SHARE;
/// The velocity is measured over one to two intervals of at least this time and this many samples.
const VELOCITY_INTERVAL: Duration = Duration::from_millis(250);
const VELOCITY_SAMPLE_COUNT: u32 = 8;
/// A prediction is trusted for this many times the interval of its measurement.
const MAX_EXTRAPOLATION_FACTOR: u64 = 2;

/// The low fence of a leaf, and its left sibling.
#[derive(Clone, Copy)]
struct Link {
    fence: u64,
    left: Child,
}

/// The coordinate at which the last block of the tail would be full, at some time.
#[derive(Clone, Copy)]
struct Sample {
    top: u64,
    time: Timestamp,
}

/// Keys are *coordinates* here: the eight bytes that follow `prefix`.
struct TailHint {
    prefix: Bytes,
    /// The low fence of the tail in the cached parent.
    base: u64,
    /// The highest of `base` and the fences of `links`. Most reads need no other.
    floor: u64,
    /// The key span of a shed leaf.
    span: f32,
    /// The links above `base`, by fence.
    links: SmallVec<[Link; 2]>,
    /// The start of the measurement of the velocity, the next start, and the latest sample.
    samples: Option<[Sample; 3]>,
    /// The samples since the next start.
    sample_count: u32,
    /// The moving average of the error of a prediction, in spans.
    error: f32,
    /// When the link of the tail was last read.
    link_seen_at: Timestamp,
}

impl TailHint {
    /// Returns `None` if the leaf of `route` is no tail. The leaf before it starts at `previous_low`.
    fn create(previous_low: &[u8], route: &Route) -> Option<Self> {
        let prefix_length =
            count_common_bytes(previous_low, &route.low).saturating_sub(CARRY_BYTES);
        let base = get_coordinate(&route.low, prefix_length);
        let hint = Self {
            prefix: Bytes::from_slice(&route.low[..prefix_length]),
            base,
            floor: base,
            span: (base - get_coordinate(previous_low, prefix_length)).max(1) as f32,
            links: SmallVec::new(),
            samples: None,
            sample_count: 0,
            error: 0.0,
            link_seen_at: Timestamp(0),
        };
        let high = hint.get_coordinate(Probe::below(&route.high));
        (hint.count_spans(base, high) > MIN_TAIL_SPANS).then_some(hint)
    }

    /// Follows the cached parent to `route`. Returns `false` if the hint is of no more use.
    #[inline]
    fn follow_parent(&mut self, cache: &Cache, route: &Route) -> bool {
        let base = self.get_coordinate(Probe::at(&route.low));
        if base == self.base {
            return true;
        } else if base == 0 || base == u64::MAX {
            return false;
        }
        if let Some(previous_low) = find_previous_low(cache, route) {
            let span =
                base.saturating_sub(self.get_coordinate(Probe::at(&previous_low))).max(1) as f32;
            let is_similar = (0.7..1.4).contains(&(span / self.span));
            self.span = if is_similar { (self.span + span) / 2.0 } else { span };
        }
        self.links.retain(|link| link.fence > base);
        (self.base, self.floor) = (base, self.links.last().map_or(base, |link| link.fence));
        true
    }

    #[inline]
    fn get_coordinate(&self, probe: Probe<'_>) -> u64 {
        let length = self.prefix.len();
        match compare_keys(&probe.key[..length.min(probe.key.len())], &self.prefix) {
            _ if probe.is_infinite() => u64::MAX,
            std::cmp::Ordering::Less => 0,
            std::cmp::Ordering::Equal => {
                get_coordinate(probe.key, length).saturating_sub(probe.is_below.into())
            }
            std::cmp::Ordering::Greater => u64::MAX,
        }
    }

    /// Returns the signed distance from `start` to `end`, in spans.
    #[inline]
    fn count_spans(&self, start: u64, end: u64) -> f32 {
        ((end / 2) as i64 - (start / 2) as i64) as f32 * 2.0 / self.span
    }

    fn add_spans(&self, coordinate: u64, span_count: f32) -> u64 {
        coordinate.saturating_add_signed((span_count * self.span) as i64)
    }

    /// Returns the top of the tail at `time`, and whether the prediction can be trusted.
    #[inline]
    fn predict_top(&self, time: Timestamp) -> Option<(u64, bool)> {
        let [first, _, last] = self.samples?;
        let (interval, age) = (last.time.0 - first.time.0, time.0.saturating_sub(last.time.0));
        let is_trusted = age <= interval * MAX_EXTRAPOLATION_FACTOR;
        let factor = if is_trusted && !farleaf_fabric::Experiment::NoTailVelocity.is_enabled() {
            age as f32 / interval.max(1) as f32
        } else {
            0.0
        };
        Some((
            self.add_spans(last.top, self.count_spans(first.top, last.top).max(0.0) * factor),
            is_trusted,
        ))
    }

    fn add_sample(&mut self, sample: Sample) {
        let [first, next, last] = self.samples.get_or_insert([sample; 3]);
        self.sample_count = self.sample_count.saturating_add(u32::from(sample.time > last.time));
        if sample.time - next.time >= VELOCITY_INTERVAL
            && self.sample_count >= VELOCITY_SAMPLE_COUNT
        {
            self.sample_count = 0;
            *first = std::mem::replace(next, sample);
        }
        *last = sample;
    }

    fn add_link(&mut self, link: Link) {
        if link.fence <= self.base || link.fence == self.floor || link.fence == u64::MAX {
            return;
        }
        self.floor = self.floor.max(link.fence);
        match self.links.binary_search_by_key(&link.fence, |link| link.fence) {
            Ok(index) => self.links[index] = link,
            Err(index) => self.links.insert(index, link),
        }
        if self.links.len() > MAX_LINK_COUNT {
            self.links.remove(0);
        }
    }

    #[inline]
    fn guess(&self, tail: Child, probe: Probe<'_>, fabric: &Fabric) -> Guess {
        let key = self.get_coordinate(probe);
        if key >= self.floor || self.links.is_empty() {
            return self.guess_in_tail(tail, key, fabric);
        }
        let index = self.links.partition_point(|link| link.fence <= key);
        let floor = index.checked_sub(1).map_or(self.base, |index| self.links[index].fence);
        self.guess_in_shed_leaf(self.links[index], floor, key)
    }

    /// `floor` is the highest known fence that is not above `key`.
    fn guess_in_shed_leaf(&self, link: Link, floor: u64, key: u64) -> Guess {
        let (width, depth) =
            (self.count_spans(floor, link.fence), self.count_spans(key, link.fence));
        if width < MAX_LEAF_SPANS {
            Guess::for_position(link.left, 1.0 - depth / width)
        } else if depth < 1.0 {
            Guess::new(link.left, GuessKind::Estimated, 1.0 - depth, ESTIMATE_MARGIN)
        } else {
            Guess::for_link(link.left, true)
        }
    }

    fn guess_in_tail(&self, tail: Child, key: u64, fabric: &Fabric) -> Guess {
        // A read that is posted now returns what is seen one round trip from now.
        let prediction = self.predict_top(fabric.get_time() + fabric.get_round_trip());
        let is_trusted = prediction.is_some_and(|(_, is_trusted)| is_trusted);
        // A tail sheds in bursts, so one that has just been seen is expected to be the same.
        let max_height =
            if self.link_seen_at == fabric.get_time() { 1.0 + MIN_TAIL_FILL } else { f32::MAX };
        let height = prediction
            .map_or(MEAN_TAIL_FILL, |(top, _)| self.count_spans(self.floor, top))
            .clamp(MIN_TAIL_FILL, max_height);
        let key_height = self.count_spans(self.floor, key);
        // The top lies in the last block, so a full tail that has not shed yet is half a block higher.
        let shed_count = ((height - MIN_TAIL_FILL - UNIT_SHARE / 2.0) as u32) as f32;
        let is_fill_known = is_trusted && shed_count <= MAX_PREDICTED_SHEDS;
        let fill =
            if shed_count <= MAX_PREDICTED_SHEDS { height - shed_count } else { MEAN_TAIL_FILL };
        let depth = height - key_height;
        if depth > fill {
            return Guess::for_link(tail, depth > fill + MEAN_TAIL_FILL);
        }
        let get_position = |depth: f32| 1.0 - depth * RUN_FILL;
        let fill_error = self.error * 1.5 + UNIT_SHARE * (1.0 + shed_count) / 2.0;
        let is_unambiguous = fill + fill_error < 1.0 + MIN_TAIL_FILL
            && (shed_count == 0.0 || fill - fill_error > MIN_TAIL_FILL);
        let margin = (self.error * RUN_FILL + ESTIMATE_MARGIN).min(MAX_TAIL_MARGIN);
        let bottom = if is_fill_known && is_unambiguous {
            [fill + fill_error, fill - fill_error].map(|fill| get_position(fill) + UNIT_SHARE)
        } else if is_trusted {
            [0.0, 1.0 - MAX_TAIL_MARGIN]
        } else {
            UNKNOWN_BOTTOM
        };
        let position = get_position(depth).min(1.0 + margin);
        Guess {
            bottom,
            needs_parent: !is_trusted && (2.0..1.0 / OPEN_RANGE_POSITION).contains(&key_height),
            ..Guess::new(tail, GuessKind::Tail, position, margin)
        }
    }
}

fn find_previous_low(cache: &Cache, route: &Route) -> Option<Bytes> {
    let entry = cache.find_child(0, Probe::below(&route.low)).filter(|_| !route.low.is_empty())?;
    Some(entry.get_low())
}

/// The hints of one session, by the node of the tail.
#[derive(Default)]
pub(super) struct TailHints(FxHashMap<NodeId, Box<TailHint>>);

impl TailHints {
    /// Returns where `probe` will be, or `None` if the leaf of `route` is no tail.
    pub(super) fn guess(
        &mut self,
        cache: &Cache,
        route: &Route,
        probe: Probe<'_>,
        fabric: &Fabric,
    ) -> Option<Guess> {
        let node = route.child.pointer.node;
        let guess_with =
            |hint: &TailHint| Guess { tail: Some(node), ..hint.guess(route.child, probe, fabric) };
        if let Some(hint) = self.0.get_mut(&node)
            && hint.follow_parent(cache, route)
        {
            return Some(guess_with(hint));
        }
        let Some(previous_low) = find_previous_low(cache, route) else {
            // Nothing tells the span. The tail may have shed a leaf since the parent was cached.
            let guess = Guess { needs_parent: true, ..Guess::for_whole_leaf(route.child) };
            return Some(guess).filter(|_| !probe.is_below);
        };
        let hint = TailHint::create(&previous_low, route)?;
        if self.0.len() >= MAX_HINT_COUNT {
            self.0.clear();
        }
        Some(guess_with(self.0.entry(node).insert_entry(Box::new(hint)).get()))
    }

    /// Learns from a read of `leaf`, which is `tail` or was shed by it: from its first block, and
    /// from a later block at some unit.
    pub(super) fn record_read(
        &mut self,
        [tail, leaf]: [NodeId; 2],
        first: Option<Block<'_>>,
        later: Option<(usize, Block<'_>)>,
        time: Timestamp,
    ) {
        let Some(hint) = self.0.get_mut(&tail) else { return };
        let get_low = |block: &Block<'_>| hint.get_coordinate(Probe::at(&block.get_low()));
        let link =
            first.and_then(|block| Some(Link { fence: get_low(&block), left: block.get_left()? }));
        let seen_top = later.map(|(unit, block)| {
            hint.add_spans(get_low(&block), (UNIT_COUNT - unit) as f32 * UNIT_SHARE / RUN_FILL)
        });
        link.inspect(|&link| hint.add_link(link));
        if leaf != tail {
            return;
        }
        if link.is_some() {
            hint.link_seen_at = time;
        }
        let predicted_top = hint.predict_top(time).map(|(top, _)| top);
        let top = match (seen_top, link) {
            (Some(top), _) => top,
            (None, Some(Link { fence, .. })) => {
                let [min, mean, max] =
                    [0.0, 0.5, 1.0].map(|fill| hint.add_spans(fence, MIN_TAIL_FILL + fill));
                predicted_top.filter(|top| (min..=max).contains(top)).unwrap_or(mean)
            }
            (None, None) => return,
        };
        if let (Some(predicted_top), Some(_)) = (predicted_top, seen_top) {
            hint.error += (hint.count_spans(predicted_top, top).abs().min(1.0) - hint.error) / 8.0;
        }
        hint.add_sample(Sample { top, time });
    }

    pub(super) fn prefetch_hint(&self, tail: NodeId) {
        self.0.get(&tail).inspect(|hint| prefetch(&***hint));
    }

    pub(super) fn remove_hint(&mut self, tail: NodeId) {
        self.0.remove(&tail);
    }
}
