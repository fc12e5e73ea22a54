//! Lookups and writes of many keys, which travel to a worker as one message.

use std::collections::VecDeque;

use farleaf_tree::{Bytes, Cause, Condition, Error, Request, Write};

use super::{Client, copy_bytes, unwrap_value, validate_entry};

/// A larger batch runs as consecutive messages, so that it neither overloads a worker nor times out
/// in its queue. Each request can move a leaf of its own, and this many are about [`MAX_MESSAGE_BYTES`].
const MAX_MESSAGE_REQUESTS: usize = 256;
/// A message of writes ends once it has this many bytes, like a chunk of a load.
const MAX_MESSAGE_BYTES: usize = 1 << 20;

const TIMEOUT_ERROR: Error = Error::NotApplied(Cause::Timeout);

impl Client {
    /// Returns the values of `keys`, in their order. The result is not a snapshot.
    pub async fn get_many(
        &self,
        keys: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        let keys: Vec<_> = keys.into_iter().map(copy_bytes).collect();
        let mut values = vec![None; keys.len()];
        let mut unread_indexes: VecDeque<_> = (0..keys.len()).collect();
        let (call, mut max_request_count) = (self.start_call()?, self.get_max_message_requests());
        while !unread_indexes.is_empty() {
            let request_count = max_request_count.min(unread_indexes.len());
            let indexes: Vec<_> = unread_indexes.drain(..request_count).collect();
            let requests = indexes.iter().map(|&index| Request::Get(keys[index].clone())).collect();
            let outcomes = call.submit_batch(self.assign_thread(), requests).await?;
            let (mut read_count, mut read_bytes) = (0, 0);
            for (index, outcome) in indexes.into_iter().zip(outcomes) {
                if outcome == Err(TIMEOUT_ERROR) {
                    unread_indexes.push_front(index);
                } else {
                    values[index] = unwrap_value(outcome?);
                    read_count += 1;
                    read_bytes += values[index].as_ref().map_or(0, Bytes::len);
                }
            }
            // The size of the values is not known in advance. Lookups that have timed out behind a
            // whole message of bytes are repeated, in messages that the link has shown to carry.
            if read_count < request_count {
                if read_bytes < MAX_MESSAGE_BYTES {
                    return Err(TIMEOUT_ERROR);
                }
                max_request_count = read_count / 2;
            }
        }
        Ok(values)
    }

    /// Stores `entries`, in any order and not atomically. Of equal keys, the last one wins.
    ///
    /// The error is [`Error::Incomplete`] if any entry may have been stored.
    pub async fn put_many(
        &self,
        entries: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<(), Error> {
        let mut writes = create_writes(entries)?.into_iter();
        let (call, mut may_have_applied) = (self.start_call()?, false);
        while writes.len() > 0 {
            let requests = take_message(&mut writes, self.get_max_message_requests());
            let outcomes = call.submit_batch(self.assign_thread(), requests).await;
            let outcomes = outcomes.unwrap_or_else(|error| vec![Err(error)]);
            may_have_applied |= outcomes
                .iter()
                .any(|outcome| outcome.as_ref().err().is_none_or(Error::may_have_applied));
            if let Some(error) = outcomes.into_iter().find_map(Result::err) {
                return Err(if may_have_applied { convert_to_incomplete(error) } else { error });
            }
        }
        Ok(())
    }

    fn get_max_message_requests(&self) -> usize {
        MAX_MESSAGE_REQUESTS.min(self.0.threads.options.engine.max_pending)
    }
}

/// Removes as many of `writes` as one message holds.
fn take_message(writes: impl Iterator<Item = Write>, max_request_count: usize) -> Vec<Request> {
    let (mut requests, mut byte_count) = (Vec::new(), 0);
    for write in writes.take(max_request_count) {
        byte_count += write.key.len() + write.value.as_ref().map_or(0, Bytes::len);
        requests.push(Request::Write(write));
        if byte_count >= MAX_MESSAGE_BYTES {
            break;
        }
    }
    requests
}

/// Returns one write per distinct key. Concurrent writes have no order, so only the last is sent.
fn create_writes(
    entries: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
) -> Result<Vec<Write>, Error> {
    let mut writes = Vec::new();
    for (key, value) in entries {
        validate_entry(key.as_ref(), value.as_ref())?;
        let (key, value) = (copy_bytes(key), Some(copy_bytes(value)));
        writes.push(Write { key, value, condition: Condition::Always, return_previous: false });
    }
    writes.reverse();
    writes.sort_by(|left, right| left.key.cmp(&right.key));
    writes.dedup_by(|later, earlier| later.key == earlier.key);
    Ok(writes)
}

fn convert_to_incomplete(error: Error) -> Error {
    match error {
        Error::PoolFull => Error::Incomplete(Cause::PoolFull),
        Error::DataLost => Error::Incomplete(Cause::DataLost),
        Error::PoolLost => Error::Incomplete(Cause::PoolLost),
        Error::NotApplied(cause) | Error::OutcomeUnknown(cause) => Error::Incomplete(cause),
        // The remaining errors reject a request, and every entry has been validated.
        error => error,
    }
}
