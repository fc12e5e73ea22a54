//! Following the left links of leaves that have no downlinks yet.
//!
//! The leaves of one forecast or one split are mostly consecutive nodes. So the headers of the nodes
//! before a leaf are read with its own. One counts only if the link before it names its node, so a guess
//! never leads to a node that was not linked (journal/bug-unposted-chains.md).
//!
//! A header has only a prefix of a long low fence. A second read, which includes the first block of the leaf, then
//! returns the whole fence (journal/bug-long-prefix-after-crash.md).

use std::future::ready;

use farleaf_fabric::SeededBug;
use farleaf_pool::layout::{NodeId, Pointer};
use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;

use super::Routes;
use super::window::{Window, WindowRead};
use crate::format::node::Child;
use crate::format::view::View;
use crate::key::Probe;
use crate::request::Bytes;

const MAX_HEADER_COUNT: usize = 16;
const MAX_CONCURRENT_HEADERS: usize = 1024;

/// The low fence of a leaf, or a prefix of it, and its left sibling.
pub(crate) type LeftLink = (Bytes, Child);

/// The link in a header, and the read of the whole low fence if the header has only a prefix of it.
type HeaderLink = (LeftLink, Option<WindowRead>);

impl Routes {
    /// Returns the links of the leaf `first` and of the next leaves, as far as one read of their headers shows them.
    /// `first` must have been linked. They end before a leaf that is frozen, being changed or reused.
    pub(crate) async fn read_left_links(&self, first: Pointer) -> Vec<LeftLink> {
        let nodes = (first.node.get_table().0 + 1..=first.node.0).rev().map(NodeId);
        let post_read = |node| {
            let window = Window::for_header(Child::new(Pointer { node, ..first }, None));
            (node, window.post_read(&self.session).read)
        };
        let is_single = self.fabric.has_bug(SeededBug("follow-links-singly"));
        let header_count = if is_single { 1 } else { MAX_HEADER_COUNT };
        let reads: Vec<_> = nodes.take(header_count).map(post_read).collect();
        self.session.get_replica_links(first.node).iter().for_each(|link| link.expedite());
        let (mut header_links, mut pointer) = (Vec::new(), first);
        for (node, read) in reads {
            if node != pointer.node {
                continue;
            }
            let Some(link) = self.start_link(pointer, &read.wait().await) else { break };
            pointer = link.0.1.pointer;
            header_links.push(link);
        }
        if header_links.iter().any(|(_, fence_read)| fence_read.is_some()) {
            self.session.get_replica_links(first.node).iter().for_each(|link| link.expedite());
        }
        let mut links = Vec::with_capacity(header_links.len());
        for header_link in header_links {
            let expected_left = header_link.0.1.pointer;
            let Some((low, left)) = self.finish_link(header_link).await else { break };
            links.push((low, left));
            // The leaf has changed between its two reads, so the next header is not that of its sibling.
            if left.pointer != expected_left {
                break;
            }
        }
        links
    }

    /// Returns the link of each leaf among `pointers`. One counts only if a linked leaf names its node.
    pub(crate) async fn read_links_of(&self, pointers: &[Pointer]) -> FxHashMap<Pointer, LeftLink> {
        let read_link = async |pointer| {
            let read = Window::for_header(Child::new(pointer, None)).post_read(&self.session).read;
            let header_link = self.start_link(pointer, &read.wait().await)?;
            Some((pointer, self.finish_link(header_link).await?))
        };
        let links = stream::iter(pointers.iter().copied()).map(read_link);
        links.buffered(MAX_CONCURRENT_HEADERS).filter_map(ready).collect().await
    }

    /// Decodes the link in the `header_bytes` of `pointer`, and posts the read of its low fence if that is needed.
    fn start_link(&self, pointer: Pointer, header_bytes: &[u8]) -> Option<HeaderLink> {
        let view = View::from_start(self.session.get_checksum_key(), pointer, header_bytes);
        let link = decode_link(&view)?;
        let fence_read = view.header.filter(|header| !header.has_whole_low()).map(|header| {
            let child = Child::new(pointer, Some(header.geometry));
            Window::for_header_and_slots(child, header.first_slot).post_read(&self.session)
        });
        Some((link, fence_read))
    }

    /// Returns `link`, or the link that `fence_read` shows if there is one.
    async fn finish_link(&self, (link, fence_read): HeaderLink) -> Option<LeftLink> {
        let Some(WindowRead { window, read }) = fence_read else { return Some(link) };
        decode_link(&window.create_view(self.session.get_checksum_key(), &read.wait().await))
    }

    /// Returns the last link toward `probe` that [`Routes::read_left_links`] shows, starting with `link`.
    pub(crate) async fn skip_left_links(&self, link: LeftLink, probe: Probe<'_>) -> LeftLink {
        let links = self.read_left_links(link.1.pointer).await;
        links.into_iter().take_while(|(low, _)| probe.is_before(low)).last().unwrap_or(link)
    }
}

/// Returns the link in `view`, unless the node is no leaf, or is frozen, being changed or reused.
fn decode_link(view: &View<'_>) -> Option<LeftLink> {
    let header = view.header.filter(|header| header.level == 0 && !header.is_frozen)?;
    view.get_low().zip(header.left)
}
