//! Following the left links of leaves that have no downlinks yet.
//!
//! The leaves of one forecast or one split are mostly consecutive nodes. So the headers of the nodes
//! before a leaf are read with its own. One counts only if the link before it names its node, so a guess
//! never leads to a node that was not linked (journal/bug-unposted-chains.md).

use std::future::ready;

use farleaf_fabric::SeededBug;
use farleaf_pool::layout::{NodeId, Pointer};
use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;

use super::Routes;
use super::window::Window;
use crate::format::node::Child;
use crate::format::view::View;
use crate::key::Probe;
use crate::request::Bytes;

const MAX_HEADER_COUNT: usize = 16;
const MAX_CONCURRENT_HEADERS: usize = 1024;

/// The low fence of a leaf, or a prefix of it, and its left sibling.
pub(crate) type LeftLink = (Bytes, Child);

impl Routes {
    /// Returns the links of the leaf `first` and of the next leaves, as far as one round trip shows them.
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
        let (mut links, mut pointer) = (Vec::new(), first);
        for (node, read) in reads {
            if node != pointer.node {
                continue;
            }
            let Some((low, left)) = self.decode_link(pointer, &read.wait().await) else { break };
            pointer = left.pointer;
            links.push((low, left));
        }
        links
    }

    /// Returns the link of each leaf among `pointers`. One counts only if a linked leaf names its node.
    pub(crate) async fn read_links_of(&self, pointers: &[Pointer]) -> FxHashMap<Pointer, LeftLink> {
        let read_link = async |pointer| {
            let read = Window::for_header(Child::new(pointer, None)).post_read(&self.session).read;
            Some((pointer, self.decode_link(pointer, &read.wait().await)?))
        };
        let links = stream::iter(pointers.iter().copied()).map(read_link);
        links.buffered(MAX_CONCURRENT_HEADERS).filter_map(ready).collect().await
    }

    /// Returns the link in `header_bytes`, unless the node is no leaf, or is frozen, being changed or reused.
    fn decode_link(&self, pointer: Pointer, header_bytes: &[u8]) -> Option<LeftLink> {
        let view = View::from_start(self.session.get_checksum_key(), pointer, header_bytes);
        let header = view.header.filter(|header| header.level == 0 && !header.is_frozen)?;
        view.get_low().zip(header.left)
    }

    /// Returns the last link toward `probe` that one round trip shows, starting with `link`.
    pub(crate) async fn skip_left_links(&self, link: LeftLink, probe: Probe<'_>) -> LeftLink {
        let links = self.read_left_links(link.1.pointer).await;
        links.into_iter().take_while(|(low, _)| probe.is_before(low)).last().unwrap_or(link)
    }
}
