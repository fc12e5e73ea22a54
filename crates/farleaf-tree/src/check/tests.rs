//! Hand-built trees, each with one seeded corruption or one valid intermediate state.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;

use farleaf_fabric::Address;
use farleaf_membership::{Configuration, Replica, format};
use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::Pointer;
use farleaf_pool::table::{NodeState, Table, TableEntry};
use farleaf_sim::{Network, NetworkOptions, ServerId};

use super::*;
use crate::entries::StoredValue;
use crate::format::image::{Image, Layout};
use crate::format::node::{Child, Node};
use crate::format::overflow;
use crate::request::Bytes;

const LARGE_VALUE: [u8; 5000] = [9; 5000];
const ENDED_LEASE: LeaseId = LeaseId(77);

// The leaves alternate between two tables, so that two parts share them.
const LEFT_PARENT: u32 = 2;
const RIGHT_PARENT: u32 = 258;
const LEAVES: [u32; 4] = [3, 259, 4, 260];
const CHUNKS: [u32; 2] = [5, 261];
const UNUSED: u32 = 6;

/// The network has a fixed seed, so every pool here has this key.
static KEY: LazyLock<ChecksumKey> =
    LazyLock::new(|| Pool::format(Vec::new()).configuration.checksum_key.clone());

fn point_to(node: u32) -> Pointer {
    Pointer { node: NodeId(node), generation: 1 }
}

fn create_node(level: u8, low: &str, high: &str, left: Option<u32>) -> Node {
    let [low, high] = [low, high].map(|fence| Bytes::from_slice(fence.as_bytes()));
    let left = left.map(|left| Child::new(point_to(left), None));
    Node { level, low, high, left, ..Node::default() }
}

fn create_leaf(low: &str, high: &str, left: Option<u32>, keys: &[&str]) -> Node {
    let mut node = create_node(0, low, high, left);
    keys.iter().for_each(|key| node.entries.push(key.as_bytes(), b"value"));
    node
}

fn create_inner(level: u8, high: &str, left: Option<u32>, children: &[(&str, u32)]) -> Node {
    let mut node = create_node(level, children[0].0, high, left);
    for &(key, child) in children {
        node.entries.push(key.as_bytes(), &Child::new(point_to(child), None).encode());
    }
    node
}

/// The content of a pool, before it is formatted.
struct Content {
    nodes: BTreeMap<u32, Node>,
    images: BTreeMap<u32, Vec<u8>>,
    /// The nodes that are not simply in use.
    states: BTreeMap<u32, NodeState>,
}

impl Content {
    /// Returns three levels with 8 entries, one of them large.
    fn new() -> Self {
        let mut last_leaf = create_leaf("t", "", Some(LEAVES[2]), &["t"]);
        let reference = overflow::encode_reference(LARGE_VALUE.len(), &CHUNKS.map(point_to));
        last_leaf.entries.insert(1, b"z", StoredValue { bytes: &reference, is_reference: true });
        let nodes = [
            (1, create_inner(2, "", None, &[("", LEFT_PARENT), ("m", RIGHT_PARENT)])),
            (LEFT_PARENT, create_inner(1, "m", None, &[("", LEAVES[0]), ("f", LEAVES[1])])),
            (
                RIGHT_PARENT,
                create_inner(1, "", Some(LEFT_PARENT), &[("m", LEAVES[2]), ("t", LEAVES[3])]),
            ),
            (LEAVES[0], create_leaf("", "f", None, &["", "b"])),
            (LEAVES[1], create_leaf("f", "m", Some(LEAVES[0]), &["g", "h"])),
            (LEAVES[2], create_leaf("m", "t", Some(LEAVES[1]), &["n", "p"])),
            (LEAVES[3], last_leaf),
        ];
        let chunks = CHUNKS.into_iter().zip(LARGE_VALUE.chunks(overflow::get_chunk_capacity(b"z")));
        let encode =
            |(node, chunk)| (node, overflow::encode_node(&KEY, point_to(node), b"z", chunk));
        Self { nodes: nodes.into(), images: chunks.map(encode).collect(), states: BTreeMap::new() }
    }

