//! Finds the current configuration and obtains a lease in it.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Epoch, Fabric, LeaseId, Link, Timestamp};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use super::attempt::{Attempt, Mode};
use super::configuration::Configuration;
use super::contact::{
    Contact, count_live_leases, describe_server, generate_lease_id, get_request_timeout,
    limit_request, list_leases, raise_epoch, release_lease, sleep_randomly,
};
use super::error::{JoinError, SessionEnd};
use super::lease::{Lease, OpenLink, PartialLease};
use super::metadata::RecordSlot;
use super::upkeep::Upkeep;

/// After one formatted server has answered, the others get this long.
const SURVEY_GRACE: Duration = Duration::from_millis(20);
/// The proposer of a planned change waits at most this long for the sessions to close. A busy
/// session needs several hundred milliseconds, and a forced close causes unknown outcomes.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The other workers take over from the proposer at a random time between one and two of these
/// after [`CLOSE_TIMEOUT`].
const TAKEOVER_DELAY: Duration = Duration::from_millis(100);
const CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(4);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);
/// Beyond this many, unreleased leases are left to the recovery of other workers.
const MAX_ABANDONED_LEASES: usize = 16;

/// A change that is accepted, while the members are still in `epoch`.
#[derive(Clone)]
struct PendingChange {
    epoch: Epoch,
    deadline: Timestamp,
    /// The next configuration, if this worker has stored it on every member.
    stored: Option<Rc<Configuration>>,
}

/// The starting point of an [`Attempt`].
pub(super) struct Discovery {
    pub(super) lease_id: LeaseId,
    pub(super) configuration: Rc<Configuration>,
    /// The servers that have answered. One may already have the lease, and then comes first.
    pub(super) contacts: Vec<(Contact, Option<OpenLink>)>,
}

/// What a worker remembers between sessions.
pub struct Joiner {
    pub(super) fabric: Rc<Fabric>,
    seed_addresses: Vec<String>,
    configuration: RefCell<Option<Rc<Configuration>>>,
    installed_epoch: Cell<Epoch>,
    /// The address of the member whose failure ended the last lease.
    suspect: RefCell<Option<String>>,
    pending_change: RefCell<Option<PendingChange>>,
    /// Own leases that took no node lock, to release through the next connections.
    abandoned_leases: RefCell<Vec<LeaseId>>,
    /// Connections for the next lease, opened while the present one ends.
    spare_links: RefCell<Vec<Rc<Link>>>,
    /// Whether a formatted server has ever answered.
    has_seen_pool: Cell<bool>,
    /// Whether some member's copy of the configuration failed its checksum.
    pub(super) has_seen_damage: Cell<bool>,
    last_error: RefCell<Option<JoinError>>,
    last_join_duration: Cell<Duration>,
}

impl Joiner {
    /// Creates a joiner. One reachable member among `addresses` is enough to find the pool.
    pub fn new(fabric: Rc<Fabric>, addresses: Vec<String>) -> Self {
        Self {
            fabric,
            seed_addresses: addresses,
            configuration: RefCell::default(),
            installed_epoch: Cell::default(),
            suspect: RefCell::default(),
            pending_change: RefCell::default(),
            abandoned_leases: RefCell::default(),
            spare_links: RefCell::default(),
            has_seen_pool: Cell::new(false),
            has_seen_damage: Cell::new(false),
            last_error: RefCell::default(),
            last_join_duration: Cell::default(),
        }
    }

