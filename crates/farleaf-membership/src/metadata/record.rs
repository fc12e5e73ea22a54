//! The checksummed records of the metadata region: configurations and proposals.

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Address, Epoch, FormatLevel, Link, Ticket};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    CONFIGURATION_SLOT_BYTES, CONFIGURATION_SLOT_COUNT, CONFIGURATIONS, PROPOSAL_SLOT_BYTES,
    PROPOSAL_SLOT_COUNT, PROPOSALS, level3, wait_for_verb,
};
use crate::change::Change;
use crate::configuration::{Configuration, MAX_ENCODED_BYTES};
use crate::error::JoinError;

/// The tag, then the level that has introduced the encoding and the body length, then the checksum of the body.
const HEADER_BYTES: usize = 3 * WORD_BYTES;

const _: () = assert!(HEADER_BYTES + MAX_ENCODED_BYTES == CONFIGURATION_SLOT_BYTES);

/// The value of a ballot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub(crate) change: Change,
    /// The checksum of the next configuration, so that two releases never install different ones. A proposal
    /// of Farleaf 0.5.0 has none.
    pub(crate) result_checksum: Option<u64>,
}

impl Proposal {
    /// Returns whether a proposal of `change` fits its slot.
    pub(crate) fn can_store(change: &Change) -> bool {
        let proposal = Self { change: change.clone(), result_checksum: Some(u64::MAX) };
        RecordSlot::for_proposal(Epoch(0), 0).can_store(&proposal)
    }
}

/// The location and the expected tag of a record.
#[derive(Clone, Copy)]
pub(crate) struct RecordSlot {
    address: Address,
    capacity_bytes: usize,
    tag: u64,
}

impl RecordSlot {
    pub(crate) fn for_configuration(epoch: Epoch) -> Self {
        let offset = epoch.0 % CONFIGURATION_SLOT_COUNT * CONFIGURATION_SLOT_BYTES as u64;
        let address = CONFIGURATIONS.add_offset(offset);
        Self { address, capacity_bytes: CONFIGURATION_SLOT_BYTES, tag: epoch.0 }
    }

    pub(crate) fn for_proposal(epoch: Epoch, ballot: u32) -> Self {
        let offset = u64::from(ballot % PROPOSAL_SLOT_COUNT) * PROPOSAL_SLOT_BYTES as u64;
        let tag = epoch.0 << 24 | u64::from(ballot);
        Self { address: PROPOSALS.add_offset(offset), capacity_bytes: PROPOSAL_SLOT_BYTES, tag }
    }

    /// Returns whether [`RecordSlot::encode`] accepts `value`.
    pub(crate) fn can_store(self, value: &impl Serialize) -> bool {
        let body = postcard::to_stdvec(value).expect("a Vec accepts every write");
        HEADER_BYTES + body.len() <= self.capacity_bytes
    }

    pub(crate) fn encode(self, value: &impl Serialize) -> Record {
        let body = postcard::to_stdvec(value).expect("a Vec accepts every write");
        self.create_record(FormatLevel::LEVEL_4, body)
    }

    fn create_record(self, encoding: FormatLevel, mut body: Vec<u8>) -> Record {
        body.resize(body.len().next_multiple_of(WORD_BYTES), 0);
        assert!(HEADER_BYTES + body.len() <= self.capacity_bytes, "a record exceeds its slot");
        let size_word = u64::from(encoding.0) | (body.len() as u64) << 32;
        let checksum = xxh3_64_with_seed(&body, self.tag);
        let header = [self.tag, size_word, checksum].map(u64::to_le_bytes).concat();
        Record { address: self.address, header, body, checksum }
    }

    /// Returns the configuration of `epoch`, or `None` if its slot holds another or a damaged record.
    pub(crate) async fn read_configuration(
        link: &Link,
        epoch: Epoch,
    ) -> Result<Option<Configuration>, JoinError> {
        Self::for_configuration(epoch).read(link, level3::decode_configuration).await
    }

    /// As [`RecordSlot::read_configuration`], for the proposal of `ballot` in the epoch of `configuration`.
    pub(crate) async fn read_proposal(
        link: &Link,
        configuration: &Configuration,
        ballot: u32,
    ) -> Result<Option<Proposal>, JoinError> {
        let decode_level3 = |body: &[u8]| {
            let change = level3::decode_change(body, configuration)?;
            Some(Proposal { change, result_checksum: None })
        };
        Self::for_proposal(configuration.epoch, ballot).read(link, decode_level3).await
    }

    async fn read<T: DeserializeOwned>(
        self,
        link: &Link,
        decode_level3: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<Option<T>, JoinError> {
        let header = wait_for_verb(link, link.read(self.address, HEADER_BYTES)).await?;
        let (version, length) = (header.get_word(1) as u32, (header.get_word(1) >> 32) as usize);
        if header.get_word(0) != self.tag || version == 0 {
            return Ok(None);
        }
        let encoding = FormatLevel(version);
        if !(FormatLevel::LEVEL_3..=FormatLevel::LEVEL_4).contains(&encoding) {
            return Err(JoinError::FormatVersion { address: link.get_address().into(), version });
        }
        if length > self.capacity_bytes - HEADER_BYTES || !length.is_multiple_of(WORD_BYTES) {
            return Ok(None);
        }
        let body_address = self.address.add_offset(HEADER_BYTES as u64);
        let body = wait_for_verb(link, link.read(body_address, length)).await?;
        Ok(match encoding {
            _ if xxh3_64_with_seed(&body, self.tag) != header.get_word(2) => None,
            FormatLevel::LEVEL_3 => decode_level3(&body),
            _ => postcard::from_bytes(&body).ok(),
        })
    }
}

/// An encoded record. All writers of one tag write the same bytes, so they may overlap.
pub(crate) struct Record {
    address: Address,
    header: Vec<u8>,
    body: Vec<u8>,
    pub(crate) checksum: u64,
}

impl Record {
    pub(crate) fn from_configuration(configuration: &Configuration) -> Self {
        let slot = RecordSlot::for_configuration(configuration.epoch);
        match &configuration.level3_body {
            Some(body) => slot.create_record(FormatLevel::LEVEL_3, body.to_vec()),
            None => slot.encode(configuration),
        }
    }

    /// Posts the body and then the header, so that a header implies its body.
    pub(crate) fn write(&self, link: &Link) -> Ticket {
        link.write(self.address.add_offset(HEADER_BYTES as u64), &self.body);
        link.write(self.address, &self.header)
    }

    /// Writes the record unless its header is present.
    pub(crate) async fn write_if_absent(&self, link: &Link) -> Result<(), JoinError> {
        if !self.check_present(link).await? {
            wait_for_verb(link, self.write(link)).await?;
        }
        Ok(())
    }

    /// Returns whether the server of `link` has the header of the record.
    pub(crate) async fn check_present(&self, link: &Link) -> Result<bool, JoinError> {
        Ok(*wait_for_verb(link, link.read(self.address, HEADER_BYTES)).await? == *self.header)
    }
}
