//! The dump file format. `docs/reference/formats.md` specifies it.
//!
//! A file is a header, data blocks and an end block. The checksum of each block includes the
//! previous checksum, so blocks cannot be dropped, repeated or reordered unnoticed.

use std::io::{self, ErrorKind, Read, Write};

use farleaf_tree::{Entries, MAX_KEY_BYTES, MAX_VALUE_BYTES};
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAGIC: [u8; 12] = *b"FARLEAF-DUMP";
/// The magic and the version.
const PREAMBLE_BYTES: u64 = 16;
/// From version 3 on, the four words of a [`DumpOrigin`] and their checksum follow the preamble.
const ORIGIN_BYTES: usize = 32;
/// The flag shares a word with the low bits of the epoch and with the time. Commit `55b4b4f5` writes zeros for those,
/// and ignores them.
const EPOCH_BITS: u32 = 20;
const EPOCH_MASK: u64 = (1 << EPOCH_BITS) - 1;
const TIME_SHIFT: u32 = 1 + EPOCH_BITS;
/// It shares a word with the size of the nodes, which is even. That size is an estimate to earlier releases too.
const RECORDED_TIME_FLAG: u64 = 1;
/// Payload length and entry count, 4 bytes each.
const BLOCK_HEADER_BYTES: usize = 8;
const CHECKSUM_BYTES: usize = 8;
/// Key length in 2 bytes and value length in 4.
const ENTRY_HEADER_BYTES: usize = 6;
/// The writer ends a block once it has this size.
const TARGET_BLOCK_BYTES: usize = 1 << 20;
const MAX_PAYLOAD_BYTES: usize = 2 << 20;

/// The format version of a dump file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum DumpVersion {
    /// The only one that Farleaf 0.4.1 and earlier read. Chosen values can hide damage from its checksum.
    Version1 = 1,
    /// The latest one that Farleaf 0.5.0 reads. Its checksum is SHA-256.
    Version2 = 2,
    /// As version 2, and it names the pool that it comes from.
    #[default]
    Version3 = 3,
}

impl TryFrom<u32> for DumpVersion {
    type Error = DumpFileError;

    fn try_from(number: u32) -> Result<Self, DumpFileError> {
        match number {
            1 => Ok(Self::Version1),
            2 => Ok(Self::Version2),
            3 => Ok(Self::Version3),
            _ => Err(DumpFileError::UnsupportedVersion(number)),
        }
    }
}

impl DumpVersion {
    fn compute_checksum(self, previous_checksum: u64, block: &[u8]) -> u64 {
        match self {
            Self::Version1 => xxh3_64_with_seed(block, previous_checksum),
            Self::Version2 | Self::Version3 => {
                let hasher = Sha256::new_with_prefix(previous_checksum.to_le_bytes());
                u64::from_le_bytes(hasher.chain_update(block).finalize().as_chunks().0[0])
            }
        }
    }
}

/// The pool that a dump comes from, as it was when the dump began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct DumpOrigin {
    pub(super) pool_id: u64,
    /// See [`PoolHistory::loss_epoch`](farleaf_tree::PoolHistory::loss_epoch).
    pub(super) loss_epoch: u64,
    /// The size of the allocated nodes in one replica.
    pub(super) node_bytes: u64,
    /// Whether the dump covers only some key ranges.
    pub(super) is_partial: bool,
    /// The milliseconds since 1970 at which its entries were current, or 0 if that is unknown.
    pub(super) time_ms: u64,
    /// Whether every member of the pool has stored that time.
    pub(super) has_recorded_time: bool,
    /// The epoch of the pool when the dump chose that time, if it has one. The file has only its low bits.
    pub(super) epoch: u64,
}

impl DumpOrigin {
    /// Returns whether the dump is known to have begun after `epoch`.
    pub(super) fn follows_epoch(&self, epoch: u64) -> bool {
        let distance = self.epoch.wrapping_sub(epoch) & EPOCH_MASK;
        self.time_ms > 0 && (1..=EPOCH_MASK / 2).contains(&distance)
    }

    /// Returns whether the dump is known to have begun in `epoch`.
    pub(super) fn has_epoch(&self, epoch: u64) -> bool {
        self.time_ms > 0 && (self.epoch ^ epoch) & EPOCH_MASK == 0
    }

    fn encode(&self) -> Vec<u8> {
        let flags = self.time_ms << TIME_SHIFT
            | (self.epoch & EPOCH_MASK) << 1
            | u64::from(self.is_partial);
        let size_word = self.node_bytes & !RECORDED_TIME_FLAG | u64::from(self.has_recorded_time);
        let words = [self.pool_id, self.loss_epoch, size_word, flags];
        words.map(u64::to_le_bytes).concat()
    }

