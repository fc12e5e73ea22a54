//! The replies of one connection, in request order, and their encoding from operation results.

use std::collections::VecDeque;
use std::io::Read;

use farleaf::{Error, Response};
use farleaf_socket::ByteQueue;

use crate::commands::KeysCommand;
use crate::encoder::{Encoder, Protocol};
use crate::reply_format::{
    Overflow, ReplyPlan, Source, has_found_key, write_error, write_response,
};
use crate::reservation::{OPERATION_BYTES, measure_result};
use crate::scheduler::{OperationResult, Scheduler};

/// Largest reply to `MGET`. It is held back until its last key, since an error replaces all of it.
pub(crate) const MAX_MULTI_GET_BYTES: usize = 64 << 20;

/// The results so far of the oldest reply, if it has several keys.
#[derive(Default)]
struct Aggregate {
    result_count: usize,
    found_count: i64,
    /// The memory that their operations have needed.
    measured_bytes: usize,
    encoded_values: ByteQueue,
    may_have_applied: bool,
    error: Option<Error>,
}

/// What is known about where the pipelines of a client begin and end.
#[derive(Clone, Copy, Default)]
pub(crate) struct PipelineBounds {
    /// Several callers may share the connection, as in the full-duplex mode of go-redis. A pipeline then need not find it idle.
    pub(crate) may_start_anywhere: bool,
    /// The newest pipeline may have commands that have not started.
    pub(crate) may_continue: bool,
}

#[derive(Default)]
pub(crate) struct Replies {
    queue: VecDeque<(Source, Protocol)>,
    literals: VecDeque<u8>,
    /// One for each `Source::Planned` in `queue`.
    plans: VecDeque<ReplyPlan>,
    aggregate: Aggregate,
    /// The rest of a reply to `MGET` or to a batch, which is passed on in pieces so that it is never held twice.
    remainder: ByteQueue,
    /// Whether the oldest command found the connection idle, as the first of a pipeline does.
    is_oldest_first: bool,
}

impl Replies {
    pub(crate) fn get_reply_count(&self) -> usize {
        self.queue.len()
    }

    /// Returns whether the oldest reply is that of an `MGET` or an `EXISTS`.
    #[inline]
    pub(crate) fn is_oldest_multi_key_read(&self) -> bool {
        use KeysCommand::{Exists, MultiGet};
        matches!(self.queue.front(), Some((Source::Keys(MultiGet | Exists, _), _)))
    }

    /// Returns the size of the encoded replies that wait for an earlier one.
    pub(crate) fn get_literal_length(&self) -> usize {
        self.literals.len()
    }

    /// Returns the number of results of the oldest command, if it has several keys, and the memory that they have needed.
    #[inline]
    pub(crate) fn measure_oldest_results(&self) -> (usize, usize) {
        (self.aggregate.result_count, self.aggregate.measured_bytes)
    }

    /// Returns the memory that the operations of the oldest command need together, if it has several keys.
    /// Before its first result, each counts as `default_bytes`.
    pub(crate) fn estimate_oldest_bytes(&self, default_bytes: usize) -> usize {
        let Some((Source::Keys(_, key_count), _)) = self.queue.front() else { return 0 };
        let (result_count, measured_bytes) = self.measure_oldest_results();
        key_count * measured_bytes.checked_div(result_count).unwrap_or(default_bytes)
    }

    /// Returns the size of the values that wait for the last key of their `MGET`, or of those that the oldest command may
    /// return if that is a batch.
    #[inline]
    pub(crate) fn get_incomplete_length(&self) -> usize {
        match (self.plans.front(), self.queue.front()) {
            (Some(ReplyPlan::Batch(reply)), Some((Source::Planned, _))) => reply.max_value_bytes,
            _ => self.aggregate.encoded_values.get_length(),
        }
    }

    pub(crate) fn get_capacity_bytes(&self) -> usize {
        self.queue.capacity() * size_of::<(Source, Protocol)>()
            + self.literals.capacity()
            + self.plans.iter().map(ReplyPlan::get_used_bytes).sum::<usize>()
            + self.aggregate.encoded_values.get_capacity_bytes()
    }

