//! When one of two members may choose the next configuration without the other.
//!
//! Both must never do so, not even at different times. An empty server at the address of the other member
//! does not rule that out: the other may run at a new address, or resume later from its image.
//!
//! - If both have IP addresses, that server proves the end of the process that listened there. A member
//!   then acts alone only under a *confirmed* start, one that has had a session with the other. The ended
//!   member can return only under a new start, which is never confirmed.
//! - A host name may lead elsewhere while its member runs. So only the first member acts alone.

use std::net::IpAddr;

use farleaf_fabric::SeededBug;

use super::contact::describe_server;
use super::error::JoinError;
use super::lease::PartialLease;
use super::metadata::{CONFIRMED_START_WORD, read_word};
use super::starts::Starts;

impl PartialLease {
    /// Posts the confirmation of the running `starts` of the members, none of which has accepted a change.
    /// A member that was reached at another address than its own gets none.
    pub(super) fn confirm_starts(&self, starts: &[Option<Starts>]) {
        for ((member, link), starts) in self.list_links().zip(starts.iter().flatten()) {
            if link.get_address() == self.configuration.members[member].address {
                link.write_word(CONFIRMED_START_WORD, starts.get_latest());
            }
        }
    }

    /// Returns whether the only open member may evict the other, for which there is this `error`.
    pub(super) async fn check_lone_eviction(&self, error: &JoinError) -> Result<bool, JoinError> {
        if !matches!(error, JoinError::Restarted { .. }) {
            return Ok(false);
        } else if self.fabric.has_bug(SeededBug("trust-empty-server")) {
            return Ok(true);
        }
        let (member, link) = self.list_links().next().expect("one member is open");
        if self.configuration.members.iter().any(|it| has_host_name(&it.address)) {
            return Ok(member == 0);
        }
        let (word, (_, starts)) =
            futures::try_join!(read_word(link, CONFIRMED_START_WORD), describe_server(link))?;
        Ok(word == starts.get_latest())
    }
}

/// Returns whether `address` is of the form `HOST:PORT`, and `HOST` is no IP address.
fn has_host_name(address: &str) -> bool {
    let is_name = |host: &str| host.trim_matches(['[', ']']).parse::<IpAddr>().is_err();
    address.rsplit_once(':').is_some_and(|(host, _)| is_name(host))
}
