//! Finds the current configuration and obtains a lease in it.

mod evicted;
mod relocation;
pub(super) mod search;

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Epoch, Fabric, LeaseId, Link};
use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;

use self::evicted::LastLocations;
use self::relocation::AgreedAddresses;
use super::admission::ReadmissionBackoff;
use super::attempt::{Attempt, Mode};
use super::avoidance::Verdicts;
use super::commit_log::CommitLog;
use super::configuration::Configuration;
use super::contact::{Contact, generate_lease_id, limit_request, sleep_randomly};
use super::error::{JoinError, SessionEnd};
use super::heartbeat::monitor_link;
use super::identity::{check_pool_lost, confirm_pool, reject_other_history};
use super::lease::{Lease, OpenLink, PartialLease};
use super::metadata::RecordSlot;
use super::pool_identity::PoolIdentity;
use super::report::Report;
use super::starts::KnownStarts;
use super::veto::Veto;

/// After one formatted server has answered, the others get this long.
const SURVEY_GRACE: Duration = Duration::from_millis(20);
/// The number of times that [`observe`] starts again because the epoch changed.
const MAX_OBSERVER_RESTARTS: u32 = 8;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(4);
pub(super) const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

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
    pub(super) identity: PoolIdentity,
    configuration: RefCell<Option<Rc<Configuration>>>,
    installed_epoch: Cell<Epoch>,
    pub(super) known_starts: KnownStarts,
    pub(super) verdicts: Verdicts,
    pub(super) veto: Veto,
    pub(super) readmission_backoff: ReadmissionBackoff,
    /// The addresses in the failure domain of the last member that has been silent for a session, each until
    /// it has passed a large frame.
    pub(super) silent_addresses: RefCell<BTreeSet<String>>,
    /// The log of the latest session.
    pub(super) commit_log: RefCell<Option<Rc<CommitLog>>>,
    /// The addresses of the members whose failure ended the last lease.
    suspects: RefCell<BTreeSet<String>>,
    /// Connections for the next lease, opened while the present one ends.
    spare_links: RefCell<Vec<Rc<Link>>>,
    /// A server that was in a later epoch than the known one. The next survey waits for it.
    later_address: RefCell<Option<String>>,
    /// The addresses at which the last lease reached members that have other ones. Surveys wait for them.
    moved_addresses: RefCell<Vec<String>>,
    last_locations: LastLocations,
    pub(super) agreed_addresses: AgreedAddresses,
    /// Whether a formatted server has ever answered.
    has_seen_pool: Cell<bool>,
    /// Whether some member's copy of the configuration failed its checksum.
    pub(super) has_seen_damage: Cell<bool>,
    /// Whether the last attempt has found no slot, and the release delay of an ended lease is about to pass.
    pub(super) expects_free_slot: Cell<bool>,
    last_error: RefCell<Option<JoinError>>,
}

impl Joiner {
    /// Creates a joiner. One reachable member among `addresses` is enough to find the pool.
    pub fn new(fabric: Rc<Fabric>, addresses: Vec<String>) -> Self {
        Self::with_identity(fabric, addresses, PoolIdentity::default())
    }

    /// Creates a joiner that uses the same pool as all others with a clone of `identity`.
    pub fn with_identity(
        fabric: Rc<Fabric>,
        addresses: Vec<String>,
        identity: PoolIdentity,
    ) -> Self {
        Self {
            seed_addresses: addresses,
            configuration: RefCell::default(),
            installed_epoch: Cell::default(),
            known_starts: KnownStarts::new(fabric.clone(), identity.clone()),
            fabric,
            identity,
            verdicts: Verdicts::default(),
            veto: Veto::default(),
            readmission_backoff: ReadmissionBackoff::default(),
            silent_addresses: RefCell::default(),
            commit_log: RefCell::default(),
            suspects: RefCell::default(),
            spare_links: RefCell::default(),
            later_address: RefCell::default(),
            moved_addresses: RefCell::default(),
            last_locations: LastLocations::default(),
            agreed_addresses: AgreedAddresses::default(),
            has_seen_pool: Cell::new(false),
            has_seen_damage: Cell::new(false),
            expects_free_slot: Cell::new(false),
            last_error: RefCell::default(),
        }
    }

