//! The choice of a *proxy*: a much faster worker that locks leaves for this one.
//!
//! A worker whose delay persists reads the reports of the workers with which it shares leaves. While one of them is
//! [much faster](crate::delay), it keeps no leaf, and sends that one the writes whose holder it does not know.

use std::rc::Rc;

use farleaf_fabric::LeaseId;
use farleaf_pool::Delay;
use futures::future::join_all;

use super::progress::SAMPLE_INTERVAL;
use super::{Balancer, Delegator, Responder};
use crate::context::{Context, deref_to_context};
use crate::delay::{SLOW_FACTOR, is_slower};

/// The peers whose reports one search reads.
const COMPARED_PEER_COUNT: usize = 8;
/// A worker keeps a proxy whose delay is this many times shorter than its own peak.
const RETENTION_FACTOR: u32 = 2;

pub(crate) struct ProxySelector {
    pub(crate) context: Rc<Context>,
    pub(crate) balancer: Rc<Balancer>,
    pub(crate) delegator: Rc<Delegator>,
    pub(crate) responder: Rc<Responder>,
}

deref_to_context!(ProxySelector);

impl ProxySelector {
    pub(crate) async fn select_periodically(self) {
        // A worker whose lease has been revoked would otherwise delay the others again with its first locks.
        self.awaits_proxy.set(!self.has_proxy());
        loop {
            let proxy = self.select_proxy().await;
            self.awaits_proxy.set(false);
            if self.worker.proxy.replace(proxy).is_none()
                && let Some(proxy) = proxy
            {
                self.fabric.count_event("worker_slow");
                self.balancer.yield_leaves(proxy);
            }
            self.session.sleep_coarsely(SAMPLE_INTERVAL).await;
        }
    }

    async fn select_proxy(&self) -> Option<LeaseId> {
        let delays = &self.worker.delays;
        if let Some(proxy) = self.worker.proxy.get()
            && self.check_faster(proxy, delays.get_peak(), RETENTION_FACTOR).await
        {
            return Some(proxy);
        }
        // The reports are read after this delay has persisted, so they show it too if it is shared.
        let delay = delays.get_persistent();
        if !is_slower(delay, Delay::default(), SLOW_FACTOR) {
            return None;
        }
        let checks = self
            .choose_peers()
            .into_iter()
            .map(async |peer| self.check_faster(peer, delay, SLOW_FACTOR).await.then_some(peer));
        join_all(checks).await.into_iter().flatten().next()
    }

    /// Returns whether `peer` can be the proxy of a worker with `delay`.
    async fn check_faster(&self, peer: LeaseId, delay: Delay, factor: u32) -> bool {
        let report = self.session.read_progress_report(peer).await;
        report.is_some_and(|it| !it.has_proxy && is_slower(delay, it.peak_delay, factor))
    }

    /// Returns some of the senders and holders of this worker, in random order. A new session, which has none
    /// yet, uses the last choice.
    fn choose_peers(&self) -> Vec<LeaseId> {
        let mut peers = self.delegator.list_holders();
        peers.extend(self.responder.list_clients());
        peers.sort_unstable();
        peers.dedup();
        peers.retain(|&peer| self.delegator.can_delegate_to(peer));
        peers.sort_by_cached_key(|_| self.fabric.generate_random());
        peers.truncate(COMPARED_PEER_COUNT);
        if !peers.is_empty() {
            self.worker.compared_peers.replace(peers);
        }
        self.worker.compared_peers.borrow().clone()
    }
}
