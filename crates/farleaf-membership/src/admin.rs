//! The changes that an operator requests, such as the addition and the drain of a server.
//!
//! These functions copy shards and propose changes themselves, so they need no compute server and
//! no engine beside them. Running compute servers share the work, and finish it if the caller
//! stops after the first change.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Epoch, Fabric};
use futures::future::{Either, select};

use super::admission::{check_usable_link, prepare_admission, prepare_readmission};
use super::change::{Change, Room};
use super::configuration::{EvictedServer, RestoreState};
use super::contact::{Contact, list_leases};
use super::error::{AdminError, ChangeError, JoinError};
use super::heartbeat::TICK;
use super::joiner::Joiner;
use super::lease::Lease;
use super::placement::Load;
use super::report::{Reporter, Vote, Votes};
use super::upkeep::{MIN_SESSION_TIME, READMISSION_DELAY, Upkeep};
use super::veto::check_vetoed;

/// An operation fails when the pool is unavailable for this long.
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);

/// What an operation needs from the current configuration.
pub(super) enum Step {
    Propose(Change),
    Wait,
    Done,
}

/// Adds the empty or drained server at `address` to the pool that `addresses` lead to. Returns when
/// the server holds its share of the replicas and its capacity has become new shards.
pub async fn add_server(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    address: &str,
) -> Result<(), AdminError> {
    let joiner = Joiner::new(fabric.clone(), addresses.to_vec());
    let first_epoch = OnceCell::new();
    let plan_step =
        async |lease: &Lease| match plan_addition(lease, address, true, &first_epoch).await? {
            // The server may have been admitted without new shards, as after a restart with more capacity.
            Step::Done if !lease.configuration.apply(&Change::Grow)?.staged_shards.is_empty() => {
                Ok(Step::Propose(Change::Grow))
            }
            step => Ok(step),
        };
    run_steps(&joiner, plan_step).await
}

/// Moves every replica off the member at `address` and removes it, after which it can be stopped.
/// For the address of an evicted server, it stops the pool from admitting that server again.
///
/// It first removes as many empty shards as leave the other members a reserve. It fails if too few are
/// empty, or fewer than three members would remain.
pub async fn drain_server(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    address: &str,
) -> Result<(), AdminError> {
    run_drain(fabric, addresses, address, Room::Reserve).await
}

/// As [`drain_server`], and gives the reserve up if too few shards are empty. It still fails if a shard
/// would have no backup.
pub async fn force_drain_server(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    address: &str,
) -> Result<(), AdminError> {
    run_drain(fabric, addresses, address, Room::Backups).await
}

async fn run_drain(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    address: &str,
    min_room: Room,
) -> Result<(), AdminError> {
    let (joiner, mut was_known) = (Joiner::new(fabric.clone(), addresses.to_vec()), false);
    let plan_step = async |lease: &Lease| {
        if std::mem::replace(&mut was_known, true) && !is_known(lease, address) {
            return Ok(Step::Done);
        }
        if is_drain_running(lease, address) {
            return Ok(Step::Wait);
        }
        lease.prepare_drain(address, min_room).await.map(Step::Propose)
    };
    run_steps(&joiner, plan_step).await
}

