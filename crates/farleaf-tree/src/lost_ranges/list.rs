//! The lost ranges of a pool, divided by what their leaves hold. That decides what a restore may change there.
//!
//! The encoding is a sequence of fences, each after its length in 2 bytes. Each pair is a range, in ascending order,
//! and a range occurs once, twice or three times to tell its class. A last, unpaired fence has the two epochs and a
//! byte of flags. Without the epochs, all ranges are mixed. Commit `55b4b4f5` writes no
//! such fence, and ignores it and the repetitions.
//!
//! From format level 5 on, a list of several nodes is *compressed*: it begins with an invalid length, and each fence
//! omits the bytes that it shares with the one before it.

use farleaf_membership::Configuration;

use super::{LostRanges, get_record_chunk_bytes};
use crate::key::count_common_bytes;
use crate::request::{Bytes, Span};

const VERIFIED_FLAG: u8 = 1;
const TRACKED_REPAIRS_FLAG: u8 = 2;
/// No fence has this length.
const COMPRESSED_PREFIX: [u8; 2] = [u8::MAX; 2];

/// The three classes are disjoint.
#[derive(Clone, Default)]
pub(crate) struct LossList {
    /// A recovery has left no entry here, so every entry comes from a restore.
    pub(crate) emptied: LostRanges,
    /// The leaves have every acknowledged write, so no file is newer.
    pub(crate) current: LostRanges,
    /// Each key may be in either state.
    pub(crate) mixed: LostRanges,
    /// The salvage epoch of the pool before the first recovery that has added to the list, or 0 if that is unknown.
    pub(crate) first_epoch: u64,
    /// The last epoch with a session before that recovery, in the history that has survived, or 0 if that is unknown.
    pub(crate) session_epoch: u64,
    /// Whether that recovery is known to have proved that the surviving data is the latest.
    pub(crate) has_verified_survivors: bool,
    /// Whether the list may come from commit `55b4b4f5`, which restores export files without a trace.
    pub(crate) has_untracked_repairs: bool,
}

impl LossList {
    /// Returns the list in which any key may be lost.
    pub(crate) fn create_total() -> Self {
        let all_keys = Span { low: Bytes::new(), high: Bytes::new() };
        Self { mixed: LostRanges::from_spans(vec![all_keys]), ..Self::default() }
    }

    /// Returns the union of the classes.
    pub(crate) fn merge_classes(&self) -> LostRanges {
        self.emptied.unite(&self.current).unite(&self.mixed)
    }

    /// Returns whether the last restore into the ranges of this list has preceded the last recovery, which may have
    /// added others.
    pub(crate) fn has_outdated_repair(&self, configuration: &Configuration) -> bool {
        let epoch = configuration.restore.get_repair().loss_epoch;
        configuration.loss_record.is_some()
            && epoch > self.first_epoch as u32
            && epoch != configuration.salvage_epoch.0 as u32
    }

    /// Moves `spans` to the class `emptied`.
    pub(crate) fn add_emptied(&mut self, spans: Vec<Span>) {
        self.emptied = self.emptied.unite(&LostRanges::from_spans(spans));
        self.current = self.current.subtract(&self.emptied);
        self.mixed = self.mixed.subtract(&self.emptied);
    }

    /// Adds the parts of `spans` that are not listed yet to the class `current`.
    pub(crate) fn add_current(&mut self, spans: Vec<Span>) {
        let added = LostRanges::from_spans(spans).subtract(&self.emptied).subtract(&self.mixed);
        self.current = self.current.unite(&added);
    }

    /// Returns the encoding of a list that covers this one, in at most `max_bytes`, or `None` if none fits.
    /// It gives up the classes first, and then joins adjacent ranges with the keys between them.
    pub(crate) fn encode_within(&self, max_bytes: usize, may_compress: bool) -> Option<Vec<u8>> {
        let count_nodes = |bytes: &[u8]| bytes.len().div_ceil(get_record_chunk_bytes());
        let choose_encoding = |plain: Vec<u8>| {
            let compressed = may_compress.then(|| compress_fences(&plain));
            compressed.filter(|it| count_nodes(it) < count_nodes(&plain)).unwrap_or(plain)
        };
        let (mut bytes, mut spans) =
            (choose_encoding(self.encode()), self.merge_classes().get_spans().to_vec());
        while bytes.len() > max_bytes {
            if spans.is_empty() {
                return None;
            }
            bytes = encode_spans(spans.iter());
            push_fence(&mut bytes, &[self.encode_flags()]);
            bytes = choose_encoding(bytes);
            let join_pair = |pair: &[Span]| Span {
                low: pair[0].low.clone(),
                high: pair[pair.len() - 1].high.clone(),
            };
            spans = if spans.len() > 1 { spans.chunks(2).map(join_pair).collect() } else { vec![] };
        }
        Some(bytes)
    }

