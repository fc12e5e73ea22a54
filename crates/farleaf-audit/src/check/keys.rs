//! Projects a history onto its keys, and checks each key.
//!
//! A scan is a read of every key in its range, and a range delete is a delete of every such key,
//! each at its own instant within the operation.

use std::collections::BTreeMap;
use std::fmt::Write;

use super::register::{Failure, Step, check_steps};
use super::{LOCK_BOUND_NS, Promise, Report};
use crate::encoding::{ABSENT, Key, PIPELINE_PARTITION, ValueId, get_partition};
use crate::history::{Condition, History, Operation, Outcome, Request};

/// The number of steps that a violation lists up to the contradiction.
const CONTEXT_STEPS: usize = 12;
/// A slower `UNKNOWN` may be the 5 s timeout of the server, after which a stuck commit can
/// still finish.
const NEAR_TIMEOUT_NS: u64 = 4_900_000_000;

pub fn check_keys(history: &History, report: &mut Report) {
    let mut steps_by_key = project_history(history);
    report.add_count("keys", steps_by_key.len());
    for (&key, steps) in &mut steps_by_key {
        report.add_count("checked reads and writes of single keys", steps.len());
        if get_partition(key) == PIPELINE_PARTITION {
            apply_request_order(history, steps);
        }
        convert_cancelling_deletes(history, steps);
        limit_returned_writes(steps);
        match check_steps(steps) {
            Ok(()) => {}
            Err(Failure::TooManyStates) => report.add_violation(
                Promise::Conclusive,
                format!("key {key:#x} has too many concurrent operations to check"),
            ),
            Err(Failure::Contradiction(step)) => report.add_violation(
                classify_contradiction(history, key, steps, &step),
                describe_contradiction(history, key, steps, &step),
            ),
        }
    }
}

/// Replaces time with the request order, for a key that one connection uses. A dump during the run
/// is placed after the requests that ended before it, and before those that began after it.
fn apply_request_order(history: &History, steps: &mut [Step]) {
    let is_concurrent_scan = |index: usize| {
        index < history.read_back_index
            && matches!(history.operations[index].request, Request::Scan { .. })
    };
    // Requests take odd positions, so that a scan fits between any two.
    let get_position = |index: usize| 2 * index as u64 + 1;
    let requests: Vec<_> = (steps.iter().map(|step| step.operation_index))
        .filter(|&index| !is_concurrent_scan(index))
        .map(|index| (&history.operations[index], get_position(index)))
        .collect();
    for step in steps {
        if is_concurrent_scan(step.operation_index) {
            let earlier = requests.iter().filter(|(request, _)| request.end_ns < step.start);
            let later = requests.iter().filter(|(request, _)| request.start_ns > step.end);
            (step.start, step.end) = (
                earlier.map(|(_, position)| position + 1).max().unwrap_or(0),
                later.map(|(_, position)| position - 1).min().unwrap_or(u64::MAX - 1),
            );
        } else {
            step.start = get_position(step.operation_index);
            step.end = if step.is_optional { u64::MAX } else { step.start };
            // The server starts a command only after the previous one on its key has returned.
            if step.returned != u64::MAX {
                step.returned = step.start;
            }
        }
    }
}

/// Makes each `DEL` a write of `ABSENT` whatever it finds, if it may cancel a returned write. Any
/// other `DEL` that finds no key stays a read, which is equivalent and faster to check.
fn convert_cancelling_deletes(history: &History, steps: &mut [Step]) {
    let first_return = steps.iter().map(|step| step.returned).min().unwrap_or(u64::MAX);
    for step in steps.iter_mut().filter(|step| step.start > first_return) {
        if let Request::Delete(_) = history.operations[step.operation_index].request {
            step.new_value = Some(ABSENT);
        }
    }
}

/// Ends each returned write no later than the first acknowledged write that cancels it. That changes
/// no verdict, and keeps the pending steps few.
fn limit_returned_writes(steps: &mut [Step]) {
    for index in 0..steps.len() {
        let Step { returned, end, .. } = steps[index];
        if returned != u64::MAX {
            let later_writes = steps.iter().filter(|step| {
                step.start > returned
                    && step.new_value.is_some()
                    && !step.is_optional
                    && !step.skips_absent_key
            });
            steps[index].end = later_writes.map(|step| step.end).fold(end, u64::min);
        }
    }
}

