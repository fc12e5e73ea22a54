//! The fallback of a reader with too many misses: it asks the holder of the lock for its block.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use farleaf_pool::wait_for_reply;
use futures::future::{Either, select};

use super::locator::Locator;
use super::operation::{Job, LeafRead, ReadOperation, Step};
use super::plan::post_by_cache;
use crate::format::block::Block;
use crate::format::node::Child;
use crate::key::{KeyBuffer, Probe};
use crate::request::Bytes;
use crate::routes::window::Window;
use crate::routes::{LeftLink, Routes};
use crate::write::Writer;

const MIN_HOLDER_TIMEOUT: Duration = Duration::from_millis(10);
/// While shards are copied, a reader follows left links for this many round trips in any case.
const MAX_COPY_CHAIN_ROUND_TRIPS: u32 = 256;

pub(super) struct HolderReader {
    locator: Rc<Locator>,
    routes: Rc<Routes>,
    writer: Rc<Writer>,
}

impl HolderReader {
    pub(super) fn new(locator: Rc<Locator>, routes: Rc<Routes>, writer: Rc<Writer>) -> Self {
        Self { locator, routes, writer }
    }

    /// Runs [`Step::AskHolder`].
    pub(super) async fn ask_holder(
        &self,
        operation: &mut ReadOperation,
        link: Option<Box<(Bytes, Child)>>,
    ) -> Step {
        if !operation.is_pending(&self.locator) {
            return Step::Finish;
        }
        // The holder may be waiting for a copy (journal/failover.md).
        if let Some((_, left)) = link.as_deref()
            && self.locator.session.is_copying_shards()
            && operation.progress.round_trips < MAX_COPY_CHAIN_ROUND_TRIPS
        {
            return self.follow_chain(operation, *left);
        }
        self.locator.fabric.count_event("read_sent_to_holder");
        operation.fresh_route = None;
        let started_at = self.locator.fabric.get_time();
        // The holder may be waiting for a shard copy or have failed. Its leaves then stand still, and
        // the reader can catch up. The timeout doubles with each request, so a slow holder is heard.
        let timeout = MIN_HOLDER_TIMEOUT
            + self.locator.fabric.get_round_trip() * operation.progress.round_trips;
        let request = self.writer.read_from_holder(operation.job.get_probe());
        let mut round_trips = 0;
        if let Some((low, left)) = link.as_deref()
            && self.check_abandoned(low, *left, &mut round_trips).await
        {
            self.locator.fabric.count_event("read_followed_abandoned_chain");
            operation.progress.round_trips += round_trips;
            return self.follow_chain(operation, *left);
        }
        let mut link = link.map(|link| *link);
        let bytes = {
            let walk = pin!(self.follow_links(&mut link, operation.job.get_probe()));
            let answer = pin!(self.locator.fabric.run_with_timeout(timeout, request));
            match select(answer, walk).await {
                Either::Left((bytes, _)) => bytes,
                Either::Right(((), answer)) => answer.await,
            }
        };
        let elapsed = self.locator.fabric.get_time() - started_at;
        operation.progress.round_trips +=
            elapsed.div_duration_f32(self.locator.fabric.get_round_trip()) as u32;
        let Some(bytes) = bytes else {
            self.locator.fabric.count_event("holder_read_timed_out");
            operation.progress.record_holder_timeout();
            return match link {
                _ if !operation.is_pending(&self.locator) => Step::Finish,
                Some((_, left)) => self.follow_chain(operation, left),
                None => Step::ReadParent,
            };
        };
        let block = Block::parse(&bytes).expect("the holder sends a valid block");
        match &mut operation.job {
            Job::Lookup(lookup) => {
                let value = block.find_value(&lookup.key);
                lookup.answer(&self.locator, operation.progress.round_trips, value, None)
            }
            Job::Scan(scan) => {
                let mut fence = KeyBuffer::new(scan.page.get_probe().key);
                scan.page.emit_block(&block, &mut fence, false);
                scan.page.move_cursor(&fence);
                let step = scan.finish_page(&self.locator, &mut operation.progress);
                step.unwrap_or_else(|| post_by_cache(&self.locator, operation))
            }
        }
    }

    /// Moves `link` toward `probe` until it names the last leaf that the headers lead to. So the wait for a holder
    /// that does not answer is not lost.
    async fn follow_links(&self, link: &mut Option<LeftLink>, probe: Probe<'_>) {
        while let Some(current) = link.clone() {
            let pointer = current.1.pointer;
            if link.insert(self.routes.skip_left_links(current, probe).await).1.pointer == pointer {
                return;
            }
        }
    }

    /// Goes on to the leaf `left`, without counting the links that led there.
    fn follow_chain(&self, operation: &mut ReadOperation, left: Child) -> Step {
        operation.progress.discount_links();
        let read = LeafRead::new(Window::for_node(left).post_read(&self.locator.session));
        operation.reads.push(LeafRead { sent_at: self.locator.fabric.get_time(), ..read });
        Step::Wait
    }

    /// Returns whether `leaf`, whose high fence is `high`, is neither locked nor posted. Its chain then
    /// does not grow, and a request to a holder would only follow the same links more slowly.
    async fn check_abandoned(&self, high: &[u8], leaf: Child, round_trips: &mut u32) -> bool {
        *round_trips += 1;
        wait_for_reply(self.locator.session.read_lock_word(leaf.pointer.node)).await.get_word(0)
            == 0
            && !Probe::at(high)
                .is_after(&self.routes.refresh_route(Probe::below(high), round_trips).await.high)
    }
}
