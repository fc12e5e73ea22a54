//! Lists the leases of a server. Every worker follows every table, so whole listings would fill the links of a large
//! fleet. Only the first listing of a link is whole (journal/bug-lease-listings-fill-links.md).

use std::rc::Rc;

use crate::control::{Answer, Call, LeaseTable};
use crate::level::FormatLevel;
use crate::link::{Link, LinkError};
use crate::time::Timestamp;

/// The latest listing of a link.
pub(crate) struct KnownLeases {
    table: LeaseTable,
    received_at: Timestamp,
}

impl Link {
    /// Returns the lease table of the server, as of a moment during this call.
    pub async fn list_leases(&self) -> Result<LeaseTable, LinkError> {
        let known = self.known_leases.borrow().clone();
        let known = known.filter(|it| it.table.max_level >= FormatLevel::LEVEL_5);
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
        self.known_leases.replace(Some(Rc::new(KnownLeases { table: table.clone(), received_at })));
        Ok(table)
    }
}
