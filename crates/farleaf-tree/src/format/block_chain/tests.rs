use std::collections::BTreeSet;

use farleaf_pool::layout::NODE_BYTES;
use fastrand::Rng;

use super::*;
use crate::format::image::{Image, Layout};
use crate::format::node::{Node, ROOT};
use crate::format::tests::KEY;

/// Returns a leaf whose keys have a prefix and 6 random bytes, and whose values have one of two lengths.
fn generate_leaf(random: &mut Rng, prefix_length: usize) -> Node {
    let create_key = |suffix: &[u8]| [&vec![b'p'; prefix_length][..], suffix].concat();
    let keys: BTreeSet<_> =
        (0..70).map(|_| create_key(&random.u64(..).to_be_bytes()[2..])).collect();
    let (low, high) = (create_key(&[0]).into(), create_key(&[255; 7]).into());
    let (mut node, value_length) = (Node { low, high, ..Node::default() }, random.usize(..32));
    for key in keys {
        node.entries
            .push(&key, &vec![random.u8(..); value_length + usize::from(random.u8(..40) == 0)]);
    }
    node
}

fn encode_leaf(node: &Node) -> Vec<u8> {
    let mut bytes = Image::encode(&KEY, ROOT, node, Layout::plan(node, None).unwrap()).bytes;
    bytes.resize(NODE_BYTES, 0);
    bytes
}

/// Runs a chain from the block of `start` in `bytes`, and checks that it has copied exactly the entries of `node`
/// between its fences. Returns the number of its blocks.
fn check_chain(node: &Node, bytes: &[u8], [start, end]: [&[u8]; 2], max_count: usize) -> usize {
    let (view, is_reverse) = (View::from_start(&KEY, ROOT, bytes), end < start);
    let first = view
        .find_block(Probe::at(start))
        .filter(|(_, block)| block.locate_probe(Probe::at(end)).is_ne());
    let Some((slot, block)) = first else { return 0 };
    let fence = &mut KeyBuffer::new(start);
    block.load_fence(!is_reverse, fence);
    let (near_fence, slot_step) = (fence.to_vec(), if is_reverse { -1 } else { 1 });
    let mut chain =
        BlockChain { slot, slot_step, fence, is_reverse, block_count: 0, entry_count: 0 };
    let mut entries = Entries::default();
    chain.copy_blocks(&view, Probe { key: end, is_below: !is_reverse }, &mut entries, max_count);

    let range = if is_reverse {
        &chain.fence[..]..&near_fence[..]
    } else {
        &near_fence[..]..&chain.fence[..]
    };
    let mut expected: Vec<_> = node.entries.iter().filter(|(key, _)| range.contains(key)).collect();
    if is_reverse {
        expected.reverse();
    }
    assert_eq!(chain.entry_count, expected.len());
    assert!(entries.iter().eq(expected.into_iter().take(max_count)));
    assert!(
        chain.block_count == 0 || (*end < **chain.fence) == is_reverse,
        "the chain has passed end"
    );
    chain.block_count
}

#[test]
fn a_chain_copies_the_entries_between_its_fences_and_stops_at_a_damaged_or_missing_block() {
    let mut random = Rng::with_seed(1);
    for prefix_length in 0..30 {
        let mut block_count = 0;
        for _ in 0..200 {
            let node = generate_leaf(&mut random, prefix_length);
            let mut bytes = encode_leaf(&node);
            let start = random.usize(48..NODE_BYTES - 400) & !7;
            if random.bool() {
                bytes[start + random.usize(..8)] ^= 1;
            } else {
                // A torn read has valid blocks of another version, whose fences differ.
                let mut other = node.clone();
                other.low = other.entries.get_key(3).into();
                other.entries.remove(0..3);
                bytes[start..start + 400].copy_from_slice(&encode_leaf(&other)[start..start + 400]);
            }
            let keys = [(); 2].map(|()| node.entries.get_key(random.usize(3..node.entries.len())));
            block_count += check_chain(&node, &bytes, keys, random.usize(1..60));
        }
        assert!(block_count > 100, "{block_count} blocks with prefix_length {prefix_length}");
    }
}
