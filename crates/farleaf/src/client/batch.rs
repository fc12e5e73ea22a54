//! Lookups and writes of many keys, which travel to a worker as one message.

use farleaf_tree::{Bytes, Cause, Condition, Error, Request, Write};

use super::calls::Call;
use super::lane::Outcome;
use super::thread::ThreadGroup;
use super::{Client, copy_bytes, unwrap_value, validate_entry};

/// A larger batch runs as consecutive messages, so that it neither overloads a worker nor times out
/// in its queue.
const MAX_MESSAGE_REQUESTS: usize = 4096;

impl Client {
    /// Returns the values of `keys`, in their order. The result is not a snapshot.
    pub async fn get_many(
        &self,
        keys: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        let requests: Vec<_> = keys.into_iter().map(|key| Request::Get(copy_bytes(key))).collect();
        let mut values = Vec::with_capacity(requests.len());
        let (call, mut requests) = (self.start_call()?, requests.into_iter());
        while requests.len() > 0 {
            for outcome in self.execute_message(&call, &mut requests).await? {
                values.push(unwrap_value(outcome?));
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
        let mut requests = create_writes(entries)?.into_iter().map(Request::Write);
        let (call, mut may_have_applied) = (self.start_call()?, false);
        while requests.len() > 0 {
            let outcomes = self.execute_message(&call, &mut requests).await;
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

    /// Runs as many of `requests` as one message holds.
    async fn execute_message(
        &self,
        call: &Call<&ThreadGroup>,
        requests: &mut impl Iterator<Item = Request>,
    ) -> Result<Vec<Outcome>, Error> {
        let requests = requests
            .take(MAX_MESSAGE_REQUESTS.min(self.0.threads.options.engine.max_pending))
            .collect();
        call.submit_batch(self.assign_thread(), requests).await
    }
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
