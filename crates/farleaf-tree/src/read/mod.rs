//! Lookups and scans. Readers accept only blocks that cover what they look for, and depend on no lock.
//!
//! | Module, from the top | Job |
//! | --- | --- |
//! | `block_lookups` | The lookups that one block answers, which are most |
//! | `scheduler` | The queues in which all other reads wait |
//! | `holder`, `overflow`, `envelope` | The fallback after many misses, large values, and the keys of running batches |
//! | `located` | The lookups of batches that only read |
//! | `advance` | The use of one read |
//! | `lookup`, `scan`, `page` | The result of an operation, from the blocks that cover its probe |
//! | `empty_run` | The timeout of a page that passes empty leaves |
//! | `merging_leaves` | The reads of such a page while those are being merged |
//! | `correction` | The next read after a miss |
//! | `plan` | Which slots of which leaves to read |
//! | `locator` | Which leaf probably holds a key. It owns the estimates below. |
//! | `tails`, `tail_clock`, `tail_estimate` | The newest keys of a run, from the forecast of its tail |
//! | `quiet_tails` | The same for a slow run, from the last read of its tail |
//! | `lookup_margin`, `scan_estimate` | How many slots a lookup and a page need |
//! | `operation` | The state of an operation |

mod advance;
mod block_lookups;
mod correction;
mod empty_run;
mod envelope;
mod holder;
mod located;
mod locator;
mod lookup;
mod lookup_margin;
mod merging_leaves;
mod operation;
mod overflow;
mod page;
mod plan;
mod quiet_tails;
mod scan;
mod scan_estimate;
mod scheduler;
mod tail_clock;
mod tail_estimate;
mod tails;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::task;

use self::block_lookups::BlockLookups;
pub(crate) use self::envelope::{Decision, EnvelopeReader};
pub(crate) use self::located::ReadAllowance;
use self::locator::Locator;
use self::operation::Job;
use self::page::Page;
use self::scan::{Scan, complete_page};
use self::scheduler::Scheduler;
use crate::context::Context;
use crate::entries::Entries;
use crate::pending::{DetachedLookup, RequestId};
use crate::request::Span;
use crate::routes::Routes;
use crate::write::Writer;

/// The read path of one session.
pub(crate) struct Reader {
    context: Rc<Context>,
    block_lookups: BlockLookups,
    restarted_lookups: RefCell<VecDeque<DetachedLookup>>,
    scheduler: Rc<Scheduler>,
    /// The member whose queues are polled first.
    next_member: Cell<usize>,
}

impl Reader {
    /// `writer` serves the reads that have missed too often.
    pub(crate) fn new(context: Rc<Context>, routes: Rc<Routes>, writer: Rc<Writer>) -> Rc<Self> {
        let locator = Rc::new(Locator::new(context.clone(), routes.clone()));
        let scheduler = Scheduler::new(locator.clone(), routes, writer);
        Rc::new(Self {
            context,
            block_lookups: BlockLookups::new(locator, scheduler.clone()),
            restarted_lookups: RefCell::default(),
            scheduler,
            next_member: Cell::default(),
        })
    }

    /// Starts a group of lookups from the front of `lookups`, whose cache misses overlap.
    #[inline]
    pub(crate) fn start_lookups(&self, lookups: &mut VecDeque<DetachedLookup>) {
        self.block_lookups.start_lookups(lookups);
    }

    /// Starts a lookup that has waited in the table. The caller follows it with [`Reader::route_reads`].
    pub(crate) fn restart_lookup(&self, id: RequestId) {
        self.restarted_lookups.borrow_mut().extend(self.context.worker.pending.detach_lookup(id));
    }

    /// Passes each running lookup that is detached to `filter`, which gives it back or takes it over.
    pub(crate) fn filter_lookups(
        &self,
        filter: impl FnMut(DetachedLookup) -> Option<DetachedLookup>,
    ) {
        self.block_lookups.filter_lookups(filter);
    }

    /// Starts to read the first page of `span`, which is `None` for an empty range. The caller
    /// follows it with [`Reader::route_reads`].
    pub(crate) fn start_scan(
        &self,
        id: RequestId,
        span: Option<Span>,
        is_reverse: bool,
        limit: usize,
    ) {
        let Some(span) = span else {
            return complete_page(&self.context, id, Entries::default(), true, 0);
        };
        let now = self.context.fabric.get_time();
        let pending = &self.context.worker.pending;
        let omits_large_values = pending.has_steps() && pending.is_step(id);
        self.scheduler.stage_operation(|| {
            Job::Scan(Scan::new(id, Page::new(span, is_reverse, limit, omits_large_values), now))
        });
    }

    /// Posts the first read of the lookups and scans that were started since the last call.
    pub(crate) fn route_reads(&self) {
        let mut lookups = self.restarted_lookups.borrow_mut();
        while !lookups.is_empty() {
            self.start_lookups(&mut lookups);
        }
        self.scheduler.route_operations();
    }

    /// Posts the reads of the lookups whose frames are about to leave.
    pub(crate) fn flush_reads(&self) {
        self.block_lookups.flush_reads();
    }

    /// Advances the lookups and scans whose reads have returned, until the caller has `max_result_count` results
    /// to pop. Returns whether it has stopped for that reason.
    pub(crate) fn poll_reads(
        &self,
        context: &mut task::Context<'_>,
        max_result_count: usize,
    ) -> bool {
        let (pending, member_count) =
            (&self.context.worker.pending, self.context.session.get_member_count());
        // An operation may move to a queue that has been polled.
        let mut idle_count = 0;
        while idle_count < member_count {
            let member = self.next_member.get();
            for poll_queue in [Self::poll_batch, Self::poll_operation] {
                while poll_queue(self, member, context) {
                    if pending.get_result_count() >= max_result_count {
                        return true;
                    }
                    idle_count = 0;
                }
            }
            self.next_member.set((member + 1) % member_count);
            idle_count += 1;
        }
        false
    }

    fn poll_batch(&self, member: usize, context: &mut task::Context<'_>) -> bool {
        self.block_lookups.poll_batch(member, context)
    }

    fn poll_operation(&self, member: usize, context: &mut task::Context<'_>) -> bool {
        self.scheduler.poll_operation(member, context)
    }

    /// Returns the stored form of the value of `key` if it is a reference to overflow nodes, and otherwise no
    /// bytes. Returns `None` if its leaf is unresolved.
    pub(crate) async fn read_reference(&self, key: &[u8]) -> Option<Vec<u8>> {
        let stored = self.scheduler.start_stored_lookup(key).await.ok()?.value;
        Some(stored.filter(|it| it.as_stored().is_overflow()).unwrap_or_default().bytes)
    }

    pub(crate) fn get_envelope_reader(&self) -> EnvelopeReader {
        self.scheduler.overflow_reader.envelopes.clone()
    }
}
