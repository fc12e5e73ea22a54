//! Seeded properties of the node format.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use farleaf_pool::ChecksumKey;
use farleaf_pool::Patch;
use farleaf_pool::layout::{ChecksumAlgorithm, NODE_BYTES, NodeId, Pointer};
use fastrand::Rng;

use super::block::{Block, encode_excerpt};
use super::checksum::{CHECKSUM_BYTES, compute_checksum};
use super::cursor::BlockCursor;
use super::edit::LeafEditor;
use super::forecast::{Forecast, LeafExtent};
use super::geometry::{HEADER_BYTES, SlotGeometry};
use super::image::{Image, Layout, decode_node};
use super::leaf_part::LockedBlock;
use super::node::{Child, Node};
use super::overflow;
use super::split::{SplitHint, split_node};
use super::view::View;
use crate::entries::Edit;
use crate::entries::{Entries, StoredValue};
use crate::key::{Probe, interpolate};
use crate::request::{Bytes, MAX_KEY_BYTES};

const POINTER: Pointer = Pointer { node: NodeId(7), generation: 3 };
pub(crate) static KEY: LazyLock<ChecksumKey> =
    LazyLock::new(|| std::array::from_fn(|it| it as u8).into());

/// Returns a leaf of any size whose keys share a prefix of random length.
fn generate_leaf(random: &mut Rng) -> Node {
    let max_prefix_length = random.choice([1, 12, 240]).unwrap();
    let prefix = vec![b'p'; random.usize(..max_prefix_length)];
    let max_value_length = random.choice([0, 16, 200, 1024]).unwrap();
    // Blocks of uniform entries have short descriptors.
    let uniform_length = random.choice([None, None, Some(8), Some(16)]).unwrap();
    let mut entries = BTreeMap::new();
    for _ in 0..random.usize(..400) {
        let suffix: Vec<u8> = (0..uniform_length.unwrap_or_else(|| random.usize(..=16)))
            .map(|_| random.u8(..))
            .collect();
        let min_value_length = max_value_length / if uniform_length.is_some() { 1 } else { 2 };
        let value = vec![random.u8(..); random.usize(min_value_length..=max_value_length)];
        entries.insert([&prefix[..], &suffix].concat(), value);
    }
    let mut node = Node::default();
    entries.iter().for_each(|(key, value)| node.entries.push(key, value));
    node
}

fn split_if_needed(node: Node) -> Vec<(Node, Layout)> {
    match Layout::plan(&node, None) {
        Some(layout) => vec![(node, layout)],
        None => split_node(&node, &SplitHint::default(), None),
    }
}

fn store_image(image: &Image) -> Vec<u8> {
    let mut memory = image.bytes.clone();
    memory.resize(NODE_BYTES, 0);
    memory
}

/// Returns the answer of each valid block in `memory` that covers `key`, at any aligned offset.
fn list_answers(memory: &[u8], key: &[u8]) -> Vec<Option<Vec<u8>>> {
    let find_answer = |offset: usize| {
        let block = Block::parse(&memory[offset..])?;
        (block.locate_probe(Probe::at(key)).is_eq() && block.is_valid(&KEY, POINTER, offset, key))
            .then(|| block.find_value(key).map(|value| value.bytes.to_vec()))
    };
    (HEADER_BYTES..NODE_BYTES).step_by(8).filter_map(find_answer).collect()
}

fn find_value(node: &Node, key: &[u8]) -> Option<Vec<u8>> {
    node.entries.search_key(key).ok().map(|index| node.entries.get_value(index).to_vec())
}

