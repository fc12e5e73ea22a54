//! Deletes a large range with all worker threads.

use std::time::Instant;

use farleaf_tree::{Cause, Error, KeyRange, Request, Response};
use futures::future::join_all;

use super::Client;
use super::calls::Call;
use super::partition::cut_at_key;
use super::thread::ThreadGroup;
use crate::IntoKeyRange;

impl Client {
    /// As [`Client::delete_range`], and divides a large range among the worker threads. That takes a
    /// few more round trips, and pays from about 100,000 entries on.
    pub async fn bulk_delete(&self, range: impl IntoKeyRange) -> Result<u64, Error> {
        let mut deletes = Deletes::start(self)?;
        for parts in self.plan_rounds(range.into_key_range()).await {
            deletes.run_requests(parts.into_iter().map(Request::DeleteRange).collect()).await?;
        }
        Ok(deletes.key_count)
    }

    /// Divides `rest` into rounds of about one part per thread, in ascending order.
    ///
    /// The plan is complete before the first delete, so new keys add no round. It is made from the end
    /// of the range, since ascending inserts add fences ahead of an ascending listing. The timeout
    /// bounds it against descending inserts.
    pub(super) async fn plan_rounds(&self, mut rest: KeyRange) -> Vec<Vec<KeyRange>> {
        let (threads, started_at) = (self.get_inboxes(), Instant::now());
        let mut rounds = Vec::new();
        while started_at.elapsed() < self.0.threads.options.engine.timeout {
            let fences = threads[0].request_fences(rest.clone(), true).await.unwrap_or_default();
            let groups = fences.chunks(fences.len().div_ceil(threads.len()).max(1));
            let cuts =
                groups.filter_map(|group| cut_at_key(&mut rest, group.last()?.clone(), true));
            match cuts.collect::<Vec<_>>() {
                parts if parts.is_empty() => break,
                parts => rounds.push(parts),
            }
        }
        rounds.push(vec![rest]);
        rounds.reverse();
        rounds
    }
}

/// One call that deletes several ranges or keys.
pub(super) struct Deletes<'a> {
    pub(super) call: Call<&'a ThreadGroup>,
    thread_count: usize,
    /// The keys that it has deleted.
    pub(super) key_count: u64,
}

impl<'a> Deletes<'a> {
    pub(super) fn start(client: &'a Client) -> Result<Self, Error> {
        Ok(Self {
            call: client.start_call()?,
            thread_count: client.get_inboxes().len(),
            key_count: 0,
        })
    }

    /// Runs `deletes` in parallel. Each thread takes consecutive ones, which may share their leaves.
    pub(super) async fn run_requests(&mut self, deletes: Vec<Request>) -> Result<(), Error> {
        let groups = deletes.chunks(deletes.len().div_ceil(self.thread_count).max(1));
        let replies =
            groups.enumerate().map(|(index, it)| self.call.submit_batch(index, it.to_vec()));
        let (replies, mut errors) = (join_all(replies).await, Vec::new());
        for outcome in
            replies.into_iter().flat_map(|it| it.unwrap_or_else(|error| vec![Err(error)]))
        {
            match outcome {
                Ok(Response::Deleted(count)) => self.key_count += count,
                Ok(Response::Written { existed, .. }) => self.key_count += u64::from(existed),
                Ok(response) => unreachable!("{response:?} answers no delete"),
                Err(error) => errors.push(error),
            }
        }
        let error = errors.into_iter().max_by_key(Error::may_have_applied);
        error.map_or(Ok(()), |error| Err(self.convert_error(error)))
    }

    /// Returns the error of the call after that of one request.
    pub(super) fn convert_error(&self, error: Error) -> Error {
        match error {
            Error::OutcomeUnknown(cause) => Error::Incomplete(cause),
            _ if self.key_count == 0 => error,
            Error::NotApplied(cause) => Error::Incomplete(cause),
            Error::PoolFull => Error::Incomplete(Cause::PoolFull),
            Error::DataLost => Error::Incomplete(Cause::DataLost),
            Error::PoolLost => Error::Incomplete(Cause::PoolLost),
            error => error,
        }
    }
}
