//! The creation of an empty tree.

use std::rc::Rc;

use farleaf_fabric::Fabric;
use farleaf_membership::{FormatError, JoinError, Lease};
use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::{NODE_BYTES, NodeId, Pointer};
use farleaf_pool::table::{NodeState, Table, TableEntry};

use crate::format::image::{Image, Layout};
use crate::format::node::{Child, Node, ROOT};

const FIRST_LEAF: Pointer = Pointer { node: NodeId(2), generation: 1 };

/// Formats the memory servers at `addresses` as a pool that holds an empty tree.
pub async fn format_pool(fabric: &Rc<Fabric>, addresses: &[String]) -> Result<(), FormatError> {
    farleaf_membership::format(fabric, addresses, encode_empty_tree).await
}

fn encode_empty_tree(checksum_key: &ChecksumKey) -> Vec<(NodeId, Vec<u8>)> {
    // The root starts above a leaf, so that every leaf has a parent.
    let mut root = Node { level: 1, ..Node::default() };
    root.entries.push(&[], &Child::new(FIRST_LEAF, None).encode());
    let (mut table, mut nodes) = (Table::default(), Vec::new());
    for (pointer, node) in [(ROOT, root), (FIRST_LEAF, Node::default())] {
        table.set_entry(
            pointer.node,
            TableEntry { generation: pointer.generation, state: NodeState::InUse },
        );
        nodes.push((pointer.node, encode_first_image(checksum_key, pointer, &node)));
    }
    nodes.push((ROOT.node.get_table(), table.as_bytes().to_vec()));
    nodes
}

/// Returns an image that no commit produces, since a commit pads its blocks with zeros.
fn encode_first_image(checksum_key: &ChecksumKey, pointer: Pointer, node: &Node) -> Vec<u8> {
    let layout = Layout::plan_any_size(node).expect("an empty node fits");
    let mut image = Image::encode(checksum_key, pointer, node, layout);
    image.fill_block_padding(0xa5);
    image.bytes
}

/// Returns whether the tree has taken a write since [`format_pool`]. The first one commits the first leaf.
pub(crate) async fn check_written(lease: &Lease) -> Result<bool, JoinError> {
    let farleaf_membership::Configuration { checksum_key, geometry, shards, .. } =
        &*lease.configuration;
    let primary = shards[geometry.get_shard(FIRST_LEAF.node)].primary;
    let address = geometry.locate_image(primary.extent, FIRST_LEAF.node);
    let read = lease.links[usize::from(primary.member)].read(address, NODE_BYTES);
    let bytes = read.await.map_err(|_| JoinError::Reconfiguring)?;
    Ok(!bytes.starts_with(&encode_first_image(checksum_key, FIRST_LEAF, &Node::default())))
}
