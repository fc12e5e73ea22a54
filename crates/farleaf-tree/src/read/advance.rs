//! The use of one read by its operation, and the choice of the next step.

use std::task;

use farleaf_fabric::{Purpose, SeededBug};

use super::correction::{Miss, Progress, correct_read};
use super::locator::Locator;
use super::operation::{Job, LeafRead, ReadOperation, Role, Step, is_current};
use super::scan::{Continuation, continue_scan};
use crate::format::geometry::FORECAST_OFFSET;
use crate::format::view::View;

/// What one read has done for an operation.
enum Outcome {
    /// The operation needs no further block.
    Finished(Step),
    Advanced(Continuation),
    Missed(Miss),
}

/// Uses the next read of `operation`. Returns `None` if that has not returned.
#[inline]
pub(super) fn advance_operation(
    locator: &Locator,
    operation: &mut ReadOperation,
    context: &mut task::Context<'_>,
) -> Option<Step> {
    let ReadOperation { job, progress, reads, .. } = operation;
    let (read, later) = reads.split_last().expect("a waiting operation has a read");
    let bytes = read.main.read.poll_data(context)?;
    let forecast_bytes = match &read.forecast {
        Some(forecast) => Some(forecast.poll_data(context)?),
        None => bytes.get(FORECAST_OFFSET..).filter(|_| read.main.window.is_whole_node()),
    };
    later.last().inspect(|next| next.main.read.prefetch_data());
    let view = read.main.window.create_view(locator.session.get_checksum_key(), bytes);
    locator.record_read(read, &view, forecast_bytes, job.get_probe());
    let outcome = use_view(locator, job, progress, read, &view);
    let read = reads.pop().expect("the read has been used");
    Some(match outcome {
        Outcome::Finished(step) => step,
        Outcome::Advanced(continuation) => {
            let mut has_alternative = read.has_alternative;
            while has_alternative {
                has_alternative = operation.reads.pop().is_some_and(|it| it.has_alternative);
            }
            (operation.miss, operation.link_high, operation.fresh_route) = Default::default();
            let _purpose = Purpose::Scan.enter();
            continue_scan(locator, operation, continuation)
        }
        Outcome::Missed(miss) => {
            let miss = miss.combine(operation.miss.take());
            // A scan on a long chain drops its last reads.
            if read.has_alternative && !operation.reads.is_empty() {
                operation.miss = Some(miss);
                return Some(Step::Resume);
            }
            correct_read(locator, operation, miss, read)
        }
    })
}

#[inline(always)]
fn use_view(
    locator: &Locator,
    job: &mut Job,
    progress: &mut Progress,
    read: &LeafRead,
    view: &View<'_>,
) -> Outcome {
    if let Role::Forecast(tail) = read.role
        && !locator.is_linked(tail, view.pointer)
        && !locator.fabric.has_bug(SeededBug("read-unlinked-leaf"))
    {
        return Outcome::Missed(Miss::Unlocated);
    }
    let probe = job.get_probe();
    let Some((slot, block)) = view.find_block_from(read.slot.into(), probe) else {
        return match (Miss::diagnose(read, view, probe), job) {
            (Miss::Left { .. }, Job::Lookup(lookup))
                if locator.fabric.has_bug(SeededBug("mismatch-means-absent")) =>
            {
                Outcome::Finished(lookup.answer(locator, progress.round_trips, None, None))
            }
            (miss, _) => Outcome::Missed(miss),
        };
    };
    if !is_current(locator, &block, read.role == Role::Linked) {
        return Outcome::Missed(Miss::Elsewhere);
    }
    match job {
        Job::Lookup(lookup) => {
            let value = block.find_value(&lookup.key);
            let leaf = (!block.is_frozen()).then_some(view.pointer.node);
            Outcome::Finished(lookup.answer(locator, progress.round_trips, value, leaf))
        }
        Job::Scan(scan) => {
            let continuation = scan.emit_blocks(locator, read, view, (slot, block));
            scan.finish_page(locator, progress)
                .or_else(|| scan.is_in_empty_run().then_some(Step::ReadLeaves))
                .map_or(Outcome::Advanced(continuation), Outcome::Finished)
        }
    }
}