/// Returns `count` entries of a depot, whose timestamps are `create_gap` apart.
fn generate_run(count: usize, mut create_gap: impl FnMut() -> f64) -> Node {
    let mut random = Rng::with_seed(1);
    let (mut node, mut time) = (Node::default(), 0.0);
    for _ in 0..count {
        time += create_gap() * 67.0;
        let timestamp = (1_800_000_000_000_000 + time as u64).to_be_bytes();
        let key = [&[0, 7][..], &timestamp, &random.u64(..).to_be_bytes()].concat();
        if let Err(index) = node.entries.search_key(&key) {
            node.entries.insert(index, &key, StoredValue::from_inline(&[3; 16]));
        }
    }
    node
}

/// Returns the entries per leaf after a load of `node`, and the share of them in the slot of their cell.
fn measure_load(node: &Node) -> (f32, f32) {
    let parts = split_node(node, &SplitHint { is_load: true, ..SplitHint::default() }, None);
    let (leaf_count, mut entry_count, mut hit_count) = (parts.len() - 2, 0, 0);
    for (leaf, layout) in parts.into_iter().skip(1).take(leaf_count) {
        let memory = store_image(&Image::encode(&KEY, POINTER, &leaf, layout));
        let view = View::from_start(&KEY, POINTER, &memory);
        let geometry = view.geometry.unwrap();
        for (key, _) in leaf.entries.iter() {
            let position = interpolate(key, &leaf.low, &leaf.high);
            let slot = geometry.clamp_slot(position * geometry.get_slot_count() as f32);
            hit_count += usize::from(view.get_covering_block(slot, Probe::at(key)).is_some());
            entry_count += 1;
        }
    }
    (entry_count as f32 / leaf_count as f32, hit_count as f32 / entry_count as f32)
}

#[test]
fn loaded_keys_are_in_the_slot_of_their_cell() {
    let (mut random, mut previous) = (Rng::with_seed(2), 0.0);
    let even = generate_run(20_000, || {
        let fraction = random.f64();
        1.0 + fraction - std::mem::replace(&mut previous, fraction)
    });
    let (entry_count, hit_share) = measure_load(&even);
    assert!(entry_count > 122.0 && hit_share > 0.98, "{entry_count} entries, {hit_share} hits");

    let (entry_count, hit_share) = measure_load(&generate_run(20_000, || -random.f64().ln()));
    assert!(entry_count > 120.0 && hit_share > 0.85, "{entry_count} entries, {hit_share} hits");
}

#[test]
fn a_load_of_runs_of_any_length_wastes_at_most_an_eighth() {
    const ENTRY_COUNT: usize = 12_000;
    let count_leaves = |run_length: usize| {
        let mut index = 0;
        let node = generate_run(ENTRY_COUNT, || {
            index += 1;
            if index % run_length == 0 { 1e9 } else { 1.0 }
        });
        split_node(&node, &SplitHint { is_load: true, ..SplitHint::default() }, None).len()
    };
    let max_count = count_leaves(usize::MAX) * 8 / 7 + 1;
    for run_length in (100..1200).step_by(3) {
        let leaf_count = count_leaves(run_length);
        assert!(
            leaf_count <= max_count,
            "runs of {run_length}: {leaf_count} of {max_count} leaves"
        );
    }
}

#[test]
fn a_dense_load_holds_every_entry_and_takes_no_more_leaves() {
    for seed in 0..500 {
        let node = generate_leaf(&mut Rng::with_seed(seed));
        let split = |is_dense| {
            split_node(&node, &SplitHint { is_load: true, is_dense, ..SplitHint::default() }, None)
        };
        let parts = split(true);
        assert!(parts.len() <= split(false).len(), "seed {seed}");
        assert_parts_tile(parts, &node, seed);
    }
}

