//! Seeded properties of the node format.

use std::collections::BTreeMap;

use farleaf_pool::layout::{NODE_BYTES, NodeId, Pointer};
use fastrand::Rng;

use super::block::{Block, CHECKSUM_BYTES, UNIT_BYTES, UNIT_COUNT, compute_checksum};
use super::image::{Difference, Image, Layout, decode_node};
use super::node::{Child, Node};
use super::overflow;
use super::split::{SplitHint, split_node};
use crate::entries::StoredValue;
use crate::key::Probe;
use crate::request::Bytes;

const POINTER: Pointer = Pointer { node: NodeId(7), generation: 3 };

/// Returns a leaf of any size whose keys share a prefix of random length.
fn generate_leaf(random: &mut Rng) -> Node {
    let max_prefix_length = random.choice([1, 12, 240]).unwrap();
    let prefix = vec![b'p'; random.usize(..max_prefix_length)];
    let max_value_length = random.choice([0, 16, 200, 1024]).unwrap();
    let mut entries = BTreeMap::new();
    for _ in 0..random.usize(..400) {
        let suffix: Vec<u8> = (0..random.usize(..=16)).map(|_| random.u8(..)).collect();
        let value = vec![random.u8(..); random.usize(max_value_length / 2..=max_value_length)];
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

fn list_valid_blocks(memory: &[u8]) -> Vec<Block<'_>> {
    (0..UNIT_COUNT)
        .filter_map(|unit| Block::validate(POINTER, unit, &memory[unit * UNIT_BYTES..]))
        .collect()
}

#[test]
fn parts_of_a_split_tile_the_range_and_survive_encoding() {
    for seed in 0..1500 {
        let node = generate_leaf(&mut Rng::with_seed(seed));
        let (mut low, mut joined) = (Bytes::new(), Node::default());
        for (part, layout) in split_if_needed(node.clone()) {
            assert_eq!(part.low, low, "seed {seed}");
            assert!(part.entries.iter().all(|(key, _)| part.covers(Probe::at(key))), "seed {seed}");
            let memory = store_image(&Image::encode(POINTER, &part, &layout));
            assert_eq!(decode_node(POINTER, &memory).as_ref(), Some(&part), "seed {seed}");
            assert_eq!(decode_node(Pointer { generation: 4, ..POINTER }, &memory), None);
            joined.entries.extend_from(&part.entries, 0..part.entries.len());
            low = part.high;
        }
        assert!(low.is_empty());
        assert_eq!(joined, node, "seed {seed}");
    }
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
        let old_image = Image::encode(POINTER, &old, &old_layout);
        let new_image = Image::encode(POINTER, &new, &Layout::plan_any_size(&new).unwrap());
        let Some(difference) = old_image.compute_difference(POINTER, &new_image) else { continue };
        apply_difference(
            &mut store_image(&old_image),
            &difference,
            &new_image,
            [&old, &new],
            &mut random,
        );
    }
}

/// Applies a commit unit by unit in random order, and checks every state that a reader can see.
fn apply_difference(
    memory: &mut [u8],
    difference: &Difference,
    image: &Image,
    [old, new]: [&Node; 2],
    random: &mut Rng,
) {
    for patch in difference.list_patches(image) {
        // A crash before the last patch leaves the old node to the next holder of the lock.
        assert_eq!(&Image::decode_locked(POINTER, memory).unwrap().0, old);
        let mut pieces: Vec<_> = patch.bytes.chunks(UNIT_BYTES).enumerate().collect();
        random.shuffle(&mut pieces);
        for (index, piece) in pieces {
            memory[patch.offset + index * UNIT_BYTES..][..piece.len()].copy_from_slice(piece);
            let blocks = list_valid_blocks(memory);
            assert!(
                blocks.is_sorted_by(
                    |left, right| !left.is_last() && left.get_high() <= right.get_low()
                )
            );
        }
    }
    assert_eq!(decode_node(POINTER, memory).as_ref(), Some(new));
    assert_eq!(&Image::decode_locked(POINTER, memory).unwrap().0, new);
}

