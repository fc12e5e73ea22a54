//! The effect of one write on the value of its key.

use crate::key::copy_bytes;
use crate::operation::OperationResult;
use crate::request::{Condition, Write};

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