#[test]
fn an_excerpt_covers_its_probe_and_has_the_entries_of_its_range() {
    for seed in 0..300 {
        let mut random = Rng::with_seed(seed);
        let leaf = generate_leaf(&mut random);
        let keys = leaf.entries.iter().map(|(key, _)| key).step_by(17);
        for key in keys.flat_map(|key| [key, &key[..key.len() * 9 / 10]]).chain([&[][..]]) {
            let probe = Probe { key, is_below: random.bool() };
            let bytes = encode_excerpt(&KEY, &leaf, probe);
            let (block, mut entries) = (Block::parse(&bytes).unwrap(), Entries::default());
            block.copy_entries(key, 0..block.get_entry_count(), false, &mut entries);
            let (low, high) = (block.get_low(key), block.get_high(key));
            let expected =
                leaf.entries.iter().filter(|(key, _)| Probe::at(key).is_within(&low, &high));
            assert!(probe.is_within(&low, &high) && entries.iter().eq(expected), "seed {seed}");
        }
    }
}

#[test]
fn blocks_are_changed_without_the_rest_of_their_leaf() {
    let (mut single_count, mut shifted_count, mut appended_count) = (0, 0, 0);
    for seed in 0..100 {
        let mut random = Rng::with_seed(seed);
        let is_tail = seed % 4 == 0;
        let node = if is_tail { generate_run(20, || 1.0) } else { generate_leaf(&mut random) };
        let (mut leaf, layout) = split_if_needed(node).remove(0);
        let mut memory = store_image(&Image::encode(&KEY, POINTER, &leaf, layout));
        for _ in 0..12 {
            let Some(index) = random.choice(0..leaf.entries.len()) else { break };
            let index = if is_tail { leaf.entries.len() - 1 } else { index };
            let mut key = leaf.entries.get_key(index).to_vec();
            key.extend((is_tail || random.bool() && key.len() < MAX_KEY_BYTES).then_some(0));
            let view = View::from_start(&KEY, POINTER, &memory);
            let Some(block) = LockedBlock::find(&memory, &view, &key, None) else { continue };
            // A value of the same length, or none, leaves the descriptor in its form.
            let lengths =
                [leaf.entries.get_value(index).len(), random.usize(..32), random.usize(..32)];
            let value = lengths.get(random.usize(..4)).map(|&length| &[5; 1024][..length]);
            let mut changed = leaf.clone();
            changed
                .entries
                .apply_edits(&[Edit { key: &key, value: value.map(StoredValue::from_inline) }]);
            let Some(difference) =
                block.encode_edit(value.map(StoredValue::from_inline), &mut Default::default())
            else {
                continue;
            };
            *match difference.list_patches().count() {
                1 => &mut single_count,
                2 => &mut appended_count,
                _ => &mut shifted_count,
            } += 1;
            apply_patches(&mut memory, difference.list_patches(), [&leaf, &changed], &mut random);
            leaf = changed;
        }
    }
    let counts = [single_count, shifted_count, appended_count];
    assert!(counts.iter().all(|&count| count > 20), "counts is {counts:?}");
}

#[test]
fn a_forecast_maps_keys_to_leaves_and_leaves_to_indexes() {
    let create_extent = |node, span, leaf_count| LeafExtent {
        first: Pointer { node: NodeId(node), generation: 9 },
        span,
        leaf_count,
    };
    let forecast = Forecast {
        origin: 10_000,
        leaves_per_second: 2.5,
        prefix_length: 3,
        geometry: SlotGeometry::new(26).unwrap(),
        has_random_keys: true,
        leaf_entry_count: 120,
        leaf_capacity: 130,
        extents: [create_extent(700, 1000, 3), create_extent(20, 500, 2)].into_iter().collect(),
    };
    let bytes = forecast.encode(&KEY, POINTER);
    assert_eq!(Forecast::decode(&KEY, POINTER, &bytes).as_ref(), Some(&forecast));
    assert_eq!(Forecast::decode(&KEY, Pointer { generation: 4, ..POINTER }, &bytes), None);
    assert_eq!(
        [9500, 10_000, 12_500, 13_750, 15_000].map(|it| forecast.get_position(it)),
        [-0.5, 0.0, 2.5, 4.5, 7.0]
    );
    let leaf = forecast.get_leaf(4).unwrap();
    assert_eq!((leaf.pointer.node, leaf.low, leaf.high), (NodeId(21), 13_500, 14_000));
    assert_eq!(forecast.find_leaf(leaf.pointer), Some(4));
    assert_eq!(forecast.find_leaf(Pointer { generation: 10, ..leaf.pointer }), None);
    assert!(forecast.get_leaf(5).is_none());
}

