//! Deletes a large range with all worker threads.

use farleaf_tree::{Cause, Error, KeyRange, Request, Response};
use futures::future::join_all;

use super::Client;
use super::partition::cut_at_key;
use crate::IntoKeyRange;

impl Client {
    /// As [`Client::delete_range`], and divides a large range among the worker threads. That takes a
    /// few more round trips, and pays from about 100,000 entries on.
    pub async fn bulk_delete(&self, range: impl IntoKeyRange) -> Result<u64, Error> {
        let (mut rest, mut key_count) = (Some(range.into_key_range()), 0);
        while let Some(range) = rest.take() {
            let parts;
            (parts, rest) = self.cut_parts(range).await;
            let replies = (parts.into_iter().enumerate())
                .map(|(index, part)| self.submit_request(index, Request::DeleteRange(part)));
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

    /// Returns at most one part of `range` per thread, and the rest.
    async fn cut_parts(&self, mut range: KeyRange) -> (Vec<KeyRange>, Option<KeyRange>) {
        let threads = self.get_inboxes();
        let fences = threads[0].request_fences(range.clone(), false).await.unwrap_or_default();
        let groups = fences.chunks(fences.len().div_ceil(threads.len()).max(1));
        let cuts = groups.filter_map(|group| cut_at_key(&mut range, group.last()?.clone(), false));
        let parts: Vec<_> = cuts.collect();
        if parts.is_empty() { (vec![range], None) } else { (parts, Some(range)) }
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
