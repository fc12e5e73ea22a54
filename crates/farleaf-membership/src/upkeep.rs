//! The membership work of one lease: heartbeats, transfers and planned changes.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Notify, SeededBug, Timestamp};
use futures::FutureExt;
use futures::future::{Either, join_all, select, try_join4, try_join5};

use super::acceptor::AcceptorState;
use super::admission::{CatchUps, check_usable_link, prepare_readmission};
use super::avoidance::Avoidance;
use super::change::{Change, Room};
use super::configuration::{Configuration, EvictedServer, Transfer};
use super::contact::sleep_randomly;
use super::drain::{Drain, has_announced_stop};
use super::error::{AdminError, ChangeError, JoinError, SessionEnd};
use super::heartbeat::{TICK, wait_for_tick};
use super::joiner::Joiner;
use super::lease::Lease;
use super::metadata::ACCEPTOR_WORD;
use super::readiness::tolerates_loss;
use super::report::{Report, read_reports};
use super::slowness::{check_slow_candidate, watch_for_slow_members};
use super::suspension::Suspension;
use super::suspicion::monitor_members;
use super::transfers::Transfers;
use super::veto::check_vetoed;

/// The mean time between two looks at the transfers, by any workers.
const TRANSFER_POLL_INTERVAL: Duration = Duration::from_millis(4);
const MAX_TRANSFER_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The mean time between two probes of the evicted addresses or of the last shards, by any workers.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A step of a plan waits for one such interval and this many round trips, which the readmission of a running server takes.
const MAX_PROBE_ROUND_TRIPS: u32 = 64;
/// A planned change stops the writes of each worker until the last one has noticed it. So a worker
/// that has posted [`MIN_BUSY_VERB_COUNT`] verbs since its last look does not wait for a tick.
const BUSY_WATCH_INTERVAL: Duration = Duration::from_millis(20);
const MIN_BUSY_VERB_COUNT: u64 = 16;
/// A readmission stops the writes again. Unless some shard needs the server, it starts no sooner than
/// this after the re-replication.
pub(super) const READMISSION_DELAY: Duration = Duration::from_millis(1500);
/// A readmission and a round of moves wait at most this long for the workers to clear their backlogs,
/// so that they also happen under a lasting overload. The backlog of an eviction is the longer one.
const MAX_READMISSION_WAIT: Duration = Duration::from_secs(40);
const MAX_MOVE_WAIT: Duration = Duration::from_secs(8);
/// The sessions take writes for at least this long between two planned changes, and report their backlogs meanwhile.
pub(super) const MIN_SESSION_TIME: Duration = Duration::from_millis(400);
/// The mean time between two looks at the reports of backlogs, by any workers.
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The mean time between two attempts to declare the members ready, by any workers.
const READINESS_INTERVAL: Duration = Duration::from_millis(50);
const MAX_READINESS_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct Upkeep {
    pub(super) lease: Rc<Lease>,
    has_moves: bool,
    started_at: Timestamp,
    pub(super) transfers: Transfers,
    pub(super) avoidance: Rc<Avoidance>,
    /// The planned change that this worker wants to propose.
    proposal: RefCell<Option<Change>>,
    proposal_added: Notify,
    /// Whether the next step of a plan waits for a probe of the evicted addresses.
    awaits_probe: Cell<bool>,
    probe_changed: Notify,
    pub(super) drain: Drain,
}

impl Upkeep {
    pub(super) fn new(lease: Rc<Lease>) -> Self {
        Self {
            transfers: Transfers::new(lease.clone()),
            avoidance: Rc::new(Avoidance::new(lease.clone())),
            drain: Drain::new(lease.clone()),
            has_moves: lease.configuration.has_moves(),
            started_at: lease.fabric.get_time(),
            lease,
            proposal: RefCell::default(),
            proposal_added: Notify::default(),
            awaits_probe: Cell::new(false),
            probe_changed: Notify::default(),
        }
    }