#[test]
fn parts_of_a_split_tile_the_range_and_survive_encoding() {
    for seed in 0..1500 {
        let node = generate_leaf(&mut Rng::with_seed(seed));
        assert_parts_tile(split_if_needed(node.clone()), &node, seed);
    }
}

fn assert_parts_tile(parts: Vec<(Node, Layout)>, node: &Node, seed: u64) {
    let (mut low, mut joined) = (Bytes::new(), Node::default());
    for (part, layout) in parts {
        assert_eq!(part.low, low, "seed {seed}");
        assert!(part.entries.iter().all(|(key, _)| part.covers(Probe::at(key))), "seed {seed}");
        let memory = store_image(&Image::encode(&KEY, POINTER, &part, layout));
        assert_eq!(decode_node(&KEY, POINTER, &memory).as_ref(), Some(&part), "seed {seed}");
        assert_eq!(decode_node(&KEY, Pointer { generation: 4, ..POINTER }, &memory), None);
        joined.entries.extend_from(&part.entries, 0..part.entries.len());
        low = part.high;
    }
    assert!(low.is_empty());
    assert_eq!(joined, *node, "seed {seed}");
}

#[test]
fn at_most_one_valid_block_covers_a_key_during_a_commit() {
    for seed in 0..500 {
        let mut random = Rng::with_seed(seed);
        let (old, old_layout) = split_if_needed(generate_leaf(&mut random)).remove(0);
        let mut new = old.clone();
        for _ in 0..old.entries.len().min(3) {
            let index = random.usize(..new.entries.len());
            new.entries.remove(index..index + 1);
        }
        let old_image = Image::encode(&KEY, POINTER, &old, old_layout);
        let new_image = Image::encode(&KEY, POINTER, &new, Layout::plan_any_size(&new).unwrap());
        let Some(difference) = old_image.compute_difference(&KEY, POINTER, &new_image) else {
            continue;
        };
        apply_patches(
            &mut store_image(&old_image),
            difference.list_patches(&new_image.bytes),
            [&old, &new],
            &mut random,
        );
    }
}

/// Applies each write of a commit in random pieces, and checks every state that a reader or, after a
/// crash, the next holder of the lock can see.
fn apply_patches<'a>(
    memory: &mut [u8],
    patches: impl Iterator<Item = Patch<'a>>,
    [old, new]: [&Node; 2],
    random: &mut Rng,
) {
    let keys = old.entries.iter().chain(new.entries.iter()).map(|(key, _)| key);
    let changed: Vec<_> = keys.filter(|key| find_value(old, key) != find_value(new, key)).collect();
    for patch in patches {
        let (survivor, _) = Image::decode_locked(&KEY, POINTER, memory).unwrap();
        let is_unchanged = |(key, _): &(&[u8], &[u8])| !changed.contains(key);
        assert!(
            survivor
                .entries
                .iter()
                .filter(is_unchanged)
                .eq(old.entries.iter().filter(is_unchanged))
        );
        let mut pieces: Vec<_> = patch.bytes.chunks(104).enumerate().collect();
        random.shuffle(&mut pieces);
        for (index, piece) in pieces {
            memory[patch.offset + index * 104..][..piece.len()].copy_from_slice(piece);
            for key in &changed {
                let answers = list_answers(memory, key);
                assert!(answers.len() <= 1, "two valid blocks cover {key:?}");
                assert!(
                    answers
                        .iter()
                        .all(|it| [find_value(old, key), find_value(new, key)].contains(it))
                );
            }
        }
    }
    assert_eq!(decode_node(&KEY, POINTER, memory).as_ref(), Some(new));
    for (key, value) in new.entries.iter().step_by(9) {
        assert_eq!(list_answers(memory, key), [Some(value.to_vec())]);
    }
}

