//! Reads every allocated node, and decides which stay and which ranges are lost.

use std::collections::BTreeMap;

use farleaf_fabric::{Fabric, SeededBug};
use farleaf_membership::{RecoveryError, Survivors, UnrevokedLeases};
use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::{GROUP_NODES, NODE_BYTES, NodeId, Pointer};
use farleaf_pool::table::{NodeState, Table};
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};

use super::export::split_batches;
use super::intents::Intents;
use super::read_loss_record;
use super::selection::{Leaf, Selection, find_gap, select_leaves, sort_leaves};
use super::tables::Tables;
use crate::format::image::Image;
use crate::format::node::ROOT;
use crate::format::overflow;
use crate::lost_ranges::{LossList, LostRanges, StoredRecord, create_key_span};
use crate::request::{Bytes, Span};

/// The number of allocation groups, of 1 MiB each, that are read at a time.
const GROUP_CONCURRENCY: usize = 16;
const NODES_PER_READ: usize = 64;

/// The allocated nodes of one group that have a valid image.
#[derive(Default)]
struct GroupNodes {
    leaves: Vec<Leaf>,
    /// The leaves that some inner node or frozen leaf points to. Only a linked leaf is ever frozen.
    posted_leaves: Vec<Pointer>,
    overflow_nodes: Vec<Pointer>,
    intents: Intents,
}

/// The same for all groups.
struct ValidNodes {
    leaves: FxHashMap<Pointer, Leaf>,
    posted_leaves: FxHashSet<Pointer>,
    overflow_nodes: FxHashSet<Pointer>,
    intents: Intents,
}

/// The contents of the surviving shards. They are collected inside a lease, so in B-trees: the resize
/// of one array or hash table for the whole pool can take longer than a lease lasts.
pub(super) struct PoolContents {
    tables: BTreeMap<NodeId, Table>,
    groups: BTreeMap<NodeId, GroupNodes>,
    old_record: StoredRecord,
    unrevoked_leases: UnrevokedLeases,
}

pub(super) struct Survey {
    /// The nodes that stay are marked as linked, apart from `uncontested`, and the discarded leaves as unproven.
    pub(super) tables: Tables,
    /// The leaves that stay, in key order.
    pub(super) leaves: Vec<Leaf>,
    /// Those whose range is lost. Until that is recorded, only their claims tell it to another run.
    pub(super) uncontested: Vec<Pointer>,
    /// The number of ranges between `leaves`.
    pub(super) gap_count: usize,
    /// Those ranges, and the keys whose intents are removed.
    pub(super) exported_ranges: LostRanges,
    /// The leaves that may have entries in `exported_ranges`, in batches.
    pub(super) exported: Vec<Vec<Pointer>>,
    /// The allocated nodes that do not stay.
    pub(super) unlinked: Vec<Pointer>,
    pub(super) old_record: Vec<Pointer>,
    pub(super) loss_list: LossList,
    pub(super) entry_count: u64,
}