/// Adds the server at `new_address` without adding shards, and drains the one at `old_address`.
/// If the pool has a reserve or the new server is smaller, that drain needs a reserve like [`drain_server`]. Repeating a finished replacement succeeds.
///
/// It fails if the new server is evicted before the end, and then starts no further drain.
pub async fn replace_server(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    old_address: &str,
    new_address: &str,
) -> Result<(), AdminError> {
    if old_address == new_address {
        return Err(ChangeError::SameAddress { address: old_address.to_owned() }.into());
    }
    let joiner = Joiner::new(fabric.clone(), addresses.to_vec());
    let (first_epoch, had_reserve) = (OnceCell::new(), OnceCell::new());
    let plan_step = async |lease: &Lease| {
        had_reserve.get_or_init(|| Load::new(&lease.configuration).has_reserve());
        if !is_known(lease, old_address) && !is_replaced(lease, old_address, new_address).await? {
            return Err(ChangeError::NotMember { address: old_address.to_owned() }.into());
        }
        match plan_addition(lease, new_address, false, &first_epoch).await? {
            Step::Wait if lease.configuration.find_address(new_address).is_some() => Ok(Step::Done),
            step => Ok(step),
        }
    };
    run_steps(&joiner, plan_step).await?;
    let plan_step = async |lease: &Lease| {
        let Some(new_index) = lease.configuration.find_address(new_address) else {
            return Err(ChangeError::ReplacementEvicted { address: new_address.to_owned() }.into());
        };
        if !verify_reached(lease, new_index).await? {
            return Ok(Step::Wait);
        }
        // An evicted server leaves nothing to drain, and the new one gets its share by rebalancing.
        match is_known(lease, old_address) {
            true if is_drain_running(lease, old_address) => Ok(Step::Wait),
            true => {
                prepare_replacement(lease, old_address, new_index, had_reserve.get() == Some(&true))
                    .await
                    .map(Step::Propose)
            }
            false => Ok(wait_for_plan(lease)),
        }
    };
    run_steps(&joiner, plan_step).await
}

/// Readmits the evicted servers that answer, or else removes empty shards, for as long as a shard has no backup.
/// Returns when the new backups are complete. A pool in which every shard has a backup is not changed.
///
/// Compute servers do the same. A recovery needs it since none may run, and since a rebuild of the tree
/// outdates the replicas on the former members, which were the second copies of those shards.
pub async fn restore_backups(fabric: &Rc<Fabric>, addresses: &[String]) -> Result<(), AdminError> {
    let joiner = Joiner::new(fabric.clone(), addresses.to_vec());
    let lease = join_with_timeout(&joiner).await?;
    lease.release().await;
    if lease.configuration.has_all_backups() {
        return Ok(());
    }
    // A server that is evicted again must not keep this call from returning.
    let last_epoch = lease.configuration.epoch;
    let plan_step = async |lease: &Lease| {
        let configuration = &lease.configuration;
        if configuration.seal.is_some() {
            return Ok(Step::Wait);
        } else if configuration.has_all_backups() {
            return Ok(Step::Done);
        }
        for evicted in configuration.evicted_servers.iter().filter(|it| it.epoch <= last_epoch) {
            let location = joiner.locate_evicted(lease, evicted).await;
            if check_usable_link(lease, &location).await == Ok(true)
                && let Ok(change) = prepare_readmission(lease, &evicted.address, &location).await
            {
                return Ok(Step::Propose(change));
            }
        }
        let Some(seal) = configuration.plan_seal(None, Room::Backups) else {
            return Ok(Step::Done);
        };
        Ok(lease.prepare_seal(seal).await?.map_or(Step::Done, Step::Propose))
    };
    run_steps(&joiner, plan_step).await
}

/// Changes the restore state of the pool `pool_id` from `expected` to `new`, in a new epoch. Returns
/// `false` if `addresses` lead to another pool, or the pool is in another state.
pub async fn swap_restore_state(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    pool_id: u64,
    expected: RestoreState,
    new: RestoreState,
) -> Result<bool, AdminError> {
    let (joiner, mut is_swapped) = (Joiner::new(fabric.clone(), addresses.to_vec()), false);
    let plan_step = async |lease: &Lease| {
        let state = (lease.configuration.pool_id, lease.configuration.restore);
        is_swapped = state == (pool_id, new);
        Ok(match !is_swapped && state == (pool_id, expected) {
            true => Step::Propose(Change::SetRestoreState(new)),
            false => Step::Done,
        })
    };
    run_steps(&joiner, plan_step).await?;
    Ok(is_swapped)
}

/// Ends the current epoch, and with it every session. The configuration stays the same.
pub async fn advance_epoch(fabric: &Rc<Fabric>, addresses: &[String]) -> Result<(), AdminError> {
    let (joiner, first_epoch) = (Joiner::new(fabric.clone(), addresses.to_vec()), OnceCell::new());
    let plan_step = async |lease: &Lease| {
        let configuration = &lease.configuration;
        Ok(match configuration.epoch == *first_epoch.get_or_init(|| configuration.epoch) {
            true => Step::Propose(Change::SetRestoreState(configuration.restore)),
            false => Step::Done,
        })
    };
    run_steps(&joiner, plan_step).await
}