/// Returns a node and its state after a split, a freeze or, for an inner node, changes of distant children.
fn generate_structure_change(random: &mut Rng) -> Option<[Node; 2]> {
    let create_child = |node| Child::new(Pointer { node: NodeId(node), generation: 1 }, None);
    let mut old = Node {
        level: random.u8(..2),
        left: Some(create_child(1)),
        ..generate_run(random.usize(20..90), || 1.0)
    };
    (old.low, old.high) = (old.entries.get_key(0).into(), [0, 8][..].into());
    if old.level > 0 {
        (0..old.entries.len()).for_each(|index| old.set_child(index, create_child(2)));
    }
    let (mut new, count) = (old.clone(), old.entries.len());
    match random.u8(..3) {
        0 => new.is_frozen = true,
        1 if old.level > 0 => {
            [0, count - 1].into_iter().for_each(|it| new.set_child(it, create_child(3)))
        }
        _ => {
            new.entries.remove(0..random.usize(1..count));
            (new.low, new.left) = (new.entries.get_key(0).into(), Some(create_child(4)));
        }
    }
    Some([old, new]).filter(|nodes| nodes.iter().all(|node| Layout::plan(node, None).is_some()))
}

fn encode_image(node: &Node) -> Image {
    Image::encode(&KEY, POINTER, node, Layout::plan(node, None).unwrap())
}

/// Returns the memory of a node before the writes that make it `new`, and after each of them.
fn list_states(memory: &[u8], new: &Image) -> Vec<Vec<u8>> {
    let (_, old) = Image::decode_locked(&KEY, POINTER, memory).unwrap();
    let mut states = vec![memory.to_vec()];
    for patch in old.compute_difference(&KEY, POINTER, new).unwrap().list_patches(&new.bytes) {
        let mut state = states[states.len() - 1].clone();
        state[patch.offset..][..patch.bytes.len()].copy_from_slice(patch.bytes);
        states.push(state);
    }
    states
}

#[test]
fn a_change_of_the_structure_is_one_write_and_revives_no_retired_block() {
    let mut retired_count = 0;
    for seed in 0..300 {
        let Some([old, new]) = generate_structure_change(&mut Rng::with_seed(seed)) else {
            continue;
        };
        let (memory, image) = (store_image(&encode_image(&old)), encode_image(&new));
        let states = list_states(&memory, &image);
        let (last, interrupted) = states.split_last().unwrap();
        assert_eq!(decode_node(&KEY, POINTER, last).as_ref(), Some(&new), "seed {seed}");
        for state in &interrupted[1..] {
            retired_count += 1;
            assert_eq!(Image::decode_locked(&KEY, POINTER, state).unwrap().0, old, "seed {seed}");
            assert_eq!(decode_node(&KEY, POINTER, state), None, "seed {seed}");
            // The next holder repeats the commit.
            let repeated = list_states(state, &image);
            assert_eq!(repeated.last(), Some(last), "seed {seed}");
        }
    }
    assert!(retired_count > 300, "retired_count is {retired_count}");
}

#[test]
fn a_torn_read_never_joins_a_link_and_blocks_that_do_not_fit() {
    for seed in 0..300 {
        let Some(nodes) = generate_structure_change(&mut Rng::with_seed(seed)) else { continue };
        let images = nodes.each_ref().map(|node| store_image(&encode_image(node)));
        for (first, second) in [(0, 1), (1, 0)] {
            for offset in (HEADER_BYTES..NODE_BYTES).step_by(8) {
                let memory = [&images[first][..offset], &images[second][offset..]].concat();
                let Some(node) = decode_node(&KEY, POINTER, &memory) else { continue };
                let list_keys = |node: &Node| {
                    node.entries.iter().map(|(key, _)| key.to_vec()).collect::<Vec<_>>()
                };
                let has_same_range = |it: &Node| {
                    (&it.low, it.left) == (&node.low, node.left)
                        && list_keys(it) == list_keys(&node)
                };
                assert!(nodes.iter().any(has_same_range), "seed {seed}, offset {offset}");
            }
        }
    }
}

