//! Finds servers by their incarnation, at every address that a process knows.
//!
//! Servers can exchange their addresses or their images. So what answers at the address of a server
//! proves nothing until the other addresses have been probed.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, Incarnation, Notify};
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, Stream, StreamExt};

use crate::configuration::{Configuration, Member};
use crate::contact::Contact;
use crate::error::JoinError;
use crate::heartbeat::get_silence_timeout;
use crate::identity::reject_later_member;
use crate::joiner::Joiner;
use crate::lease::PartialLease;

/// The time between two searches while a member is missing.
const SEARCH_INTERVAL: Duration = Duration::from_millis(400);

impl Configuration {
    /// Returns the incarnation and the address of each member, evicted server and former member.
    pub(crate) fn list_servers(&self) -> impl Iterator<Item = (Incarnation, &str)> {
        fn describe(member: &Member) -> (Incarnation, &str) {
            (member.incarnation, &member.address)
        }
        let evicted = self.evicted_servers.iter().map(|it| (it.incarnation, it.address.as_str()));
        let former = self.former_members.iter().map(|it| describe(&it.member));
        self.members.iter().map(describe).chain(evicted).chain(former)
    }
}

/// By probed address: the incarnation that has answered, if any.
#[derive(Default)]
pub(crate) struct Replies(BTreeMap<String, Option<Incarnation>>);

impl Replies {
    pub(crate) fn record_reply(&mut self, address: &str, incarnation: Option<Incarnation>) {
        self.0.insert(address.to_owned(), incarnation);
    }

    /// Returns why `incarnation`, which no probe has found with its data, is not at `address`. If another
    /// server of `configuration` answers there, the evidence is at the address that this one has left.
    pub(crate) fn describe_absence(
        &self,
        configuration: &Configuration,
        incarnation: Incarnation,
        address: &str,
    ) -> JoinError {
        let (mut current, mut visited) = (address, BTreeSet::from([address]));
        while let Some(&Some(found)) = self.0.get(current) {
            let other = configuration.list_servers().find(|it| it.0 == found);
            match other.filter(|it| found != incarnation && visited.insert(it.1)) {
                Some((_, other_address)) => current = other_address,
                None => {
                    return JoinError::Restarted {
                        address: current.to_owned(),
                        has_old_image: found == incarnation,
                    };
                }
            }
        }
        if current == address {
            return JoinError::from_silence(address);
        }
        let reason = format!("another server of the pool answers there, and none at {current}");
        JoinError::Unreachable { address: address.to_owned(), reason }
    }
}

/// As [`try_probe_addresses`], for a caller that concludes nothing from the absence of a server.
pub(crate) fn probe_addresses(
    fabric: &Fabric,
    addresses: impl IntoIterator<Item = String>,
) -> impl Stream<Item = (String, Option<Contact>)> + Unpin {
    try_probe_addresses(fabric, addresses).map(|(address, result)| (address, result.ok().flatten()))
}

/// Connects to all of `addresses`, and yields the results in the order of their arrival.
pub(crate) fn try_probe_addresses(
    fabric: &Fabric,
    addresses: impl IntoIterator<Item = String>,
) -> FuturesUnordered<impl Future<Output = (String, Result<Option<Contact>, JoinError>)>> {
    let probe = |address: String| async move {
        let contact = Contact::probe_address(fabric, &address).await;
        (address, contact)
    };
    addresses.into_iter().map(probe).collect()
}

impl PartialLease {
    /// Returns the addresses known to `joiner` at which this lease is not open.
    pub(crate) fn list_other_addresses(&self, joiner: &Joiner) -> BTreeSet<String> {
        let mut addresses = joiner.list_known_addresses(&self.configuration);
        addresses.retain(|address| self.list_links().all(|(_, it)| it.get_address() != address));
        addresses
    }
}

struct Location {
    /// Where the attempt connects to the member.
    address: String,
    /// A connection to it that the attempt has not used yet.
    contact: Option<Contact>,
    is_open: bool,
}

/// Where the members of one [`Attempt`](crate::attempt::Attempt) run.
pub(crate) struct Search<'a> {
    joiner: &'a Joiner,
    configuration: Rc<Configuration>,
    /// By member.
    locations: RefCell<Vec<Location>>,
    replies: RefCell<Replies>,
    /// Signals each change of the search and of its attempt.
    pub(crate) changed: Notify,
}

