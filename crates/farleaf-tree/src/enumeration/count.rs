//! Counts of the entries in a range (journal/counting.md).
//!
//! Both kinds cut the range at the fences of inner nodes and scan the parts. Any cuts partition the range, so a stale
//! fence costs time or precision, and never biases a count. Pages descend, so that they do not chase a growing tail.
//!
//! Memory is limited by page, not by count: a count holds a permit only while it reads a page or a sample, and has only
//! its span while it waits (journal/bug-counts-reserve-no-memory.md).

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::{iter, mem};

use farleaf_fabric::{Permit, SeededBug, Semaphore, Timestamp};
use futures::StreamExt;
use futures::stream::FuturesOrdered;

use super::Enumerator;
use crate::format::node::ROOT;
use crate::pending::RequestId;
use crate::request::{Bytes, Cause, Error, Response, Span};
use crate::routes::fences::list_fences;

/// The limit of the first page of a count and of the pages of a sample, which are a few leaves.
const SHORT_PAGE_ENTRIES: usize = 512;
const LONG_PAGE_ENTRIES: usize = 4096;
/// The requests of a worker share this limit on their parallel pages equally, but each may read one.
const MAX_PARALLEL_ENTRIES: usize = 64 << 10;
/// At most this many counts keep the parts of a cut range for an exact count, and as many for an estimate.
const MAX_CUTTING_COUNT: usize = MAX_PARALLEL_ENTRIES / LONG_PAGE_ENTRIES;
/// The first pages of all counts have this many entries together, and each at least the second number. With the largest
/// entries, they take about 24 MiB.
const FIRST_PAGE_ENTRY_LIMIT: usize = MAX_CUTTING_COUNT * SHORT_PAGE_ENTRIES;
const MIN_FIRST_PAGE_ENTRIES: usize = 64;
/// The limit on all later pages, which leaves room beside the parallel pages of a few long counts. Each takes up to
/// 1.25 MiB with its reads, and each round trip of a write waits for the processor time of all.
const LONG_PAGE_LIMIT: usize = MAX_CUTTING_COUNT + 4;
/// A count that waits for a permit checks this often per timeout whether other counts have advanced.
const PROGRESS_CHECKS_PER_TIMEOUT: u32 = 4;
/// An estimate reads this many nodes of each level, and more while its error is too large.
const MIN_SAMPLE_COUNT: usize = 64;
const MAX_SAMPLE_COUNT: usize = 8192;
/// 19 of 20 estimates are within twice this fraction of the count.
const MAX_STANDARD_ERROR: f64 = 0.025;
/// A leaf has up to a tenth as many entries. A smaller sample says too little about leaves that it has missed.
const MIN_SAMPLED_ENTRIES: f64 = 4096.0;

/// The limits that all counts of a session share. First pages have their own, so a short count waits for no long one.
pub(super) struct CountLimits {
    /// A first page takes one for each entry of its limit.
    first_page_permits: Rc<Semaphore>,
    long_page_permits: Rc<Semaphore>,
    estimate_permits: Rc<Semaphore>,
    /// When a count has last received a page.
    progressed_at: Cell<Timestamp>,
}

impl CountLimits {
    pub(super) fn new() -> Self {
        Self {
            first_page_permits: Semaphore::new(FIRST_PAGE_ENTRY_LIMIT),
            long_page_permits: Semaphore::new(LONG_PAGE_LIMIT),
            estimate_permits: Semaphore::new(MAX_CUTTING_COUNT),
            progressed_at: Cell::default(),
        }
    }
}

#[derive(Clone, Copy)]
enum PageKind {
    First,
    Long,
    /// The permit of its estimate covers it.
    Sampled,
}

struct Sample {
    entry_count: f64,
    /// The number of entries of the range for which each sampled one stands.
    scale: f64,
    /// The variance of the estimate, divided by the square of the estimate.
    relative_variance: f64,
}

