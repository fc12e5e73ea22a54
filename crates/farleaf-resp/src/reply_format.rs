//! The encoding of the reply to one command from the results of its operations.

use farleaf::{Entries, Error, Response};
use farleaf_socket::ByteQueue;

use crate::commands::{KeysCommand, Property};
use crate::cursor::encode_cursor;
use crate::encoder::Encoder;
use crate::pattern::Pattern;
use crate::scheduler::OperationResult;

/// What a reply is made from.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    /// This many bytes that are already encoded.
    Literal(usize),
    /// The result of one operation.
    Operation,
    /// A property of the value of one lookup.
    Property(Property),
    /// The previous value of one write.
    PreviousValue,
    /// Whether one write was applied, as an integer.
    Applied,
    /// The results of this many operations.
    Keys(KeysCommand, usize),
    /// The writes of an `MSET`, or of an `MSETNX` if `is_conditional`.
    Pairs { pair_count: usize, is_conditional: bool },
    /// The result of the idempotency key of the next command, which adds no reply.
    IdempotencyKey,
    /// The result of one operation, and a [`ReplyPlan`].
    Planned,
}

/// What a reply needs from its command, if that is too large for a [`Source`].
pub(crate) enum ReplyPlan {
    Batch(BatchReply),
    MatchingKeys(Pattern),
}

impl ReplyPlan {
    pub(crate) fn get_used_bytes(&self) -> usize {
        match self {
            Self::Batch(reply) => reply.get_used_bytes(),
            Self::MatchingKeys(pattern) => pattern.get_used_bytes(),
        }
    }

    /// Takes the results out of the `response` to a batch, and frees each once it is encoded.
    pub(crate) fn write_response(
        &self,
        encoder: &mut Encoder<'_>,
        response: &mut Response,
        overflow: &mut Overflow<'_>,
    ) {
        match (self, response) {
            (Self::Batch(reply), Response::Batch(outcome)) => {
                reply.write_outcome(encoder, std::mem::take(&mut outcome.results), overflow);
            }
            (Self::MatchingKeys(pattern), Response::Keys { keys, cursor }) => {
                write_keys(encoder, keys, *cursor, |key| pattern.matches(key));
            }
            (_, response) => unreachable!("{response:?} answers another request"),
        }
    }
}

/// The chunks that take the output of an encoder beyond `max_length`. One buffer would hold a large reply once more.
pub(crate) struct Overflow<'a> {
    pub(crate) max_length: usize,
    pub(crate) chunks: &'a mut ByteQueue,
}

impl Overflow<'_> {
    #[inline]
    fn move_excess(&mut self, encoder: &mut Encoder<'_>) {
        if encoder.bytes.len() > self.max_length {
            self.chunks.push_bytes(&encoder.bytes[self.max_length..]);
            encoder.bytes.truncate(self.max_length);
        }
    }
}

/// The sources of the replies to the commands of a batch.
#[derive(Default)]
pub(crate) struct BatchReply {
    sources: Vec<Source>,
    literals: Vec<u8>,
    pub(crate) is_array: bool,
    /// The largest size of the values that the batch returns.
    pub(crate) max_value_bytes: usize,
}

impl BatchReply {
    pub(crate) fn get_used_bytes(&self) -> usize {
        size_of_val(&self.sources[..]) + self.literals.len()
    }

    pub(crate) fn add_source(&mut self, source: Source) {
        self.sources.push(source);
    }

    pub(crate) fn add_literal(&mut self, reply: &[u8]) {
        self.literals.extend_from_slice(reply);
        self.sources.push(Source::Literal(reply.len()));
    }

    fn write_outcome(
        &self,
        encoder: &mut Encoder<'_>,
        results: Vec<OperationResult>,
        overflow: &mut Overflow<'_>,
    ) {
        if self.is_array {
            let replies = self.sources.iter().filter(|it| !matches!(it, Source::IdempotencyKey));
            encoder.start_array(replies.count());
        }
        let (mut literals, mut results) = (&self.literals[..], results.into_iter());
        for &source in &self.sources {
            let result_count = match source {
                Source::Literal(length) => {
                    let reply = literals.split_off(..length).expect("the bytes were added");
                    encoder.bytes.extend(reply);
                    overflow.move_excess(encoder);
                    continue;
                }
                Source::Keys(_, count) | Source::Pairs { pair_count: count, .. } => count,
                _ => 1,
            };
            let error = results.as_slice()[..result_count].iter().find_map(|it| it.as_ref().err());
            let (error, mut responses) =
                (error.cloned(), results.by_ref().take(result_count).flatten());
            match error {
                _ if matches!(source, Source::IdempotencyKey) => {}
                Some(error) => write_error(encoder, &error),
                None => write_responses(encoder, &mut responses, source, overflow),
            }
            responses.for_each(drop);
            overflow.move_excess(encoder);
        }
    }
}

