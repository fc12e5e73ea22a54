//! The positions of other servers' logs that requests have reported.

use std::collections::BTreeMap;

use farleaf_fabric::StartId;
use farleaf_fabric::control::LogPosition;
use farleaf_fabric::wire::MAX_LOG_POSITIONS;

/// Beyond this many starts, the one that was raised least recently is forgotten.
const MAX_PEER_POSITIONS: usize = 4 * MAX_LOG_POSITIONS;

/// The highest reported position of each start.
#[derive(Default)]
pub(crate) struct PeerPositions {
    /// Each position with the `raise_count` of its last raise.
    entries: BTreeMap<StartId, (u64, u64)>,
    raise_count: u64,
}

impl PeerPositions {
    /// Returns whether `position` is higher than the known one of `start`.
    pub(super) fn raise_position(&mut self, LogPosition { start, position }: LogPosition) -> bool {
        let entry = self.entries.entry(start).or_default();
        let is_higher = position > entry.0;
        if is_higher {
            self.raise_count += 1;
            *entry = (position, self.raise_count);
        }
        if self.entries.len() > MAX_PEER_POSITIONS {
            let oldest = self.entries.iter().min_by_key(|(_, entry)| entry.1);
            self.entries.remove(&{ *oldest.expect("the table is not empty").0 });
        }
        is_higher
    }

    /// Returns the positions in the order of their last raise.
    pub(super) fn list_positions(&self) -> Vec<LogPosition> {
        let mut entries: Vec<_> = self.entries.iter().collect();
        entries.sort_unstable_by_key(|(_, entry)| entry.1);
        entries
            .into_iter()
            .map(|(&start, &(position, _))| LogPosition { start, position })
            .collect()
    }
}
