//! How the keys of a leaf are spaced, which decides the size of its blocks and its fill.

use super::node::Node;
use crate::key::interpolate;

/// The spacing of keys is measured among this many entries.
const SAMPLE_LENGTH: usize = 256;
/// It is judged by the spans of groups of this many entries.
const GROUP_LENGTH: usize = 5;
/// Adjacent groups are uneven if their spans differ by this factor. Half of random ones do.
const MAX_EVEN_RATIO: f32 = 1.5;
/// With such a factor interpolation fails at any fill, so free space gains nothing.
const MAX_RANDOM_RATIO: f32 = 16.0;
/// The fill of a leaf of evenly spaced keys. Few cells then overflow.
const EVEN_FILL: f32 = 0.93;
/// The same for keys at random distances, of which about one in eight is then outside its cell.
const RANDOM_FILL: f32 = 0.86;
/// A leaf with fewer entries has few cells to be wrong about, and gets the fill of even keys.
const MIN_RANDOM_ENTRY_COUNT: usize = 64;

impl Node {
    /// Returns whether adjacent keys differ in digits or letters only. Those take few values of a byte, so equal
    /// spans of coordinates hold very different numbers of such keys.
    pub(crate) fn has_text_keys(&self) -> bool {
        let is_text =
            |index| self.get_separator(index).last().is_some_and(u8::is_ascii_alphanumeric);
        self.entries.len() > 1 && (1..self.entries.len()).all(is_text)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Spacing {
    Even,
    /// As hashes are, or the arrival times of independent events.
    Random,
    Clustered,
}

impl Spacing {
    /// Measures the entries of `node` from `start` on. Those of an inner node count as even.
    pub(super) fn measure(node: &Node, start: usize) -> Self {
        let get_key = |group: usize| node.entries.get_key(start + group * GROUP_LENGTH);
        let entry_count = if node.level == 0 { node.entries.len() - start } else { 0 };
        let pair_count = (entry_count.min(SAMPLE_LENGTH) / GROUP_LENGTH).saturating_sub(2);
        let (mut uneven_count, mut clustered_count) = (0, 0);
        for group in 0..pair_count {
            let share = interpolate(get_key(group + 1), get_key(group), get_key(group + 2));
            let ratio = share.max(1.0 - share) / share.min(1.0 - share);
            uneven_count += usize::from(ratio > MAX_EVEN_RATIO);
            clustered_count += usize::from(ratio > MAX_RANDOM_RATIO);
        }
        // A few uneven groups are the edges of runs, or the gaps that late inserts will fill.
        match (uneven_count * 4 > pair_count, clustered_count * 8 > pair_count) {
            (false, _) => Self::Even,
            (true, false) => Self::Random,
            (true, true) => Self::Clustered,
        }
    }

    /// Returns how many entries to give a node that holds `capacity`, so that most are in the slot of
    /// their cell.
    pub(crate) fn choose_entry_count(self, capacity: usize) -> usize {
        let is_random = self == Self::Random && capacity >= MIN_RANDOM_ENTRY_COUNT;
        let fill = if is_random { RANDOM_FILL } else { EVEN_FILL };
        ((capacity as f32 * fill).round() as usize).max(1)
    }
}