    /// Reads the origin that follows the preamble, and moves `position` past it.
    fn read_from(input: &mut impl Read, position: &mut Position) -> Result<Self, DumpFileError> {
        let mut words = [[0; 8]; (ORIGIN_BYTES + CHECKSUM_BYTES) / 8];
        input.read_exact(words.as_flattened_mut()).map_err(|it| describe_read_error(it, 0))?;
        let [pool_id, loss_epoch, size_word, flags, checksum] = words.map(u64::from_le_bytes);
        if checksum != position.advance(&words.as_flattened()[..ORIGIN_BYTES], 0) {
            let reason = "the checksum of the header does not match";
            return Err(DumpFileError::Damaged { offset: 0, reason });
        }
        let (is_partial, time_ms) = (flags & 1 == 1, flags >> TIME_SHIFT);
        Ok(Self {
            pool_id,
            loss_epoch,
            node_bytes: size_word & !RECORDED_TIME_FLAG,
            is_partial,
            time_ms,
            has_recorded_time: size_word & RECORDED_TIME_FLAG != 0,
            epoch: flags >> 1 & EPOCH_MASK,
        })
    }
}

/// Why a dump file cannot be read.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs)]
pub enum DumpFileError {
    #[error("not a Farleaf dump")]
    WrongMagic,
    #[error("the dump has format version {0}, and this program reads versions 1 to 3")]
    UnsupportedVersion(u32),
    #[error("the dump is truncated in the block at byte {offset}")]
    Truncated { offset: u64 },
    #[error("the dump is damaged in the block at byte {offset}: {reason}")]
    Damaged { offset: u64, reason: &'static str },
    #[error(transparent)]
    Io(#[from] io::Error),
}

fn describe_read_error(error: io::Error, offset: u64) -> DumpFileError {
    match error.kind() {
        ErrorKind::UnexpectedEof => DumpFileError::Truncated { offset },
        _ => error.into(),
    }
}

/// The start of a block, with what a reader needs to resume there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Position {
    pub(super) offset: u64,
    /// The number of entries before the block.
    pub(super) entry_count: u64,
    previous_checksum: u64,
    version: DumpVersion,
}

impl Position {
    fn create_first(version: DumpVersion) -> Self {
        Self { offset: PREAMBLE_BYTES, entry_count: 0, previous_checksum: 0, version }
    }

    /// Moves past `block`, which is a block header and its payload, and returns its checksum.
    fn advance(&mut self, block: &[u8], entry_count: u32) -> u64 {
        self.offset += (block.len() + CHECKSUM_BYTES) as u64;
        self.entry_count += u64::from(entry_count);
        self.previous_checksum = self.version.compute_checksum(self.previous_checksum, block);
        self.previous_checksum
    }
}

pub(super) struct DumpWriter<W> {
    output: W,
    pub(super) position: Position,
    block: Vec<u8>,
    block_entry_count: u32,
}

impl<W: Write> DumpWriter<W> {
    /// Writes the file header, which has `origin` from version 3 on.
    pub(super) fn new(
        mut output: W,
        version: DumpVersion,
        origin: &DumpOrigin,
    ) -> io::Result<Self> {
        output.write_all(&MAGIC)?;
        output.write_all(&(version as u32).to_le_bytes())?;
        let mut position = Position::create_first(version);
        if version == DumpVersion::Version3 {
            let origin = origin.encode();
            output.write_all(&origin)?;
            output.write_all(&position.advance(&origin, 0).to_le_bytes())?;
        }
        let block = vec![0; BLOCK_HEADER_BYTES];
        Ok(Self { output, position, block, block_entry_count: 0 })
    }

    /// Appends an entry. Keys must ascend strictly.
    #[inline]
    pub(super) fn write_entry(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.block.extend_from_slice(&(key.len() as u16).to_le_bytes());
        self.block.extend_from_slice(&(value.len() as u32).to_le_bytes());
        self.block.extend_from_slice(key);
        self.block.extend_from_slice(value);
        self.block_entry_count += 1;
        if self.block.len() >= TARGET_BLOCK_BYTES { self.write_block() } else { Ok(()) }
    }

    /// Writes the end block, and returns the position after it.
    pub(super) fn finish(mut self) -> io::Result<Position> {
        if self.block_entry_count > 0 {
            self.write_block()?;
        }
        self.block.extend_from_slice(&self.position.entry_count.to_le_bytes());
        self.write_block()?;
        self.output.flush()?;
        Ok(self.position)
    }

