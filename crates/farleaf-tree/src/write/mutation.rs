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

/// What a mutation does to the stored value of its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Effect<'a> {
    /// Its condition has failed, so it counts as a read.
    None,
    Store(&'a [u8]),
    /// The key may be absent already.
    Remove,
}

impl<'a> Effect<'a> {
    pub(super) fn is_applied(self) -> bool {
        self != Self::None
    }

    /// Returns the value that it stores.
    pub(super) fn get_value(self) -> Option<&'a [u8]> {
        if let Self::Store(value) = self { Some(value) } else { None }
    }
}

/// Returns the effect of `write` on the `current` value of its key, and its result. Every path of a write
/// decides by this pure function.
#[inline]
pub(super) fn apply_mutation<'a>(
    write: &'a Write,
    current: Option<&[u8]>,
) -> (Effect<'a>, OperationResult) {
    let applied = match &write.condition {
        Condition::Always => true,
        Condition::Absent => current.is_none(),
        Condition::Present => current.is_some(),
        Condition::Equals(expected) => current == Some(expected),
    };
    let previous = current.filter(|_| write.return_previous).map(copy_bytes);
    let effect = match &write.value {
        _ if !applied => Effect::None,
        Some(value) => Effect::Store(value),
        None => Effect::Remove,
    };
    (effect, OperationResult::Written { applied, existed: current.is_some(), previous })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mutation_has_an_effect_only_if_its_condition_holds() {
        let conditions = [
            (Condition::Always, [true, true, true]),
            (Condition::Absent, [true, false, false]),
            (Condition::Present, [false, true, true]),
            (Condition::Equals(b"old"[..].into()), [false, true, false]),
        ];
        for (condition, expected) in conditions {
            for (current, applied) in [None, Some(&b"old"[..]), Some(b"")].into_iter().zip(expected)
            {
                for (value, effect) in
                    [(Some(&b"new"[..]), Effect::Store(b"new")), (None, Effect::Remove)]
                {
                    let (key, value) = (copy_bytes(b"key"), value.map(copy_bytes));
                    let write =
                        Write { key, value, condition: condition.clone(), return_previous: true };
                    let (existed, previous) = (current.is_some(), current.map(copy_bytes));
                    let result = OperationResult::Written { applied, existed, previous };
                    let effect = if applied { effect } else { Effect::None };
                    assert_eq!(apply_mutation(&write, current), (effect, result));
                }
            }
        }
    }
}