    /// Works until the lease must end, and leaves the reason with `joiner`.
    pub(super) async fn run(&self, joiner: &Joiner, suspension: Option<&Suspension>) -> SessionEnd {
        let work = async {
            let upkeep = try_join5(
                self.transfers.run_urgent_copies(),
                self.drain.accept_stops().map(Ok),
                self.maintain_pool(joiner),
                self.report_readiness(),
                watch_for_slow_members(&self.lease, &joiner.verdicts, &self.avoidance, || {
                    self.transfers.has_only_mirrors_left()
                }),
            );
            let has_failed = match select(pin!(self.watch_changes(joiner)), pin!(upkeep)).await {
                Either::Left((result, _)) => result.is_err(),
                Either::Right((Err(_), _)) => true,
            };
            // The failure of a link is left to the monitor.
            if has_failed && self.lease.links.iter().any(|link| link.get_error().is_some()) {
                std::future::pending::<()>().await;
            }
        };
        let is_failure = |end: &SessionEnd| match end.get_suspect() {
            // A member may stop as soon as a planned change has ended its leases, so no reply announces that.
            Some(_) if matches!(end, SessionEnd::LinkFailed { .. }) && !self.is_steady() => false,
            Some(address) => (self.lease.find_link(address))
                .is_none_or(|member| !has_announced_stop(&self.lease.links[member])),
            None => self.is_steady(),
        };
        let monitor = monitor_members(&self.lease, joiner, suspension);
        let end = match select(pin!(monitor), pin!(work)).await {
            Either::Left((end, _)) if is_failure(&end) => end,
            _ => SessionEnd::Reconfiguration,
        };
        self.record_silence(joiner, &end);
        end
    }

    /// Makes the next lease send a large frame to the failure domain of a member whose silence has caused `end`.
    pub(super) fn record_silence(&self, joiner: &Joiner, end: &SessionEnd) {
        if let SessionEnd::Silent { address, .. } = end
            && let Some(member) = self.lease.find_link(address)
        {
            let members = self.lease.configuration.list_domain_members(member).into_iter();
            let addresses = members.map(|it| self.lease.links[it].get_address().to_owned());
            joiner.silent_addresses.replace(addresses.collect());
        }
    }

    /// Works until the lease ends, and then gives it up. It must be provisional.
    pub(super) async fn run_and_close(&self, joiner: &Joiner) {
        self.drain.report_drained();
        self.run(joiner, None).await;
        self.lease.links.iter().for_each(|link| link.close());
    }

    /// Returns whether the epoch has no moves, and no drain is requested.
    #[inline]
    pub(super) fn is_steady(&self) -> bool {
        !self.drain.is_requested() && !self.has_moves
    }

    pub(super) fn expects_planned_change(&self) -> bool {
        let configuration = &self.lease.configuration;
        configuration.has_unfinished_plan() || !configuration.evicted_servers.is_empty()
    }

    pub(super) fn report_backlog(&self, has_backlog: bool) {
        // Once a change is pending, the same word reports the drain.
        if self.is_steady() {
            let report = if has_backlog { Report::Backlog } else { Report::None };
            report.post(self.lease.id, self.lease.to_partial().get_drain_witness());
        }
    }

    pub(super) async fn wait_for_transfers(&self) {
        self.transfers.completed.wait_until(|| self.transfers.has_only_mirrors_left()).await;
    }

    /// Proposes a planned change, until some change is accepted. [`Upkeep::wait_for_transfers`] must have returned.
    pub(super) fn propose_change(&self, change: Change) {
        self.proposal.replace(Some(change));
        self.proposal_added.notify_all();
    }

