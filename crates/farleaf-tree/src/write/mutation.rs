//! The effect of one write on the local copy of a leaf.

use rustc_hash::FxHashMap;

use crate::entries::StoredValue;
use crate::format::node::Node;
use crate::format::split::SplitHint;
use crate::key::copy_bytes;
use crate::operation::{Operation, OperationResult};
use crate::request::{Condition, Write};
use crate::structure::OverflowChanges;

/// What the operations of one commit have done to a leaf.
#[derive(Default)]
pub(super) struct LeafChanges {
    pub(super) hint: SplitHint,
    pub(super) insert_count: usize,
    pub(super) has_grown: bool,
    pub(super) has_overwrite: bool,
    pub(super) has_shrunk: bool,
    pub(super) overflow: OverflowChanges,
    /// By the slot of a sender, the length of the previous values in its answers.
    pub(super) answer_lengths: FxHashMap<u32, usize>,
    /// The puts that join the commit without a change of their own, with their results.
    pub(super) superseded: Vec<(Operation, OperationResult)>,
}

/// Returns whether the result of `write` depends on the current value, and not only on its presence.
#[inline]
pub(super) fn needs_value(write: &Write) -> bool {
    write.return_previous || matches!(write.condition, Condition::Equals(_))
}

/// Returns whether the condition of `write` holds for the current value of its key, and its result.
#[inline]
pub(super) fn evaluate_write(write: &Write, current: Option<&[u8]>) -> (bool, OperationResult) {
    let applied = match &write.condition {
        Condition::Always => true,
        Condition::Absent => current.is_none(),
        Condition::Present => current.is_some(),
        Condition::Equals(expected) => current == Some(expected),
    };
    let previous = current.filter(|_| write.return_previous).map(copy_bytes);
    (applied, OperationResult::Written { applied, existed: current.is_some(), previous })
}

impl LeafChanges {
    /// Stores or removes `key`. `position` is the result of its search in `node`.
    #[inline]
    pub(super) fn store_value(
        &mut self,
        node: &mut Node,
        position: Result<usize, usize>,
        key: &[u8],
        value: Option<StoredValue<'_>>,
    ) {
        self.overflow.unlink_value(position.ok().map(|index| node.entries.get_stored(index)));
        if let Some(value) = value.filter(|value| value.is_reference) {
            self.overflow.link_value(value.bytes);
        }
        match (position, value) {
            (Err(index), Some(value)) => {
                node.entries.insert(index, key, value);
                self.hint.record_insert(index);
                self.insert_count += 1;
                self.has_grown = true;
            }
            (Ok(index), Some(value)) => {
                self.has_grown |= value.bytes.len() > node.entries.get_value(index).len();
                self.has_overwrite = true;
                node.entries.replace_value(index, value);
            }
            (Ok(index), None) => {
                node.entries.remove(index..index + 1);
                self.hint.record_removal(index, node.entries.len());
                self.has_shrunk = true;
            }
            (Err(_), None) => {}
        }
    }
}