impl Enumerator {
    /// Runs a [`Request::Count`](crate::Request::Count). `span` is `None` for an empty range.
    pub(super) async fn count_entries(
        &self,
        id: RequestId,
        mut span: Option<Span>,
        exact_limit: u64,
    ) -> Result<Response, Error> {
        let count = Cell::new(0);
        while let Some(whole) = span {
            let kind = if count.get() == 0 { PageKind::First } else { PageKind::Long };
            let (page_count, rest) = self.count_page(id, whole, kind).await?;
            count.update(|count| count + page_count);
            let is_skipped = self.routes.fabric.has_bug(SeededBug("count-first-page"));
            let Some(mut rest) = rest.filter(|_| !is_skipped) else { break };
            // With more requests, the share of each is one page at a time.
            if count.get() <= exact_limit && self.running_count.get() <= MAX_CUTTING_COUNT {
                // Each part but the lowest has the leaves of one parent.
                let mut parts = self.cut_span(id, rest, 2).await;
                rest = parts.pop().expect("a span has a part");
                let mut parts = parts.into_iter();
                let next_parts =
                    iter::from_fn(|| (count.get() <= exact_limit).then(|| parts.next())?);
                let add_part = async |part| {
                    let part_count = self.count_part(id, part, PageKind::Long).await?;
                    count.update(|count| count + part_count);
                    Ok(())
                };
                self.map_parts(next_parts, LONG_PAGE_ENTRIES, add_part).await?;
                if let Some(uncounted) = parts.next() {
                    rest.high = uncounted.high;
                }
            }
            // Only counted entries prove that the range has more than `exact_limit`.
            if count.get() > exact_limit {
                let (estimate, is_exact) = self.estimate_entries(id, rest).await?;
                return Ok(Response::Count { count: count.get() + estimate, is_exact });
            }
            span = Some(rest);
        }
        Ok(Response::Count { count: count.get(), is_exact: true })
    }

    /// Returns the estimate for `span`, and whether a sample has had all of its leaves. It is the mean of samples, weighted
    /// by their sizes.
    async fn estimate_entries(&self, id: RequestId, span: Span) -> Result<(u64, bool), Error> {
        let _permit = self.acquire_permit(id, &self.count_limits.estimate_permits, 1).await?;
        let root = self.retry_read(id, async || self.routes.read_node(ROOT).await).await;
        let (root_level, mut sample_count) = (root.map_or(1, |root| root.level), MIN_SAMPLE_COUNT);
        let (mut total_count, mut entry_count, mut sum, mut variance) = (0, 0.0, 0.0, 0.0);
        loop {
            let sample = self.read_sample(id, span.clone(), root_level, sample_count).await?;
            if sample.scale == 1.0 {
                return Ok((sample.entry_count as u64, true));
            }
            let weighted_estimate = sample.entry_count * sample.scale * sample_count as f64;
            total_count += sample_count;
            entry_count += sample.entry_count;
            sum += weighted_estimate;
            variance += sample.relative_variance * weighted_estimate.powi(2);
            let growth = (variance / (sum * MAX_STANDARD_ERROR).powi(2))
                .max(MIN_SAMPLED_ENTRIES / entry_count);
            let needed_count = ((total_count as f64 * growth) as usize).min(MAX_SAMPLE_COUNT);
            if needed_count <= total_count {
                return Ok(((sum / total_count as f64).round() as u64, false));
            }
            sample_count = (needed_count - total_count).max(MIN_SAMPLE_COUNT);
        }
    }

    /// Keeps at most `sample_count` parts of `span` at each level, and counts the last ones.
    async fn read_sample(
        &self,
        id: RequestId,
        span: Span,
        root_level: u8,
        sample_count: usize,
    ) -> Result<Sample, Error> {
        let (mut parts, mut scale, mut relative_variance) = (vec![span], 1.0, 0.0);
        let mut is_sampled = false;
        for level in (1..=root_level).rev() {
            let cut_part = async |part| Ok(self.cut_span(id, part, level).await);
            let cuts = self.map_parts(parts, SHORT_PAGE_ENTRIES, cut_part).await?;
            if is_sampled {
                let lengths = Vec::from_iter(cuts.iter().map(|it| it.len() as u64));
                relative_variance += get_relative_variance(&lengths);
            }
            parts = cuts.concat();
            is_sampled = parts.len() > sample_count;
            if is_sampled {
                scale *= parts.len() as f64 / sample_count as f64;
                parts = self.choose_sample(&parts, sample_count);
            }
        }
        let count_part = async |part| self.count_part(id, part, PageKind::Sampled).await;
        let counts = self.map_parts(parts, SHORT_PAGE_ENTRIES, count_part).await?;
        if is_sampled {
            relative_variance += get_relative_variance(&counts);
        }
        Ok(Sample { entry_count: counts.iter().sum::<u64>() as f64, scale, relative_variance })
    }

