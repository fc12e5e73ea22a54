//! Which writes a read must see and which it may see.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::scenario::{EntryId, Share, WriteId};

/// What is wrong with an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Problem {
    #[error("the value was never written")]
    UnknownValue,
    #[error("a key next to it was returned and never written")]
    UnknownKey,
    #[error("the answer shows a write that was not yet due")]
    Premature,
    #[error("the answer misses an acknowledged write")]
    Stale,
    /// Unlike the others, this is no error of the index if a write was slower than its timeout.
    #[error("the answer misses a write that was due more than the write timeout earlier")]
    Overdue,
    #[error("the key is repeated, out of order or out of bounds")]
    OutOfOrder,
    #[error("the page is longer than its limit, or empty before the end of the range")]
    PageLength,
    #[error("a write reported the wrong previous state")]
    PreviousState,
    #[error("the response has the wrong type")]
    ResponseType,
}

/// A wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("depot {}, entry {}: {problem}", entry.depot, entry.index)]
pub(crate) struct Violation {
    pub(crate) problem: Problem,
    pub(crate) entry: EntryId,
}

/// Generators that may be killed. Others never require their writes from an event time on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Victims {
    pub(crate) generators: Vec<u64>,
    pub(crate) from_time: f64,
}

#[derive(Clone, Copy)]
enum WriteState {
    /// The previous write of the entry is not acknowledged. The number is the caller's tag.
    Queued(usize),
    Sent,
    AcknowledgedAt(f64),
}

/// The recent writes of one generator. A write that is due and not listed was acknowledged before
/// every outstanding read was sent, so the table is as small as the set of operations in flight.
pub(crate) struct OwnWrites {
    pub(crate) share: Share,
    victims: Victims,
    states: FxHashMap<u64, WriteState>,
    acknowledged: VecDeque<(f64, u64)>,
    queued_count: usize,
}

/// Packs a write into a word: 9 bits for the number, 16 for the depot and 39 for the index.
#[inline]
fn pack_write(write: WriteId) -> u64 {
    write.entry.index << 25 | u64::from(write.entry.depot) << 9 | u64::from(write.number)
}

impl OwnWrites {
    pub(crate) fn new(share: Share, victims: Victims) -> Self {
        Self {
            share,
            victims,
            states: FxHashMap::default(),
            acknowledged: VecDeque::new(),
            queued_count: 0,
        }
    }

    /// Adds a write that is due. Returns whether to send it now. If not, `acknowledge_write`
    /// returns `tag` later.
    #[inline]
    pub(crate) fn add_write(&mut self, write: WriteId, tag: usize) -> bool {
        let key = pack_write(write);
        let previous = if write.number == 0 { None } else { self.states.get(&(key - 1)) };
        let is_ready = matches!(previous, None | Some(WriteState::AcknowledgedAt(_)));
        self.states.insert(key, if is_ready { WriteState::Sent } else { WriteState::Queued(tag) });
        self.queued_count += usize::from(!is_ready);
        is_ready
    }

    /// Returns the tag of the next write of the entry, if that is due.
    #[inline]
    pub(crate) fn acknowledge_write(&mut self, write: WriteId, now: f64) -> Option<usize> {
        let key = pack_write(write);
        self.states.insert(key, WriteState::AcknowledgedAt(now));
        self.acknowledged.push_back((now, key));
        if self.queued_count == 0 {
            return None;
        }
        let &WriteState::Queued(tag) = self.states.get(&(key + 1))? else { return None };
        self.queued_count -= 1;
        Some(tag)
    }

    /// Drops the writes that were acknowledged up to `time`, which no outstanding read precedes.
    pub(crate) fn forget_writes(&mut self, time: f64) {
        while let Some((_, key)) = self.acknowledged.pop_front_if(|(at, _)| *at <= time) {
            self.states.remove(&key);
        }
    }

    pub(crate) fn has_victims(&self) -> bool {
        !self.victims.generators.is_empty()
    }
}

/// What range deletes have done, in event time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TrimBounds {
    /// An entry with an earlier timestamp may be absent.
    pub(crate) permitted_before: f64,
    /// An entry with an earlier timestamp is absent, unless it has a write from `settled_before` on.
    pub(crate) required_before: f64,
    pub(crate) settled_before: f64,
}

impl TrimBounds {
    pub(crate) const NONE: Self =
        Self { permitted_before: 0.0, required_before: 0.0, settled_before: 0.0 };
}

/// The knowledge of a generator about one read. Each bound is an exclusive event time.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    /// Earlier writes were complete when the step began.
    pub(crate) settled_before: f64,
    /// Earlier writes had exceeded the write timeout when the read was sent.
    pub(crate) required_before: f64,
    /// Earlier writes of this generator were added to `own_writes` before the read was sent.
    pub(crate) issued_before: f64,
    /// Later writes were not due when the read returned.
    pub(crate) permitted_before: f64,
    /// The wall-clock time at which the read was sent.
    pub(crate) sent_at: f64,
    pub(crate) trim: TrimBounds,
    pub(crate) own_writes: &'a OwnWrites,
}

impl<'a> View<'a> {
    /// Returns the view of a read while no write is in progress. The writes before `times` are
    /// required, and those within it permitted.
    pub(crate) fn for_quiet_index(
        times: Range<f64>,
        trim: TrimBounds,
        own_writes: &'a OwnWrites,
    ) -> Self {
        Self {
            settled_before: times.start,
            required_before: times.start,
            issued_before: times.start,
            permitted_before: times.end,
            sent_at: f64::INFINITY,
            trim,
            own_writes,
        }
    }

    /// Checks that an answer may miss `write`, which is due at `time`.
    #[inline]
    pub(crate) fn check_missing(&self, write: WriteId, time: f64) -> Result<(), Violation> {
        if time >= self.required_before.max(self.issued_before) {
            return Ok(());
        }
        let OwnWrites { share, victims, states, .. } = self.own_writes;
        let owner = share.get_owner(write.entry);
        let problem = if time >= victims.from_time && victims.generators.contains(&owner) {
            return Ok(());
        } else if time < self.settled_before {
            Problem::Stale
        } else if owner == share.index && time < self.issued_before {
            match states.get(&pack_write(write)) {
                Some(WriteState::Queued(_) | WriteState::Sent) => return Ok(()),
                Some(WriteState::AcknowledgedAt(time)) if *time > self.sent_at => return Ok(()),
                _ => Problem::Stale,
            }
        } else if time < self.required_before {
            Problem::Overdue
        } else {
            return Ok(());
        };
        Err(Violation { problem, entry: write.entry })
    }
}
