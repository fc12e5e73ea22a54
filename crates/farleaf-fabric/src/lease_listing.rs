//! The latest lease table of one link. Every worker follows every table, so whole listings would fill the links of a
//! large fleet. A link therefore lists a long table whole only once (journal/bug-lease-listings-fill-links.md).

use std::cell::RefCell;
use std::rc::Rc;

use crate::control::{Answer, Call, LeaseTable};
use crate::level::FormatLevel;
use crate::time::Timestamp;

/// A table with fewer rows takes about one packet, so the changes would save none.
const MIN_LONG_TABLE_ROWS: usize = 100;

/// The latest listing with the time of its arrival, if the next one can be limited to the changes.
#[derive(Clone, Default)]
pub(crate) struct KnownLeases(RefCell<Option<Rc<(LeaseTable, Timestamp)>>>);

impl KnownLeases {
    pub(crate) fn create_call(&self) -> Call {
        match &*self.0.borrow() {
            Some(known) => Call::ListLeaseChanges { known_version: known.0.version },
            None => Call::ListLeases,
        }
    }

    /// Returns the table of `answer`, unless that does not match the call which `base` has created.
    pub(crate) fn apply_answer(
        &self,
        base: Self,
        answer: Answer,
        now: Timestamp,
    ) -> Option<LeaseTable> {
        let table = match (answer, base.0.into_inner().as_deref()) {
            (Answer::Leases(table), None) => table,
            (Answer::LeaseChanges(changes), Some((known, received_at))) => {
                changes.apply_to(known.leases.clone(), now - *received_at)
            }
            _ => return None,
        };
        let lists_changes =
            table.leases.len() >= MIN_LONG_TABLE_ROWS && table.max_level >= FormatLevel::LEVEL_5;
        self.0.replace(lists_changes.then(|| Rc::new((table.clone(), now))));
        Some(table)
    }
}