/// Reads every allocated node. If `is_owner`, it rolls back interrupted commits first.
pub(super) async fn survey_pool(
    fabric: &Fabric,
    survivors: &Survivors,
    is_owner: bool,
) -> Result<PoolContents, RecoveryError> {
    let configuration = survivors.get_configuration();
    let read_group = async |table_node: NodeId| {
        if is_owner && !fabric.has_bug(SeededBug("salvage-without-rollback")) {
            survivors.roll_back_group(table_node).await?;
        }
        let Some(table) = survivors.read_table(table_node).await? else { return Ok(None) };
        let mut runs = Vec::new();
        let is_allocated = |node: &NodeId| table.get_entry(*node).state != NodeState::Free;
        let nodes: Vec<_> = Table::list_nodes(table_node).filter(is_allocated).collect();
        for run in nodes.chunk_by(|a, b| a.0 / NODES_PER_READ as u32 == b.0 / NODES_PER_READ as u32)
        {
            let node_count = (run[run.len() - 1].0 - run[0].0 + 1) as usize;
            runs.extend(survivors.read_nodes(run[0], node_count).await?.map(|it| (run[0], it)));
        }
        Ok::<_, RecoveryError>(Some((table_node, table, runs)))
    };
    let node_count = configuration.geometry.get_first_node(configuration.shards.len()).0;
    let table_nodes = (0..node_count).step_by(GROUP_NODES as usize).map(NodeId);
    let mut groups = stream::iter(table_nodes).map(read_group).buffer_unordered(GROUP_CONCURRENCY);
    let (mut tables, mut nodes_by_group) = (BTreeMap::new(), BTreeMap::new());
    while let Some(group) = groups.try_next().await? {
        let Some((table_node, table, runs)) = group else { continue };
        let mut nodes = GroupNodes::default();
        for (first, images) in runs {
            for (node, image) in (first.0..).map(NodeId).zip(images.chunks(NODE_BYTES)) {
                nodes.add_node(&configuration.checksum_key, node, &table, image);
            }
        }
        nodes.leaves.shrink_to_fit();
        nodes_by_group.insert(table_node, nodes);
        tables.insert(table_node, table);
    }
    let old_record = read_loss_record(fabric, survivors).await?;
    let unrevoked_leases = survivors.list_unrevoked_leases().await?;
    Ok(PoolContents { tables, groups: nodes_by_group, old_record, unrevoked_leases })
}

impl GroupNodes {
    fn add_node(&mut self, checksum_key: &ChecksumKey, node: NodeId, table: &Table, image: &[u8]) {
        let entry = table.get_entry(node);
        let pointer = Pointer { node, generation: entry.generation };
        if entry.state == NodeState::Free {
            return;
        }
        if let Some((key, chunk)) = overflow::decode_node(checksum_key, pointer, image) {
            self.intents.add_chunk(pointer, key, chunk);
            self.overflow_nodes.push(pointer);
            return;
        }
        let Some((node, image)) = Image::decode_locked(checksum_key, pointer, image) else {
            return;
        };
        let indexes = 0..node.entries.len();
        if node.level > 0 {
            let children = indexes.filter(|_| node.level == 1).map(|index| node.get_child(index));
            return self.posted_leaves.extend(children.map(|child| child.pointer));
        }
        self.intents.add_leaf(pointer, &node.entries);
        let decode_reference = |index| {
            let pointers = overflow::decode_reference(node.entries.get_value(index)).1;
            (Bytes::from_slice(node.entries.get_key(index)), pointers.collect())
        };
        let references = indexes.filter(|&index| node.entries.get_stored(index).is_reference);
        let leaf = Leaf {
            child: image.create_child(pointer),
            left: node.left.map(|left| left.pointer),
            is_frozen: node.is_frozen,
            references: references.map(decode_reference).collect(),
            entry_count: node.entries.len() as u32,
            state: entry.state,
            span: Span { low: node.low, high: node.high },
        };
        self.posted_leaves.extend(leaf.left.filter(|_| leaf.is_frozen));
        self.leaves.push(leaf);
    }
}

impl ValidNodes {
    fn from_groups(groups: BTreeMap<NodeId, GroupNodes>) -> Self {
        let leaf_count = groups.values().map(|group| group.leaves.len()).sum();
        let mut nodes = Self {
            leaves: FxHashMap::with_capacity_and_hasher(leaf_count, Default::default()),
            posted_leaves: FxHashSet::default(),
            overflow_nodes: FxHashSet::default(),
            intents: Intents::default(),
        };
        for group in groups.into_values() {
            nodes.leaves.extend(group.leaves.into_iter().map(|leaf| (leaf.child.pointer, leaf)));
            nodes.posted_leaves.extend(group.posted_leaves);
            nodes.overflow_nodes.extend(group.overflow_nodes);
            nodes.intents.append(group.intents);
        }
        nodes
    }
}