/// Writes the reply to one command of a batch.
fn write_responses(
    encoder: &mut Encoder<'_>,
    mut responses: impl Iterator<Item = Response>,
    source: Source,
    overflow: &mut Overflow<'_>,
) {
    match source {
        Source::Keys(KeysCommand::MultiGet, key_count) => {
            encoder.start_array(key_count);
            for response in responses {
                write_response(encoder, &response, source);
                overflow.move_excess(encoder);
            }
        }
        Source::Keys(..) => encoder.write_integer(responses.filter(has_found_key).count() as i64),
        Source::Pairs { is_conditional: false, .. } => encoder.write_status("OK"),
        Source::Pairs { .. } => {
            let is_applied =
                responses.all(|it| matches!(it, Response::Written { applied: true, .. }));
            encoder.write_integer(is_applied.into());
        }
        _ => responses.for_each(|response| write_response(encoder, &response, source)),
    }
}

/// Returns whether the key of a lookup or a delete was present.
#[inline]
pub(crate) fn has_found_key(response: &Response) -> bool {
    matches!(response, Response::Value(Some(_)) | Response::Written { existed: true, .. })
}

/// Returns the word that starts the reply for `error`.
pub(crate) fn get_error_code(error: &Error) -> &'static str {
    match error {
        _ if error.may_have_applied() => "UNKNOWN",
        Error::NotApplied(_) => "TRYAGAIN",
        Error::PoolFull => "OOM",
        Error::SnapshotEnded(_) => "NOSNAPSHOT",
        Error::DataLost | Error::PoolLost => "LOST",
        _ => "ERR",
    }
}

pub(crate) fn write_error(encoder: &mut Encoder<'_>, error: &Error) {
    encoder.write_error(format_args!("{} {error}", get_error_code(error)));
}

#[inline]
pub(crate) fn write_response(encoder: &mut Encoder<'_>, response: &Response, source: Source) {
    match response {
        Response::Written { previous, .. } if matches!(source, Source::PreviousValue) => {
            encoder.write_optional_bulk(previous.as_deref());
        }
        Response::Written { applied, .. } if matches!(source, Source::Applied) => {
            encoder.write_integer((*applied).into());
        }
        Response::Value(value) => match source {
            Source::Property(property) => write_property(encoder, value.as_deref(), property),
            _ => encoder.write_optional_bulk(value.as_deref()),
        },
        Response::Written { applied: true, .. } | Response::Loaded => encoder.write_status("OK"),
        Response::Written { applied: false, .. } => encoder.write_optional_bulk(None),
        Response::Page { entries, is_last } => write_page(encoder, entries, *is_last),
        Response::Counter(sum) => encoder.write_integer(*sum),
        Response::Batch(_) => unreachable!("a batch has a BatchReply"),
        Response::Deleted(count) | Response::Count { count, .. } => {
            encoder.write_integer(count.cast_signed());
        }
        Response::Keys { keys, cursor } => write_keys(encoder, keys, *cursor, |_| true),
        Response::Snapshot(snapshot) => encoder.write_bulk(snapshot.to_string().as_bytes()),
    }
}

/// Every value is a string, and none expires.
fn write_property(encoder: &mut Encoder<'_>, value: Option<&[u8]>, property: Property) {
    match property {
        Property::Type => encoder.write_status(if value.is_some() { "string" } else { "none" }),
        Property::Length => encoder.write_integer(value.map_or(0, <[u8]>::len) as i64),
        Property::TimeToLive => encoder.write_integer(if value.is_some() { -1 } else { -2 }),
    }
}

fn write_keys(
    encoder: &mut Encoder<'_>,
    keys: &Entries,
    cursor: u64,
    is_selected: impl Fn(&[u8]) -> bool,
) {
    let selected: Vec<_> = keys.iter().map(|(key, _)| key).filter(|key| is_selected(key)).collect();
    encoder.start_array(2);
    encoder.write_bulk(itoa::Buffer::new().format(cursor).as_bytes());
    encoder.start_array(selected.len());
    selected.into_iter().for_each(|key| encoder.write_bulk(key));
}

fn write_page(encoder: &mut Encoder<'_>, entries: &Entries, is_last: bool) {
    let cursor = entries.get_last_key().filter(|_| !is_last).map(encode_cursor);
    encoder.start_array(2);
    encoder.write_optional_bulk(cursor.as_deref());
    encoder.start_array(2 * entries.len());
    encoder.write_entries(entries);
}
