//! The meaning of a write of the engine, and of its result.

use farleaf_tree::{Error, Response, Write};

use crate::operation::{Condition, Effect, Requirement, ValueId};

/// Returns the condition of `write`, and its effect if that holds. An increment has no condition of its own.
pub(crate) fn convert_write(write: &Write) -> (Condition, Effect) {
    let condition = match &write.condition {
        farleaf_tree::Condition::Increment(amount) => {
            return (Condition::Always, Effect::Add(*amount));
        }
        farleaf_tree::Condition::Absent => Condition::Absent,
        farleaf_tree::Condition::Present => Condition::Present,
        farleaf_tree::Condition::Equals(value) => Condition::Equals(ValueId::from_bytes(value)),
        _ => Condition::Always,
    };
    (condition, Effect::from_state(write.value.as_deref().map(ValueId::from_bytes)))
}

/// Returns the states in which `write` has `result`, and its effect. Returns `None` if there is no such state.
pub(crate) fn interpret_result(
    write: &Write,
    result: &Result<Response, Error>,
) -> Option<(Requirement, Effect)> {
    match (convert_write(write), result) {
        ((_, Effect::Add(amount)), Ok(Response::Counter(sum))) => {
            let requirement = match sum.checked_sub(amount)? {
                0 => Requirement::Zero,
                previous => Requirement::Equals(ValueId::from_integer(previous)),
            };
            Some((requirement, Effect::Store(ValueId::from_integer(*sum))))
        }
        ((_, Effect::Add(_)), Err(Error::NotInteger | Error::Overflow)) => {
            Some((Requirement::NotCounter, Effect::None))
        }
        ((_, Effect::Add(_)), _) => None,
        ((condition, effect), Ok(Response::Written { applied, existed, previous }))
            if previous.is_some() == (*existed && write.return_previous) =>
        {
            let previous = previous.as_deref().map(ValueId::from_bytes);
            let requirement =
                Requirement::from_response(condition, *applied, Some(*existed), previous)?;
            Some((requirement, if *applied { effect } else { Effect::None }))
        }
        _ => None,
    }
}
