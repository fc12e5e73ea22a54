//! The fallback of a reader with too many misses: it asks the holder of the lock for its block.

use std::rc::Rc;
use std::time::Duration;

use farleaf_pool::wait_for_reply;

use super::Reader;
use super::operation::{Job, LeafRead, ReadOperation, Step};
use crate::format::block::Block;
use crate::format::node::Child;
use crate::key::{KeyBuffer, Probe};
use crate::request::Bytes;
use crate::routes::window::Window;

const MIN_HOLDER_TIMEOUT: Duration = Duration::from_millis(10);
/// While shards are copied, a reader follows left links for this many round trips in any case.
const MAX_COPY_CHAIN_ROUND_TRIPS: u32 = 256;

impl Reader {
    /// Runs [`Step::AskHolder`].
    pub(super) async fn ask_holder(
        self: Rc<Self>,
        mut operation: Box<ReadOperation>,
        link: Option<Box<(Bytes, Child)>>,
    ) {
        if !self.is_operation_pending(&operation) {
            return;
        }
        // The holder may be waiting for a copy (journal/failover.md).
        if let Some((_, left)) = link.as_deref()
            && self.session.is_copying_shards()
            && operation.progress.round_trips < MAX_COPY_CHAIN_ROUND_TRIPS
        {
            return self.follow_chain(operation, *left);
        }
        self.fabric.count_event("read_sent_to_holder");
        operation.fresh_route = None;
        let started_at = self.fabric.get_time();
        // The holder may be waiting for a shard copy or have failed. Its leaves then stand still, and
        // the reader can catch up. The timeout doubles with each request, so a slow holder is heard.
        let timeout =
            MIN_HOLDER_TIMEOUT + self.fabric.get_round_trip() * operation.progress.round_trips;
        let request = self.writer.read_from_holder(operation.job.get_probe());
        let mut round_trips = 0;
        if let Some((low, left)) = link.as_deref()
            && self.check_abandoned(low, *left, &mut round_trips).await
        {
            self.fabric.count_event("read_followed_abandoned_chain");
            operation.progress.round_trips += round_trips;
            return self.follow_chain(operation, *left);
        }
        let bytes = self.fabric.run_with_timeout(timeout, request).await;
        let elapsed = self.fabric.get_time() - started_at;
        operation.progress.round_trips +=
            elapsed.div_duration_f32(self.fabric.get_round_trip()) as u32;
        let Some(bytes) = bytes else {
            self.fabric.count_event("holder_read_timed_out");
            operation.progress.record_holder_timeout();
            let is_pending = self.is_operation_pending(&operation);
            return self
                .take_step(operation, if is_pending { Step::ReadParent } else { Step::Finish });
        };
        let block = Block::parse(&bytes).expect("the holder sends a valid block");
        let step = match &mut operation.job {
            Job::Lookup(lookup) => {
                let value = block.find_value(&lookup.key);
                self.answer_lookup(lookup, operation.progress.round_trips, value)
            }
            Job::Scan(scan) => {
                let mut fence = KeyBuffer::new(scan.page.get_probe().key);
                scan.page.emit_block(&block, &mut fence, false);
                scan.page.move_cursor(&fence);
                let step = self.finish_scan(scan, &mut operation.progress);
                step.unwrap_or_else(|| self.post_by_cache(&mut operation))
            }
        };
        self.take_step(operation, step);
    }

    /// Goes on to the leaf `left`, without counting the links that led there.
    fn follow_chain(self: &Rc<Self>, mut operation: Box<ReadOperation>, left: Child) {
        operation.progress.discount_links();
        let read = LeafRead::new(Window::for_node(left).post_read(&self.session));
        operation.reads.push(LeafRead { sent_at: self.fabric.get_time(), ..read });
        self.take_step(operation, Step::Wait);
    }

    /// Returns whether `leaf`, whose high fence is `high`, is neither locked nor posted. Its chain then
    /// does not grow, and a request to a holder would only follow the same links more slowly.
    async fn check_abandoned(
        self: &Rc<Self>,
        high: &[u8],
        leaf: Child,
        round_trips: &mut u32,
    ) -> bool {
        *round_trips += 1;
        wait_for_reply(self.session.read_lock_word(leaf.pointer.node)).await.get_word(0) == 0
            && !Probe::at(high)
                .is_after(&self.routes.refresh_route(Probe::below(high), round_trips).await.high)
    }
}
