//! The effect of one write on the value of its key.

use bumpalo::Bump;

use crate::entries::Effect;
use crate::format::envelope::{Envelope, EnvelopeKind};
use crate::format::overflow::MAX_INLINE_BYTES;
use crate::key::copy_bytes;
use crate::operation::{OperationResult, Rejection};
use crate::request::{BatchStep, ConditionRef, WriteRef};

/// What the result of a write depends on, besides its effect and the current value.
#[derive(Clone, Copy)]
pub(super) enum Outcome {
    /// Its condition has been checked.
    Checked,
    Sum(i64),
    Rejected(Rejection),
}

impl Outcome {
    /// Returns the result of `write`, which has had this outcome on the value `current`.
    pub(super) fn create_result(
        self,
        write: &WriteRef<'_>,
        current: Option<&[u8]>,
        applied: bool,
    ) -> OperationResult {
        match self {
            Self::Checked => {
                let previous = current.filter(|_| write.return_previous).map(copy_bytes);
                OperationResult::Written { applied, existed: current.is_some(), previous }
            }
            Self::Sum(sum) => OperationResult::Sum(sum),
            Self::Rejected(rejection) => OperationResult::Rejected(rejection),
        }
    }
}

/// Returns the effect of `write` on the `current` value of its key, and its result. `current` is an envelope if
/// `is_envelope`, and a computed value is put in `arena`.
#[inline]
pub(crate) fn apply_mutation<'a>(
    write: &WriteRef<'a>,
    current: Option<&[u8]>,
    is_envelope: bool,
    arena: &'a Bump,
) -> (Effect<'a>, OperationResult) {
    let (effect, outcome) = compute_effect(write, current, is_envelope, arena);
    (effect, outcome.create_result(write, current, effect.is_applied()))
}

/// As [`apply_mutation`], without creating the result. Every path of a write decides by this pure function.
#[inline(always)]
pub(super) fn compute_effect<'a>(
    write: &WriteRef<'a>,
    current: Option<&[u8]>,
    is_envelope: bool,
    arena: &'a Bump,
) -> (Effect<'a>, Outcome) {
    let apply_if = |is_applied| match is_applied {
        true => Effect::for_value(write.value),
        false => Effect::None,
    };
    let find_envelope = |id, is_committed| {
        let envelope = current.filter(|_| is_envelope).and_then(Envelope::decode);
        envelope.filter(|it| it.id == id && (it.kind == EnvelopeKind::Committed) == is_committed)
    };
    let effect = match write.condition {
        ConditionRef::BatchStep(BatchStep::Replace { id, is_committed, .. }) => {
            apply_if(find_envelope(id, is_committed).is_some())
        }
        ConditionRef::BatchStep(BatchStep::Commit(id)) => {
            apply_if(find_envelope(id, false).is_some())
        }
        ConditionRef::BatchStep(BatchStep::Restore(id)) => {
            apply_if(find_envelope(id, false).is_some_and(|it| it.previous == write.value))
        }
        _ if is_envelope => return (Effect::None, Outcome::Rejected(Rejection::Blocked)),
        ConditionRef::Always => apply_if(true),
        ConditionRef::Absent => apply_if(current.is_none()),
        ConditionRef::Present => apply_if(current.is_some()),
        ConditionRef::Equals(expected) => apply_if(current == Some(expected)),
        ConditionRef::Increment(amount) => return add_amount(current, amount, arena),
        ConditionRef::BatchStep(BatchStep::Prepare) => {
            wrap_value(write.value.unwrap_or_default(), current, arena)
        }
    };
    (effect, Outcome::Checked)
}

/// Parses a decimal integer in its shortest form, as Redis does: without a plus sign, a space or a leading zero.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    matches!(text, [b'0'] | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..]).then_some(())?;
    str::from_utf8(text).ok()?.parse().ok()
}

fn add_amount<'a>(current: Option<&[u8]>, amount: i64, arena: &'a Bump) -> (Effect<'a>, Outcome) {
    let number = current.map_or(Some(0), parse_integer).ok_or(Rejection::NotInteger);
    match number.and_then(|number| number.checked_add(amount).ok_or(Rejection::Overflow)) {
        Ok(sum) => {
            let text = arena.alloc_str(itoa::Buffer::new().format(sum));
            (Effect::Store(text.as_bytes()), Outcome::Sum(sum))
        }
        Err(rejection) => (Effect::None, Outcome::Rejected(rejection)),
    }
}

/// Stores the envelope in `bytes` with `current` as its previous value. Overflow nodes are written before the
/// evaluation, so a large envelope must have that value already.
#[cold]
fn wrap_value<'a>(bytes: &'a [u8], current: Option<&[u8]>, arena: &'a Bump) -> Effect<'a> {
    let Some(envelope) = Envelope::decode(bytes) else { return Effect::None };
    if envelope.previous == current {
        return Effect::Store(bytes);
    }
    let corrected = Envelope { previous: current, ..envelope }.encode();
    match bytes.len().max(corrected.len()) <= MAX_INLINE_BYTES {
        true => Effect::Store(arena.alloc_slice_copy(&corrected)),
        false => Effect::None,
    }
}

#[cfg(test)]
mod tests {
    use farleaf_fabric::LeaseId;

    use super::*;
    use crate::format::envelope::encode_keys;
    use crate::request::{BatchId, Condition, Write};

    #[test]
    fn a_restore_step_requires_the_previous_value_of_the_intent() {
        let (id, keys) = (BatchId::new(LeaseId(1), 1, false), &encode_keys([&b"anchor"[..]]));
        let (kind, effect) = (EnvelopeKind::Intent, Effect::Store(b"stale"));
        let intent = Envelope { kind, id, keys, effect, previous: Some(b"current") }.encode();
        for value in [None, Some(&b"stale"[..]), Some(b"current")] {
            let condition = ConditionRef::BatchStep(BatchStep::Restore(id));
            let write = WriteRef { key: b"key", value, condition, return_previous: false };
            let is_applied =
                apply_mutation(&write, Some(&intent), true, &Bump::new()).0.is_applied();
            assert_eq!(is_applied, value == Some(b"current"));
        }
    }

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
                    assert_eq!(
                        apply_mutation(&write.to_ref(), current, false, &Bump::new()),
                        (effect, result)
                    );
                }
            }
        }
    }

    #[test]
    fn an_increment_needs_a_canonical_integer_and_a_sum_in_range() {
        let not_integers = ["", "-", "-0", "+1", "01", " 1", "1 ", "1.0", "9223372036854775808"];
        let cases = [
            (None, -3, Ok(-3)),
            (Some("0"), 0, Ok(0)),
            (Some("-10"), 11, Ok(1)),
            (Some("-9223372036854775807"), -1, Ok(i64::MIN)),
            (Some("-9223372036854775808"), -1, Err(Rejection::Overflow)),
            (Some("1"), i64::MAX, Err(Rejection::Overflow)),
        ];
        let failures = not_integers.map(|text| (Some(text), 1, Err(Rejection::NotInteger)));
        for (current, amount, expected) in cases.into_iter().chain(failures) {
            let (write, arena) = (Write::for_increment(copy_bytes(b"key"), amount), Bump::new());
            let (effect, result) =
                apply_mutation(&write.to_ref(), current.map(str::as_bytes), false, &arena);
            let text = expected.ok().map(|sum| sum.to_string());
            assert_eq!(effect.get_value(), text.as_deref().map(str::as_bytes), "{current:?}");
            assert_eq!(
                result,
                expected.map_or_else(OperationResult::Rejected, OperationResult::Sum)
            );
        }
    }
}
