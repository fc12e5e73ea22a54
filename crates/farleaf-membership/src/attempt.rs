//! One attempt to open one lease id on the members of one configuration.
//!
//! A task per member connects until the lease is open there, and then sends heartbeats. Meanwhile
//! the attempt waits for all members, or works to evict the missing ones if they are in one failure domain.

mod roll_forward;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use farleaf_fabric::{Epoch, Fabric, Link, SeededBug, Timestamp};
use futures::StreamExt;
use futures::future::{Either, join_all, select, try_join_all};
use futures::stream::FuturesUnordered;

use self::roll_forward::roll_forward_members;
use super::configuration::Member;
use super::contact::{Contact, describe_server, limit_request, raise_epoch, sleep_randomly};
use super::error::JoinError;
use super::heartbeat::{get_silence_timeout, monitor_link};
use super::identity::reject_later_member;
use super::joiner::search::Search;
use super::joiner::{Discovery, Joiner};
use super::lease::{Lease, OpenLink, PartialLease};
use super::metadata::{Record, transfer_probe, wait_for_verb};
use super::report::Report;
use super::starts::Starts;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(400);
/// A connection that has no reply after this time gets a second one beside it.
const PARALLEL_CONNECT_DELAY: Duration = Duration::from_millis(400);
/// The other workers get this long to open their leases before the first count of a vote.
const VOTE_DELAY: Duration = Duration::from_millis(40);
/// With members of several failure domains missing, the servers are surveyed again after this time.
const SURVEY_INTERVAL: Duration = Duration::from_secs(3);
/// The installer of a configuration raises a member that is in an older epoch, such as a new one.
/// The other workers do so after a random time below this.
const REPAIR_DELAY: Duration = Duration::from_millis(200);
/// More than the largest Ethernet frame.
const PROBE_BYTES: usize = 16 << 10;

/// Whether an attempt may change the pool.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mode {
    Participant,
    Observer,
}

/// The failed connections to a member on which the lease is not open.
#[derive(Clone, Default)]
struct Failures {
    count: u32,
    latest: Option<JoinError>,
    /// The first connection, while its server is being raised to the epoch.
    raising_link: Weak<Link>,
}

pub(super) struct Attempt<'a> {
    joiner: &'a Joiner,
    fabric: &'a Fabric,
    mode: Mode,
    lease: RefCell<PartialLease>,
    search: Search<'a>,
    /// The starts of each member that the survey has found or on which the lease is open.
    starts: RefCell<Vec<Option<Starts>>>,
    failures: RefCell<Vec<Failures>>,
    /// When the latest member had described itself, and was asked to open the lease.
    described_at: Cell<Timestamp>,
}

impl<'a> Attempt<'a> {
    pub(super) fn new(joiner: &'a Joiner, discovery: Discovery, mode: Mode) -> Self {
        let Discovery { lease_id, configuration, contacts: found } = discovery;
        let member_count = configuration.members.len();
        let (mut contacts, mut members) = (vec![None; member_count], vec![None; member_count]);
        for (contact, open_link) in found.into_iter().rev() {
            if let Some(member) = configuration.find_member(contact.info.incarnation) {
                (contacts[member], members[member]) = (Some(contact), open_link);
            }
        }
        let get_starts = |contact: &Option<Contact>| Some(contact.as_ref()?.starts.clone());
        let fabric = joiner.fabric.clone();
        Self {
            joiner,
            fabric: &joiner.fabric,
            mode,
            lease: RefCell::new(PartialLease {
                id: lease_id,
                fabric,
                configuration: configuration.clone(),
                members,
            }),
            starts: RefCell::new(contacts.iter().map(get_starts).collect()),
            search: Search::new(joiner, configuration, contacts),
            failures: RefCell::new(vec![Failures::default(); member_count]),
            described_at: Cell::default(),
        }
    }

    /// Returns the lease when it is open on every member.
    pub(super) async fn open_everywhere(&self) -> Result<Rc<Lease>, JoinError> {
        let result = match self.mode {
            _ if self.get_lease().configuration.is_recovering() => Err(JoinError::Recovering),
            Mode::Participant => self.run_with_members(self.participate()).await,
            Mode::Observer => self.run_with_members(self.observe()).await,
        };
        if result.is_err() {
            self.close().await;
        }
        result
    }

