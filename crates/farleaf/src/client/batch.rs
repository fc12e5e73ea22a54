//! Lookups and writes of many keys, which travel to a worker as one message.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use farleaf_tree::{Bytes, Cause, Condition, Error, Request, Write};

use super::inbox::MAX_RUNNING_REQUESTS;
use super::{Client, copy_bytes, unwrap_value, validate_entry};

/// More lookups run as consecutive messages. With smaller ones a worker would wait for its callers, and the
/// client would add no thread.
const MAX_MESSAGE_LOOKUPS: usize = 4096;
/// A message of writes is halved down to this size while fewer than [`MESSAGES_PER_TIMEOUT`] fit in the timeout.
const MIN_MESSAGE_REQUESTS: usize = 32;
const MESSAGES_PER_TIMEOUT: u32 = 4;
/// The bounds of a [`MessageLimit`]. The upper one is that of a chunk of a load.
const MIN_MESSAGE_BYTES: usize = 128 << 10;
const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// The time that the bytes of a message may add to its duration. Heartbeats wait behind them.
const MAX_TRANSFER_TIME: Duration = Duration::from_millis(100);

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
        let (call, mut max_request_count) =
            (self.start_call()?, self.limit_request_count(MAX_MESSAGE_LOOKUPS));
        while !unread_indexes.is_empty() {
            let request_count = max_request_count.min(unread_indexes.len());
            let indexes: Vec<_> = unread_indexes.drain(..request_count).collect();
            let requests = indexes.iter().map(|&index| Request::Get(keys[index].clone())).collect();
            let started_at = Instant::now();
            let outcomes = call.submit_batch(self.assign_thread(), requests).await?;
            let mut read_count = 0;
            for (index, outcome) in indexes.into_iter().zip(outcomes).rev() {
                if outcome == Err(TIMEOUT_ERROR) {
                    unread_indexes.push_front(index);
                } else {
                    values[index] = unwrap_value(outcome?);
                    read_count += 1;
                }
            }
            // The size of the values is not known in advance. The first lookup that has timed out behind
            // others is repeated alone, which ends the call if its key is unavailable.
            let next_count = match read_count {
                0 => return Err(TIMEOUT_ERROR),
                _ if read_count < request_count => 1,
                _ if self.is_message_slow(started_at) => max_request_count + 1,
                _ => max_request_count * 2,
            };
            max_request_count = self.limit_request_count(next_count.min(MAX_MESSAGE_LOOKUPS));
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
        let mut writes = VecDeque::from(create_writes(entries)?);
        let (call, mut may_have_applied) = (self.start_call()?, false);
        // Another worker would have to delegate its values to the one that has cached the lock of their leaf.
        let thread_index = self.assign_thread();
        let (mut limit, mut max_request_count) =
            (MessageLimit::new(), self.limit_request_count(MAX_RUNNING_REQUESTS));
        let mut timed_out_writes = VecDeque::new();
        while !(writes.is_empty() && timed_out_writes.is_empty()) {
            // Without new writes in its message, a repetition for an unavailable key makes no progress.
            let queue =
                if timed_out_writes.is_empty() { &mut writes } else { &mut timed_out_writes };
            let message = take_message(queue, max_request_count, limit.max_bytes);
            let requests = message.iter().cloned().map(Request::Write).collect();
            let started_at = Instant::now();
            let outcomes = call.submit_batch(thread_index, requests).await;
            limit.record_duration(message.iter().map(measure_write).sum(), started_at.elapsed());
            let outcomes = outcomes.unwrap_or_else(|error| vec![Err(error)]);
            may_have_applied |= outcomes
                .iter()
                .any(|outcome| outcome.as_ref().err().is_none_or(Error::may_have_applied));
            // Writes that have timed out behind others are repeated. One with an unknown outcome never is.
            let has_progress = outcomes.iter().any(Result::is_ok);
            for (write, outcome) in message.into_iter().zip(outcomes) {
                match outcome {
                    Ok(_) => {}
                    Err(TIMEOUT_ERROR) if has_progress => timed_out_writes.push_back(write),
                    Err(error) if may_have_applied => return Err(convert_to_incomplete(error)),
                    Err(error) => return Err(error),
                }
            }
            // The bytes of the leaves are not known in advance.
            max_request_count = match self.is_message_slow(started_at) {
                true => (max_request_count / 2).max(MIN_MESSAGE_REQUESTS),
                false => max_request_count + MIN_MESSAGE_REQUESTS,
            }
            .min(self.limit_request_count(MAX_RUNNING_REQUESTS));
        }
        Ok(())
    }

    fn is_message_slow(&self, started_at: Instant) -> bool {
        started_at.elapsed() * MESSAGES_PER_TIMEOUT > self.0.threads.options.get_timeout()
    }

    fn limit_request_count(&self, request_count: usize) -> usize {
        request_count.min(self.0.threads.options.engine.max_pending)
    }
}

/// The bytes of entries at which a message of writes ends. It follows the rate of the link.
struct MessageLimit {
    max_bytes: usize,
    /// It stands for the round trips of a message, which a smaller one takes too.
    shortest_duration: Duration,
}

impl MessageLimit {
    fn new() -> Self {
        Self { max_bytes: MIN_MESSAGE_BYTES, shortest_duration: Duration::MAX }
    }

    /// A message of few bytes does not show that the link carries many.
    fn record_duration(&mut self, byte_count: usize, duration: Duration) {
        self.shortest_duration = self.shortest_duration.min(duration);
        let is_slow = duration - self.shortest_duration > MAX_TRANSFER_TIME;
        let max_bytes =
            if is_slow { self.max_bytes / 2 } else { self.max_bytes.max(byte_count * 2) };
        self.max_bytes = max_bytes.clamp(MIN_MESSAGE_BYTES, MAX_MESSAGE_BYTES);
    }
}

fn measure_write(write: &Write) -> usize {
    write.key.len() + write.value.as_ref().map_or(0, Bytes::len)
}

/// Removes as many of `writes` as one message holds.
fn take_message(
    writes: &mut VecDeque<Write>,
    max_request_count: usize,
    max_bytes: usize,
) -> Vec<Write> {
    let (mut message, mut byte_count) = (Vec::new(), 0);
    while message.len() < max_request_count
        && byte_count < max_bytes
        && let Some(write) = writes.pop_front()
    {
        byte_count += measure_write(&write);
        message.push(write);
    }
    message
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

#[cfg(test)]
mod tests {
    use super::*;

    fn find_largest_message(latency: Duration, bytes_per_second: u32) -> Option<usize> {
        let mut limit = MessageLimit::new();
        let send_message = |_| {
            let byte_count = limit.max_bytes;
            limit.record_duration(
                byte_count,
                latency + Duration::from_secs(byte_count as u64) / bytes_per_second,
            );
            byte_count
        };
        (0..20).map(send_message).max()
    }

    #[test]
    fn small_messages_do_not_raise_the_limit() {
        let mut limit = MessageLimit::new();
        (0..3).for_each(|_| limit.record_duration(5000, Duration::from_millis(7)));
        assert_eq!(limit.max_bytes, MIN_MESSAGE_BYTES);
    }

    #[test]
    fn the_size_of_messages_follows_the_rate_of_the_link_and_not_its_latency() {
        for latency in [1, 500].map(Duration::from_millis) {
            assert_eq!(find_largest_message(latency, 100 << 20), Some(MAX_MESSAGE_BYTES));
            assert_eq!(find_largest_message(latency, 1 << 20), Some(2 * MIN_MESSAGE_BYTES));
        }
    }
}