    /// Returns one random part from each of `sample_count` equal strata of `parts`.
    fn choose_sample(&self, parts: &[Span], sample_count: usize) -> Vec<Span> {
        let choose_position =
            |stratum| stratum * parts.len() + self.routes.fabric.choose_index(parts.len());
        (0..sample_count)
            .map(|stratum| parts[choose_position(stratum) / sample_count].clone())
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

    async fn count_part(&self, id: RequestId, part: Span, kind: PageKind) -> Result<u64, Error> {
        let (mut span, mut count) = (Some(part), 0);
        while let Some(whole) = span {
            let (page_count, rest) = self.count_page(id, whole, kind).await?;
            (span, count) = (rest, count + page_count);
        }
        Ok(count)
    }

    /// Returns the number of entries in the highest page of `span`, and the rest of `span`.
    async fn count_page(
        &self,
        id: RequestId,
        span: Span,
        kind: PageKind,
    ) -> Result<(u64, Option<Span>), Error> {
        let limits = &self.count_limits;
        let (limit, _permit) = match kind {
            PageKind::First => {
                let limit = (FIRST_PAGE_ENTRY_LIMIT / self.running_count.get())
                    .clamp(MIN_FIRST_PAGE_ENTRIES, SHORT_PAGE_ENTRIES);
                (limit, Some(self.acquire_permit(id, &limits.first_page_permits, limit).await?))
            }
            PageKind::Long => {
                let permit = self.acquire_permit(id, &limits.long_page_permits, 1).await?;
                (LONG_PAGE_ENTRIES, Some(permit))
            }
            PageKind::Sampled => (SHORT_PAGE_ENTRIES, None),
        };
        let (page, rest) = self.read_page(id, span, true, limit).await?;
        limits.progressed_at.set(self.routes.fabric.get_time());
        Ok((page.len() as u64, rest))
    }

    /// Waits for `unit_count` units of `permits`. The request `id` times out meanwhile only if no count advances.
    async fn acquire_permit(
        &self,
        id: RequestId,
        permits: &Rc<Semaphore>,
        unit_count: usize,
    ) -> Result<Permit, Error> {
        if let Some(permit) = permits.try_acquire(unit_count) {
            return Ok(permit);
        }
        let (worker, mut acquisition) = (&self.routes.worker, pin!(permits.acquire(unit_count)));
        let interval = worker.options.timeout / PROGRESS_CHECKS_PER_TIMEOUT;
        loop {
            let started_at =
                worker.pending.get_start_time(id).ok_or(Error::NotApplied(Cause::Cancelled))?;
            let progressed_at = self.count_limits.progressed_at.get();
            worker.pending.set_timeout_start(id, started_at.max(progressed_at));
            if let Some(permit) =
                self.routes.fabric.run_with_timeout(interval, &mut acquisition).await
            {
                return Ok(permit);
            }
        }
    }

    /// Runs `read_part` on as many of `parts` at a time as the share of this request has pages of `page_limit`.
    async fn map_parts<T>(
        &self,
        parts: impl IntoIterator<Item = Span>,
        page_limit: usize,
        read_part: impl AsyncFn(Span) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        let (mut parts, mut running, mut results) =
            (parts.into_iter(), FuturesOrdered::new(), Vec::new());
        loop {
            let share = (MAX_PARALLEL_ENTRIES / page_limit)
                .div_ceil(self.running_count.get().min(MAX_CUTTING_COUNT));
            running.extend(
                parts.by_ref().take(share.saturating_sub(running.len())).map(|it| read_part(it)),
            );
            let Some(result) = running.next().await else { return Ok(results) };
            results.push(result?);
        }
    }
}

/// Estimates the variance of the sum of a stratified sample from the differences of neighboring strata, and divides it
/// by the square of that sum.
fn get_relative_variance(values: &[u64]) -> f64 {
    let squares = values.windows(2).map(|pair| (pair[0].abs_diff(pair[1]) as f64).powi(2));
    squares.sum::<f64>() / 2.0 / (values.iter().sum::<u64>().max(1) as f64).powi(2)
}
