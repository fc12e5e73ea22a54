//! The replies of one connection, in request order, and their encoding from operation results.

use std::collections::VecDeque;
use std::io::Read;

use farleaf::{Bytes, Entries, Error, Response};

use crate::commands::KeysCommand;
use crate::encoder::{Encoder, Protocol};
use crate::scheduler::OperationResult;

/// Largest reply to `MGET`. It is held back until its last key, since an error replaces all of it.
const MAX_MULTI_GET_BYTES: usize = 64 << 20;

/// What a reply is made from.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    /// This many bytes that are already encoded.
    Literal(usize),
    /// The result of one operation.
    Operation,
    /// The previous value of one write.
    PreviousValue,
    /// The results of this many operations.
    Keys(KeysCommand, usize),
}

/// The results so far of the oldest reply, if it has several keys.
#[derive(Default)]
struct Aggregate {
    result_count: usize,
    found_count: i64,
    encoded_values: Vec<u8>,
    may_have_applied: bool,
    error: Option<Error>,
}

#[derive(Default)]
pub(crate) struct Replies {
    queue: VecDeque<(Source, Protocol)>,
    literals: VecDeque<u8>,
    aggregate: Aggregate,
}

impl Replies {
    pub(crate) fn get_reply_count(&self) -> usize {
        self.queue.len()
    }

    /// Returns the size of the encoded replies that wait for an earlier one.
    pub(crate) fn get_literal_length(&self) -> usize {
        self.literals.len()
    }

    pub(crate) fn get_buffered_length(&self) -> usize {
        self.literals.len() + self.aggregate.encoded_values.len()
    }

    #[inline]
    pub(crate) fn push_source(&mut self, source: Source, protocol: Protocol) {
        self.queue.push_back((source, protocol));
    }

    pub(crate) fn push_literal(&mut self, reply: &[u8]) {
        self.literals.extend(reply);
        self.push_source(Source::Literal(reply.len()), Protocol::default());
    }

    /// Appends to `output` each reply that is complete and follows no incomplete one. `pop_result`
    /// returns the results of the operations in order.
    pub(crate) fn encode_complete(
        &mut self,
        mut pop_result: impl FnMut() -> Option<OperationResult>,
        output: &mut Vec<u8>,
    ) {
        while let Some(&(source, protocol)) = self.queue.front() {
            let mut encoder = Encoder { bytes: output, protocol };
            match source {
                Source::Literal(length) => {
                    let start = output.len();
                    output.resize(start + length, 0);
                    self.literals.read_exact(&mut output[start..]).expect("the bytes were pushed");
                }
                Source::Operation | Source::PreviousValue => match (pop_result(), source) {
                    (None, _) => return,
                    (Some(Ok(Response::Written { previous, .. })), Source::PreviousValue) => {
                        encoder.write_optional_bulk(previous.as_deref());
                    }
                    (Some(Ok(response)), _) => write_response(&mut encoder, &response),
                    (Some(Err(error)), _) => write_failure(&mut encoder, &error),
                },
                Source::Keys(command, key_count) => {
                    while self.aggregate.result_count < key_count {
                        let Some(result) = pop_result() else { return };
                        self.aggregate.add_result(command, result, protocol);
                    }
                    std::mem::take(&mut self.aggregate).write_reply(command, &mut encoder);
                }
            }
            self.queue.pop_front();
        }
    }

    /// Frees the memory that large replies left.
    pub(crate) fn shrink_buffers(&mut self) {
        if self.literals.is_empty() {
            self.literals.shrink_to(4096);
        }
    }
}

impl Aggregate {
    fn add_result(&mut self, command: KeysCommand, result: OperationResult, protocol: Protocol) {
        self.result_count += 1;
        match result {
            Ok(Response::Value(value))
                if command == KeysCommand::MultiGet && self.error.is_none() =>
            {
                Encoder { bytes: &mut self.encoded_values, protocol }
                    .write_optional_bulk(value.as_deref());
                if self.encoded_values.len() > MAX_MULTI_GET_BYTES {
                    self.error = Some(Error::InvalidRequest("the reply to MGET exceeds 64 MiB"));
                }
            }
            Ok(Response::Value(value)) => self.found_count += i64::from(value.is_some()),
            Ok(response) => {
                let existed = matches!(response, Response::Written { existed: true, .. });
                self.found_count += i64::from(existed);
                self.may_have_applied |= existed;
            }
            Err(error) => {
                self.may_have_applied |= error.may_have_applied();
                self.error.get_or_insert(error);
            }
        }
    }

    fn write_reply(self, command: KeysCommand, encoder: &mut Encoder<'_>) {
        match self.error {
            Some(error) if self.may_have_applied && self.result_count > 1 => encoder.write_error(
                format_args!("UNKNOWN some keys may have been deleted, and one failed: {error}"),
            ),
            Some(error) => write_failure(encoder, &error),
            None if command == KeysCommand::MultiGet => {
                encoder.start_array(self.result_count);
                encoder.bytes.extend_from_slice(&self.encoded_values);
            }
            None => encoder.write_integer(self.found_count),
        }
    }
}

/// Returns the word that starts the reply for `error`.
pub(crate) fn get_error_code(error: &Error) -> &'static str {
    match error {
        _ if error.may_have_applied() => "UNKNOWN",
        Error::NotApplied(_) => "TRYAGAIN",
        Error::PoolFull => "OOM",
        _ => "ERR",
    }
}

fn write_failure(encoder: &mut Encoder<'_>, error: &Error) {
    encoder.write_error(format_args!("{} {error}", get_error_code(error)));
}

#[inline]
fn write_response(encoder: &mut Encoder<'_>, response: &Response) {
    match response {
        Response::Value(value) => encoder.write_optional_bulk(value.as_deref()),
        Response::Written { applied: true, .. } | Response::Loaded => encoder.write_status("OK"),
        Response::Written { applied: false, .. } => encoder.write_optional_bulk(None),
        Response::Page { entries, is_last } => write_page(encoder, entries, *is_last),
        Response::Deleted(count) => encoder.write_integer(count.cast_signed()),
    }
}

fn write_page(encoder: &mut Encoder<'_>, entries: &Entries, is_last: bool) {
    let cursor = entries.get_last_key().filter(|_| !is_last).map(|key| {
        let mut cursor = Bytes::from_slice(b"(");
        cursor.extend_from_slice(key);
        cursor
    });
    encoder.start_array(2);
    encoder.write_optional_bulk(cursor.as_deref());
    encoder.start_array(2 * entries.len());
    encoder.write_entries(entries);
}

#[cfg(test)]
mod tests {
    use farleaf::Cause;

    use super::*;

    fn encode_keys_reply(command: KeysCommand, results: Vec<OperationResult>) -> String {
        let (mut replies, mut output) = (Replies::default(), Vec::new());
        replies.push_source(Source::Keys(command, results.len()), Protocol::Resp2);
        for result in results {
            assert_eq!(output, b"");
            let mut result = Some(result);
            replies.encode_complete(|| result.take(), &mut output);
        }
        String::from_utf8(output).unwrap()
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
