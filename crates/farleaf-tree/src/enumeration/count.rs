//! Counts of the entries in a range (journal/counting.md).
//!
//! Both kinds cut the range at the fences of inner nodes and scan the parts. Any cuts partition the range, so a stale
//! fence costs time or precision, and never biases a count. Pages descend, so that they do not chase a growing tail.

use std::mem;

use farleaf_fabric::SeededBug;
use futures::StreamExt;
use futures::stream::FuturesOrdered;

use super::Enumerator;
use crate::format::node::ROOT;
use crate::pending::RequestId;
use crate::request::{Bytes, Error, Response, Span};
use crate::routes::fences::list_fences;

/// The limit of the first page of a count and of the pages of a sample, which are a few leaves.
const SHORT_PAGE_ENTRIES: usize = 512;
const LONG_PAGE_ENTRIES: usize = 4096;
/// The requests of a worker share this limit on their parallel pages equally, but each may read one.
const MAX_PARALLEL_ENTRIES: usize = 64 << 10;
/// An estimate reads this many nodes of each level.
const SAMPLE_COUNT: usize = 64;

impl Enumerator {
    /// Runs a [`Request::Count`](crate::Request::Count). `span` is `None` for an empty range.
    pub(super) async fn count_entries(
        &self,
        id: RequestId,
        mut span: Option<Span>,
        exact_limit: u64,
    ) -> Result<Response, Error> {
        let (mut count, mut needs_estimate) = (0, exact_limit < u64::MAX);
        while let Some(whole) = span {
            let limit = if count == 0 { SHORT_PAGE_ENTRIES } else { LONG_PAGE_ENTRIES };
            let (page, rest) = self.read_page(id, whole, true, limit).await?;
            count += page.len() as u64;
            let is_skipped = self.routes.fabric.has_bug(SeededBug("count-first-page"));
            let Some(rest) = rest.filter(|_| !is_skipped) else { break };
            if mem::take(&mut needs_estimate) {
                let (estimate, is_exact) = self.estimate_entries(id, rest.clone()).await?;
                if is_exact || count + estimate > exact_limit {
                    return Ok(Response::Count { count: count + estimate, is_exact });
                }
            }
            // Each part but the lowest has the leaves of one parent.
            let mut parts = self.cut_span(id, rest, 2).await;
            span = parts.pop();
            count += self.count_parts(id, parts, LONG_PAGE_ENTRIES).await?;
        }
        Ok(Response::Count { count, is_exact: true })
    }

    /// Returns the estimate for `span`, and whether the sample has had all of its leaves.
    async fn estimate_entries(&self, id: RequestId, span: Span) -> Result<(u64, bool), Error> {
        let root = self.retry_read(id, async || self.routes.read_node(ROOT).await).await;
        let (mut parts, mut scale) = (vec![span], 1.0);
        for level in (1..=root.map_or(1, |root| root.level)).rev() {
            let cut_part = async |part| Ok(self.cut_span(id, part, level).await);
            parts = self.map_parts(parts, SHORT_PAGE_ENTRIES, cut_part).await?.concat();
            if parts.len() > SAMPLE_COUNT {
                scale *= parts.len() as f64 / SAMPLE_COUNT as f64;
                parts = self.choose_sample(&parts);
            }
        }
        let count = self.count_parts(id, parts, SHORT_PAGE_ENTRIES).await?;
        Ok(((count as f64 * scale).round() as u64, scale == 1.0))
    }

    /// Returns one random part from each of [`SAMPLE_COUNT`] equal strata of `parts`.
    fn choose_sample(&self, parts: &[Span]) -> Vec<Span> {
        let choose_position =
            |stratum| stratum * parts.len() + self.routes.fabric.choose_index(parts.len());
        (0..SAMPLE_COUNT)
            .map(|stratum| parts[choose_position(stratum) / SAMPLE_COUNT].clone())
            .collect()
    }

    /// Cuts `span` at the fences of its highest node at `level`, and returns the parts in descending order.
    async fn cut_span(&self, id: RequestId, mut span: Span, level: u8) -> Vec<Span> {
        let fences =
            self.retry_read(id, async || list_fences(&self.routes, level, &span, true).await);
        let fences = fences.await.unwrap_or_default();
        self.routes.worker.pending.record_progress(id);
        let cut_part =
            |fence: Bytes| Span { low: fence.clone(), high: mem::replace(&mut span.high, fence) };
        let mut parts: Vec<_> = fences.into_iter().map(cut_part).collect();
        parts.push(span);
        parts
    }

    async fn count_parts(
        &self,
        id: RequestId,
        parts: Vec<Span>,
        page_limit: usize,
    ) -> Result<u64, Error> {
        let count_part = async |part| {
            let (mut span, mut count) = (Some(part), 0);
            while let Some(whole) = span {
                let (page, rest) = self.read_page(id, whole, true, page_limit).await?;
                (span, count) = (rest, count + page.len() as u64);
            }
            Ok(count)
        };
        Ok(self.map_parts(parts, page_limit, count_part).await?.into_iter().sum())
    }

    /// Runs `read_part` on as many of `parts` at a time as the share of this request has pages of `page_limit`.
    async fn map_parts<T>(
        &self,
        parts: Vec<Span>,
        page_limit: usize,
        read_part: impl AsyncFn(Span) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        let (mut parts, mut running, mut results) =
            (parts.into_iter(), FuturesOrdered::new(), Vec::new());
        loop {
            let share = (MAX_PARALLEL_ENTRIES / page_limit).div_ceil(self.running_count.get());
            running.extend(
                parts.by_ref().take(share.saturating_sub(running.len())).map(|it| read_part(it)),
            );
            let Some(result) = running.next().await else { return Ok(results) };
            results.push(result?);
        }
    }
}
