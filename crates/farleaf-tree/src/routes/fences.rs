//! Fences at which a caller can cut a long range into parts of similar size.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;

use futures::channel::oneshot;

use super::Routes;
use crate::key::Probe;
use crate::request::{Bytes, Span};

/// The sender of a listing. The engine takes it if it stops running the task of that listing.
pub(crate) type FenceSender = Cell<Option<oneshot::Sender<Vec<Bytes>>>>;

/// Sends the first fences inside `span` that separate two parents of leaves, or drops `sender` at the timeout.
pub(crate) async fn send_fences(
    routes: Rc<Routes>,
    span: Span,
    is_reverse: bool,
    sender: Rc<FenceSender>,
) {
    let mut listing = pin!(list_fences(&routes, 2, &span, is_reverse));
    match routes.fabric.run_with_timeout(routes.worker.options.timeout, &mut listing).await {
        Some(fences) => _ = sender.take().map(|it| it.send(fences.unwrap_or_default())),
        // A descent may be repairing a node, and a commit must not be cancelled.
        None => {
            sender.take();
            listing.await;
        }
    }
}

/// Returns the fences inside `span` of its first node at `level`, in scan order. They are only hints. Returns
/// `None` if that node is being changed.
pub(crate) async fn list_fences(
    routes: &Rc<Routes>,
    level: u8,
    span: &Span,
    is_reverse: bool,
) -> Option<Vec<Bytes>> {
    let probe = if is_reverse { Probe::below(&span.high) } else { Probe::at(&span.low) };
    let Some(route) = routes.descend(level, probe, true, &mut 0).await else {
        return Some(Vec::new());
    };
    let node = routes.read_node(route.child.pointer).await?;
    let is_inside = |fence: &&[u8]| **fence > *span.low && !Probe::at(fence).is_after(&span.high);
    let fences = node.entries.iter().map(|(fence, _)| fence).chain([&node.high[..]]);
    let mut fences: Vec<_> = fences.filter(is_inside).map(Bytes::from_slice).collect();
    if is_reverse {
        fences.reverse();
    }
    Some(fences)
}
