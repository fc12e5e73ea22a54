//! Tells the pool when the requests of this worker queue up, so that it defers planned changes.

use std::rc::Rc;
use std::time::Duration;

use farleaf_membership::Supervisor;

use crate::context::Context;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A few long requests, such as range deletes, are no backlog.
const MIN_BACKLOG_COUNT: usize = 256;
/// A report outlasts its backlog by as many samples as that has lasted, and at most by this many.
const MAX_EXTRA_SAMPLES: u32 = 20;

/// Reports a backlog while the mean latency of the requests makes them overdue, and while a write from before this session
/// is pending. Such a write has already waited for one change.
pub(crate) async fn report_backlog(context: Rc<Context>, supervisor: Rc<Supervisor>) {
    let (fabric, pending) = (&context.fabric, &context.worker.pending);
    let (session_start, mut remaining_samples) = (fabric.get_time(), 0_u32);
    // Without a backup, some writes need the next change.
    let mut has_earlier_write = context.session.has_all_backups();
    loop {
        let (started_at, earlier_count) = (fabric.get_time(), pending.get_arrival_count());
        context.session.sleep_coarsely(SAMPLE_INTERVAL).await;
        let arrival_count = pending.get_arrival_count().wrapping_sub(earlier_count);
        let request_count = pending.get_request_count();
        // Little's law gives the mean latency without a look at any request.
        let latency = (fabric.get_time() - started_at)
            .mul_f64(request_count as f64 / f64::from(arrival_count.max(1)));
        has_earlier_write =
            has_earlier_write && pending.has_write_older_than(fabric.get_time() - session_start);
        let has_backlog = has_earlier_write
            || request_count >= MIN_BACKLOG_COUNT && latency > context.session.get_overdue_time();
        let was_reported = remaining_samples > 0;
        remaining_samples = match has_backlog {
            true => (remaining_samples + 1).min(MAX_EXTRA_SAMPLES),
            false => remaining_samples.saturating_sub(1),
        };
        if was_reported != (remaining_samples > 0) {
            supervisor.report_backlog(!was_reported);
        }
    }
}
