//! Turns the server at an address into an empty server that the pool has claimed, unless the pool can use
//! the replicas that it has from an earlier membership.

mod backoff;

use std::cell::RefCell;
use std::time::Duration;

use farleaf_fabric::control::{Call, ServerInfo};
use farleaf_fabric::wire::SAVE_REQUEST_WORD;
use farleaf_fabric::{Epoch, Incarnation, Link, SeededBug};
use farleaf_layout::NODE_BYTES;
use futures::future::{try_join, try_join_all};

pub(super) use self::backoff::ReadmissionBackoff;
use super::change::Change;
use super::configuration::{FormerMember, Member};
use super::contact::{Contact, limit_request, list_leases, send_call};
use super::copy::CHUNK_NODES;
use super::error::{AdminError, ChangeError, JoinError};
use super::format::claim_server;
use super::lease::Lease;
use super::metadata::{
    CLAIM_WORD, DUMP_TIME_WORD, Proposal, locate_marker, locate_start_record, read_word,
    transfer_probe, wait_for_verb,
};
use super::starts::{check_newer_records, read_start_records};

/// A step of a probe gets this time and this many average round trips, which is less than the time after which
/// a joining worker reports a member.
const PROBE_TIMEOUT: Duration = Duration::from_millis(750);
/// Replaces [`PROBE_TIMEOUT`] while a shard has no backup.
const URGENT_PROBE_TIMEOUT: Duration = Duration::from_millis(900);
const PROBE_ROUND_TRIPS: u32 = 8;
/// A catch-up waits this long and [`PROBE_ROUND_TRIPS`] for the probes of other servers.
const JOIN_TIME: Duration = Duration::from_millis(50);

/// Returns whether the server at `address` opens a lease, and receives and sends one chunk of a copy, each
/// within the timeout. Otherwise the workers would take it for silent when they join or copy to it.
pub(super) async fn check_usable_link(lease: &Lease, address: &str) -> Result<bool, JoinError> {
    let (fabric, started_at) = (&lease.fabric, lease.fabric.get_time());
    let timeout = match lease.configuration.has_all_backups() {
        true => PROBE_TIMEOUT,
        false => URGENT_PROBE_TIMEOUT,
    } + PROBE_ROUND_TRIPS * fabric.get_round_trip();
    let contact = Contact::connect(fabric, address).await?;
    let measure = async {
        let opened_at = fabric.get_time();
        transfer_probe(&contact.link, CHUNK_NODES * NODE_BYTES).await?;
        Ok((opened_at - started_at).max(fabric.get_time() - opened_at) < timeout)
    };
    // A very slow link outlasts the request timeout or the lease.
    Ok(contact.run_with_lease(fabric, measure).await.unwrap_or(false))
}

/// Returns the change that admits the server at `location` under an evicted `address`, or that stops the pool if
/// that server proves the pool's data to be old.
pub(super) async fn prepare_readmission(
    lease: &Lease,
    address: &str,
    location: &str,
) -> Result<Change, AdminError> {
    match prepare_admission_at(lease, address, location, false, false).await {
        Err(AdminError::Invalid(ChangeError::NewerServer { address })) => {
            tracing::error!(address, "an evicted server has newer data: stopping the pool");
            Ok(Change::Stop { address })
        }
        result => result,
    }
}

/// Joins the catch-ups that concurrent probes prepare, so that the servers of a zone return in one change.
#[derive(Default)]
pub(super) struct CatchUps(RefCell<Vec<(String, Incarnation)>>);

impl CatchUps {
    /// Returns `change`, or if that is a catch-up, one that also has the servers of the other calls up to shortly after this.
    pub(super) async fn join_change(&self, lease: &Lease, change: Change) -> Change {
        let Change::CatchUp { servers, adds_shards } = &change else { return change };
        self.0.borrow_mut().extend_from_slice(servers);
        lease.fabric.sleep(JOIN_TIME + PROBE_ROUND_TRIPS * lease.fabric.get_round_trip()).await;
        // The zone of each server was checked against the members only, so two zones do not return in one change.
        let get_zone = |server: &(String, Incarnation)| {
            lease.configuration.find_stale_member(server.1).and_then(|it| it.member.zone)
        };
        let (zone, mut servers) = (get_zone(&servers[0]), self.0.borrow().clone());
        servers.retain(|server| get_zone(server) == zone);
        let create_change = |count| Change::CatchUp {
            servers: servers[..count].to_vec(),
            adds_shards: *adds_shards,
        };
        let is_valid =
            |it: &Change| Proposal::can_store(it) && lease.configuration.apply(it).is_ok();
        (1..=servers.len()).rev().map(create_change).find(is_valid).unwrap_or(change)
    }
}

