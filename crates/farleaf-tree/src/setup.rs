//! The creation of an empty tree.

use std::rc::Rc;

use farleaf_fabric::Fabric;
use farleaf_pool::ChecksumKey;
use farleaf_pool::cluster::{self, FormatError};
use farleaf_pool::layout::{NodeId, Pointer};
use farleaf_pool::table::{NodeState, Table, TableEntry};

use crate::format::image::{Image, Layout};
use crate::format::node::{Child, Node, ROOT};

const FIRST_LEAF: Pointer = Pointer { node: NodeId(2), generation: 1 };

/// Formats the memory servers at `addresses` as a pool that holds an empty tree.
pub async fn format_pool(fabric: &Rc<Fabric>, addresses: &[String]) -> Result<(), FormatError> {
    cluster::format(fabric, addresses, encode_empty_tree).await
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
        let layout = Layout::plan_any_size(&node).expect("an empty node fits");
        nodes.push((pointer.node, Image::encode(checksum_key, pointer, &node, layout).bytes));
    }
    nodes.push((ROOT.node.get_table(), table.as_bytes().to_vec()));
    nodes
}