    /// Returns a new lease on every member of the current configuration. It retries without
    /// limit, finishes interrupted reconfigurations, evicts a lost member, and runs a batch of moves.
    ///
    /// A joiner stays with the first pool that it finds, even if its servers are formatted again.
    pub async fn join(&self) -> Rc<Lease> {
        let (started_at, mut retry_delay) = (self.fabric.get_time(), Duration::ZERO);
        loop {
            let error = match self.run_attempt(Mode::Participant).await {
                // A session could not close gracefully while its writes wait for a moving shard.
                Ok(lease) if lease.configuration.has_moves() => {
                    self.set_last_error(JoinError::Reconfiguring);
                    Upkeep::new(lease).run_and_close(self).await;
                    retry_delay = Duration::ZERO;
                    continue;
                }
                Ok(lease) => {
                    self.last_error.take();
                    self.suspect.take();
                    self.last_join_duration.set(self.fabric.get_time() - started_at);
                    return lease;
                }
                Err(error) => error,
            };
            tracing::debug!(%error, "an attempt to join the pool failed");
            self.set_last_error(error);
            sleep_randomly(&self.fabric, retry_delay).await;
            retry_delay = (2 * retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        }
    }

    /// Returns why [`Joiner::join`] has not returned yet.
    pub fn get_last_error(&self) -> Option<JoinError> {
        self.last_error.borrow().clone()
    }

    /// Returns whether a member is suspected. The session may then end at any moment, so a write
    /// that starts now would probably have an unknown outcome.
    #[inline]
    pub fn has_suspect(&self) -> bool {
        self.suspect.borrow().is_some()
    }

    pub(super) fn get_last_join_duration(&self) -> Duration {
        self.last_join_duration.get()
    }

    pub(super) fn set_last_error(&self, error: JoinError) {
        self.last_error.replace(Some(error));
    }

    async fn run_attempt(&self, mode: Mode) -> Result<Rc<Lease>, JoinError> {
        Attempt::new(self, self.discover_pool().await?, mode).open_everywhere().await.map(Rc::new)
    }

    /// Returns whether a short command should retry after `error`. If the pool was never reached,
    /// the addresses are probably wrong.
    pub(super) fn is_retryable(&self, error: &JoinError) -> bool {
        self.has_seen_pool.get() && !error.is_permanent()
    }

    /// Remembers a chosen configuration that this worker has stored and raises the members to.
    pub(super) fn record_installation(&self, configuration: Rc<Configuration>) {
        self.installed_epoch.set(configuration.epoch);
        self.configuration.replace(Some(configuration));
    }

    pub(super) fn get_installed_epoch(&self) -> Epoch {
        self.installed_epoch.get()
    }

    pub(super) fn record_session_end(&self, end: &SessionEnd) {
        self.suspect.replace(end.get_suspect().map(str::to_owned));
    }

    pub(super) fn is_suspect(&self, address: &str) -> bool {
        self.suspect.borrow().as_deref() == Some(address)
    }

    pub(super) fn clear_suspect(&self) {
        self.suspect.take();
    }

    /// Connects to the members of `lease`, so that the next survey waits for no handshake.
    pub(super) fn open_spare_links(&self, lease: &PartialLease) {
        let links = lease.list_links().map(|(_, link)| self.fabric.connect(link.get_address()));
        self.spare_links.replace(links.collect());
    }

    pub(super) fn close_spare_links(&self) {
        self.spare_links.take();
    }

    pub(super) fn abandon_lease(&self, lease: LeaseId) {
        let mut leases = self.abandoned_leases.borrow_mut();
        if leases.len() < MAX_ABANDONED_LEASES {
            leases.push(lease);
        }
    }

    /// Records that a change is accepted in `current`, and returns the time at which this worker
    /// raises the epochs itself.
    pub(super) fn record_pending_change(
        &self,
        current: &Configuration,
        stored: Option<Rc<Configuration>>,
    ) -> Timestamp {
        let (epoch, mut deadline) = (current.epoch, self.fabric.get_time());
        if !current.has_moves() {
            deadline = deadline + CLOSE_TIMEOUT;
        }
        if stored.is_none() {
            let delay = TAKEOVER_DELAY + 16 * self.fabric.get_round_trip();
            deadline = deadline + delay + delay * self.fabric.choose_index(256) as u32 / 256;
        }
        self.pending_change.replace(Some(PendingChange { epoch, deadline, stored }));
        deadline
    }

    /// Returns whether this worker has already waited for the proposer of a change in `epoch`.
    pub(super) fn has_awaited_change(&self, epoch: Epoch) -> bool {
        self.pending_change.borrow().as_ref().is_some_and(|pending| pending.epoch == epoch)
    }

    /// Connects to the known servers, and reads the configuration if it has changed.
    pub(super) async fn discover_pool(&self) -> Result<Discovery, JoinError> {
        let mut contacts = self.survey_servers().await?;
        for lease in self.abandoned_leases.take() {
            contacts.iter().for_each(|contact| drop(release_lease(&contact.link, lease)));
        }
        self.await_pending_change(&mut contacts).await;
        let known = self.configuration.borrow().clone();
        let known_epoch = known.as_ref().map_or(Epoch(0), |configuration| configuration.epoch);
        // The random order spreads the reads of all workers over the members.
        contacts.sort_by_cached_key(|c| (Reverse(c.info.epoch), self.fabric.generate_random()));
        let mut error = JoinError::NotFormatted { address: contacts[0].get_address() };
        let mut contacts: Vec<_> = contacts.into_iter().map(|contact| (contact, None)).collect();
        while contacts.first().is_some_and(|(contact, _)| contact.info.epoch > known_epoch) {
            let lease_id = generate_lease_id(&self.fabric);
            let (contact, open_link) = &mut contacts[0];
            match self.read_configuration(contact, lease_id).await {
                Ok((configuration, slot)) => {
                    *open_link = Some(OpenLink { link: contact.link.clone(), slot });
                    self.configuration.replace(Some(configuration.clone()));
                    return Ok(Discovery { lease_id, configuration, contacts });
                }
                Err(cause) => error = cause,
            }
            let release = release_lease(&contacts.remove(0).0.link, lease_id);
            self.fabric.run_with_timeout(SURVEY_GRACE, release).await;
            if !matches!(
                error,
                JoinError::OtherPool { .. } | JoinError::DamagedConfiguration { .. }
            ) {
                self.abandon_lease(lease_id);
                return Err(error);
            }
        }
        let lease_id = generate_lease_id(&self.fabric);
        Ok(Discovery { lease_id, configuration: known.ok_or(error)?, contacts })
    }

    async fn read_configuration(
        &self,
        contact: &Contact,
        lease_id: LeaseId,
    ) -> Result<(Rc<Configuration>, u32), JoinError> {
        let (address, epoch) = (contact.get_address(), contact.info.epoch);
        let request = async {
            let slot = contact.open_lease(lease_id).await?;
            Ok((RecordSlot::for_configuration(epoch).read(&contact.link).await?, slot))
        };
        let (configuration, slot): (Option<Configuration>, _) =
            limit_request(&self.fabric, &address, request).await?;
        let Some(configuration) = configuration else {
            self.fabric.count_event("configuration_damaged");
            self.has_seen_damage.set(true);
            return Err(JoinError::DamagedConfiguration { address, epoch });
        };
        match &*self.configuration.borrow() {
            Some(known) if known.pool_id != configuration.pool_id => {
                Err(JoinError::OtherPool { address })
            }
            _ => Ok((Rc::new(configuration), slot)),
        }
    }

    /// Returns the servers that answer promptly, at least one.
    async fn survey_servers(&self) -> Result<Vec<Contact>, JoinError> {
        let known = self.configuration.borrow().clone();
        let members = known.iter().flat_map(|configuration| &configuration.members);
        let mut addresses: Vec<&str> = members.map(|member| member.address.as_str()).collect();
        let member_count = addresses.len();
        for seed in &self.seed_addresses {
            if !addresses.contains(&seed.as_str()) {
                addresses.push(seed);
            }
        }
        let is_awaited = |index| {
            (member_count == 0 || index < member_count) && !self.is_suspect(addresses[index])
        };
        let mut is_pending: Vec<_> = (0..addresses.len()).map(is_awaited).collect();
        let spare_links = self.spare_links.take();
        let connect = async |(index, address): (usize, &&str)| {
            let is_usable =
                |link: &&Rc<Link>| link.get_address() == *address && link.get_error().is_none();
            let spare = spare_links.iter().find(is_usable).cloned();
            let link = spare.unwrap_or_else(|| self.fabric.connect(address));
            (index, Contact::describe_link(&self.fabric, link).await)
        };
        let mut replies: FuturesUnordered<_> = addresses.iter().enumerate().map(connect).collect();
        let (mut contacts, mut error) = (Vec::<Contact>::new(), JoinError::NoAddress);
        let mut deadline = self.fabric.get_time() + 2 * get_request_timeout(&self.fabric);
        while let Some(Some((index, reply))) =
            self.fabric.run_with_timeout(deadline - self.fabric.get_time(), replies.next()).await
        {
            is_pending[index] = false;
            match reply {
                Ok(contact) => contacts.push(contact),
                Err(_) if matches!(error, JoinError::Incompatible { .. }) => {}
                Err(cause) => error = cause,
            }
            if contacts.iter().any(|contact| contact.info.epoch > Epoch(0)) {
                self.has_seen_pool.set(true);
                let grace = SURVEY_GRACE + 4 * self.fabric.get_round_trip();
                deadline = deadline.min(self.fabric.get_time() + grace);
                if !is_pending.contains(&true) {
                    break;
                }
            }
        }
        let is_refused = matches!(error, JoinError::Incompatible { .. })
            && contacts.iter().all(|contact| contact.info.epoch == Epoch(0));
        if contacts.is_empty() || is_refused {
            self.clear_suspect();
            return Err(error);
        }
        Ok(contacts)
    }

    /// Waits, without a lease, for the epochs to rise after a planned change. Its proposer raises
    /// them when the sessions have closed, so that no write in flight gets an unknown outcome.
    async fn await_pending_change(&self, contacts: &mut Vec<Contact>) {
        let Some(pending) = self.pending_change.borrow().clone() else { return };
        let known = self.configuration.borrow().clone();
        let Some(current) = known.filter(|known| known.epoch == pending.epoch) else { return };
        let is_member =
            |contact: &&Contact| current.find_member(contact.info.incarnation).is_some();
        let members: Vec<_> = contacts.iter().filter(is_member).cloned().collect();
        let is_raised = members.iter().any(|member| member.info.epoch > pending.epoch);
        if members.is_empty() || is_raised && pending.stored.is_none() {
            return;
        }
        let poll_member = async {
            loop {
                // The epoch of a member that the change removes never rises.
                let link = &members[self.fabric.choose_index(members.len())].link;
                let is_ready = match pending.stored {
                    Some(_) => list_leases(link).await.map(|table| count_live_leases(&table) == 0),
                    None => describe_server(link).await.map(|info| info.epoch > pending.epoch),
                };
                if is_ready != Ok(false) {
                    return;
                }
                self.fabric.sleep(CHANGE_POLL_INTERVAL + self.fabric.get_round_trip()).await;
            }
        };
        self.fabric.run_with_timeout(pending.deadline - self.fabric.get_time(), poll_member).await;
        let refresh = async |contact: &Contact| {
            let incarnation = contact.info.incarnation;
            if let Some(next) = &pending.stored
                && current.find_member(incarnation).and(next.find_member(incarnation)).is_some()
            {
                raise_epoch(&contact.link, incarnation, next.epoch).await.ok()?;
            }
            describe_server(&contact.link).await.ok()
        };
        let grace = SURVEY_GRACE + 8 * self.fabric.get_round_trip();
        let refreshes = contacts.iter().map(|c| self.fabric.run_with_timeout(grace, refresh(c)));
        for (info, contact) in join_all(refreshes).await.into_iter().zip(contacts) {
            contact.info = info.flatten().unwrap_or(contact.info);
        }
        if let Some(next) = pending.stored {
            self.record_installation(next);
        }
    }
}

/// Makes one attempt to open a lease on every member. It never changes the configuration, and the
/// lease takes no part in eviction votes.
///
/// Use the lease inside [`Lease::run_with_heartbeats`], and then call [`Lease::release`].
pub async fn observe(fabric: &Rc<Fabric>, addresses: &[String]) -> Result<Rc<Lease>, JoinError> {
    Joiner::new(fabric.clone(), addresses.to_vec()).run_attempt(Mode::Observer).await
}
