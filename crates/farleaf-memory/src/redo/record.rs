//! The records of the redo log. A record holds the result of a verb or a control call and never its
//! operands, so a replay may repeat a change that a checkpoint already has.

use farleaf_fabric::control::{LogPosition, Start};
use farleaf_fabric::wire::{Verb, WORD_BYTES};
use farleaf_fabric::{Address, Epoch, Incarnation, LeaseId, Region};
use serde::{Deserialize, Serialize};

/// No control record is longer.
pub(crate) const MAX_CONTROL_RECORD_BYTES: u64 = 40;

/// Why records that have passed their checksum cannot be replayed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed redo log: {0}")]
pub struct MalformedLog(pub &'static str);

/// A change of the state outside the regions. The end of a lease needs none, since a restart ends all leases.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ControlRecord {
    /// Zeroes every region, and forgets every lease and start.
    Reset(Incarnation),
    Start(Start),
    RaiseEpoch(Epoch),
    /// Zeroes the slot.
    Open {
        lease: LeaseId,
        epoch: Epoch,
        slot: u32,
    },
    Retain(LeaseId),
    /// Frees and zeroes the slot of the lease, if it has one, and keeps its id from opening.
    Retire(LeaseId),
    /// A request has reported this position of another log.
    PeerPosition(LogPosition),
}

impl ControlRecord {
    pub(super) fn may_zero_slot(self) -> bool {
        matches!(self, Self::Open { .. } | Self::Retire(_))
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Record<'a> {
    Store { address: Address, data: &'a [u8] },
    Control(ControlRecord),
}

impl<'a> Record<'a> {
    /// A store is encoded as a `WRITE`. A control record follows the head of a `READ` of its padded length.
    #[inline]
    pub(super) fn encode(self, output: &mut Vec<u8>) {
        match self {
            Self::Store { address, data } => Verb::Write { address, data }.encode(output),
            Self::Control(record) => {
                let mut bytes = [0; MAX_CONTROL_RECORD_BYTES as usize - WORD_BYTES];
                let encoded = postcard::to_slice(&record, &mut bytes).expect("the record fits");
                let length = encoded.len().next_multiple_of(WORD_BYTES);
                let address = Address { region: Region::Data, offset: 0 };
                Verb::Read { address, length }.encode(output);
                output.extend_from_slice(&bytes[..length]);
            }
        }
    }

    /// Removes the first record from `input`.
    #[inline]
    pub(super) fn decode(input: &mut &'a [u8]) -> Result<Self, MalformedLog> {
        let record = match Verb::decode(input) {
            Ok(Verb::Write { address, data }) => Some(Self::Store { address, data }),
            Ok(Verb::Read { length, .. }) => {
                let bytes = input.split_off(..length);
                bytes.and_then(|bytes| postcard::from_bytes(bytes).ok()).map(Self::Control)
            }
            _ => None,
        };
        record.ok_or(MalformedLog("a record cannot be decoded"))
    }
}