/// Returns the change that admits the server at `address`. A former member may be reset first, so the
/// caller must have seen every transfer complete.
pub(super) async fn prepare_admission(
    lease: &Lease,
    address: &str,
    adds_shards: bool,
) -> Result<Change, AdminError> {
    prepare_admission_at(lease, address, address, adds_shards, false).await
}

/// As [`prepare_admission`], and replaces the recorded zone of the evicted `address` with the one that its server reports.
pub(super) async fn prepare_zone_change(
    lease: &Lease,
    address: &str,
) -> Result<Change, AdminError> {
    prepare_admission_at(lease, address, address, false, true).await
}

/// As [`prepare_admission`], for a server that runs at `location`. The configuration gets `address`.
async fn prepare_admission_at(
    lease: &Lease,
    address: &str,
    location: &str,
    adds_shards: bool,
    records_reported_zone: bool,
) -> Result<Change, AdminError> {
    let (fabric, configuration) = (&lease.fabric, &lease.configuration);
    let mut contact = Contact::connect(fabric, location).await?;
    let level = configuration.level;
    if limit_request(fabric, location, list_leases(&contact.link)).await?.max_level < level {
        return Err(ChangeError::OutdatedServer { address: address.to_owned(), level }.into());
    }
    let zone = match records_reported_zone {
        true => Ok(contact.info.zone),
        false => lease.to_partial().choose_candidate_zone(address, &contact.info).await,
    };
    if contact.info.epoch > Epoch(0)
        && configuration.find_member(contact.info.incarnation).is_none()
    {
        verify_former_member(lease, &contact).await?;
        if let Some(former) = find_needed_member(lease, &contact).await? {
            let change = Change::Readmit {
                address: address.to_owned(),
                incarnation: contact.info.incarnation,
                adds_shards,
                has_complete_replicas: prepare_needed_member(lease, &contact, former).await?,
            };
            configuration.apply(&change)?;
            return Ok(change);
        }
        // Only a server with a needed replica returns in spite of its zone.
        zone.clone()?;
        if !records_reported_zone && check_catch_up(lease, &contact).await? {
            forget_removed_members(lease, &contact).await?;
            let servers = vec![(address.to_owned(), contact.info.incarnation)];
            let change = Change::CatchUp { servers, adds_shards };
            configuration.apply(&change)?;
            return Ok(change);
        }
        fabric.count_event("former_member_reset");
        tracing::info!(address, "resetting a former member");
        // If this call is delayed beyond a readmission of the server, its epoch has risen.
        let (incarnation, epoch) = (contact.info.incarnation, contact.info.epoch);
        let reset = send_call(&contact.link, &Call::Reset { incarnation, epoch });
        limit_request(fabric, location, reset).await?;
        contact = Contact::connect(fabric, location).await?;
    }
    let info = ServerInfo { zone: zone?, ..contact.info };
    let change = Change::Admit { address: address.to_owned(), info, adds_shards };
    configuration.apply(&change)?;
    if contact.info.epoch > Epoch(0) {
        return Err(JoinError::Reconfiguring.into());
    }
    let claim =
        claim_candidate(&contact.link, configuration.pool_id, lease.read_dump_time().await?);
    if !contact.run_with_lease(fabric, claim).await? {
        return Err(JoinError::OtherPool { address: address.to_owned() }.into());
    }
    Ok(change)
}

/// As [`claim_server`], and makes the server save an image from now on. It is a member once its change is
/// chosen, which can be long before its epoch rises. `dump_time_ms` replaces the time from any earlier claim.
pub(super) async fn claim_candidate(
    link: &Link,
    pool_id: u64,
    dump_time_ms: u64,
) -> Result<bool, JoinError> {
    let is_claimed = claim_server(link, pool_id).await?;
    if is_claimed {
        link.write_word(DUMP_TIME_WORD, dump_time_ms);
        wait_for_verb(link, link.write_word(SAVE_REQUEST_WORD, 1)).await?;
    }
    Ok(is_claimed)
}

/// Returns the former member that runs at `contact`, if a recovery could need one of its replicas.
async fn find_needed_member<'a>(
    lease: &'a Lease,
    contact: &Contact,
) -> Result<Option<&'a FormerMember>, JoinError> {
    let configuration = &lease.configuration;
    let Some(index) = configuration.find_former_member(contact.info.incarnation) else {
        return Ok(None);
    };
    let former = &configuration.former_members[index];
    let is_needed = !former.is_abandoned
        && configuration.has_needed_replica(index)
        && !lease.fabric.has_bug(SeededBug("reset-needed-member"))
        && contact.starts.check_recorded(&lease.to_partial(), former.member.start_slot).await?;
    Ok(is_needed.then_some(former))
}