    /// Returns the lease when each member has opened it, has failed or has timed out, with the
    /// error of each member that is missing.
    pub(super) async fn open_reachable(
        &self,
    ) -> Result<(PartialLease, Vec<Option<JoinError>>), JoinError> {
        let wait_for_members = async {
            self.wait_until_settled().await;
            let lease = self.get_lease();
            self.check_starts(&lease).await.map(|()| lease)
        };
        let lease = match self.run_with_members(wait_for_members).await {
            Ok(lease) => lease,
            Err(error) => {
                self.close().await;
                return Err(error);
            }
        };
        let get_error =
            |member: usize| lease.members[member].is_none().then(|| self.get_error(member));
        let errors = (0..lease.members.len()).map(get_error).collect();
        Ok((lease, errors))
    }

    async fn close(&self) {
        let lease = self.get_lease();
        match self.mode {
            Mode::Observer => lease.release().await,
            Mode::Participant => lease.list_links().for_each(|(_, link)| link.close()),
        }
    }

    fn get_lease(&self) -> PartialLease {
        self.lease.borrow().clone()
    }

    /// Fails if a member of `lease` runs from an old image. No answer of a member counts before this.
    async fn check_starts(&self, lease: &PartialLease) -> Result<(), JoinError> {
        let (known, starts) = (&self.joiner.known_starts, self.starts.borrow().clone());
        match self.mode {
            Mode::Participant => known.record(lease, &starts).await?,
            Mode::Observer => drop(known.verify(lease, &starts).await?),
        }
        if lease.list_missing().is_empty() {
            lease.mark_starts_verified(&starts);
        }
        Ok(())
    }

    fn get_member(&self, member: usize) -> Member {
        self.lease.borrow().configuration.members[member].clone()
    }

    fn get_error(&self, member: usize) -> JoinError {
        match self.failures.borrow()[member].latest.clone() {
            Some(JoinError::Restarted { .. }) => self.search.describe_absence(member),
            Some(error) => error,
            None => JoinError::from_silence(&self.get_member(member).address),
        }
    }

    async fn run_with_members<T>(
        &self,
        work: impl Future<Output = Result<T, JoinError>>,
    ) -> Result<T, JoinError> {
        let member_count = self.failures.borrow().len();
        let mut tasks: FuturesUnordered<_> =
            (0..member_count).map(|member| self.run_member(member)).collect();
        let search = pin!(self.search.run(|| self.failures.borrow().iter().any(|it| it.count > 0)));
        match select(select(tasks.select_next_some(), search), pin!(work)).await {
            Either::Left((Either::Left((Err(error), _)) | Either::Right((Err(error), _)), _)) => {
                Err(error)
            }
            Either::Right((result, _)) => result,
        }
    }

    /// Opens the lease on `member` and keeps it alive. An error ends the attempt.
    async fn run_member(&self, member: usize) -> Result<Infallible, JoinError> {
        let PartialLease { id, mut members, .. } = self.get_lease();
        let open = match members[member].take() {
            Some(open) => {
                if self.mode == Mode::Participant {
                    // It has abstained while it read the configuration.
                    Report::None.post(id, &open);
                }
                open
            }
            None => {
                let contact = self.connect_member(member).await?;
                let (address, started_at) = (contact.get_address(), self.fabric.get_time());
                self.described_at.set(started_at);
                let slot = limit_request(self.fabric, &address, contact.open_lease(id)).await?;
                // The first write waits for the same syncs, and must not count as silence.
                if !self.fabric.has_bug(SeededBug("join-ignores-call-time")) {
                    self.fabric.record_call_time(self.fabric.get_time() - started_at);
                }
                self.starts.borrow_mut()[member] = Some(contact.starts);
                OpenLink { slot, link: contact.link }
            }
        };
        if self.mode == Mode::Observer {
            Report::Abstention.post(id, &open);
        }
        let address = open.link.get_address();
        if self.joiner.silent_addresses.borrow().contains(address) {
            // If its path drops large packets, the member stays missing, and this worker votes against it.
            let probe = transfer_probe(&open.link, PROBE_BYTES);
            limit_request(self.fabric, address, probe).await.inspect_err(|_| open.link.close())?;
            self.joiner.silent_addresses.borrow_mut().remove(address);
        }
        self.joiner.veto.withdraw_report(&self.get_member(member).address);
        self.joiner.remove_suspect(&self.get_member(member).address);
        self.joiner.remove_suspect(address);
        self.lease.borrow_mut().members[member] = Some(open.clone());
        self.search.mark_open(member);
        let end =
            monitor_link(self.fabric, id, &open.link, || get_silence_timeout(self.fabric)).await;
        // After an eviction the next survey need not wait for the previous suspect.
        if end.get_suspect().is_some() {
            self.joiner.record_session_end(&end);
        }
        Err(end.into())
    }

