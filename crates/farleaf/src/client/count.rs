//! Counts the entries of a range, with all worker threads if it is large.

use farleaf_tree::{Error, Request, Response};
use futures::future::try_join_all;

use super::Client;
use super::calls::wait_for_outcome;
use crate::IntoKeyRange;

/// One thread counts this many entries in about the time that it takes to divide them.
const MAX_UNDIVIDED_ENTRIES: u64 = 100_000;

impl Client {
    /// Returns the number of entries that a scan of `range` would return. It reads each leaf of `range`, but no
    /// large value, so its time grows with the result.
    ///
    /// ```
    /// # let cluster = farleaf::testing::TestCluster::start();
    /// # futures::executor::block_on(async {
    /// # let client = farleaf::Client::connect(&cluster.get_options()).await?;
    /// client.put_many([("depot/7/a", ""), ("depot/7/b", ""), ("depot/8/a", "")]).await?;
    /// assert_eq!(client.count(farleaf::keys::get_prefix_range("depot/7/")).await?, 2);
    /// assert_eq!(client.estimate_count(..).await?, 3);
    /// # Ok::<(), Box<dyn std::error::Error>>(()) }).unwrap();
    /// ```
    pub async fn count(&self, range: impl IntoKeyRange) -> Result<u64, Error> {
        let (call, range) = (self.start_call()?, range.into_key_range());
        let count_part = async |thread_index, range, exact_limit| {
            let reply =
                call.submit_batch(thread_index, vec![Request::Count { range, exact_limit }]);
            wait_for_outcome(reply).await.map(unwrap_count)
        };
        let exact_limit =
            if self.get_inboxes().len() > 1 { MAX_UNDIVIDED_ENTRIES } else { u64::MAX };
        if let (count, true) = count_part(self.assign_thread(), range.clone(), exact_limit).await? {
            return Ok(count);
        }
        let mut count = 0;
        for parts in self.plan_rounds(range).await {
            let counts = (0..).zip(parts).map(|(index, part)| count_part(index, part, u64::MAX));
            count += try_join_all(counts).await?.iter().map(|(count, _)| count).sum::<u64>();
        }
        Ok(count)
    }

    /// Estimates the result of [`Client::count`] from a sample of leaves, in a time that hardly depends on the size of `range`.
    /// The sample has 64 leaves, or up to 8,192 if they are uneven. The error is usually below 5%, and is 0 for a range of
    /// at most 64 leaves.
    pub async fn estimate_count(&self, range: impl IntoKeyRange) -> Result<u64, Error> {
        let request = Request::Count { range: range.into_key_range(), exact_limit: 0 };
        Ok(unwrap_count(self.execute(request).await?).0)
    }
}

/// Returns the count, and whether it is exact.
fn unwrap_count(response: Response) -> (u64, bool) {
    match response {
        Response::Count { count, is_exact } => (count, is_exact),
        _ => unreachable!("the response to Request::Count is Response::Count"),
    }
}