/// Returns whether the new server is a member, and `old_address` is not another name of a member.
/// After a success the caller stops the server at `old_address`.
async fn is_replaced(
    lease: &Lease,
    old_address: &str,
    new_address: &str,
) -> Result<bool, JoinError> {
    let configuration = &lease.configuration;
    let is_member = |old: Contact| configuration.find_member(old.info.incarnation).is_some();
    Ok(configuration.find_address(new_address).is_some()
        && !Contact::probe_address(&lease.fabric, old_address).await?.is_some_and(is_member))
}

fn is_known(lease: &Lease, address: &str) -> bool {
    lease.configuration.find_address(address).is_some()
        || lease.configuration.find_evicted(address).is_some()
}

fn wait_for_plan(lease: &Lease) -> Step {
    if lease.configuration.has_unfinished_plan() { Step::Wait } else { Step::Done }
}

/// `first_epoch` is that of the first step of the command.
async fn plan_addition(
    lease: &Lease,
    address: &str,
    adds_shards: bool,
    first_epoch: &OnceCell<Epoch>,
) -> Result<Step, AdminError> {
    let configuration = &lease.configuration;
    let first_epoch = *first_epoch.get_or_init(|| configuration.epoch);
    if let Some(member) = configuration.find_address(address) {
        let location = lease.links[member].get_address();
        if location != address
            && let Some(contact) = Contact::probe_address(&lease.fabric, address).await?
            && contact.info.incarnation != configuration.members[member].incarnation
        {
            let (address, location) = (address.to_owned(), location.to_owned());
            return Err(ChangeError::AddressOfMovedMember { address, location }.into());
        }
        return Ok(if verify_reached(lease, member).await? {
            wait_for_plan(lease)
        } else {
            Step::Wait
        });
    }
    // The link may still be busy with the copies of the last admission, so that no connection opens in time.
    let fails_probe = async || match check_usable_link(lease, address).await {
        Ok(is_usable) => !is_usable,
        Err(error) => error.is_silence(),
    };
    // Each admission of a server that is evicted again at once stops the pool for seconds. One probe can
    // also fail because a worker resets the server.
    let is_evicted_again = |it: &EvictedServer| it.address == address && it.epoch > first_epoch;
    if let Some(index) = configuration.evicted_servers.iter().position(is_evicted_again) {
        if fails_probe().await && fails_probe().await {
            return Err(ChangeError::TooSlow { address: address.to_owned() }.into());
        }
        // The workers rejoin meanwhile, and post their vetoes.
        lease.fabric.sleep(READMISSION_DELAY).await;
        if check_vetoed(lease, index).await == Ok(true) {
            return Err(ChangeError::Unreached { address: address.to_owned() }.into());
        }
    }
    match prepare_admission(lease, address, adds_shards).await {
        // Another worker is admitting or resetting the same server.
        Err(AdminError::Unavailable(JoinError::Reconfiguring | JoinError::Restarted { .. })) => {
            Ok(Step::Wait)
        }
        result => result.map(Step::Propose),
    }
}

/// Returns whether most other processes have a lease on the new `member`, and fails if they vote against it. The
/// lease of this command would count against their vote, and hide the fault until the command has succeeded.
async fn verify_reached(lease: &Lease, member: usize) -> Result<bool, ChangeError> {
    let is_majority = |voters: &[Reporter], is_counted: &dyn Fn(&Reporter) -> bool| {
        Votes::count_matching(&lease.fabric, voters, is_counted).exceeds_fraction(1, 2)
    };
    // An error means that the lease is ending.
    let read_voters = async || {
        let mut voters = lease.to_partial().read_voters().await.ok()?;
        voters.retain(|it| it.lease.id != lease.id);
        Some(voters)
    };
    // A session has every member.
    if read_voters().await.is_some_and(|it| is_majority(&it, &|voter| voter.lease.is_retained)) {
        return Ok(true);
    }
    // The workers may not have noticed this epoch yet.
    lease.fabric.sleep(MIN_SESSION_TIME).await;
    let Some(voters) = read_voters().await else { return Ok(false) };
    let vote = Vote::for_eviction(&[member]);
    if is_majority(&voters, &|voter| voter.vote == vote && !voter.lease.is_retained) {
        return Err(ChangeError::Unreached {
            address: lease.configuration.members[member].address.clone(),
        });
    }
    if is_majority(&voters, &|voter| voter.lease.is_retained) {
        return Ok(true);
    }
    let Ok(table) = list_leases(&lease.links[member]).await else { return Ok(false) };
    let ids: BTreeSet<_> = table.leases.iter().map(|it| it.id).collect();
    Ok(!is_majority(&voters, &|voter| !ids.contains(&voter.lease.id)))
}

