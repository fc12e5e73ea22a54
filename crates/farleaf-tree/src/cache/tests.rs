use std::collections::{BTreeMap, BTreeSet};

use farleaf_pool::layout::NodeId;
use fastrand::Rng;

use super::*;
use crate::entries::Entries;
use crate::format::image::Layout;
use crate::format::node::Node;
use crate::format::tests::KEY;
use crate::format::view::View;

fn create_pointer(number: u32) -> Pointer {
    Pointer { node: NodeId(number), generation: 1 }
}

/// Returns the image of a parent of the leaves between `fences`, which are numbered from `number`.
/// `create_directory` returns the directory for such a number.
fn encode_parent(
    pointer: Pointer,
    fences: &[Bytes],
    number: u32,
    create_directory: impl Fn(u32) -> Vec<u8>,
) -> Image {
    let (high, lows) = fences.split_last().unwrap();
    let mut entries = Entries::default();
    for (low, number) in lows.iter().zip(number..) {
        let child = Child::new(create_pointer(number), None).encode();
        entries.push(low, &[&child[..], &create_directory(number)].concat());
    }
    let node =
        Node { level: 1, low: lows[0].clone(), high: high.clone(), entries, ..Node::default() };
    Image::encode(&KEY, pointer, &node, Layout::plan_any_size(&node).unwrap())
}

/// Returns keys with long common prefixes, zero bytes, and keys that are prefixes of others.
fn generate_key(random: &mut Rng, shape: u64) -> Bytes {
    match shape % 3 {
        0 => (0..random.usize(1..30)).map(|_| random.u8(..9) / 7 * 255).collect(),
        1 => (0..random.usize(1..12)).map(|_| random.u8(..)).collect(),
        _ => [&[random.u8(..3); 20][..], &random.u32(..100_000).to_be_bytes()].concat().into(),
    }
}

#[test]
fn routes_agree_with_the_latest_blocks_that_were_inserted() {
    for seed in 0..30 {
        let mut random = Rng::with_seed(seed);
        let keys: BTreeSet<_> = (0..400).map(|_| generate_key(&mut random, seed)).collect();
        let keys: Vec<_> = [Bytes::new()].into_iter().chain(keys).chain([Bytes::new()]).collect();
        let (mut cache, mut expected) = (Cache::new(usize::MAX), BTreeMap::<Bytes, Route>::new());
        for number in (0..100).map(|round| round * 1000) {
            let start = random.usize(..keys.len() - 1);
            let step = random.usize(1..4).min(keys.len() - 1 - start);
            let fences: Vec<_> =
                keys[start..].iter().step_by(step).take(random.usize(2..80)).cloned().collect();
            let pointer = create_pointer(random.u32(..2));
            let create_directory =
                |it: u32| it.to_le_bytes()[..(it * seed as u32 % 7 % 4) as usize].to_vec();
            let image = encode_parent(pointer, &fences, number, create_directory);
            let view = View::from_start(&KEY, pointer, &image.bytes);
            let blocks: Vec<_> =
                view.iterate_inner_blocks().filter(|_| random.u8(..4) > 0).collect();
            cache.insert_blocks(Child::new(pointer, view.geometry), blocks.iter().copied());
            for route in blocks.iter().flat_map(|(_, block)| block.iterate_children()) {
                expected.retain(|_, old| {
                    Probe::at(&old.low).is_after(&route.high)
                        || Probe::at(&route.low).is_after(&old.high)
                });
                expected.insert(route.low.clone(), route);
            }
            for _ in 0..100 {
                let key = if random.bool() {
                    random.choice(&keys).unwrap().clone()
                } else {
                    generate_key(&mut random, seed)
                };
                let probe = Probe { key: &key, is_below: random.bool() };
                let route =
                    expected.values().find(|route| probe.is_within(&route.low, &route.high));
                assert_eq!(cache.find_route(0, probe).as_ref(), route, "seed {seed}, {probe:?}");
                let mut child = None;
                cache.visit_leaves(&[probe], |_, leaf| child = Some(leaf.get_child()));
                assert_eq!(child, route.map(|route| route.child));
                if let Some(low) = route.filter(|_| random.u8(..16) == 0).map(|it| it.low.clone()) {
                    let route = expected.get_mut(&low).unwrap();
                    route.directory = vec![random.u8(..); random.usize(..9)].into();
                    cache.update_leaf(probe, route.child, Some(&route.directory));
                }
            }
        }
        cache.capacity_bytes = 0;
        cache.insert_blocks(Child::new(create_pointer(0), None), std::iter::empty());
        assert!(cache.levels[0].choose_item(0).is_none());
    }
}

#[test]
fn an_unchanged_block_replaces_its_children_only_now_and_then() {
    let (mut cache, pointer, probe) = (Cache::new(usize::MAX), create_pointer(1), Probe::at(&[5]));
    let image = encode_parent(pointer, &[[1][..].into(), [9][..].into()], 7, |_| Vec::new());
    let view = View::from_start(&KEY, pointer, &image.bytes);
    let mut restores_child = || {
        cache.insert_blocks(Child::new(pointer, view.geometry), view.iterate_inner_blocks());
        let route = cache.find_route(0, probe).unwrap();
        let child = Child::new(create_pointer(8), None);
        cache.insert_leaves(vec![Route { child, ..route.clone() }]);
        route.child != child
    };
    assert!(restores_child());
    assert_eq!((0..160).filter(|_| restores_child()).count(), 10);
}

#[test]
fn a_leaf_of_timestamp_keys_takes_under_17_bytes_even_after_refreshes() {
    let create_fence = |index: u64| {
        [&[0, 7][..], &(1_800_000_000_000_000 + index * 7919).to_be_bytes()].concat().into()
    };
    let mut cache = Cache::new(usize::MAX);
    for number in 0..100 {
        let fences: Vec<Bytes> =
            (0..=240).map(|index| create_fence(number * 240 + index)).collect();
        let pointer = create_pointer(number as u32);
        let image = encode_parent(pointer, &fences, 0, |_| Vec::new());
        let view = View::from_start(&KEY, pointer, &image.bytes);
        let parent = Child::new(pointer, view.geometry);
        cache.insert_blocks(parent, view.iterate_inner_blocks());
        cache.insert_blocks(parent, view.iterate_inner_blocks().skip(number as usize % 16).take(2));
    }
    assert!(cache.get_used_bytes() < 17 * 100 * 240, "{}", cache.get_used_bytes());
}