    fn encode(&self) -> Vec<u8> {
        let mut spans = Vec::new();
        for (count, class) in (1..).zip([&self.emptied, &self.current, &self.mixed]) {
            spans.extend(class.get_spans().iter().flat_map(|it| std::iter::repeat_n(it, count)));
        }
        spans.sort_by_key(|span| &span.low);
        let mut bytes = encode_spans(spans.into_iter());
        if !bytes.is_empty() {
            let mut fence = [self.first_epoch, self.session_epoch].map(u64::to_le_bytes).concat();
            fence.push(self.encode_flags());
            push_fence(&mut bytes, &fence);
        }
        bytes
    }

    fn encode_flags(&self) -> u8 {
        (u8::from(self.has_verified_survivors) * VERIFIED_FLAG)
            | (u8::from(!self.has_untracked_repairs) * TRACKED_REPAIRS_FLAG)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Self {
        let plain = bytes.strip_prefix(&COMPRESSED_PREFIX).map(decompress_fences);
        let fences = Vec::from_iter(iterate_fences(plain.as_deref().unwrap_or(bytes)));
        let (pairs, rest) = fences.as_chunks::<2>();
        let epochs = rest.first().and_then(|it| it.as_chunks().0.first_chunk()).copied();
        let mut classes: [Vec<Span>; 3] = Default::default();
        for run in pairs.chunk_by(|a, b| a == b) {
            let [low, high] = run[0].map(Bytes::from_slice);
            let count = if epochs.is_some() { run.len().min(3) } else { 3 };
            classes[count - 1].push(Span { low, high });
        }
        let [emptied, current, mixed] = classes.map(LostRanges::from_spans);
        let [first_epoch, session_epoch] = epochs.unwrap_or_default().map(u64::from_le_bytes);
        let flags = rest.first().and_then(|it| it.as_chunks::<8>().1.first()).map_or(0, |it| *it);
        Self {
            has_verified_survivors: flags & VERIFIED_FLAG != 0,
            has_untracked_repairs: flags & TRACKED_REPAIRS_FLAG == 0
                && !mixed.get_spans().is_empty(),
            emptied,
            current,
            mixed,
            first_epoch,
            session_epoch,
        }
    }
}

fn push_fence(bytes: &mut Vec<u8>, fence: &[u8]) {
    bytes.extend((fence.len() as u16).to_le_bytes());
    bytes.extend_from_slice(fence);
}

fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    let length;
    (length, *bytes) = bytes.split_first_chunk()?;
    Some(u16::from_le_bytes(*length).into())
}

fn take_fence<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_length(bytes)?;
    bytes.split_off(..length)
}

fn iterate_fences(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || take_fence(&mut bytes))
}

/// Stores each fence of `plain` as the number of bytes that it shares with the previous one, and its other bytes.
fn compress_fences(plain: &[u8]) -> Vec<u8> {
    let (mut bytes, mut previous) = (COMPRESSED_PREFIX.to_vec(), &[][..]);
    for fence in iterate_fences(plain) {
        let shared_length = count_common_bytes(std::mem::replace(&mut previous, fence), fence);
        bytes.extend((shared_length as u16).to_le_bytes());
        push_fence(&mut bytes, &fence[shared_length..]);
    }
    bytes
}

/// Returns the plain encoding of the `bytes` that follow [`COMPRESSED_PREFIX`].
fn decompress_fences(mut bytes: &[u8]) -> Vec<u8> {
    let (mut fence, mut plain) = (Vec::new(), Vec::new());
    while let Some((shared_length, suffix)) = take_length(&mut bytes).zip(take_fence(&mut bytes)) {
        fence.truncate(shared_length);
        fence.extend_from_slice(suffix);
        push_fence(&mut plain, &fence);
    }
    plain
}