    /// Reads the acceptor words in turn and runs this worker's ballots. It returns once it has
    /// installed an accepted change.
    async fn watch_changes(&self, joiner: &Joiner) -> Result<(), JoinError> {
        let (fabric, epoch) = (&self.lease.fabric, self.lease.configuration.epoch);
        let (mut highest_promise, mut quiet_from) = (0, fabric.get_time());
        let mut verb_count = 0;
        let stored = loop {
            if self.lease.is_changing {
                break None;
            }
            let earlier_count = std::mem::replace(&mut verb_count, fabric.get_traffic().verb_count);
            let interval = match verb_count - earlier_count < MIN_BUSY_VERB_COUNT {
                true => wait_for_tick(fabric, self.lease.id),
                false => fabric.sleep(BUSY_WATCH_INTERVAL),
            };
            select(interval, self.proposal_added.wait()).await;
            let link = &self.lease.links[fabric.choose_index(self.lease.links.len())];
            // Every worker polls, so this read waits for the pace.
            let word = link.read(ACCEPTOR_WORD, WORD_BYTES).await;
            let word = word.map_err(|error| JoinError::from_link_error(link, error))?.get_word(0);
            let state = AcceptorState::decode(word, epoch);
            if state.has_accepted() {
                break None;
            }
            if state.promised > highest_promise {
                // A ballot is running. Starting another would preempt it.
                highest_promise = state.promised;
                let delay = TICK + 8 * fabric.get_round_trip();
                quiet_from = fabric.get_time() + delay * (1 + fabric.choose_index(4) as u32);
            }
            if fabric.get_time() >= quiet_from
                && let Some(next) = self.run_ballot().await?
            {
                break Some(next);
            }
        };
        self.drain.request_drain();
        self.lease.to_partial().install_accepted_change(joiner, stored).await
    }

    async fn run_ballot(&self) -> Result<Option<Rc<Configuration>>, JoinError> {
        let Some(change) = self.proposal.borrow().clone() else { return Ok(None) };
        if self.lease.fabric.has_bug(SeededBug("change-awaits-slots"))
            && self.lease.lacks_slots_for_change(&*self.transfers.lease_tables.get_table(0).await?)
        {
            return Ok(None);
        }
        self.lease.to_partial().decide_next(Some(&change)).await
    }

    async fn maintain_pool(&self, joiner: &Joiner) -> Result<Infallible, JoinError> {
        let veto = joiner.veto.maintain_report(joiner, &self.lease).map(Ok);
        let (plan, readmission) = (self.advance_plan(), self.readmit_servers(joiner));
        try_join4(veto, plan, readmission, self.make_room_for_backups()).await?;
        std::future::pending().await
    }

    /// Completes the transfers, and then proposes the next step of a drain, a rebalancing, a growth or a seal.
    async fn advance_plan(&self) -> Result<(), JoinError> {
        let (fabric, configuration) = (&self.lease.fabric, &self.lease.configuration);
        let has_mirrors = configuration.transfers.iter().any(Transfer::is_mirror);
        let skips_copies = has_mirrors && fabric.has_bug(SeededBug("move-lowers-copy-count"));
        let has_worked = !skips_copies && self.run_transfers().await?;
        if let Some(seal) = &configuration.seal {
            self.wait_for_sessions().await?;
            self.wait_for_turn(8 * fabric.get_round_trip(), Duration::MAX).await?;
            self.propose_unless_proposing(self.lease.prepare_return(seal).await?);
        } else if configuration.has_unfinished_plan() {
            // All writes wait for the end of the moves, so the worker that has run the last one proposes at once.
            if !(self.has_moves && has_worked) {
                self.wait_for_sessions().await?;
                self.wait_for_turn(8 * fabric.get_round_trip(), Duration::MAX).await?;
            }
            if !self.has_moves {
                self.wait_for_backlogs(MAX_MOVE_WAIT).await?;
                // Each step would otherwise end the probes, and a server that has returned would wait for the whole plan.
                self.awaits_probe.set(!configuration.evicted_servers.is_empty());
                self.probe_changed.notify_all();
                let probe = self.probe_changed.wait_until(|| !self.awaits_probe.get());
                fabric
                    .run_with_timeout(
                        MAX_PROBE_ROUND_TRIPS * fabric.get_round_trip() + PROBE_INTERVAL,
                        probe,
                    )
                    .await;
            }
            let change = if has_mirrors { Change::StartMoves } else { Change::Advance };
            self.propose_unless_proposing(change);
        }
        Ok(())
    }

