//! Finding the node that covers a key, and reading whole nodes. Nothing here takes a lock.
//!
//! | Module | Job |
//! | --- | --- |
//! | `descent` | Reads of inner nodes, which fill the cache |
//! | `links` | Following several left links in one round trip |
//! | `preload`, `fences` | Filling the cache ahead of need, and cutting a range into parts |
//! | `window` | A part of a node, as one read returns it |

mod descent;
pub(crate) mod fences;
mod links;
pub(crate) mod preload;
pub(crate) mod window;

use std::cell::RefCell;
use std::collections::VecDeque;

use std::rc::Rc;

use farleaf_fabric::Notify;
use farleaf_pool::layout::{NODE_BYTES, Pointer};
use rustc_hash::{FxHashMap, FxHashSet};

use self::descent::InnerReads;
pub(crate) use self::links::LeftLink;
use crate::context::{Context, deref_to_context};
use crate::format::image::{Image, Layout, decode_node};
use crate::format::node::Node;
use crate::format::overflow::{self, decode_reference, get_chunk_capacity, get_node_length};

/// The routes of one session.
pub(crate) struct Routes {
    context: Rc<Context>,
    inner_reads: InnerReads,
    /// The unreadable nodes whose repair is queued or running.
    unreadable_nodes: RefCell<FxHashSet<Pointer>>,
    repair_queue: RefCell<VecDeque<Pointer>>,
    repair_requested: Notify,
    /// Readable images of the unreadable nodes in shards without a backup, which do not change in this session.
    kept_images: RefCell<FxHashMap<Pointer, Rc<[u8]>>>,
}

deref_to_context!(Routes);

impl Routes {
    pub(crate) fn new(context: Rc<Context>) -> Rc<Self> {
        let (inner_reads, unreadable_nodes, repair_queue, repair_requested) = Default::default();
        let kept_images = RefCell::default();
        Rc::new(Self {
            context,
            inner_reads,
            unreadable_nodes,
            repair_queue,
            repair_requested,
            kept_images,
        })
    }

    /// Returns the next inner node that descents fail to read. The caller rewrites it under its lock,
    /// and then calls [`Routes::finish_repair`].
    pub(crate) async fn wait_for_unreadable_node(&self) -> Pointer {
        self.repair_requested.wait_until(|| !self.repair_queue.borrow().is_empty()).await;
        self.repair_queue.borrow_mut().pop_front().expect("repair_queue is not empty")
    }

    /// Allows `pointer` to be reported as unreadable again.
    pub(crate) fn finish_repair(&self, pointer: Pointer) {
        self.unreadable_nodes.borrow_mut().remove(&pointer);
    }

    /// Lets descents use `node`, which was read under the lock of `pointer` and cannot be rewritten.
    pub(crate) fn keep_image(&self, pointer: Pointer, node: &Node) {
        if let Some(layout) = Layout::plan_any_size(node) {
            self.fabric.count_event("unreadable_node_kept");
            let image = Image::encode(self.session.get_checksum_key(), pointer, node, layout);
            self.kept_images.borrow_mut().insert(pointer, image.bytes.into());
        }
    }

    fn request_repair(&self, pointer: Pointer) {
        if self.unreadable_nodes.borrow_mut().insert(pointer) {
            self.repair_queue.borrow_mut().push_back(pointer);
            self.repair_requested.notify_all();
        }
    }

    /// Reads a whole node without its lock. Returns `None` if it is being changed or has been reused.
    pub(crate) async fn read_node(&self, pointer: Pointer) -> Option<Node> {
        decode_node(
            self.session.get_checksum_key(),
            pointer,
            &self.session.read(pointer.node, 0, NODE_BYTES).wait().await,
        )
    }

    /// Reads the value of a reference. Returns `None` if it was replaced and its nodes reused.
    pub(crate) async fn read_overflow(&self, key: &[u8], reference: &[u8]) -> Option<Vec<u8>> {
        let ((length, pointers), capacity) = (decode_reference(reference), get_chunk_capacity(key));
        let post_read = |(index, pointer): (usize, Pointer)| {
            let chunk_length = length.saturating_sub(index * capacity).min(capacity);
            (pointer, self.session.read(pointer.node, 0, get_node_length(key, chunk_length)))
        };
        let mut value = Vec::with_capacity(length);
        for (pointer, read) in pointers.enumerate().map(post_read).collect::<Vec<_>>() {
            let image = read.wait().await;
            let Some((_, chunk)) =
                overflow::decode_node(self.session.get_checksum_key(), pointer, &image)
            else {
                self.fabric.count_event("overflow_value_replaced");
                return None;
            };
            value.extend_from_slice(chunk);
        }
        Some(value)
    }
}