impl PoolContents {
    /// Decides which nodes stay, and which ranges are lost. `read_list_copy` replaces a lost record.
    pub(super) fn select_nodes(
        self,
        fabric: &Fabric,
        read_list_copy: impl FnOnce() -> Option<Vec<u8>>,
    ) -> Result<Survey, RecoveryError> {
        let ValidNodes { leaves, posted_leaves, overflow_nodes, intents } =
            ValidNodes::from_groups(self.groups);
        let Selection { current: mut leaves, uncontested, discarded } =
            select_leaves(leaves, &posted_leaves, &self.unrevoked_leases, |it| fabric.has_bug(it));
        let mut loss_list = self.old_record.decode_list(read_list_copy);
        loss_list.add_current(uncontested.iter().map(|leaf| leaf.span.clone()).collect());
        let uncontested_pointers = Vec::from_iter(uncontested.iter().map(|it| it.child.pointer));
        leaves.extend(uncontested);
        sort_leaves(&mut leaves);
        if let Some([a, b]) = leaves.array_windows().find(|[a, b]| a.span.overlaps(&b.span)) {
            let [first, second] = [a, b].map(|leaf| leaf.child.pointer.node.0);
            return Err(RecoveryError::OverlappingNodes { first, second });
        }
        let gaps = Vec::from_iter((0..=leaves.len()).filter_map(|index| find_gap(&leaves, index)));
        let (gap_count, mut emptied_spans) = (gaps.len(), gaps.clone());

        let (mut tables, old_record) = (Tables::new(self.tables), self.old_record.pointers);
        let mut kept: FxHashSet<_> = old_record.iter().copied().chain([ROOT]).collect();
        let has_lost_node =
            |pointers: &[Pointer]| pointers.iter().any(|it| !overflow_nodes.contains(it));
        for leaf in &leaves {
            kept.insert(leaf.child.pointer);
            for (key, pointers) in &leaf.references {
                match has_lost_node(pointers) {
                    true => emptied_spans.push(create_key_span(key)),
                    false => kept.extend(pointers),
                }
            }
        }
        loss_list.add_emptied(emptied_spans);
        let unknown_keys = intents.list_lost_keys(fabric, &kept, &mut loss_list);
        let mut entry_count = 0;
        for leaf in &mut leaves {
            leaf.references
                .retain(|(key, nodes)| has_lost_node(nodes) || unknown_keys.contains(key));
            leaf.references.iter().flat_map(|it| &it.1).for_each(|node| _ = kept.remove(node));
            entry_count += u64::from(leaf.entry_count) - leaf.references.len() as u64;
        }
        let unlinked = tables.list_allocated().filter(|it| !kept.contains(it)).collect();
        uncontested_pointers.iter().for_each(|pointer| _ = kept.remove(pointer));
        kept.into_iter().for_each(|pointer| tables.mark_linked(pointer));
        // After an interruption, the leaves that have contested one may be erased.
        discarded.iter().for_each(|leaf| tables.mark_unproven(leaf.child.pointer));
        let gaps = LostRanges::from_spans(gaps);
        let has_unknown_key =
            |leaf: &&Leaf| leaf.references.iter().any(|(key, _)| unknown_keys.contains(key));
        let exported = discarded.iter().filter(|it| !gaps.find_overlapping(&it.span).is_empty());
        let exported = split_batches(exported.chain(leaves.iter().filter(has_unknown_key)));
        let unknown_spans = unknown_keys.iter().map(|key| create_key_span(key)).collect();
        Ok(Survey {
            tables,
            leaves,
            uncontested: uncontested_pointers,
            gap_count,
            exported_ranges: gaps.unite(&LostRanges::from_spans(unknown_spans)),
            exported,
            unlinked,
            old_record,
            loss_list,
            entry_count,
        })
    }
}