impl<'a> Search<'a> {
    /// `contacts` has the result of the survey, by member.
    pub(crate) fn new(
        joiner: &'a Joiner,
        configuration: Rc<Configuration>,
        contacts: Vec<Option<Contact>>,
    ) -> Self {
        let mut replies = Replies::default();
        let locations = configuration.members.iter().zip(contacts).map(|(member, contact)| {
            let address = contact.as_ref().map_or(member.address.clone(), Contact::get_address);
            if contact.is_some() {
                replies.record_reply(&address, Some(member.incarnation));
            }
            Location { address, contact, is_open: false }
        });
        let (locations, changed) = (RefCell::new(locations.collect()), Notify::default());
        Self { joiner, configuration, locations, replies: RefCell::new(replies), changed }
    }

    pub(crate) fn get_address(&self, member: usize) -> String {
        self.locations.borrow()[member].address.clone()
    }

    pub(crate) fn has_contact(&self, member: usize) -> bool {
        self.locations.borrow()[member].contact.is_some()
    }

    pub(crate) fn take_contact(&self, member: usize) -> Option<Contact> {
        self.locations.borrow_mut()[member].contact.take()
    }

    pub(crate) fn mark_open(&self, member: usize) {
        let location = &mut self.locations.borrow_mut()[member];
        (location.contact, location.is_open) = (None, true);
        self.changed.notify_all();
    }

    /// Records the result of a connection to `address`, and keeps it if it leads to a missing member.
    pub(crate) fn record_reply(&self, address: &str, contact: Option<Contact>) {
        self.replies
            .borrow_mut()
            .record_reply(address, contact.as_ref().map(|it| it.info.incarnation));
        if let Some(contact) = contact.filter(|it| !self.joiner.known_starts.is_old_image(it))
            && let Some(member) = self.configuration.find_member(contact.info.incarnation)
            && let location @ Location { is_open: false, contact: None, .. } =
                &mut self.locations.borrow_mut()[member]
        {
            (location.address, location.contact) = (address.to_owned(), Some(contact));
        }
        self.changed.notify_all();
    }

    /// Returns the addresses at which a missing member could run, and to which the attempt does not connect.
    fn list_candidates(&self) -> BTreeSet<String> {
        let (locations, replies) = (self.locations.borrow(), self.replies.borrow());
        let mut addresses = self.joiner.list_known_addresses(&self.configuration);
        locations.iter().for_each(|location| _ = addresses.remove(&location.address));
        let has_open_member = |address: &String| {
            let incarnation = replies.0.get(address).copied().flatten();
            let member = incarnation.and_then(|it| self.configuration.find_member(it));
            member.is_some_and(|member| locations[member].is_open)
        };
        addresses.retain(|address| !has_open_member(address));
        addresses
    }

    /// Returns whether each known address has answered, failed or timed out.
    pub(crate) fn is_complete(&self) -> bool {
        self.list_candidates().iter().all(|address| self.replies.borrow().0.contains_key(address))
    }

    /// Returns why `member`, at whose address another server has answered, is missing.
    pub(crate) fn describe_absence(&self, member: usize) -> JoinError {
        let (address, configuration) = (self.get_address(member), &self.configuration);
        if !self.is_complete() || self.has_contact(member) {
            return JoinError::from_silence(&address);
        }
        let incarnation = configuration.members[member].incarnation;
        self.replies.borrow().describe_absence(configuration, incarnation, &address)
    }

    /// Probes the candidate addresses while a member is missing. It starts when `has_failure` holds, or a
    /// member has been silent for half of the silence timeout. It fails if it finds a later epoch.
    pub(crate) async fn run(
        &self,
        has_failure: impl Fn() -> bool,
    ) -> Result<Infallible, JoinError> {
        let fabric = &self.joiner.fabric;
        let delay = get_silence_timeout(fabric) / 2;
        fabric.run_with_timeout(delay, self.changed.wait_until(has_failure)).await;
        while self.locations.borrow().iter().any(|location| !location.is_open) {
            let probe = async |address: String| {
                let connect = Contact::probe_address(fabric, &address);
                let result = fabric.run_with_timeout(get_silence_timeout(fabric), connect).await;
                let contact = match result.transpose()?.flatten() {
                    Some(it) => reject_later_member(self.joiner, &self.configuration, it).await?,
                    None => None,
                };
                self.record_reply(&address, contact);
                Ok::<_, JoinError>(())
            };
            try_join_all(self.list_candidates().into_iter().map(probe)).await?;
            let new_candidate = self.changed.wait_until(|| !self.is_complete());
            fabric.run_with_timeout(SEARCH_INTERVAL, new_candidate).await;
        }
        std::future::pending().await
    }
}
