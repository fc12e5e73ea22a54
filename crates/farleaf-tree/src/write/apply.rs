//! The effect of one write on the local copy of a leaf.

use std::rc::Rc;

use super::operation::Answer;
use super::overflow::OverflowChanges;
use crate::entries::StoredValue;
use crate::format::node::Node;
use crate::format::overflow::MAX_INLINE_BYTES;
use crate::format::split::SplitHint;
use crate::request::{Bytes, Condition, Write};
use crate::tree::Tree;

/// What the operations of one commit have done to a leaf.
#[derive(Default)]
pub(super) struct Changes {
    pub(super) hint: SplitHint,
    pub(super) insert_count: usize,
    pub(super) has_grown: bool,
    pub(super) has_shrunk: bool,
    pub(super) overflow: OverflowChanges,
}

impl Tree {
    /// As [`apply_inline_write`], where the old or the new value is in overflow nodes.
    pub(super) async fn apply_overflow_write(
        self: &Rc<Self>,
        node: &mut Node,
        write: &Write,
        changes: &mut Changes,
    ) -> Answer {
        let position = node.entries.search_key(&write.key);
        let stored = position.ok().map(|index| node.entries.get_stored(index));
        let needs_value = write.return_previous || matches!(write.condition, Condition::Equals(_));
        let current = match stored {
            Some(stored) if stored.is_reference && needs_value => {
                Some(self.read_locked_overflow(&write.key, stored.bytes).await)
            }
            stored => stored.map(|stored| stored.bytes.to_vec()),
        };
        let answer = evaluate_write(write, current.as_deref());
        if let Answer::Written { applied: true, .. } = answer {
            let reference = match &write.value {
                Some(value) if value.len() > MAX_INLINE_BYTES => {
                    match self.write_overflow(&write.key, value, &mut changes.overflow).await {
                        Ok(reference) => Some(reference),
                        Err(_) => return Answer::PoolFull,
                    }
                }
                _ => None,
            };
            changes.overflow.unlink_value(stored);
            let reference =
                reference.as_deref().map(|bytes| StoredValue { bytes, is_reference: true });
            store_value(
                node,
                position,
                &write.key,
                reference.or(write.value.as_deref().map(StoredValue::from_inline)),
                changes,
            );
        }
        answer
    }
}

/// Returns the answer to `write`, given the current value of its key.
#[inline]
fn evaluate_write(write: &Write, current: Option<&[u8]>) -> Answer {
    let applied = match &write.condition {
        Condition::Always => true,
        Condition::Absent => current.is_none(),
        Condition::Present => current.is_some(),
        Condition::Equals(expected) => current == Some(expected),
    };
    let previous = current.filter(|_| write.return_previous).map(Bytes::from_slice);
    Answer::Written { applied, existed: current.is_some(), previous }
}

/// Applies `write` to `node`. Returns `None`, having changed nothing, if it involves an overflow value.
#[inline]
pub(super) fn apply_inline_write(
    node: &mut Node,
    write: &Write,
    changes: &mut Changes,
) -> Option<Answer> {
    let position = node.entries.search_key(&write.key);
    let current = position.ok().map(|index| node.entries.get_stored(index));
    if current.is_some_and(|value| value.is_reference)
        || write.value.as_ref().is_some_and(|value| value.len() > MAX_INLINE_BYTES)
    {
        return None;
    }
    let answer = evaluate_write(write, current.map(|value| value.bytes));
    if let Answer::Written { applied: true, .. } = answer {
        store_value(
            node,
            position,
            &write.key,
            write.value.as_deref().map(StoredValue::from_inline),
            changes,
        );
    }
    Some(answer)
}

#[inline]
fn store_value(
    node: &mut Node,
    position: Result<usize, usize>,
    key: &[u8],
    value: Option<StoredValue<'_>>,
    changes: &mut Changes,
) {
    match (position, value) {
        (Err(index), Some(value)) => {
            node.entries.insert(index, key, value);
            changes.hint.record_insert(index);
            changes.insert_count += 1;
            changes.has_grown = true;
        }
        (Ok(index), Some(value)) => {
            changes.has_grown |= value.bytes.len() > node.entries.get_value(index).len();
            node.entries.replace_value(index, value);
        }
        (Ok(index), None) => {
            node.entries.remove(index..index + 1);
            changes.hint.record_removal(index, node.entries.len());
            changes.has_shrunk = true;
        }
        (Err(_), None) => {}
    }
}