    fn get_node(&mut self, node: u32) -> &mut Node {
        self.nodes.get_mut(&node).unwrap()
    }

    fn mark_child(&mut self, parent: u32, index: usize) {
        let parent = self.get_node(parent);
        parent.set_child(index, Child { is_marked: true, ..parent.get_child(index) });
    }

    fn format_pool(mut self) -> Pool {
        for (&id, node) in &self.nodes {
            let layout = Layout::plan_any_size(node).unwrap();
            self.images.insert(id, Image::encode(&KEY, point_to(id), node, layout).bytes);
        }
        let mut tables = BTreeMap::<NodeId, Table>::new();
        for &node in self.images.keys() {
            let state = self.states.get(&node).copied().unwrap_or(NodeState::InUse);
            let table = tables.entry(NodeId(node).get_table()).or_default();
            table.set_entry(NodeId(node), TableEntry { generation: 1, state });
        }
        let tables = tables.into_iter().map(|(node, table)| (node, table.as_bytes().to_vec()));
        let nodes = self.images.into_iter().map(|(node, image)| (NodeId(node), image));
        let initial_nodes: Vec<_> = nodes.chain(tables).collect();
        Pool::format(initial_nodes)
    }
}

struct Pool {
    network: Network,
    configuration: Rc<Configuration>,
}

impl Pool {
    fn format(initial_nodes: Vec<(NodeId, Vec<u8>)>) -> Self {
        let mut network = Network::new(1, NetworkOptions::default());
        let addresses: Vec<_> = (0..3).map(|_| network.add_server().get_address()).collect();
        let configuration = network.run_task(async move |fabric| {
            format(&fabric, &addresses, |_| initial_nodes).await.unwrap();
            farleaf_membership::observe(&fabric, &addresses).await.unwrap().configuration.clone()
        });
        Self { network, configuration }
    }

    /// Returns the primary and the backup of `node`.
    fn get_replicas(&self, node: u32) -> [Replica; 2] {
        let shard = self.configuration.shards[self.configuration.geometry.get_shard(NodeId(node))];
        [shard.primary, shard.backup]
    }

    fn flip_bits(&self, replica: Replica, address: Address, mask: u64) {
        let memory = self.network.get_memory(ServerId(replica.member.into())).unwrap();
        memory.get_words(address, 8).unwrap()[0].fetch_xor(mask, Relaxed);
    }

    fn flip_image_bit(&self, replica: Replica, node: u32, offset: u64) {
        let address = self.configuration.geometry.locate_image(replica.extent, NodeId(node));
        self.flip_bits(replica, address.add_offset(offset), 1);
    }

    fn set_lock(&self, replica: Replica, node: u32) {
        let address = self.configuration.geometry.locate_lock(replica.extent, NodeId(node));
        self.flip_bits(replica, address, ENDED_LEASE.0);
    }

    /// Returns the report, after checking that two parts together give the same one.
    fn check(&mut self) -> CheckReport {
        let [whole, mut merged, second] = [(1, 0), (2, 0), (2, 1)].map(|(count, part_index)| {
            let part_count = NonZeroU32::new(count).unwrap();
            let options = CheckOptions { part_count, part_index, ..CheckOptions::default() };
            let addresses = [ServerId(0).get_address()];
            self.network.run_task(async move |fabric| {
                check_pool(&fabric, &addresses, options).await.unwrap()
            })
        });
        merged.merge(second);
        assert_eq!((merged.ok, merged.entries), (whole.ok, whole.entries));
        assert!(!whole.ok || merged == whole, "{merged:?} differs from {whole:?}");
        whole
    }

