//! Lists the leases of a server. Every worker follows every table, so whole listings would fill the links of a large
//! fleet. A link therefore lists a long table whole only once (journal/bug-lease-listings-fill-links.md).

use std::rc::Rc;

use crate::control::{Answer, Call, LeaseTable};
use crate::level::FormatLevel;
use crate::link::{Link, LinkError};
use crate::time::Timestamp;

/// A table with fewer rows takes about one packet, so the changes would save none.
const MIN_LONG_TABLE_ROWS: usize = 100;

/// The latest listing of a link, if the next one can be limited to the changes.
pub(crate) struct KnownLeases {
    table: LeaseTable,
    received_at: Timestamp,
}

impl Link {
    /// Returns the lease table of the server, as of a moment during this call.
    pub async fn list_leases(&self) -> Result<LeaseTable, LinkError> {
        let known = self.known_leases.borrow().clone();
        let call = match &known {
            Some(known) => Call::ListLeaseChanges { known_version: known.table.version },
            None => Call::ListLeases,
        };
        let answer = self.call(&call).await?;
        let received_at = self.get_time();
        let table = match (answer, known) {
            (Answer::Leases(table), None) => table,
            (Answer::LeaseChanges(changes), Some(known)) => {
                changes.apply_to(known.table.leases.clone(), received_at - known.received_at)
            }
            _ => return Err(LinkError::Disconnected("the answer does not match the call".into())),
        };
        let lists_changes =
            table.leases.len() >= MIN_LONG_TABLE_ROWS && table.max_level >= FormatLevel::LEVEL_5;
        let known = lists_changes.then(|| KnownLeases { table: table.clone(), received_at });
        self.known_leases.replace(known.map(Rc::new));
        Ok(table)
    }
}