/// Returns whether the server at `contact` is a stale member that has every write that it ever took.
async fn check_catch_up(lease: &Lease, contact: &Contact) -> Result<bool, JoinError> {
    let (configuration, info) = (&lease.configuration, contact.info);
    let Some(stale) = configuration.find_stale_member(info.incarnation) else { return Ok(false) };
    let Member { extent_count, start_slot, .. } = stale.member;
    // The missing backups would need the extents.
    Ok(configuration.has_all_backups()
        && info.epoch < stale.epoch
        && Member::count_extents(&info, configuration.geometry) == extent_count
        && (contact.starts.check_recorded(&lease.to_partial(), start_slot).await?
            || lease.fabric.has_bug(SeededBug("catch-up-from-old-image"))))
}

/// Makes the server at `contact` no witness for the other removed members: it has missed starts of theirs, whose
/// records the next lease copies.
async fn forget_removed_members(lease: &Lease, contact: &Contact) -> Result<(), JoinError> {
    let contact = contact.reconnect(&lease.fabric);
    let forget = async {
        let removed = lease.configuration.list_removed_members();
        for other in removed.filter(|it| it.incarnation != contact.info.incarnation) {
            contact.link.write_word(locate_start_record(other.start_slot), 0);
        }
        wait_for_verb(&contact.link, contact.link.ping()).await.map(drop)
    };
    contact.run_with_lease(&lease.fabric, forget).await
}

/// Prepares the readmission of `former`, which runs at `contact`. Returns whether each of its replicas of a shard
/// without a backup is complete.
async fn prepare_needed_member(
    lease: &Lease,
    contact: &Contact,
    former: &FormerMember,
) -> Result<bool, JoinError> {
    forget_removed_members(lease, contact).await?;
    let contact = &contact.reconnect(&lease.fabric);
    let replicas =
        former.replicas.iter().filter(|it| !lease.configuration.shards[it.shard].has_backup());
    let checks = replicas.map(async |replica| {
        let Some(epoch) = replica.transfer_epoch else { return Ok::<_, JoinError>(true) };
        let marker = read_word(&contact.link, locate_marker(replica.extent)).await?;
        Ok(marker == replica.describe_transfer(epoch).get_marker())
    });
    Ok(!contact.run_with_lease(&lease.fabric, try_join_all(checks)).await?.contains(&false))
}

/// Fails unless a server that is not a member in the epoch of `lease` was one earlier, and has no data
/// that the pool lacks.
async fn verify_former_member(lease: &Lease, contact: &Contact) -> Result<(), AdminError> {
    let (fabric, configuration) = (&lease.fabric, &lease.configuration);
    let (address, info) = (contact.get_address(), contact.info);
    let reads = try_join(read_word(&contact.link, CLAIM_WORD), read_start_records(&contact.link));
    let (pool_id, records) = contact.run_with_lease(fabric, reads).await?;
    if pool_id != configuration.pool_id {
        return Err(JoinError::OtherPool { address }.into());
    }
    let evicted =
        configuration.evicted_servers.iter().find(|it| it.incarnation == info.incarnation);
    let evicted = evicted.or(configuration.find_evicted(&address));
    let zone = evicted.filter(|it| it.incarnation == info.incarnation).and_then(|it| it.zone);
    let has_unknown_epoch = info.epoch > configuration.epoch
        || evicted.is_some_and(|it| it.incarnation == info.incarnation && it.epoch <= info.epoch);
    if !evicted.is_some_and(|it| it.is_discarded)
        && (has_unknown_epoch || check_newer_records(lease, &records, zone).await?)
    {
        // A later epoch of this pool has left an accepted change, or has ended the lease.
        return Err(match lease.to_partial().has_accepted_change().await? {
            true => JoinError::Reconfiguring.into(),
            false => ChangeError::NewerServer { address }.into(),
        });
    }
    if configuration.loss_record.is_some() && info.epoch < configuration.salvage_epoch {
        return Err(ChangeError::UnacceptedLoss { address }.into());
    }
    // A server in a later epoch may have been admitted after this lease opened, or else is discarded. One in an
    // earlier epoch returns only through a verification of its starts, since this session rules out a reinstatement.
    if info.epoch > configuration.epoch && lease.to_partial().has_accepted_change().await? {
        return Err(JoinError::Reconfiguring.into());
    }
    Ok(())
}