#[test]
fn edits_of_a_growing_run_keep_the_image_whole() {
    let mut edited_count = 0;
    for seed in 0..100 {
        let mut random = Rng::with_seed(seed);
        let create_key = |number: u64| [&[1], &number.to_be_bytes()[..], &[7; 4]].concat();
        let high = if seed % 4 == 0 { create_key(3000) } else { vec![2] };
        let mut leaf = Node {
            low: create_key(0).into(),
            high: high.into(),
            prefers_reversed: seed % 2 == 1,
            ..Node::default()
        };
        let mut image = Image::encode(&KEY, POINTER, &leaf, Layout::plan(&leaf, None).unwrap());
        let (mut memory, lateness) = (store_image(&image), random.u64(1..400));
        for step in 0..250 {
            let old = leaf.clone();
            let mut keys: Vec<_> = (0..random.usize(1..6))
                .map(|_| create_key(step * 10 + random.u64(..lateness)))
                .collect();
            keys.sort();
            keys.dedup();
            let mut edits = Vec::new();
            for key in &keys {
                let position = leaf.entries.search_key(key);
                let stored = position.ok().map(|index| leaf.entries.get_stored(index));
                assert_eq!(BlockCursor::new(&image).find_value(key), stored);
                let value = Some(StoredValue::from_inline(&[9; 16][..random.usize(15..17)]));
                let value = value.filter(|_| random.usize(..8) > 4 * usize::from(position.is_ok()));
                match (position, value) {
                    (Ok(index), None) => leaf.entries.remove(index..index + 1),
                    (Ok(index), Some(value)) => leaf.entries.replace_value(index, value),
                    (Err(index), Some(value)) => leaf.entries.insert(index, key, value),
                    (Err(_), None) => {}
                }
                edits.push(Edit { key, value });
            }
            let mut merged = old.entries.clone();
            merged.apply_edits(&edits);
            assert_eq!(merged, leaf.entries);
            let buffers = &mut Default::default();
            let mut editor =
                LeafEditor { checksum_key: &KEY, pointer: POINTER, max_entries: None, buffers };
            let mut difference = editor.apply_edits(&mut image, &edits);
            let expected = if difference.is_some() { &leaf } else { &old };
            assert_eq!(image.decode_entries(), expected.entries);
            assert_eq!(image.find_last_key().as_deref(), expected.entries.get_last_key());
            edited_count += usize::from(difference.is_some());
            if difference.is_none() {
                let Some(layout) = Layout::plan(&leaf, None) else { break };
                let new_image = Image::encode(&KEY, POINTER, &leaf, layout);
                difference = std::mem::replace(&mut image, new_image)
                    .compute_difference(&KEY, POINTER, &image);
            }
            let frozen = Node { is_frozen: true, ..leaf.clone() };
            let frozen_image =
                Image::encode(&KEY, POINTER, &frozen, image.reuse_layout(&frozen).unwrap());
            assert_eq!(decode_node(&KEY, POINTER, &frozen_image.bytes), Some(frozen));
            if let Some(difference) = difference {
                apply_patches(
                    &mut memory,
                    difference.list_patches(&image.bytes),
                    [&old, &leaf],
                    &mut random,
                );
            }
        }
    }
    assert!(edited_count > 1000, "edited_count is {edited_count}");
}