    #[inline]
    pub(crate) fn push_source(&mut self, source: Source, protocol: Protocol) {
        self.is_oldest_first |= self.queue.is_empty();
        self.queue.push_back((source, protocol));
    }

    /// Ends the newest reply, which is for several keys, after the results of `key_count` of them.
    #[cold]
    pub(crate) fn truncate_keys(&mut self, key_count: usize) {
        if let Some((Source::Keys(_, count), _)) = self.queue.back_mut() {
            *count = key_count;
        }
    }

    /// Adds the plan of the next reply, and returns the source to push for it.
    pub(crate) fn push_plan(&mut self, plan: ReplyPlan) -> Source {
        self.plans.push_back(plan);
        Source::Planned
    }

    pub(crate) fn push_literal(&mut self, reply: &[u8]) {
        self.literals.extend(reply);
        self.push_source(Source::Literal(reply.len()), Protocol::default());
    }

    /// Appends to `output` each reply that is complete and follows no incomplete one, until `output`
    /// has `max_length` bytes. `scheduler` has the results of the operations in order.
    pub(crate) fn encode_complete(
        &mut self,
        scheduler: &mut Scheduler,
        bounds: PipelineBounds,
        output: &mut Vec<u8>,
        max_length: usize,
    ) {
        while output.len() < max_length {
            if let Some(bytes) = self.remainder.get_front() {
                output.extend_from_slice(bytes);
                self.remainder.consume_front(bytes.len());
                continue;
            }
            let Some(&(source, protocol)) = self.queue.front() else { return };
            let mut encoder = Encoder { bytes: output, protocol };
            let outcome = match source {
                Source::Literal(length) => {
                    let start = output.len();
                    output.resize(start + length, 0);
                    self.literals.read_exact(&mut output[start..]).expect("the bytes were pushed");
                    Ok(())
                }
                Source::Keys(command, key_count) => {
                    while self.aggregate.result_count < key_count {
                        let Some(result) = scheduler.get_oldest_result() else { return };
                        self.aggregate.add_result(command, result, &mut encoder);
                        scheduler.remove_oldest();
                    }
                    let aggregate = std::mem::take(&mut self.aggregate);
                    aggregate.start_reply(command, &mut encoder).map(|rest| self.remainder = rest)
                }
                _ => {
                    let Some(result) = scheduler.get_oldest_result_mut() else { return };
                    let plan = self.plans.pop_front_if(|_| matches!(source, Source::Planned));
                    let outcome =
                        result.as_mut().map_err(|error| error.clone()).map(|response| match plan {
                            Some(plan) => {
                                let mut overflow =
                                    Overflow { max_length, chunks: &mut self.remainder };
                                plan.write_response(&mut encoder, response, &mut overflow);
                            }
                            None => write_response(&mut encoder, response, source),
                        });
                    scheduler.remove_oldest();
                    outcome
                }
            };
            if let Err(error) = outcome {
                let precedes_writes = (self.is_oldest_first || bounds.may_start_anywhere)
                    && (bounds.may_continue || scheduler.may_apply_write());
                write_failure(&mut Encoder { bytes: output, protocol }, &error, precedes_writes);
            }
            self.queue.pop_front();
            self.is_oldest_first = false;
        }
    }

    /// Frees the memory that a burst left.
    pub(crate) fn shrink_buffers(&mut self) {
        self.literals.shrink_to(2 * self.literals.len());
        self.queue.shrink_to(2 * self.queue.len());
    }
}