    fn write_block(&mut self) -> io::Result<()> {
        let payload_length = (self.block.len() - BLOCK_HEADER_BYTES) as u32;
        let entry_count = std::mem::take(&mut self.block_entry_count);
        self.block[..4].copy_from_slice(&payload_length.to_le_bytes());
        self.block[4..8].copy_from_slice(&entry_count.to_le_bytes());
        let checksum = self.position.advance(&self.block, entry_count);
        self.block.extend_from_slice(&checksum.to_le_bytes());
        self.output.write_all(&self.block)?;
        self.block.truncate(BLOCK_HEADER_BYTES);
        Ok(())
    }
}

pub(super) struct DumpReader<R> {
    input: R,
    pub(super) position: Position,
    block: Vec<u8>,
    last_key: Option<Vec<u8>>,
    /// It is `None` before version 3, and in a resumed reader.
    pub(super) origin: Option<DumpOrigin>,
}

impl<R: Read> DumpReader<R> {
    /// Reads the file header.
    pub(super) fn new(mut input: R) -> Result<Self, DumpFileError> {
        let mut header = Vec::new();
        input.by_ref().take(PREAMBLE_BYTES).read_to_end(&mut header)?;
        let version = header.strip_prefix(&MAGIC).ok_or(DumpFileError::WrongMagic)?;
        let version = version.try_into().map_err(|_| DumpFileError::Truncated { offset: 0 })?;
        let mut position = Position::create_first(u32::from_le_bytes(version).try_into()?);
        let origin = (position.version == DumpVersion::Version3)
            .then(|| DumpOrigin::read_from(&mut input, &mut position))
            .transpose()?;
        Ok(Self { origin, ..Self::resume(input, position) })
    }

    /// Continues with `input`, which is at `position`.
    pub(super) fn resume(input: R, position: Position) -> Self {
        Self { input, position, block: Vec::new(), last_key: None, origin: None }
    }