    /// Returns a new lease on every member of the current configuration. It retries without
    /// limit, and evicts the lost members of one failure domain.
    ///
    /// A joiner stays with the first pool that it finds, even if its servers are formatted again.
    ///
    /// If ended leases hold all scratch slots, it calls `reclaim_slots` with a provisional lease and the id of
    /// one of them, which that function rolls back and releases.
    pub async fn join(&self, reclaim_slots: impl AsyncFn(&Rc<Lease>, LeaseId)) -> Rc<Lease> {
        self.repeat_attempts(async || {
            self.retain_lease(self.run_attempt(Mode::Participant).await?, &reclaim_slots).await
        })
        .await
    }

    /// As [`Joiner::join`], for a lease that takes no node lock. Its slots are free when it ends.
    pub async fn join_provisionally(&self) -> Rc<Lease> {
        self.repeat_attempts(async || self.run_attempt(Mode::Participant).await).await
    }

    async fn repeat_attempts(
        &self,
        run_attempt: impl AsyncFn() -> Result<Rc<Lease>, JoinError>,
    ) -> Rc<Lease> {
        let mut retry_delay = Duration::ZERO;
        loop {
            let error = match run_attempt().await {
                Ok(lease) => {
                    tracing::debug!(epoch = lease.configuration.epoch.0, "joined the pool");
                    self.clear_last_error();
                    self.clear_suspects();
                    return lease;
                }
                Err(error) => error,
            };
            tracing::debug!(%error, "an attempt to join the pool failed");
            self.set_last_error(error);
            if self.expects_free_slot.take() {
                retry_delay = retry_delay.min(MAX_RETRY_DELAY / 8);
            }
            sleep_randomly(&self.fabric, retry_delay).await;
            retry_delay = (2 * retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        }
    }

    /// As [`observe`], for the pool of this joiner.
    pub async fn observe_pool(&self) -> Result<Rc<Lease>, JoinError> {
        for restart_count in 0..MAX_OBSERVER_RESTARTS {
            match self.run_attempt(Mode::Observer).await {
                Err(JoinError::Reconfiguring) => {
                    self.fabric.sleep(MIN_RETRY_DELAY * restart_count).await
                }
                result => return result,
            }
        }
        self.run_attempt(Mode::Observer).await
    }

    /// Returns why [`Joiner::join`] has not returned yet.
    pub fn get_last_error(&self) -> Option<JoinError> {
        self.last_error.borrow().clone()
    }

    #[inline]
    pub(super) fn has_suspect(&self) -> bool {
        !self.suspects.borrow().is_empty()
    }

    pub(super) fn set_last_error(&self, error: JoinError) {
        if error == JoinError::PoolLost && self.get_last_error() != Some(JoinError::PoolLost) {
            tracing::error!("{error}");
        }
        self.last_error.replace(Some(error));
    }

    pub(super) fn clear_last_error(&self) {
        self.last_error.take();
    }

    async fn run_attempt(&self, mode: Mode) -> Result<Rc<Lease>, JoinError> {
        Attempt::new(self, self.discover_pool().await?, mode).open_everywhere().await
    }

    async fn retain_lease(
        &self,
        lease: Rc<Lease>,
        reclaim_slots: &impl AsyncFn(&Rc<Lease>, LeaseId),
    ) -> Result<Rc<Lease>, JoinError> {
        let error = match lease.run_with_heartbeats(self.retain_slots(&lease, reclaim_slots)).await
        {
            Ok(Ok(())) => return Ok(lease),
            Ok(Err(error)) => error,
            Err(end) => {
                self.record_session_end(&end);
                end.into()
            }
        };
        lease.links.iter().for_each(|link| link.close());
        Err(error)
    }

    /// Returns whether a short command should retry after `error`. If the pool was never reached,
    /// the addresses are probably wrong.
    pub(super) fn is_retryable(&self, error: &JoinError) -> bool {
        self.has_seen_pool.get() && !error.is_permanent()
    }

    /// Remembers a chosen configuration that this worker has stored and raises the members to.
    pub(super) fn record_installation(&self, configuration: Rc<Configuration>) {
        self.installed_epoch.set(configuration.epoch);
        self.identity.record_configuration(&configuration);
        self.configuration.replace(Some(configuration));
    }

    /// Makes the next survey wait for the server of `contact`, since a former member may answer sooner.
    /// Returns the error that ends this attempt.
    pub(super) fn record_later_epoch(&self, contact: &Contact) -> JoinError {
        self.later_address.replace(Some(contact.get_address()));
        JoinError::Reconfiguring
    }

    /// Remembers where the complete `lease` has found the members.
    pub(super) fn record_member_addresses(&self, lease: &PartialLease) {
        let addresses = lease.list_links().filter_map(|(member, link)| {
            let address = link.get_address();
            (address != lease.configuration.members[member].address).then(|| address.to_owned())
        });
        self.moved_addresses.replace(addresses.collect());
        self.last_locations.record_members(lease);
    }

    /// Returns every address at which a server of `configuration` could be found.
    pub(super) fn list_known_addresses(&self, configuration: &Configuration) -> BTreeSet<String> {
        let addresses = configuration.list_servers().map(|(_, address)| address.to_owned());
        let moved_addresses = self.moved_addresses.borrow().clone();
        addresses.chain(self.seed_addresses.iter().cloned()).chain(moved_addresses).collect()
    }

    pub(super) fn get_installed_epoch(&self) -> Epoch {
        self.installed_epoch.get()
    }

    pub(super) fn record_session_end(&self, end: &SessionEnd) {
        match end.get_suspect() {
            Some(address) => self.add_suspect(address),
            None => self.clear_suspects(),
        }
    }

    pub(super) fn is_suspect(&self, address: &str) -> bool {
        self.suspects.borrow().contains(address)
    }

    pub(super) fn add_suspect(&self, address: &str) {
        self.suspects.borrow_mut().insert(address.to_owned());
    }

    pub(super) fn remove_suspect(&self, address: &str) {
        self.suspects.borrow_mut().remove(address);
    }

    pub(super) fn clear_suspects(&self) {
        self.suspects.take();
    }

    /// Connects to the members of `lease`, so that the next survey waits for no handshake.
    pub(super) fn open_spare_links(&self, lease: &PartialLease) {
        let links = lease.list_links().map(|(_, link)| self.fabric.connect(link.get_address()));
        self.spare_links.replace(links.collect());
    }

    pub(super) fn close_spare_links(&self) {
        self.spare_links.take();
    }

    /// Learns what the other users of the identity know of the pool.
    fn load_shared_state(&self) {
        self.known_starts.load_shared_starts();
        let epoch = self.configuration.borrow().as_ref().map_or(Epoch(0), |it| it.epoch);
        if let Some(configuration) = self.identity.find_later_configuration(epoch) {
            self.configuration.replace(Some(Rc::new(configuration)));
            self.has_seen_pool.set(true);
        }
    }

    /// Connects to the known servers, and reads the configuration if it has changed.
    pub(super) async fn discover_pool(&self) -> Result<Discovery, JoinError> {
        let discovery = self.find_configuration().await?;
        let Configuration { level, members, .. } = &*discovery.configuration;
        if *level > self.fabric.get_max_level() {
            discovery.contacts.iter().for_each(|(contact, _)| contact.link.close());
            return Err(JoinError::FormatVersion {
                address: members[0].address.clone(),
                version: level.0,
            });
        }
        Ok(discovery)
    }

    async fn find_configuration(&self) -> Result<Discovery, JoinError> {
        self.load_shared_state();
        let mut contacts = self.survey_servers().await?;
        let known = self.configuration.borrow().clone();
        let known_epoch = known.as_ref().map_or(Epoch(0), |configuration| configuration.epoch);
        // The random order spreads the reads of all workers over the members.
        contacts.sort_by_cached_key(|c| (Reverse(c.info.epoch), self.fabric.generate_random()));
        let mut error = JoinError::NotFormatted { address: contacts[0].get_address() };
        let is_lost = match &known {
            Some(configuration) => check_pool_lost(self, configuration, &contacts).await,
            None => false,
        };
        contacts.retain(|contact| !self.known_starts.is_old_image(contact));
        let mut contacts: Vec<_> = contacts.into_iter().map(|contact| (contact, None)).collect();
        while contacts.first().is_some_and(|(contact, _)| contact.info.epoch > known_epoch) {
            let lease_id = generate_lease_id(&self.fabric);
            let link = contacts[0].0.link.clone();
            let servers: Vec<_> = contacts.iter().map(|(contact, _)| contact).collect();
            match self.read_configuration(&servers, lease_id).await {
                Ok((configuration, slot)) => {
                    contacts[0].1 = Some(OpenLink { link, slot });
                    self.configuration.replace(Some(configuration.clone()));
                    return Ok(Discovery { lease_id, configuration, contacts });
                }
                Err(cause) => error = cause,
            }
            contacts.remove(0).0.link.close();
            if !matches!(
                error,
                JoinError::OtherPool { .. } | JoinError::DamagedConfiguration { .. }
            ) {
                return Err(error);
            }
        }
        if is_lost && !matches!(error, JoinError::DamagedConfiguration { .. }) {
            return Err(JoinError::PoolLost);
        }
        let lease_id = generate_lease_id(&self.fabric);
        Ok(Discovery { lease_id, configuration: known.ok_or(error)?, contacts })
    }

    /// Opens `lease_id` on the first of `contacts`, and returns its configuration and the slot.
    async fn read_configuration(
        &self,
        contacts: &[&Contact],
        lease_id: LeaseId,
    ) -> Result<(Rc<Configuration>, u32), JoinError> {
        let contact = contacts[0];
        let (address, epoch) = (contact.get_address(), contact.info.epoch);
        let request = async {
            let slot = contact.open_lease(lease_id).await?;
            // The confirmation of the pool can take seconds, in which this lease cannot vote.
            Report::Abstention.post(lease_id, &OpenLink { link: contact.link.clone(), slot });
            Ok((RecordSlot::read_configuration(&contact.link, epoch).await?, slot))
        };
        let (configuration, slot): (Option<Configuration>, _) =
            limit_request(&self.fabric, &address, request).await?;
        let Some(configuration) = configuration else {
            self.fabric.count_event("configuration_damaged");
            self.has_seen_damage.set(true);
            return Err(JoinError::DamagedConfiguration { address, epoch });
        };
        let known = self.configuration.borrow().clone();
        if let Some(known) = known {
            reject_other_history(&self.fabric, &known, contacts).await?;
        } else {
            let confirmation = confirm_pool(self, &self.seed_addresses, &configuration, contacts);
            let heartbeats = monitor_link(&self.fabric, lease_id, &contact.link, || Duration::MAX);
            match select(pin!(confirmation), pin!(heartbeats)).await {
                Either::Left((result, _)) => result?,
                Either::Right((end, _)) => return Err(end.into()),
            }
        }
        if !self.identity.record_configuration(&configuration) {
            return Err(JoinError::OtherPool { address });
        }
        Ok((Rc::new(configuration), slot))
    }

    /// Returns the servers that answer promptly, at least one.
    pub(super) async fn survey_servers(&self) -> Result<Vec<Contact>, JoinError> {
        let known = self.configuration.borrow().clone();
        let members = known.iter().flat_map(|configuration| &configuration.members);
        let mut addresses: Vec<&str> = members.map(|member| member.address.as_str()).collect();
        let member_count = addresses.len();
        let mut required_addresses = self.moved_addresses.borrow().clone();
        required_addresses.retain(|address| !self.is_suspect(address));
        required_addresses.extend(self.later_address.take());
        for seed in self.seed_addresses.iter().chain(&required_addresses) {
            if !addresses.contains(&seed.as_str()) {
                addresses.push(seed);
            }
        }
        let is_awaited = |index| {
            (member_count == 0 || index < member_count) && !self.is_suspect(addresses[index])
        };
        let mut is_pending: Vec<_> = (0..addresses.len()).map(is_awaited).collect();
        // The grace period starts when these have answered or failed.
        let get_requirement =
            |index: usize| required_addresses.iter().any(|address| address == addresses[index]);
        let mut is_required: Vec<_> = (0..addresses.len()).map(get_requirement).collect();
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
        // Each connection has a timeout of its own.
        let mut deadline = self.fabric.get_time() + Duration::MAX;
        while let Some(Some((index, reply))) =
            self.fabric.run_with_timeout(deadline - self.fabric.get_time(), replies.next()).await
        {
            (is_pending[index], is_required[index]) = (false, false);
            match reply {
                Ok(contact) => contacts.push(contact),
                Err(_) if matches!(error, JoinError::Incompatible { .. }) => {}
                Err(cause) => error = cause,
            }
            if contacts.iter().any(|contact| contact.info.epoch > Epoch(0))
                && !is_required.contains(&true)
            {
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
            self.clear_suspects();
            return Err(error);
        }
        Ok(contacts)
    }
}

/// Opens a lease on every member, and fails if one is missing. It never changes the configuration, and the
/// lease takes no part in eviction votes.
///
/// Use the lease inside [`Lease::run_with_heartbeats`], and then call [`Lease::release`].
pub async fn observe(fabric: &Rc<Fabric>, addresses: &[String]) -> Result<Rc<Lease>, JoinError> {
    Joiner::new(fabric.clone(), addresses.to_vec()).observe_pool().await
}
