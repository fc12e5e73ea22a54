//! What the configuration records about restores from a dump.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

/// The restore that has exclusive use of a new pool. Each `owner` is the random id of one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum RestorePhase {
    /// The pool serves all workers.
    #[default]
    Idle,
    /// The other workers are stopped, but may have written before.
    Claimed { owner: u64 },
    /// Every entry of the pool comes from a dump, and no other worker has read one.
    Loading { owner: u64 },
}

impl RestorePhase {
    /// Returns the id of the only process whose requests may run, if there is one.
    pub fn get_owner(self) -> Option<u64> {
        match self {
            Self::Idle => None,
            Self::Claimed { owner } | Self::Loading { owner } => Some(owner),
        }
    }
}

/// The part of a configuration that restores change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreState {
    /// The progress of a restore into a new pool.
    pub phase: RestorePhase,
    /// The owner of the last restore that has filled a new pool. By this, an owner tells its own last
    /// step from that of a restore which has replaced it. After a repair, it has [`Repair::source_time_ms`] and
    /// [`Repair::source_epoch`] instead.
    pub finished_owner: Option<u64>,
    /// The other fields of the [`Repair`], which has no field of its own because commit `55b4b4f5` must compute the same
    /// configurations. That release stores the last `salvage_epoch` whose ranges it has filled from a complete dump.
    pub repair_word: u64,
}

/// The last restore into lost ranges, which is called a repair.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Repair {
    /// The random id of the process that has begun it and not finished. No other may change the lost ranges, and
    /// their loss cannot be accepted.
    pub owner: Option<NonZeroU32>,
    /// The low bits of the `salvage_epoch` in which it began.
    pub loss_epoch: u32,
    /// Whether its source is a complete dump.
    pub is_complete: bool,
    /// Whether a new dump may take the name of one from before that epoch.
    pub permits_dump: bool,
    /// The time of the newest dump that any repair has used. It is 0 for a dump that does not tell its time.
    pub source_time_ms: Option<u64>,
    /// The low bits of the epoch of that dump, as in its file.
    pub source_epoch: u64,
}

impl Repair {
    /// The largest `owner`.
    pub const MAX_OWNER: u32 = (1 << 29) - 1;
    const PACKED_FLAG: u64 = 1 << 63;
    const COMPLETE_FLAG: u64 = 1 << 62;
    const DUMP_FLAG: u64 = 1 << 61;
    /// The width of the time in a dump file.
    const TIME_BITS: u32 = 43;

    /// Returns the state of the loss of `loss_epoch`, which has no repair unless this is one.
    pub fn for_loss(self, loss_epoch: u64) -> Self {
        let (loss_epoch, Self { source_time_ms, source_epoch, .. }) = (loss_epoch as u32, self);
        match self.loss_epoch == loss_epoch {
            true => self,
            false => Self { loss_epoch, source_time_ms, source_epoch, ..Self::default() },
        }
    }
}

impl RestoreState {
    /// Returns the last repair.
    pub fn get_repair(&self) -> Repair {
        let word = self.repair_word;
        if word & Repair::PACKED_FLAG == 0 {
            let (is_complete, source_time_ms) = (word != 0, (word != 0).then_some(0));
            return Repair {
                loss_epoch: word as u32,
                is_complete,
                source_time_ms,
                ..Repair::default()
            };
        }
        Repair {
            owner: NonZeroU32::new((word >> 32) as u32 & Repair::MAX_OWNER),
            loss_epoch: word as u32,
            is_complete: word & Repair::COMPLETE_FLAG != 0,
            permits_dump: word & Repair::DUMP_FLAG != 0,
            source_time_ms: self.finished_owner.map(|it| it % (1 << Repair::TIME_BITS)),
            source_epoch: self.finished_owner.unwrap_or(0) >> Repair::TIME_BITS,
        }
    }

    /// Returns this state with `repair` as the last one.
    pub fn with_repair(self, repair: Repair) -> Self {
        let owner = u64::from(repair.owner.map_or(0, NonZeroU32::get));
        let flags = Repair::PACKED_FLAG
            | (u64::from(repair.is_complete) * Repair::COMPLETE_FLAG)
            | (u64::from(repair.permits_dump) * Repair::DUMP_FLAG);
        let repair_word = flags | owner << 32 | u64::from(repair.loss_epoch);
        let finished_owner =
            repair.source_time_ms.map(|it| repair.source_epoch << Repair::TIME_BITS | it);
        Self { finished_owner, repair_word, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repair_is_stored_in_the_fields_of_release_0_6_0() {
        let old: RestoreState = postcard::from_bytes(&[0, 1, 77, 9]).unwrap();
        let expected = Repair {
            loss_epoch: 9,
            is_complete: true,
            source_time_ms: Some(0),
            ..Repair::default()
        };
        assert_eq!(old.get_repair(), expected);
        assert_eq!(RestoreState::default().get_repair(), Repair::default());
        let largest = Repair {
            owner: NonZeroU32::new(Repair::MAX_OWNER),
            loss_epoch: u32::MAX,
            is_complete: false,
            permits_dump: true,
            source_time_ms: Some((1 << 43) - 1),
            source_epoch: (1 << 20) - 1,
        };
        for repair in [Repair::default(), expected, largest] {
            assert_eq!(old.with_repair(repair).get_repair(), repair);
        }
    }
}