    /// Returns a connection to `member` in the epoch of the attempt, however long that takes.
    async fn connect_member(&self, member: usize) -> Result<Contact, JoinError> {
        let incarnation = self.get_member(member).incarnation;
        let epoch = self.lease.borrow().configuration.epoch;
        let wait_for_contact =
            || self.search.changed.wait_until(|| self.search.has_contact(member));
        let (mut raised, mut retry_delay) = (None, RECONNECT_DELAY);
        loop {
            let address = self.search.get_address(member);
            let contact = match raised.take().or_else(|| self.search.take_contact(member)) {
                Some(contact) => {
                    self.failures.borrow_mut()[member].latest = None;
                    Ok(contact)
                }
                None => {
                    let connect = pin!(connect_persistently(self.fabric, &address));
                    match select(connect, pin!(wait_for_contact())).await {
                        Either::Left((result, _)) => result,
                        Either::Right(_) => continue,
                    }
                }
            };
            let mut reply = None;
            let error = match contact {
                Ok(contact) if !self.joiner.known_starts.is_member(&contact, incarnation) => {
                    let configuration = self.lease.borrow().configuration.clone();
                    reply = reject_later_member(self.joiner, &configuration, contact).await?;
                    JoinError::Restarted { address: address.clone(), has_old_image: false }
                }
                Ok(contact) if contact.info.epoch > epoch => {
                    let is_accepted = self.fabric.has_bug(SeededBug("open-in-later-epoch"));
                    let error = self.joiner.record_later_epoch(&contact);
                    return is_accepted.then_some(contact).ok_or(error);
                }
                Ok(contact) if contact.info.epoch == epoch => return Ok(contact),
                Ok(contact) => {
                    if let failures @ Failures { count: 0, .. } =
                        &mut self.failures.borrow_mut()[member]
                    {
                        failures.raising_link = Rc::downgrade(&contact.link);
                    }
                    match limit_request(self.fabric, &address, self.await_epoch(member, contact))
                        .await
                    {
                        Ok(contact) => {
                            raised = Some(contact);
                            continue;
                        }
                        Err(error) => error,
                    }
                }
                Err(error @ JoinError::OutOfResources { .. }) => return Err(error),
                // Another member has accepted this process, so the fault is that of this one.
                Err(JoinError::Incompatible { address, reason }) => {
                    JoinError::Unreachable { address, reason }
                }
                Err(error) => error,
            };
            let count = self.failures.borrow()[member].count + 1;
            self.failures.borrow_mut()[member] =
                Failures { count, latest: Some(error), raising_link: Weak::new() };
            self.search.record_reply(&address, reply);
            self.fabric.run_with_timeout(retry_delay, wait_for_contact()).await;
            retry_delay = (retry_delay * 3 / 2).min(MAX_RECONNECT_DELAY);
        }
    }

    /// Waits for a member in an older epoch to be raised, and raises it if nobody else does.
    async fn await_epoch(&self, member: usize, mut contact: Contact) -> Result<Contact, JoinError> {
        let configuration = self.lease.borrow().configuration.clone();
        let poll_epoch = async {
            while contact.info.epoch < configuration.epoch {
                self.fabric.sleep(POLL_INTERVAL / 2).await;
                (contact.info, contact.starts) = describe_server(&contact.link).await?;
            }
            Ok(())
        };
        let wait_for_turn = async {
            if self.joiner.get_installed_epoch() != configuration.epoch {
                self.fabric.sleep(2 * POLL_INTERVAL + 16 * self.fabric.get_round_trip()).await;
                sleep_randomly(self.fabric, REPAIR_DELAY).await;
            }
        };
        if let Either::Left((Err(error), _)) = select(pin!(poll_epoch), pin!(wait_for_turn)).await {
            return Err(error);
        }
        if contact.info.epoch >= configuration.epoch {
            return Ok(contact);
        }
        if self.mode == Mode::Observer {
            return Err(JoinError::Reconfiguring);
        }
        self.fabric.count_event("lagging_member_raised");
        let record = Record::from_configuration(&configuration);
        let store = async {
            if !record.check_present(&contact.link).await? {
                self.verify_lagging_member(member, &contact).await?;
                wait_for_verb(&contact.link, record.write(&contact.link)).await?;
            }
            Ok(())
        };
        contact.run_with_lease(self.fabric, store).await?;
        raise_epoch(&contact.link, contact.info.incarnation, configuration.epoch).await?;
        Contact::connect(self.fabric, contact.link.get_address()).await
    }