impl Aggregate {
    /// It leaves the bytes of `encoder` as they were.
    fn add_result(
        &mut self,
        command: KeysCommand,
        result: &OperationResult,
        encoder: &mut Encoder<'_>,
    ) {
        self.result_count += 1;
        self.measured_bytes += OPERATION_BYTES + measure_result(result);
        match result {
            Ok(Response::Value(value))
                if command == KeysCommand::MultiGet && self.error.is_none() =>
            {
                let start = encoder.bytes.len();
                encoder.write_optional_bulk(value.as_deref());
                self.encoded_values.push_bytes(&encoder.bytes[start..]);
                encoder.bytes.truncate(start);
                if self.encoded_values.get_length() > MAX_MULTI_GET_BYTES {
                    self.error = Some(Error::InvalidRequest("the reply to MGET exceeds 64 MiB"));
                    self.encoded_values = ByteQueue::default();
                }
            }
            Ok(response) => {
                self.found_count += i64::from(has_found_key(response));
                self.may_have_applied |=
                    matches!(response, Response::Written { existed: true, .. });
            }
            Err(error) => {
                self.may_have_applied |= error.may_have_applied();
                self.error.get_or_insert_with(|| error.clone());
                self.encoded_values = ByteQueue::default();
            }
        }
    }

    /// Writes the start of the reply, and returns its rest.
    fn start_reply(
        self,
        command: KeysCommand,
        encoder: &mut Encoder<'_>,
    ) -> Result<ByteQueue, Error> {
        match self.error {
            Some(error) if self.may_have_applied && self.result_count > 1 => encoder.write_error(
                format_args!("UNKNOWN some keys may have been deleted, and one failed: {error}"),
            ),
            Some(error) => return Err(error),
            None if command == KeysCommand::MultiGet => encoder.start_array(self.result_count),
            None => encoder.write_integer(self.found_count),
        }
        Ok(self.encoded_values)
    }
}