#[test]
fn late_inserts_shift_entries_to_neighbor_blocks() {
    let (mut shift_count, mut layout_count) = (0, 0);
    for seed in 0..100 {
        let mut random = Rng::with_seed(seed);
        let create_key = |number: u32| [&[1; 9][..], &number.to_be_bytes(), &[7; 4]].concat();
        let (low, high) = (create_key(0).into(), create_key(1 << 20).into());
        let mut leaf = Node { low, high, geometry: SlotGeometry::new(24), ..Node::default() };
        let mut image = encode_image(&leaf);
        let mut memory = store_image(&image);
        while leaf.entries.len() < 90 {
            let old = leaf.clone();
            let keys: std::collections::BTreeSet<_> = (0..random.usize(1..=1 + seed as usize % 8))
                .map(|_| create_key(random.u32(4096..1 << 20)))
                .collect();
            let value = Some(StoredValue::from_inline(&[9; 16]));
            let edits: Vec<_> = keys.iter().map(|key| Edit { key, value }).collect();
            leaf.entries.apply_edits(&edits);
            let buffers = &mut Default::default();
            let mut editor =
                LeafEditor { checksum_key: &KEY, pointer: POINTER, max_entries: None, buffers };
            let Some(difference) = editor.apply_edits(&mut image, &edits) else {
                assert_eq!(image.decode_entries(), old.entries);
                (image, layout_count) = (encode_image(&leaf), layout_count + 1);
                memory = store_image(&image);
                continue;
            };
            assert_eq!(image.decode_entries(), leaf.entries);
            let patches = || difference.list_patches(&image.bytes);
            shift_count += usize::from(patches().any(|patch| patch.is_primary_only));
            apply_patches(&mut memory, patches(), [&old, &leaf], &mut random);
        }
    }
    assert!(shift_count > 100 + 10 * layout_count, "{shift_count} shifts, {layout_count} layouts");
}