    #[track_caller]
    fn expect_problem(&mut self, kind: ProblemKind, node: u32) -> CheckReport {
        let report = self.check();
        let has_problem = report.problems.iter().any(|it| (it.kind, it.node) == (kind, node));
        assert!(!report.ok && has_problem, "{report:?}");
        report
    }
}

fn format_changed(change: impl FnOnce(&mut Content)) -> Pool {
    let mut content = Content::new();
    change(&mut content);
    content.format_pool()
}

fn get_clean_report() -> CheckReport {
    CheckReport {
        entries: 8,
        nodes_by_level: vec![4, 2, 1],
        overflow_nodes: 2,
        ..Default::default()
    }
}

#[test]
fn a_valid_tree_is_counted() {
    assert_eq!(Content::new().format_pool().check(), get_clean_report());
}

#[test]
fn an_unposted_node_is_an_unfinished_split() {
    let mut pool = format_changed(|content| {
        let parent = create_inner(1, "", Some(LEFT_PARENT), &[("m", LEAVES[3])]);
        content.nodes.insert(RIGHT_PARENT, parent);
        content.states.insert(LEAVES[2], NodeState::Claimed(ENDED_LEASE));
    });
    assert_eq!(pool.check(), CheckReport { unfinished_splits: 1, ..get_clean_report() });
}

#[test]
fn each_step_of_a_merge_is_valid() {
    for step in 1..=4 {
        let mut pool = format_changed(|content| {
            content.mark_child(LEFT_PARENT, 0);
            content.get_node(LEAVES[0]).is_frozen = step >= 2;
            if step >= 3 {
                content.nodes.insert(LEAVES[1], create_leaf("", "m", None, &["", "b", "g", "h"]));
            }
            if step >= 4 {
                content.states.insert(LEAVES[0], NodeState::Free);
            }
        });
        let nodes_by_level = vec![if step >= 3 { 3 } else { 4 }, 2, 1];
        let expected = CheckReport { unfinished_merges: 1, nodes_by_level, ..get_clean_report() };
        assert_eq!(pool.check(), expected, "step {step}");
    }
}

#[test]
fn wrong_fences_and_levels_are_found() {
    let changes: [fn(&mut Node); 3] = [
        |leaf| leaf.high = Bytes::from_slice(b"s"),
        |leaf| leaf.low = Bytes::from_slice(b"k"),
        |leaf| *leaf = create_inner(1, "t", Some(LEAVES[1]), &[("m", LEAVES[0])]),
    ];
    for change in changes {
        format_changed(|it| change(it.get_node(LEAVES[2])))
            .expect_problem(ProblemKind::Fence, LEAVES[2]);
    }
    // A gap: the left sibling ends before this leaf begins.
    format_changed(|it| it.get_node(LEAVES[2]).low = Bytes::from_slice(b"n"))
        .expect_problem(ProblemKind::Fence, LEAVES[1]);
}

#[test]
fn wrong_left_links_are_found() {
    for (leaf, left) in [(0, Some(3)), (1, None), (2, Some(0)), (3, Some(1))] {
        let left = left.map(|left| Child::new(point_to(LEAVES[left]), None));
        format_changed(|it| it.get_node(LEAVES[leaf]).left = left)
            .expect_problem(ProblemKind::LeftLink, LEAVES[leaf]);
    }
}

#[test]
fn wrong_entries_are_found() {
    for keys in [["p", "n"], ["a", "n"], ["n", "t"]] {
        let mut pool = format_changed(|content| {
            // Only a valid node can be planned.
            let layout = Layout::plan_any_size(&content.nodes.remove(&LEAVES[2]).unwrap()).unwrap();
            let leaf = create_leaf("m", "t", Some(LEAVES[1]), &keys);
            content
                .images
                .insert(LEAVES[2], Image::encode(&KEY, point_to(LEAVES[2]), &leaf, layout).bytes);
        });
        pool.expect_problem(ProblemKind::Entries, LEAVES[2]);
    }
    format_changed(|it| it.mark_child(LEFT_PARENT, 1))
        .expect_problem(ProblemKind::Entries, LEFT_PARENT);
}