fn project_history(history: &History) -> BTreeMap<Key, Vec<Step>> {
    let mut steps_by_key = BTreeMap::<Key, Vec<Step>>::new();
    for operation in &history.operations {
        match (&operation.request, &operation.outcome) {
            (&Request::Set { key, .. }, _) => _ = steps_by_key.entry(key).or_default(),
            (_, Outcome::Entries(entries)) => {
                for &(key, _) in entries {
                    steps_by_key.entry(key).or_default();
                }
            }
            _ => {}
        }
    }
    for (operation_index, operation) in history.operations.iter().enumerate() {
        let make_step = |(condition, new_value)| Step {
            operation_index,
            start: operation.start_ns,
            end: match operation.outcome {
                // By then the lease that sent the write is fenced and its locks are recovered.
                Outcome::Unknown if operation.end_ns - operation.start_ns < NEAR_TIMEOUT_NS => {
                    operation.end_ns + LOCK_BOUND_NS
                }
                _ if operation.is_acknowledged() => operation.end_ns,
                _ => u64::MAX,
            },
            condition,
            new_value,
            is_optional: !operation.is_acknowledged(),
            returned: if operation.outcome == Outcome::Unknown {
                operation.end_ns
            } else {
                u64::MAX
            },
            skips_absent_key: matches!(operation.request, Request::DeleteRange(_)),
        };
        match (&operation.request, &operation.outcome) {
            (_, Outcome::NotApplied) => {}
            (Request::Scan { range, .. }, Outcome::Entries(entries)) => {
                let values: BTreeMap<_, _> = entries.iter().copied().collect();
                for (key, steps) in steps_by_key.range_mut(range.clone()) {
                    let value = values.get(key).copied().unwrap_or(ABSENT);
                    steps.push(make_step((Condition::Equals(value), None)));
                }
            }
            (
                Request::Scan { .. }
                | Request::Transfer { .. }
                | Request::Count
                | Request::ReadLedger
                | Request::ReadSnapshot,
                _,
            ) => {}
            (Request::DeleteRange(range), _) => {
                for (_, steps) in steps_by_key.range_mut(range.clone()) {
                    steps.push(make_step((Condition::Always, Some(ABSENT))));
                }
            }
            (&(Request::Get(key) | Request::Delete(key) | Request::Set { key, .. }), _) => {
                steps_by_key.entry(key).or_default().extend(get_effect(operation).map(make_step));
            }
        }
    }
    steps_by_key
}

/// Returns what a single-key operation implies about the previous value, and what it stores.
fn get_effect(operation: &Operation) -> Option<(Condition, Option<ValueId>)> {
    let (condition, value) = match (&operation.request, &operation.outcome) {
        (&Request::Get(_), &Outcome::Value(value)) => {
            return Some((Condition::Equals(value), None));
        }
        (&Request::Set { value, condition, .. }, _) => (condition, value),
        (Request::Delete(_), _) => (Condition::Differs(ABSENT), ABSENT),
        _ => return None,
    };
    Some(match (&operation.outcome, condition) {
        (&Outcome::Value(previous), _) => {
            (Condition::Equals(previous), condition.accepts(previous).then_some(value))
        }
        (Outcome::Changed(false), Condition::Equals(other)) => (Condition::Differs(other), None),
        (Outcome::Changed(false), Condition::Differs(other)) => (Condition::Equals(other), None),
        _ => (condition, Some(value)),
    })
}

fn classify_contradiction(history: &History, key: Key, steps: &[Step], failed: &Step) -> Promise {
    let is_valid_without_deadlines = |keeps_returns: bool| {
        let relax_step = |&step: &Step| Step {
            end: if step.is_optional { u64::MAX } else { step.end },
            returned: if keeps_returns { step.returned } else { u64::MAX },
            ..step
        };
        check_steps(&steps.iter().map(relax_step).collect::<Vec<_>>()).is_ok()
    };
    if is_valid_without_deadlines(true) {
        Promise::Fencing
    } else if is_valid_without_deadlines(false) {
        Promise::NoLateWrite
    } else if let Condition::Equals(value @ 1..) = failed.condition
        && steps.iter().all(|step| step.new_value != Some(value))
    {
        Promise::NoUnappliedValue
    } else if failed.operation_index >= history.read_back_index {
        Promise::Durability
    } else if get_partition(key) == PIPELINE_PARTITION {
        Promise::PipelineOrder
    } else if let Request::Scan { .. } = history.operations[failed.operation_index].request {
        Promise::ScanContents
    } else {
        Promise::Linearizability
    }
}

fn describe_contradiction(history: &History, key: Key, steps: &[Step], failed: &Step) -> String {
    let mut context: Vec<_> = steps.iter().filter(|step| step.start <= failed.end).collect();
    // Writes and the latest steps explain the most.
    context.sort_by_key(|step| (step.new_value.is_some(), step.end));
    let (reads, writes) =
        context.split_at(context.partition_point(|step| step.new_value.is_none()));
    let mut context: Vec<_> = [reads, writes]
        .iter()
        .flat_map(|steps| steps.iter().rev().take(CONTEXT_STEPS / 2).copied())
        .collect();
    context.sort_by_key(|step| step.start);
    let mut text = format!("key {key:#x}: no order explains the last line");
    for step in context.into_iter().chain([failed]) {
        let operation = &history.operations[step.operation_index];
        write!(text, "\n    {operation}: {:?} -> {:?}", step.condition, step.new_value).unwrap();
    }
    text
}