#[test]
fn parsers_survive_damaged_bytes_with_a_valid_checksum() {
    let mut decoded_count = 0;
    for seed in 0..4000 {
        let mut random = Rng::with_seed(seed);
        let (node, layout) = split_if_needed(generate_leaf(&mut random)).remove(0);
        let image = Image::encode(&KEY, POINTER, &node, layout);
        let mut memory = store_image(&image);
        for _ in 0..random.usize(1..4) {
            memory[HEADER_BYTES + random.usize(CHECKSUM_BYTES..48)] = random.u8(..);
        }
        if let Some(block) = Block::parse(&memory[HEADER_BYTES..]) {
            let prefix = block.get_padded_prefix(&node.low).get(..block.get_prefix_length());
            let checksum =
                compute_checksum(&KEY, POINTER, HEADER_BYTES, &block.get_bytes()[CHECKSUM_BYTES..])
                    ^ KEY.hash_prefix(prefix.unwrap_or_default());
            memory[HEADER_BYTES..][..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
        }
        decoded_count += usize::from(Image::decode_locked(&KEY, POINTER, &memory).is_some());
        let view = View::from_start(&KEY, POINTER, &memory);
        let value = view.find_block(Probe::at(b"")).and_then(|(_, block)| block.find_value(b""));
        _ = (value, view.find_adjacent_slot(Probe::below(b"q"), 3.0), view.get_high());
        assert_eq!(overflow::decode_node(&KEY, POINTER, &memory), None);
    }
    assert!((1..4000).contains(&decoded_count));
}

/// One of these endings made rapidhash, the checksum of pool format 2, ignore all bytes before it.
#[test]
fn no_value_makes_a_torn_overflow_node_valid() {
    for remainder in 0..=112_u64 {
        let ending = [(0x8bb8_4b93_962e_acc9 ^ remainder).to_le_bytes(), [0; 8]].concat();
        let [old, new] = [1, 2].map(|byte| {
            overflow::encode_node(&KEY, POINTER, b"key", &[&[byte; 2000][..], &ending].concat())
        });
        let torn = [&new[..1000], &old[1000..]].concat();
        assert!(overflow::decode_node(&KEY, POINTER, &new).is_some());
        assert!(overflow::decode_node(&KEY, POINTER, &torn).is_none(), "remainder {remainder}");
    }
}

#[test]
fn a_changed_block_is_written_even_if_its_checksum_is_the_same() {
    let mut node = generate_run(1, || 1.0);
    let old = encode_image(&node);
    node.entries.replace_value(0, StoredValue::from_inline(&[4; 16]));
    let mut new = encode_image(&node);
    let checksum = HEADER_BYTES..HEADER_BYTES + CHECKSUM_BYTES;
    new.bytes[checksum.clone()].copy_from_slice(&old.bytes[checksum]);
    assert!(old.compute_difference(&KEY, POINTER, &new).is_some());
}

#[test]
fn a_node_is_valid_under_its_own_checksum_key_only() {
    let memory = store_image(&encode_image(&generate_run(1, || 1.0)));
    let other_key = ChecksumKey::from([1; 32]);
    assert!(decode_node(&KEY, POINTER, &memory).is_some());
    assert!(View::from_start(&other_key, POINTER, &memory).header.is_none());
    let block = Block::parse(&memory[HEADER_BYTES..]).unwrap();
    assert!(!block.is_valid(&other_key, POINTER, HEADER_BYTES, b""));
}

/// Stored pools depend on these bytes.
#[test]
fn format_version_3_has_fixed_bytes() {
    let key = ChecksumKey::new(std::array::from_fn(|it| it as u8), ChecksumAlgorithm::Polymur);
    let left = Some(Child::new(Pointer { node: NodeId(5), generation: 2 }, SlotGeometry::new(3)));
    let (low, high) = (Bytes::from_slice(b"ka"), Bytes::from_slice(b"kz"));
    let mut node = Node { low, high, left, geometry: SlotGeometry::new(1), ..Node::default() };
    node.entries.push(b"kb", b"1");
    node.entries.push(b"kc", b"22");
    let image = Image::encode(&key, POINTER, &node, Layout::plan(&node, None).unwrap());
    let descriptor: u64 = 0b11 << 1 | 2 << 6 | 1 << 13 | 1 << 21 | 1 << 30 | 2 << 39 | 25 << 52;
    let expected: &[&[u8]] = &[
        &[182, 174, 9, 79, 162, 166, 198, 230],
        &[5, 0, 0, 0, 2, 0, 0, 3 << 2],
        &[0, 1, 0, 0, 2, 0, 0, 0],
        b"ka",
        &[0; 22],
        &[28, 54, 221, 219, 133, 163, 190, 101],
        &descriptor.to_le_bytes(),
        b"az",
        b"\x02b1\x04c22",
        &[0; 7],
    ];
    assert_eq!(image.bytes, expected.concat());

    node.entries.replace_value(0, StoredValue::from_inline(b"11"));
    let image = Image::encode(&key, POINTER, &node, Layout::plan(&node, None).unwrap());
    let short: u32 = 1 | 0b11 << 1 | 2 << 5 | 1 << 9 | 1 << 14 | 1 << 17 | 1 << 20 | 2 << 25;
    let expected: &[&[u8]] = &[&short.to_le_bytes(), b"az", b"b11c22", &[0; 4]];
    assert_eq!(image.bytes[HEADER_BYTES + CHECKSUM_BYTES..], expected.concat());
}

#[test]
fn one_long_separator_among_short_ones_does_not_isolate_every_child() {
    let mut node = Node { level: 1, ..Node::default() };
    for key in [&[][..], &[1], &[2; 245], &[3], &[4]] {
        node.entries.push(key, &Child::new(POINTER, None).encode());
    }
    assert!(Layout::plan(&node, None).is_some());
    assert_eq!(split_node(&node, &SplitHint::default(), Some(4)).len(), 2);
}