    /// Does this worker's share of the transfers until all are complete. Returns whether its last step has completed one.
    async fn run_transfers(&self) -> Result<bool, JoinError> {
        let (mut is_turn, mut has_worked) = (false, false);
        while !self.transfers.are_complete() {
            if self.transfers.run_background_step(std::mem::take(&mut is_turn)).await? {
                has_worked = true;
            } else if !self.transfers.are_complete() {
                let interval = TRANSFER_POLL_INTERVAL + self.lease.fabric.get_round_trip();
                self.wait_for_turn(interval, MAX_TRANSFER_POLL_INTERVAL).await?;
                (is_turn, has_worked) = (true, false);
            }
        }
        Ok(has_worked)
    }

    /// Returns whether the evicted server at `index`, which runs at `address`, is fast enough and has no veto.
    async fn check_candidate(
        &self,
        joiner: &Joiner,
        index: usize,
        address: &str,
    ) -> Result<bool, JoinError> {
        let fabric = &self.lease.fabric;
        if joiner.readmission_backoff.is_delayed(&self.lease, index) {
            fabric.count_event("readmission_delayed");
            return Ok(false);
        }
        // A slow member is better than a pool that would not survive another loss, unless it is
        // evicted again at once.
        let accepts_slow = !tolerates_loss(&self.lease.configuration)
            || fabric.has_bug(SeededBug("readmit-slow-server"));
        if !accepts_slow && check_slow_candidate(&self.lease, address).await?
            || !check_usable_link(&self.lease, address).await?
        {
            fabric.count_event("slow_server_refused");
            tracing::debug!(address, "an evicted server is too slow to be admitted");
            return Ok(false);
        }
        let is_vetoed = check_vetoed(&self.lease, index).await?;
        if is_vetoed {
            fabric.count_event("readmission_vetoed");
        }
        Ok(!is_vetoed)
    }

    /// Probes the evicted addresses, once every replica is complete, until this worker has a proposal.
    /// Moved members get their addresses first, since one may run at an evicted address.
    async fn readmit_servers(&self, joiner: &Joiner) -> Result<(), JoinError> {
        let (fabric, configuration) = (&self.lease.fabric, &self.lease.configuration);
        joiner.readmission_backoff.record_configuration(&self.lease);
        let relocation = joiner.agreed_addresses.prepare_relocation(&self.lease).await;
        self.wait_for_transfers().await;
        if let Some(change) = relocation {
            self.wait_for_turn(8 * fabric.get_round_trip(), Duration::MAX).await?;
            self.propose_unless_proposing(change);
        }
        // The next step of a plan stops the writes anyway, and would end each of the waits below.
        let lacks_backup = !configuration.has_all_backups();
        let is_urgent = lacks_backup || configuration.has_unfinished_plan();
        if !is_urgent {
            fabric.sleep(READMISSION_DELAY).await;
        }
        let (catch_ups, mut has_warned) = (CatchUps::default(), false);
        let probe = async |(index, evicted): (usize, &EvictedServer)| {
            let address = &joiner.locate_evicted(&self.lease, evicted).await;
            if self.check_candidate(joiner, index, address).await? {
                let change = prepare_readmission(&self.lease, &evicted.address, address).await?;
                self.propose_unless_proposing(catch_ups.join_change(&self.lease, change).await);
            }
            Ok::<_, AdminError>(())
        };
        while !configuration.evicted_servers.is_empty() && self.proposal.borrow().is_none() {
            let request = self.probe_changed.wait_until(|| self.awaits_probe.get()).map(Ok);
            select(pin!(self.wait_for_turn(PROBE_INTERVAL, Duration::MAX)), pin!(request))
                .map(|it| match it {
                    Either::Left((result, _)) | Either::Right((result, _)) => result,
                })
                .await?;
            if !is_urgent {
                self.wait_for_backlogs(MAX_READMISSION_WAIT).await?;
            }
            for result in
                join_all(configuration.evicted_servers.iter().enumerate().map(probe)).await
            {
                match result {
                    // Only the operator can remove this cause.
                    Err(AdminError::Invalid(error @ ChangeError::ZoneConflict { .. }))
                        if !std::mem::replace(&mut has_warned, true) =>
                    {
                        tracing::warn!(%error, "an evicted server is not admitted");
                    }
                    Err(error) => tracing::debug!(%error, "an evicted server was not admitted"),
                    Ok(()) => {}
                }
            }
            self.awaits_probe.set(false);
            self.probe_changed.notify_all();
        }
        Ok(())
    }