#[test]
fn dangling_links_are_found() {
    let stale = Pointer { generation: 2, ..point_to(LEAVES[1]) };
    for pointer in [stale, point_to(UNUSED), point_to(256), point_to(u32::MAX)] {
        format_changed(|it| it.get_node(LEFT_PARENT).set_child(1, Child::new(pointer, None)))
            .expect_problem(ProblemKind::UnreadableNode, pointer.node.0);
    }
}

#[test]
fn wrong_overflow_nodes_are_found() {
    for (key, length) in [(b"y", 917), (b"z", 916)] {
        let image = overflow::encode_node(&KEY, point_to(CHUNKS[1]), key, &LARGE_VALUE[..length]);
        format_changed(|it| _ = it.images.insert(CHUNKS[1], image))
            .expect_problem(ProblemKind::Overflow, CHUNKS[1]);
    }
}

#[test]
fn a_flipped_bit_is_found_on_either_replica() {
    for node in [1, RIGHT_PARENT, LEAVES[1], CHUNKS[0]] {
        for (replica, kind) in [(0, ProblemKind::UnreadableNode), (1, ProblemKind::ReplicaMismatch)]
        {
            let mut pool = Content::new().format_pool();
            pool.flip_image_bit(pool.get_replicas(node)[replica], node, 24);
            assert_eq!(pool.expect_problem(kind, node).replica_mismatches, replica as u64);
        }
    }
}

#[test]
fn replicas_may_differ_under_a_lock_and_beyond_the_content() {
    let mut pool = Content::new().format_pool();
    let [primary, backup] = pool.get_replicas(LEAVES[0]);
    pool.flip_image_bit(backup, LEAVES[2], 4088);
    pool.flip_image_bit(backup, LEAVES[0], 24);
    pool.set_lock(primary, LEAVES[0]);
    assert_eq!(pool.check(), CheckReport { locked_nodes: 1, stale_locks: 1, ..get_clean_report() });
    pool.set_lock(backup, LEAVES[0]);
    pool.expect_problem(ProblemKind::BackupLock, 0);
}

#[test]
fn damaged_tables_are_found() {
    let mut pool = Content::new().format_pool();
    let [primary, backup] = pool.get_replicas(256);
    pool.flip_image_bit(backup, 256, 0);
    pool.expect_problem(ProblemKind::ReplicaMismatch, 256);
    pool.flip_image_bit(primary, 256, 0);
    pool.expect_problem(ProblemKind::Table, 256);
}

#[test]
fn linked_nodes_that_are_free_are_found() {
    for node in [LEFT_PARENT, LEAVES[3], CHUNKS[0]] {
        format_changed(|it| _ = it.states.insert(node, NodeState::Free))
            .expect_problem(ProblemKind::UnallocatedNode, node);
    }
}

#[test]
fn unlinked_nodes_are_leaks() {
    let add_unlinked = |content: &mut Content| {
        content.nodes.insert(UNUSED, create_leaf("f", "m", Some(LEAVES[0]), &["g"]));
        content
            .images
            .insert(UNUSED + 1, overflow::encode_node(&KEY, point_to(UNUSED + 1), b"z", b"old"));
        content.images.insert(UNUSED + 2, vec![0; 8]);
    };
    assert_eq!(format_changed(add_unlinked).expect_problem(ProblemKind::Leak, 0).leaked_nodes, 3);

    let mut pool = format_changed(|content| {
        add_unlinked(content);
        content.states.extend((UNUSED..UNUSED + 3).map(|it| (it, NodeState::Claimed(ENDED_LEASE))));
    });
    assert_eq!(
        pool.check(),
        CheckReport { leaked_nodes: 3, unsettled_nodes: 3, ..get_clean_report() }
    );
}