    /// Returns the entries of the next block whose keys `is_selected` accepts, or `None` after a valid end of the file.
    pub(super) fn read_entries(
        &mut self,
        expected_count: usize,
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<Entries>, DumpFileError> {
        let mut entries = Entries::with_capacity(expected_count, TARGET_BLOCK_BYTES);
        let is_data = self.visit_block(|key, value| {
            if is_selected(key) {
                entries.push(key, value);
            }
        })?;
        Ok(is_data.then_some(entries))
    }

    /// Validates the next block and passes its entries to `visit`. Returns `false` after a valid end
    /// of the file.
    pub(super) fn visit_block(
        &mut self,
        visit: impl FnMut(&[u8], &[u8]),
    ) -> Result<bool, DumpFileError> {
        let offset = self.position.offset;
        let describe_damage = |reason| DumpFileError::Damaged { offset, reason };
        let describe_failure = |error| describe_read_error(error, offset);
        let mut header = [[0; 4]; 2];
        self.input.read_exact(header.as_flattened_mut()).map_err(describe_failure)?;
        let [payload_length, entry_count] = header.map(u32::from_le_bytes);
        if payload_length as usize > MAX_PAYLOAD_BYTES {
            return Err(describe_damage("the payload exceeds 2 MiB"));
        }
        self.block.resize(BLOCK_HEADER_BYTES + payload_length as usize + CHECKSUM_BYTES, 0);
        self.block[..BLOCK_HEADER_BYTES].copy_from_slice(header.as_flattened());
        self.input.read_exact(&mut self.block[BLOCK_HEADER_BYTES..]).map_err(describe_failure)?;
        let (block, checksum) = self.block.split_at(self.block.len() - CHECKSUM_BYTES);
        if checksum != self.position.advance(block, entry_count).to_le_bytes() {
            return Err(describe_damage("the checksum does not match"));
        }
        let payload = &block[BLOCK_HEADER_BYTES..];
        if entry_count > 0 {
            let last_key = parse_entries(payload, entry_count, self.last_key.as_deref(), visit);
            self.last_key = last_key.map_err(describe_damage)?.map(<[u8]>::to_vec);
        } else if payload != self.position.entry_count.to_le_bytes() {
            return Err(describe_damage("the total entry count does not match"));
        } else if self.input.read(&mut [0])? > 0 {
            return Err(describe_damage("data follows the end block"));
        }
        Ok(entry_count > 0)
    }
}

/// Passes the entries of `payload` to `visit`, and returns the last key.
fn parse_entries<'a>(
    mut payload: &'a [u8],
    entry_count: u32,
    mut last_key: Option<&'a [u8]>,
    mut visit: impl FnMut(&[u8], &[u8]),
) -> Result<Option<&'a [u8]>, &'static str> {
    const OVERRUN: &str = "an entry extends past the payload";
    for _ in 0..entry_count {
        let header = payload.split_off(..ENTRY_HEADER_BYTES).ok_or(OVERRUN)?;
        let key_length = usize::from(u16::from_le_bytes([header[0], header[1]]));
        let value_length =
            u32::from_le_bytes([header[2], header[3], header[4], header[5]]) as usize;
        if key_length > MAX_KEY_BYTES || value_length > MAX_VALUE_BYTES {
            return Err("a key or a value exceeds its size limit");
        }
        let entry = payload.split_off(..key_length + value_length).ok_or(OVERRUN)?;
        let (key, value) = entry.split_at(key_length);
        if Some(key) <= last_key {
            return Err("the keys do not ascend");
        }
        last_key = Some(key);
        visit(key, value);
    }
    if payload.is_empty() { Ok(last_key) } else { Err("data follows the last entry") }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Existing files must stay readable, so these bytes never change. The checksums are from the
    /// reference implementation of XXH3.
    const VERSION_1_FILE: &[u8] = b"FARLEAF-DUMP\x01\0\0\0\
        \x1a\0\0\0\x03\0\0\0\
        \0\0\0\0\0\0\
        \x01\0\x03\0\0\0aone\
        \x03\0\x01\0\0\0a\0\xff\0\
        \x36\x9b\x3b\x88\xf2\xcb\x64\x4c\
        \x08\0\0\0\0\0\0\0\
        \x03\0\0\0\0\0\0\0\
        \xf8\x13\x1a\xeb\x1b\x8b\x17\x0b";

    /// The checksums are from Python's `hashlib`.
    const VERSION_2_FILE: &[u8] = b"FARLEAF-DUMP\x02\0\0\0\
        \x1a\0\0\0\x03\0\0\0\
        \0\0\0\0\0\0\
        \x01\0\x03\0\0\0aone\
        \x03\0\x01\0\0\0a\0\xff\0\
        \x74\xb7\x34\x2e\x71\x7d\xcc\x47\
        \x08\0\0\0\0\0\0\0\
        \x03\0\0\0\0\0\0\0\
        \x0d\xe4\x74\x49\xdc\xac\x1e\x73";

    const ORIGIN: DumpOrigin = DumpOrigin {
        pool_id: 0x0807_0605_0403_0201,
        loss_epoch: 9,
        node_bytes: 4096,
        is_partial: true,
        time_ms: 0,
        has_recorded_time: false,
        epoch: 0,
    };

    const VERSION_3_FILE: &[u8] = b"FARLEAF-DUMP\x03\0\0\0\
        \x01\x02\x03\x04\x05\x06\x07\x08\
        \x09\0\0\0\0\0\0\0\
        \0\x10\0\0\0\0\0\0\
        \x01\0\0\0\0\0\0\0\
        \x42\xf9\x63\xb4\x5f\xcb\xcc\xa5\
        \x1a\0\0\0\x03\0\0\0\
        \0\0\0\0\0\0\
        \x01\0\x03\0\0\0aone\
        \x03\0\x01\0\0\0a\0\xff\0\
        \xde\xa2\x45\xe5\x5d\xa7\x47\xf8\
        \x08\0\0\0\0\0\0\0\
        \x03\0\0\0\0\0\0\0\
        \x1d\x3d\xae\xd0\x21\x57\x14\xba";

    fn create_fixture_entries() -> Entries {
        let mut entries = Entries::default();
        entries.push(b"", b"");
        entries.push(b"a", b"one");
        entries.push(b"a\0\xff", b"\0");
        entries
    }

    fn write_file(entries: &Entries) -> Vec<u8> {
        write_version(entries, DumpVersion::default())
    }

    fn write_version(entries: &Entries, version: DumpVersion) -> Vec<u8> {
        let mut file = Vec::new();
        let mut writer = DumpWriter::new(&mut file, version, &ORIGIN).unwrap();
        entries.iter().for_each(|(key, value)| writer.write_entry(key, value).unwrap());
        assert_eq!(writer.finish().unwrap().offset, file.len() as u64);
        file
    }

    fn read_file(file: &[u8]) -> Result<Entries, DumpFileError> {
        let mut entries = Entries::default();
        let mut reader = DumpReader::new(file)?;
        while reader.visit_block(|key, value| entries.push(key, value))? {}
        Ok(entries)
    }

    #[test]
    fn reads_and_writes_every_version() {
        let entries = create_fixture_entries();
        assert_eq!(write_version(&entries, DumpVersion::Version1), VERSION_1_FILE);
        assert_eq!(write_version(&entries, DumpVersion::Version2), VERSION_2_FILE);
        assert_eq!(write_file(&entries), VERSION_3_FILE);
        assert_eq!(DumpReader::new(VERSION_3_FILE).unwrap().origin, Some(ORIGIN));
        for file in [VERSION_1_FILE, VERSION_2_FILE, VERSION_3_FILE] {
            assert_eq!(read_file(file).unwrap(), entries);
        }
        assert_eq!(read_file(&write_file(&Entries::default())).unwrap(), Entries::default());
    }

    fn count_accepted_bit_flips(intact_file: &[u8]) -> usize {
        let is_accepted = |bit: &usize| {
            let mut file = intact_file.to_vec();
            file[bit / 8] ^= 1 << (bit % 8);
            read_file(&file).is_ok()
        };
        (0..intact_file.len() * 8).filter(is_accepted).count()
    }

    /// The first half of this value cancels a constant of XXH3, which then ignores the second.
    #[test]
    fn no_value_hides_damage_from_the_default_version() {
        let mut entries = Entries::default();
        entries.push(b"id", b"\xde\xd4\x6d\xe9\x83\x90\x97\xdb12345678");
        assert_eq!(count_accepted_bit_flips(&write_version(&entries, DumpVersion::Version1)), 64);
        assert_eq!(count_accepted_bit_flips(&write_file(&entries)), 0);
    }

    #[test]
    fn refuses_every_truncation_bit_flip_and_extension() {
        for file in [VERSION_1_FILE, VERSION_2_FILE, VERSION_3_FILE] {
            for length in 0..file.len() {
                let error = read_file(&file[..length]).unwrap_err();
                assert!(length < MAGIC.len() || matches!(error, DumpFileError::Truncated { .. }));
            }
            assert_eq!(count_accepted_bit_flips(file), 0);
            assert!(read_file(&[file, b"\n"].concat()).is_err());
        }
        let error = read_file(b"FARLEAF-DUMP\x04\0\0\0").unwrap_err();
        assert!(matches!(error, DumpFileError::UnsupportedVersion(4)));
    }

    #[test]
    fn resumes_at_a_block_and_refuses_a_missing_one() {
        let mut entries = Entries::default();
        (0..40).for_each(|index| entries.push(&[index; MAX_KEY_BYTES], &[index; MAX_VALUE_BYTES]));
        let file = write_file(&entries);
        assert_eq!(read_file(&file).unwrap(), entries);

        let mut reader = DumpReader::new(&file[..]).unwrap();
        reader.read_entries(0, |_| true).unwrap();
        let second = reader.position;
        let expected = reader.read_entries(0, |_| true).unwrap();
        let (head, tail) = file.split_at(second.offset as usize);
        assert_eq!(DumpReader::resume(tail, second).read_entries(0, |_| true).unwrap(), expected);
        assert!(read_file(&[head, &file[reader.position.offset as usize..]].concat()).is_err());
    }

    /// Checksums are recomputed after each mutation, so that it reaches the entry parser.
    #[test]
    fn fuzzed_blocks_are_refused_or_canonical() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut accepted_count = 0;
        for _ in 0..200_000 {
            let mut file = Vec::new();
            let mut writer = DumpWriter::new(&mut file, DumpVersion::default(), &ORIGIN).unwrap();
            for (key, value) in create_fixture_entries().iter() {
                writer.write_entry(key, value).unwrap();
            }
            for _ in 0..random.usize(1..4) {
                let index = random.usize(BLOCK_HEADER_BYTES..writer.block.len());
                match random.u8(..5) {
                    0 => writer.block[index] = random.u8(..),
                    1 => writer.block[index] = random.u8(..4),
                    2 => writer.block.insert(index, random.u8(..4)),
                    3 => drop(writer.block.remove(index)),
                    _ => writer.block_entry_count = random.u32(..5),
                }
            }
            writer.finish().unwrap();
            if let Ok(entries) = read_file(&file) {
                assert!(entries.iter().is_sorted_by(|left, right| left.0 < right.0));
                assert_eq!(write_file(&entries), file);
                accepted_count += 1;
            }
        }
        assert!((1_000..100_000).contains(&accepted_count), "accepted_count is {accepted_count}");
    }
}