/// Returns whether `address` is draining, or the next change may start a drain.
fn is_drain_running(lease: &Lease, address: &str) -> bool {
    let configuration = &lease.configuration;
    configuration.seal.is_some()
        || configuration
            .find_address(address)
            .is_some_and(|it| configuration.members[it].is_draining)
}

/// Returns the change that drains `old_address` onto the member at `new_index`. It keeps the reserve, unless the pool
/// had none before the command and the new server is no smaller.
async fn prepare_replacement(
    lease: &Lease,
    old_address: &str,
    new_index: usize,
    had_reserve: bool,
) -> Result<Change, AdminError> {
    let (configuration, members) = (&lease.configuration, &lease.configuration.members);
    let is_larger = |index: usize| members[index].extent_count > members[new_index].extent_count;
    if configuration.find_address(old_address).is_some_and(|it| had_reserve || is_larger(it)) {
        return lease.prepare_drain(old_address, Room::Reserve).await;
    }
    let change = Change::Drain { address: old_address.to_owned() };
    configuration.apply(&change)?;
    Ok(change)
}

/// Holds one lease per epoch, and consults `plan_step` in each once its transfers are complete.
pub(super) async fn run_steps(
    joiner: &Joiner,
    mut plan_step: impl AsyncFnMut(&Lease) -> Result<Step, AdminError>,
) -> Result<(), AdminError> {
    joiner.fabric.enable_flow_control();
    loop {
        let lease = join_with_timeout(joiner).await?;
        let upkeep = Upkeep::new(lease.clone());
        let advance = async {
            upkeep.wait_for_transfers().await;
            // The operator names a server by the address at which it runs.
            if let Some(change) = joiner.agreed_addresses.prepare_relocation(&lease).await {
                upkeep.propose_change(change);
                return std::future::pending().await;
            }
            loop {
                match plan_step(&lease).await? {
                    // An accepted change, such as an eviction, could undo the result.
                    Step::Done
                        if !lease.to_partial().has_accepted_change().await.unwrap_or(true) =>
                    {
                        return Ok(());
                    }
                    Step::Done | Step::Wait => joiner.fabric.sleep(TICK).await,
                    Step::Propose(change) => {
                        upkeep.propose_change(change);
                        return std::future::pending().await;
                    }
                }
            }
        };
        if let Either::Left((result, _)) =
            select(pin!(advance), pin!(upkeep.run_and_close(joiner))).await
        {
            lease.release().await;
            return result;
        }
    }
}

/// Returns a lease that takes no node lock, or why the pool has been unavailable for 10 s.
pub async fn join_with_timeout(joiner: &Joiner) -> Result<Rc<Lease>, JoinError> {
    let deadline = joiner.fabric.get_time() + JOIN_TIMEOUT;
    let mut join = pin!(joiner.join_provisionally());
    loop {
        if let Some(lease) = joiner.fabric.run_with_timeout(TICK, join.as_mut()).await {
            return Ok(lease);
        }
        // There is no error before the first attempt has ended.
        let error = joiner.get_last_error();
        if error.as_ref().is_some_and(|error| !joiner.is_retryable(error))
            || joiner.fabric.get_time() >= deadline
        {
            return Err(error.unwrap_or(JoinError::Reconfiguring));
        }
    }
}