    /// Proposes to seal the last shards once they are empty, if their extents would give every other shard a backup.
    async fn make_room_for_backups(&self) -> Result<(), JoinError> {
        let configuration = &self.lease.configuration;
        if configuration.has_all_backups() || configuration.seal.is_some() {
            return Ok(());
        }
        self.wait_for_transfers().await;
        self.wait_for_turn(PROBE_INTERVAL, Duration::MAX).await?;
        let Some(seal) = configuration.plan_seal(None, Room::Backups) else { return Ok(()) };
        loop {
            if let Some(change) = self.lease.prepare_seal(seal.clone()).await? {
                self.propose_unless_proposing(change);
                return Ok(());
            }
            self.wait_for_turn(PROBE_INTERVAL, Duration::MAX).await?;
        }
    }

    /// Declares the members ready once the pool can lose any one of them.
    async fn report_readiness(&self) -> Result<(), JoinError> {
        if !self.lease.fabric.has_bug(SeededBug("ready-with-one-copy")) {
            if !tolerates_loss(&self.lease.configuration) {
                return Ok(());
            }
            self.wait_for_transfers().await;
        }
        loop {
            self.wait_for_turn(READINESS_INTERVAL, MAX_READINESS_INTERVAL).await?;
            if self.lease.to_partial().declare_ready().await? {
                return Ok(());
            }
        }
    }

    /// Waits until this lease has lasted for [`MIN_SESSION_TIME`], if the pool has sessions that can write everywhere.
    async fn wait_for_sessions(&self) -> Result<(), JoinError> {
        let (fabric, table) = (&self.lease.fabric, self.transfers.lease_tables.get_table(0).await?);
        // The sessions of the previous epoch may not have joined yet.
        if !self.has_moves
            && self.lease.configuration.has_all_backups()
            && table.leases.iter().any(|it| it.is_retained)
        {
            fabric.sleep(self.started_at + MIN_SESSION_TIME - fabric.get_time()).await;
        }
        Ok(())
    }

    /// Waits until no worker reports a backlog, for at most `timeout`. Each change adds to
    /// the backlogs, and near the peak rate they would never clear (journal/moves.md).
    async fn wait_for_backlogs(&self, timeout: Duration) -> Result<(), JoinError> {
        let (fabric, lease) = (&self.lease.fabric, self.lease.to_partial());
        let witness = &lease.get_drain_witness().link;
        let poll_reports = async {
            while read_reports(witness).await?.iter().any(|it| it.has_posted(Report::Backlog)) {
                fabric.count_event("change_awaits_backlog");
                self.wait_for_turn(BACKLOG_POLL_INTERVAL, Duration::MAX).await?;
            }
            Ok(())
        };
        fabric.run_with_timeout(timeout, poll_reports).await.unwrap_or(Ok(()))
    }

    fn propose_unless_proposing(&self, change: Change) {
        if self.proposal.borrow().is_none() {
            self.propose_change(change);
        }
    }

    /// Sleeps for a random time, such that all workers together wake about once per `interval`,
    /// and this one at least once per `max_interval` on average.
    async fn wait_for_turn(
        &self,
        interval: Duration,
        max_interval: Duration,
    ) -> Result<(), JoinError> {
        let live_count = self.transfers.lease_tables.count_live().await?;
        let mean = (interval * live_count as u32).min(max_interval);
        sleep_randomly(&self.lease.fabric, 2 * mean).await;
        Ok(())
    }
}