    /// Fails unless the contents of `member`, which has not stored the configuration, have led to it. After a start
    /// from an old image it may have gone through other epochs, and its extents would be taken for other shards.
    async fn verify_lagging_member(
        &self,
        member: usize,
        contact: &Contact,
    ) -> Result<(), JoinError> {
        let lease = self.get_lease();
        if contact.info.epoch == Epoch(0) || self.fabric.has_bug(SeededBug("trust-old-image")) {
            return Ok(());
        } else if lease.list_links().next().is_none() {
            return Err(JoinError::Reconfiguring);
        }
        let mut starts = vec![None; lease.members.len()];
        starts[member] = Some(contact.starts.clone());
        self.joiner.known_starts.verify(&lease, &starts).await?;
        if contact.info.epoch.0 + 1 == lease.configuration.epoch.0
            || contact.starts.check_recorded(&lease, self.get_member(member).start_slot).await?
            || lease.check_unused_member(&self.get_member(member)).await?
        {
            return Ok(());
        }
        let reason =
            "it is in an earlier epoch, and no member has a record of its start".to_owned();
        Err(JoinError::Unreachable { address: contact.get_address(), reason })
    }

    async fn wait_until_settled(&self) {
        let is_settled = || {
            let missing = self.lease.borrow().list_missing();
            let has_failed = |&member: &usize| {
                self.failures.borrow()[member].latest.is_some() && !self.search.has_contact(member)
            };
            missing.is_empty() || missing.iter().all(has_failed) && self.search.is_complete()
        };
        let timeout = 2 * get_silence_timeout(self.fabric);
        let configuration = self.lease.borrow().configuration.clone();
        let mut started_at = self.fabric.get_time();
        loop {
            let remaining = started_at + timeout - self.fabric.get_time();
            self.fabric
                .run_with_timeout(remaining, self.search.changed.wait_until(is_settled))
                .await;
            let has_awaited_lookup =
                |member: &Member| self.fabric.has_awaited_lookup(&member.address, started_at);
            started_at = if is_settled() {
                return;
            } else if configuration.members.iter().any(has_awaited_lookup) {
                self.fabric.get_time()
            } else if self.described_at.get() > started_at {
                // Each call waits for the syncs of the member, so each gets the whole timeout.
                self.described_at.get()
            } else {
                return;
            };
        }
    }

    async fn observe(&self) -> Result<Rc<Lease>, JoinError> {
        self.wait_until_settled().await;
        let lease = self.get_lease();
        let complete =
            lease.to_complete().ok_or_else(|| self.get_error(lease.list_missing()[0]))?;
        self.check_starts(&lease).await.map(|()| Rc::new(complete))
    }

    async fn participate(&self) -> Result<Rc<Lease>, JoinError> {
        self.wait_for_single_failure().await?;
        while !self.list_missing().is_empty() {
            self.vote_against_missing().await?;
        }
        self.start_session().await
    }

    fn list_missing(&self) -> Vec<usize> {
        self.lease.borrow().list_missing()
    }

    /// Waits until one eviction could remove all members that are still missing. No eviction would give this
    /// worker a session meanwhile, so it abstains from the votes of the others.
    async fn wait_for_single_failure(&self) -> Result<(), JoinError> {
        let (configuration, started_at) = (self.get_lease().configuration, self.fabric.get_time());
        let is_single_failure = |missing: &[usize]| {
            configuration.is_single_failure(missing)
                || self.fabric.has_bug(SeededBug("evict-any-minority"))
                    && configuration.has_majority_without(missing)
        };
        let post_report = |report: Report| {
            let lease = self.get_lease();
            lease.members.iter().flatten().for_each(|open| report.post(lease.id, open));
        };
        let mut reported_missing = None;
        while !is_single_failure(&self.list_missing()) {
            self.fabric.run_with_timeout(POLL_INTERVAL, self.search.changed.wait()).await;
            let (missing, elapsed) = (self.list_missing(), self.fabric.get_time() - started_at);
            if !is_single_failure(&missing) && elapsed > get_silence_timeout(self.fabric) / 2 {
                // The failure that ended the last lease was probably on this worker's side.
                self.joiner.clear_suspects();
                self.joiner.set_last_error(self.get_error(missing[0]));
                if elapsed > SURVEY_INTERVAL + 2 * get_silence_timeout(self.fabric) {
                    return Err(self.get_error(missing[0]));
                }
                if reported_missing.replace(missing.len()) != Some(missing.len()) {
                    post_report(Report::Abstention);
                }
            }
        }
        if reported_missing.is_some() {
            post_report(Report::None);
        }
        Ok(())
    }