fn encode_spans<'a>(spans: impl Iterator<Item = &'a Span>) -> Vec<u8> {
    let mut bytes = Vec::new();
    spans.flat_map(|it| [&it.low, &it.high]).for_each(|fence| push_fence(&mut bytes, fence));
    bytes
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    const KEY_COUNT: u8 = 24;

    fn generate_spans(random: &mut Rng) -> Vec<Span> {
        let create_fence = |index: u8| match index {
            1..KEY_COUNT => Bytes::from_slice(&[index]),
            _ => Bytes::new(),
        };
        let lows = Vec::from_iter((0..random.u8(..4)).map(|_| random.u8(..KEY_COUNT)));
        let create_span =
            |low| Span { low: create_fence(low), high: create_fence(low + random.u8(1..6)) };
        lows.into_iter().map(create_span).collect()
    }

    fn list_classes(list: &LossList) -> Vec<[bool; 3]> {
        let classes = [&list.emptied, &list.current, &list.mixed];
        (0..KEY_COUNT).map(|key| classes.map(|it| it.contains_key(&[key]))).collect()
    }

    #[test]
    fn each_key_keeps_its_class_in_the_encoding_and_stays_listed_in_any_number_of_bytes() {
        let mut random = Rng::with_seed(1);
        for _ in 0..2000 {
            let spans = [(); 3].map(|()| generate_spans(&mut random));
            let [emptied, current, mixed] = spans.clone().map(LostRanges::from_spans);
            let expected = Vec::from_iter((0..KEY_COUNT).map(|key| {
                let [a, b, c] = [&emptied, &current, &mixed].map(|it| it.contains_key(&[key]));
                [a, b && !a && !c, c && !a]
            }));
            let mut list = LossList { mixed, first_epoch: 7, ..LossList::default() };
            list.has_verified_survivors = random.bool();
            list.add_current(spans[1].clone());
            list.add_emptied(spans[0].clone());
            assert_eq!(list_classes(&LossList::decode(&list.encode())), expected);

            let max_bytes = random.usize(..=list.encode().len().max(1) - 1);
            let Some(bytes) = list.encode_within(max_bytes, false) else {
                assert!(max_bytes < 9, "one range and the flags fit {max_bytes} bytes");
                continue;
            };
            assert!(bytes.len() <= max_bytes);
            for decoded in [&list.encode(), &bytes].map(|bytes| LossList::decode(bytes)) {
                let is_verified = list.has_verified_survivors && !bytes.is_empty();
                assert!(
                    decoded.has_verified_survivors == is_verified && !decoded.has_untracked_repairs
                );
            }
            for (actual, exact) in list_classes(&LossList::decode(&bytes)).iter().zip(expected) {
                assert!(!actual[0] && !actual[1] && (actual[2] || !exact.contains(&true)));
            }
        }
    }

    #[test]
    fn a_compressed_list_has_the_same_ranges_and_classes() {
        let create_span =
            |index| super::super::create_key_span(format!("{index:k>255}").as_bytes());
        let mut list =
            LossList { first_epoch: 7, has_verified_survivors: true, ..LossList::default() };
        list.add_emptied((0..20_000).step_by(2).map(create_span).collect());
        list.add_current((1..20_000).step_by(100).map(create_span).collect());
        let bytes = list.encode_within(usize::MAX, true).unwrap();
        assert!(bytes.len() < list.encode().len() / 20);
        assert!(LossList::decode(&bytes).encode() == list.encode());
        assert!(list.encode_within(usize::MAX, false).unwrap() == list.encode());
    }

    #[test]
    fn the_ranges_of_release_0_6_0_are_mixed() {
        let list = LossList::decode(b"\0\0\x01\0\x02\x01\0\x17\0\0");
        let listed = (0..KEY_COUNT).map(|key| [false, false, !(2..23).contains(&key)]);
        assert_eq!((list_classes(&list), list.first_epoch), (listed.collect(), 0));
        assert!(list.has_untracked_repairs && !list.has_verified_survivors);
    }
}