#[test]
fn splices_of_a_growing_run_keep_the_image_whole() {
    let mut splice_count = 0;
    for seed in 0..200 {
        let mut random = Rng::with_seed(seed);
        let create_key = |number: u64| [&[1], &number.to_be_bytes()[..], &[7; 4]].concat();
        let high = if seed % 4 == 0 { create_key(3000) } else { vec![2] };
        let mut leaf = Node { low: create_key(0).into(), high: high.into(), ..Node::default() };
        let mut image = Image::encode(POINTER, &leaf, &Layout::plan(&leaf, None).unwrap());
        let (mut memory, lateness) = (store_image(&image), random.u64(1..400));
        for step in 0..250 {
            let old = leaf.clone();
            let mut keys: Vec<_> = (0..random.usize(1..6))
                .map(|_| create_key(step * 10 + random.u64(..lateness)))
                .collect();
            keys.sort();
            for key in &keys {
                match leaf.entries.search_key(key) {
                    Ok(index) => leaf.entries.remove(index..index + 1),
                    Err(index) => leaf.entries.insert(
                        index,
                        key,
                        StoredValue::from_inline(&[9; 16][..random.usize(15..17)]),
                    ),
                }
            }
            let mut difference = image.splice(POINTER, &leaf, [&keys[0], &keys[keys.len() - 1]]);
            splice_count += usize::from(difference.is_some());
            if difference.is_none() {
                let Some(layout) = Layout::plan(&leaf, None) else { break };
                let new_image = Image::encode(POINTER, &leaf, &layout);
                difference =
                    std::mem::replace(&mut image, new_image).compute_difference(POINTER, &image);
            }
            if let Some(difference) = difference {
                apply_difference(&mut memory, &difference, &image, [&old, &leaf], &mut random);
            }
        }
    }
    assert!(splice_count > 5000, "splice_count is {splice_count}");
}

#[test]
fn parsers_survive_damaged_bytes_with_a_valid_checksum() {
    let mut decoded_count = 0;
    for seed in 0..4000 {
        let mut random = Rng::with_seed(seed);
        let (node, layout) = split_if_needed(generate_leaf(&mut random)).remove(0);
        let image = Image::encode(POINTER, &node, &layout);
        let mut memory = store_image(&image);
        for _ in 0..random.usize(1..4) {
            memory[random.usize(CHECKSUM_BYTES..48)] = random.u8(..);
        }
        let checksum =
            compute_checksum(POINTER, 0, &memory[CHECKSUM_BYTES..UNIT_BYTES << image.size_shift]);
        memory[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
        decoded_count += usize::from(Image::decode_locked(POINTER, &memory).is_some());
        for block in list_valid_blocks(&memory) {
            _ = (block.find_value(b"pp"), block.locate_probe(Probe::below(b"q")), block.get_left());
        }
        assert_eq!(overflow::decode_node(POINTER, &memory), None);
    }
    assert!((1..4000).contains(&decoded_count));
}

/// Stored pools depend on these bytes.
#[test]
fn format_version_1_has_fixed_bytes() {
    let left = Some(Child::new(Pointer { node: NodeId(5), generation: 2 }, 1));
    let mut node = Node { low: Bytes::from_slice(b"ka"), left, ..Node::default() };
    node.entries.push(b"kb", b"1");
    node.entries.push(b"kc", b"22");
    let image = Image::encode(POINTER, &node, &Layout::plan(&node, None).unwrap());
    let expected: &[&[u8]] = &[
        &[0b1011, 0, 2, 0],
        &[5, 0, 0, 0, 2, 0, 0, 0x10],
        b"\x01k",
        b"\x01\x01a\x00\x00",
        b"\x01",
        b"\x02b1\x04c22",
    ];
    let mut expected = expected.concat();
    expected.resize(UNIT_BYTES - CHECKSUM_BYTES, 0);
    assert_eq!(image.bytes[CHECKSUM_BYTES..], expected);
    assert_eq!(image.bytes[..CHECKSUM_BYTES], [13, 244, 149, 184, 58, 255, 166, 89]);
}

#[test]
fn one_long_separator_among_short_ones_does_not_isolate_every_child() {
    let mut node = Node { level: 1, ..Node::default() };
    for key in [&[][..], &[1], &[2; 245], &[3], &[4]] {
        node.entries.push(key, &Child::new(POINTER, 0).encode());
    }
    assert!(Layout::plan(&node, None).is_some());
    assert_eq!(split_node(&node, &SplitHint::default(), Some(4)).len(), 2);
}