    /// Works to evict the missing members, and returns when the lease has opened on one of them.
    async fn vote_against_missing(&self) -> Result<(), JoinError> {
        let (lease, missing) = (self.get_lease(), self.list_missing());
        let has_opened = || self.list_missing() != missing;
        let wait_until_opened = || self.search.changed.wait_until(has_opened);
        let evidence = join_all(missing.iter().map(|&member| self.wait_until_suspected(member)));
        select(pin!(wait_until_opened()), evidence).await;
        if has_opened() {
            return Ok(());
        }
        if !self.fabric.has_bug(SeededBug("vote-with-old-image")) {
            self.check_starts(&lease).await?;
        }
        let get_error = || {
            let errors = missing.iter().map(|&member| self.get_error(member));
            JoinError::find_weakest_evidence(errors).expect("a member is missing")
        };
        let have_resumed = self.starts.borrow().iter().flatten().all(Starts::has_resumed);
        let was_unverified = have_resumed
            && !self.fabric.has_bug(SeededBug("evict-verifying-member"))
            && lease.check_unverified_images(&get_error()).await?;
        lease.run_vote(self.joiner, was_unverified, get_error, wait_until_opened()).await
    }

    /// Returns the complete lease.
    async fn start_session(&self) -> Result<Rc<Lease>, JoinError> {
        let lease = self.get_lease();
        let record = Record::from_configuration(&lease.configuration);
        if self.joiner.has_seen_damage.take() {
            lease.list_links().for_each(|(_, link)| drop(record.write(link)));
        }
        let repairs =
            try_join_all(lease.list_links().map(|(_, link)| record.write_if_absent(link)));
        let (_, is_changing, ()) =
            futures::try_join!(repairs, lease.prevent_reinstatement(), self.check_starts(&lease))?;
        if is_changing {
            lease.install_change_before_session(self.joiner).await?;
        }
        self.joiner.record_member_addresses(&lease);
        let lease = Lease { is_changing, ..lease.to_complete().expect("no member is missing") };
        let (lease, starts) = (Rc::new(lease), self.starts.borrow().clone());
        roll_forward_members(&lease, &self.joiner.known_starts, &starts).await?;
        Ok(lease)
    }

    /// Waits until there is evidence against `member`, gathered while all others were reachable.
    async fn wait_until_suspected(&self, member: usize) {
        let address = self.get_member(member).address;
        let initial_count = self.failures.borrow()[member].count;
        let (mut elapsed, mut reply_count) = (Duration::ZERO, 0);
        loop {
            // Sleeps are counted instead of time, so a pause of this worker does not count.
            let started_at = self.fabric.get_time();
            self.fabric.sleep(POLL_INTERVAL).await;
            if self.fabric.has_awaited_lookup(&address, started_at) {
                continue;
            }
            elapsed += POLL_INTERVAL;
            let failures = self.failures.borrow()[member].clone();
            // The raise takes about ten round trips, and each reply ends the silence.
            if let Some(link) = failures.raising_link.upgrade()
                && link.get_reply_count() > reply_count
            {
                (elapsed, reply_count) = (Duration::ZERO, link.get_reply_count());
            }
            let has_failed = match failures.latest.map(|_| self.get_error(member)) {
                Some(JoinError::Restarted { .. }) => return,
                Some(JoinError::Unreachable { .. }) => {
                    failures.count > initial_count + 1 && self.search.is_complete()
                }
                Some(error @ (JoinError::Reconfiguring | JoinError::NoFreeSlot { .. })) => {
                    self.joiner.set_last_error(error);
                    elapsed = Duration::ZERO;
                    false
                }
                Some(_) | None => false,
            };
            let is_due = elapsed >= VOTE_DELAY + 4 * self.fabric.get_round_trip();
            if is_due && (has_failed || self.joiner.is_suspect(&address))
                || elapsed >= 2 * get_silence_timeout(self.fabric)
            {
                return;
            }
        }
    }
}

/// Returns the first outcome of overlapping connections to `address`. A slow server has time to
/// answer an early one, and a healed network is noticed by a late one.
async fn connect_persistently(fabric: &Fabric, address: &str) -> Result<Contact, JoinError> {
    let mut connections = FuturesUnordered::new();
    loop {
        connections.push(Contact::connect(fabric, address));
        let first = fabric.run_with_timeout(PARALLEL_CONNECT_DELAY, connections.select_next_some());
        match first.await {
            Some(Err(JoinError::OutOfResources { .. })) if !connections.is_empty() => {}
            Some(result) => return result,
            None => {}
        }
    }
}
