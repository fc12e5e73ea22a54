//! Deletes a large range with all worker threads.

use std::time::Instant;

use farleaf_tree::{Cause, Error, KeyRange, Request, Response};
use futures::future::join_all;

use super::Client;
use super::calls::wait_for_outcome;
use super::partition::cut_at_key;
use crate::IntoKeyRange;

impl Client {
    /// As [`Client::delete_range`], and divides a large range among the worker threads. That takes a
    /// few more round trips, and pays from about 100,000 entries on.
    pub async fn bulk_delete(&self, range: impl IntoKeyRange) -> Result<u64, Error> {
        let (call, mut key_count) = (self.start_call()?, 0);
        for parts in self.plan_rounds(range.into_key_range()).await {
            let replies = (parts.into_iter().enumerate())
                .map(|(index, part)| call.submit_batch(index, vec![Request::DeleteRange(part)]))
                .map(wait_for_outcome);
            let mut errors = Vec::new();
            for outcome in join_all(replies).await {
                match outcome {
                    Ok(Response::Deleted(count)) => key_count += count,
                    Ok(_) => unreachable!("the response to a range delete is Response::Deleted"),
                    Err(error) => errors.push(error),
                }
            }
            if let Some(error) = errors.into_iter().max_by_key(Error::may_have_applied) {
                return Err(if key_count > 0 { mark_incomplete(error) } else { error });
            }
        }
        Ok(key_count)
    }

    /// Divides `rest` into rounds of about one part per thread, in ascending order.
    ///
    /// The plan is complete before the first delete, so new keys add no round. It is made from the end
    /// of the range, since ascending inserts add fences ahead of an ascending listing. The timeout
    /// bounds it against descending inserts.
    async fn plan_rounds(&self, mut rest: KeyRange) -> Vec<Vec<KeyRange>> {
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

/// Returns the error of a delete whose other parts have deleted keys.
fn mark_incomplete(error: Error) -> Error {
    match error {
        Error::NotApplied(cause) => Error::Incomplete(cause),
        Error::PoolFull => Error::Incomplete(Cause::PoolFull),
        Error::DataLost => Error::Incomplete(Cause::DataLost),
        Error::PoolLost => Error::Incomplete(Cause::PoolLost),
        error => error,
    }
}