/// go-redis resends a whole pipeline whose first reply is `TRYAGAIN`, which would run its other writes
/// twice. So a command that may be the first gets `UNKNOWN` if it `precedes_writes` that may take effect.
#[cold]
fn write_failure(encoder: &mut Encoder<'_>, error: &Error, precedes_writes: bool) {
    match error {
        Error::NotApplied(cause) if precedes_writes => encoder.write_error(format_args!(
            "UNKNOWN this command was not applied, but later ones of its pipeline may be: {cause}"
        )),
        _ => write_error(encoder, error),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use farleaf::{Bytes, Cause, Condition, Request, Write};

    use super::*;
    use crate::scheduler::tests::create_step;

    fn encode_keys_reply(command: KeysCommand, results: Vec<OperationResult>) -> String {
        let (mut replies, mut scheduler) = (Replies::default(), Scheduler::default());
        let mut output = Vec::new();
        replies.push_source(Source::Keys(command, results.len()), Protocol::Resp2);
        for (sequence, result) in (0..).zip(results) {
            assert_eq!(output, b"");
            scheduler.push_request(
                Request::Get(Bytes::new()),
                0,
                Instant::now(),
                &mut create_step(),
            );
            scheduler.finish_operation(sequence, result, &mut create_step());
            replies.encode_complete(
                &mut scheduler,
                PipelineBounds::default(),
                &mut output,
                usize::MAX,
            );
        }
        String::from_utf8(output).unwrap()
    }

    #[test]
    fn the_first_reply_is_tryagain_only_if_the_whole_pipeline_is_safe_to_resend() {
        let not_applied = || Err(Error::NotApplied(Cause::Timeout));
        let written = |applied| Ok(Response::Written { applied, existed: false, previous: None });
        for (later_result, has_unread_commands, expected) in [
            (Some(not_applied()), false, "-TRYAGAIN "),
            (Some(written(false)), false, "-TRYAGAIN "),
            (Some(not_applied()), true, "-UNKNOWN "),
            (Some(written(true)), false, "-UNKNOWN "),
            (Some(Err(Error::OutcomeUnknown(Cause::Timeout))), false, "-UNKNOWN "),
            (None, false, "-UNKNOWN "),
        ] {
            let (mut replies, mut scheduler) = (Replies::default(), Scheduler::default());
            for (sequence, result) in
                (0..).zip([Some(not_applied()), Some(not_applied()), later_result])
            {
                let (key, condition) = (Bytes::from_slice(&[sequence as u8]), Condition::Absent);
                let write = Write { key, value: None, condition, return_previous: false };
                replies.push_source(Source::Operation, Protocol::Resp2);
                scheduler.push_request(
                    Request::Write(write),
                    0,
                    Instant::now(),
                    &mut create_step(),
                );
                if let Some(result) = result {
                    scheduler.finish_operation(sequence, result, &mut create_step());
                }
            }
            let mut output = Vec::new();
            let bounds =
                PipelineBounds { may_start_anywhere: false, may_continue: has_unread_commands };
            replies.encode_complete(&mut scheduler, bounds, &mut output, usize::MAX);
            let lines: Vec<_> = str::from_utf8(&output).unwrap().lines().collect();
            assert!(lines[0].starts_with(expected), "{lines:?}");
            assert!(lines[1].starts_with("-TRYAGAIN "), "{lines:?}");
        }
    }

    #[test]
    fn on_a_shared_connection_no_reply_before_an_applied_write_is_tryagain() {
        let (mut replies, mut scheduler) = (Replies::default(), Scheduler::default());
        for (sequence, is_applied) in (0..).zip([false, false, true, false]) {
            let write = Write::for_increment(Bytes::from_slice(&[sequence as u8]), 1);
            replies.push_source(Source::Operation, Protocol::Resp2);
            scheduler.push_request(Request::Write(write), 0, Instant::now(), &mut create_step());
            let result = is_applied.then_some(Response::Counter(1));
            let result = result.ok_or(Error::NotApplied(Cause::NoBackup));
            scheduler.finish_operation(sequence, result, &mut create_step());
        }
        let (bounds, mut output) =
            (PipelineBounds { may_start_anywhere: true, may_continue: false }, Vec::new());
        replies.encode_complete(&mut scheduler, bounds, &mut output, usize::MAX);
        let codes = str::from_utf8(&output).unwrap().lines().filter_map(|it| it.split(' ').next());
        assert_eq!(Vec::from_iter(codes), ["-UNKNOWN", "-UNKNOWN", ":1", "-TRYAGAIN"]);
    }

    #[test]
    fn a_failed_delete_is_not_applied_only_if_no_key_may_have_changed() {
        let create_result =
            |existed| Ok(Response::Written { applied: existed, existed, previous: None });
        let not_applied = || Err(Error::NotApplied(Cause::Timeout));
        for (results, expected) in [
            (vec![create_result(true), create_result(false)], ":1\r\n"),
            (vec![create_result(false), not_applied()], "-TRYAGAIN "),
            (vec![not_applied(), create_result(true)], "-UNKNOWN "),
            (vec![not_applied(), Err(Error::OutcomeUnknown(Cause::LeaseLost))], "-UNKNOWN "),
            (vec![Err(Error::Incomplete(Cause::PoolFull))], "-UNKNOWN "),
            (vec![Err(Error::PoolFull)], "-OOM "),
        ] {
            let reply = encode_keys_reply(KeysCommand::Delete, results);
            assert!(reply.starts_with(expected), "{reply}");
        }
    }

    /// phpredis returns the result of an absent key for every reply that begins with `ERR`.
    #[test]
    fn a_lookup_of_a_lost_key_has_an_error_code_of_its_own() {
        for error in [Error::DataLost, Error::PoolLost] {
            let reply = encode_keys_reply(KeysCommand::MultiGet, vec![Err(error)]);
            assert!(reply.starts_with("-LOST "), "{reply}");
        }
    }

    #[test]
    fn one_failed_key_or_an_oversized_reply_fails_the_whole_mget() {
        let value = Ok(Response::Value(Some(Bytes::from_elem(0, 64 << 10))));
        let results = vec![value.clone(), Err(Error::NotApplied(Cause::Timeout)), value.clone()];
        let reply = encode_keys_reply(KeysCommand::MultiGet, results);
        assert_eq!(reply, "-TRYAGAIN not applied: the operation timed out\r\n");
        let reply = encode_keys_reply(KeysCommand::MultiGet, vec![value; 1025]);
        assert_eq!(reply, "-ERR the reply to MGET exceeds 64 MiB\r\n");
    }
}
