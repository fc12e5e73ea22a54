mod zones;

use std::collections::BTreeSet;

use farleaf_fabric::Incarnation;
use fastrand::Rng;

use super::*;
use crate::metadata::{Proposal, Record};

fn describe_server(index: usize, capacity_bytes: u64) -> (String, ServerInfo) {
    let info = ServerInfo {
        incarnation: Incarnation(u64::MAX - index as u64),
        epoch: Epoch(0),
        capacity_bytes,
        scratch_slot_count: 64,
        scratch_slot_bytes: 4096,
        zone: None,
    };
    (format!("{index:0MAX_ADDRESS_BYTES$}"), info)
}

fn create_pool(capacities: &[u64]) -> Configuration {
    let servers: Vec<_> = capacities
        .iter()
        .enumerate()
        .map(|(index, &bytes)| describe_server(index, bytes))
        .collect();
    let servers: Vec<_> = servers.iter().map(|(address, info)| (address.as_str(), *info)).collect();
    Configuration::create(1, [1; 32].into(), &servers).unwrap()
}

fn create_admission(index: usize, capacity_bytes: u64, adds_shards: bool) -> Change {
    let (address, info) = describe_server(index, capacity_bytes);
    Change::Admit { address, info, adds_shards }
}

fn create_eviction(member: usize) -> Change {
    Change::Evict { member_mask: encode_member_mask(&[member]) }
}

/// Applies `change`, and checks what must hold between any two configurations.
fn apply_checked(old: &Configuration, change: &Change) -> Result<Configuration, ChangeError> {
    let new = old.apply(change)?;
    Record::from_configuration(&new);
    assert!(Proposal::can_store(change));
    let identify = |it: &Configuration, replica: Replica| {
        let member = &it.members[replica.get_member_index()];
        assert!(replica.extent < member.extent_count && replica.extent < member.clean_extent_start);
        (member.incarnation, replica.extent)
    };
    let mut assigned = BTreeSet::new();
    for shard in new.shards.iter().chain(&new.staged_shards) {
        assert!(assigned.insert(identify(&new, shard.primary)));
        assert!(!shard.has_backup() || assigned.insert(identify(&new, shard.backup)));
        assert!(!shard.has_backup() || shard.primary.member != shard.backup.member);
    }
    for transfer in new.transfers.iter().filter(|it| it.is_mirror() || it.is_move()) {
        if transfer.purpose == Purpose::Promote
            && transfer.target == new.shards[transfer.shard].backup
        {
            continue;
        }
        assert!(assigned.insert(identify(&new, transfer.target)));
        assert_eq!(new.shards[transfer.shard].get_role(transfer.target.get_member_index()), None);
    }
    assert!(new.count_single_zone_shards() == 0 || new.is_separating_zones);
    assert!(
        !new.is_separating_zones
            || old.is_separating_zones
            || matches!(change, Change::AssignZones(_))
    );
    let is_planned = !matches!(change, Change::Evict { .. });
    for (index, (before, after)) in old.shards.iter().zip(&new.shards).enumerate() {
        let moved = old.transfers.iter().find(|it| it.shard == index && is_planned && it.is_move());
        let complete: Vec<_> = [before.primary, before.backup]
            .into_iter()
            .chain(moved.map(|transfer| transfer.target))
            .map(|replica| identify(old, replica))
            .collect();
        assert!(complete.contains(&identify(&new, after.primary)));
        if after.has_backup() && !complete.contains(&identify(&new, after.backup)) {
            assert!(!is_planned || !before.has_backup(), "a planned change lowered the copy count");
            assert!(new.transfers.iter().any(|it| it.target == after.backup));
        }
        // Only a promotion has freed the locks on the primary.
        let is_promoted = moved.is_some_and(|transfer| transfer.purpose == Purpose::Promote);
        assert!(!after.has_backup() || identify(&new, after.backup) != complete[0] || is_promoted);
    }
    Ok(new)
}

fn plan_step(configuration: &Configuration) -> Change {
    match configuration.transfers.first().is_some_and(Transfer::is_mirror) {
        true => Change::StartMoves,
        false if configuration.seal.is_some() => Change::ReturnShards,
        false => Change::Advance,
    }
}

fn finish_plan(mut configuration: Configuration) -> Configuration {
    while configuration.has_unfinished_plan() {
        configuration = apply_checked(&configuration, &plan_step(&configuration)).unwrap();
    }
    configuration
}

fn get_spread(counts: impl Iterator<Item = u64> + Clone) -> u64 {
    counts.clone().max().unwrap() - counts.min().unwrap()
}

/// Returns the largest differences between members in replicas and in primaries.
fn get_imbalance(configuration: &Configuration) -> (u64, u64) {
    let (load, members) = (Load::new(configuration), 0..configuration.members.len());
    (
        get_spread(members.clone().map(|member| load.get_replica_count(member))),
        get_spread(members.map(|member| load.get_primary_count(member))),
    )
}

#[test]
fn the_shard_size_follows_the_capacity() {
    for (capacity_bytes, server_count, shard_mib, shard_count) in [
        (3 << 20, 3, 1, 2),
        (256 << 20, 3, 4, 63),
        (4 << 30, 12, 16, 1402),
        (64 << 30, 12, 64, 5615),
        (32 << 30, 24, 64, 5865),
    ] {
        let pool = create_pool(&vec![capacity_bytes; server_count]);
        assert_eq!(
            (pool.geometry.get_shard_nodes() >> 8, pool.shards.len()),
            (shard_mib, shard_count)
        );
    }
}

#[test]
fn a_lost_server_is_replaced_by_all_others_equally() {
    let pool = create_pool(&[64 << 30; 12]);
    assert!(get_imbalance(&pool) <= (2, 1), "{:?}", get_imbalance(&pool));
    let next = apply_checked(&pool, &create_eviction(5)).unwrap();
    let count_transfers = |member, get_replica: &dyn Fn(&Transfer) -> Replica| {
        next.transfers.iter().filter(|it| get_replica(it).member == member).count() as u64
    };
    let get_source = |transfer: &Transfer| next.shards[transfer.shard].primary;
    assert!(get_spread((0..11).map(|member| count_transfers(member, &get_source))) <= 2);
    assert!(get_spread((0..11).map(|member| count_transfers(member, &|it| it.target))) <= 2);
    assert!(next.shards.iter().all(Shard::has_backup));
}

#[test]
fn equal_servers_regain_balance_and_reserve_after_each_restart() {
    let mut random = Rng::with_seed(1);
    for server_count in 3..=9 {
        for capacity_mib in [3, 4, 5, 8, 16, 50] {
            let mut pool = create_pool(&vec![capacity_mib << 20; server_count]);
            let extent_count = pool.members[0].extent_count as usize;
            assert!(pool.shards.len() + 1 >= (server_count - 1) * extent_count / 2);
            for index in server_count..server_count + 30 {
                let eviction = create_eviction(random.usize(..server_count));
                pool = apply_checked(&pool, &eviction).unwrap();
                assert!(
                    pool.shards.iter().all(Shard::has_backup),
                    "{server_count} x {capacity_mib}"
                );
                let admission = create_admission(index, capacity_mib << 20, false);
                pool = finish_plan(apply_checked(&pool, &admission).unwrap());
                let (replica_spread, primary_spread) = get_imbalance(&pool);
                assert!(
                    replica_spread <= 1 && primary_spread <= 6,
                    "{server_count} x {capacity_mib}: {primary_spread}"
                );
            }
        }
    }
}

#[test]
fn a_server_that_takes_the_missing_backups_gets_its_share_of_primaries() {
    for server_count in [4, 5, 12] {
        let mut pool = create_pool(&vec![64 << 20; server_count]);
        for _ in 0..2 {
            pool = finish_plan(apply_checked(&pool, &create_eviction(0)).unwrap());
        }
        assert!(!pool.shards.iter().all(Shard::has_backup));
        for index in server_count..server_count + 2 {
            let admission = create_admission(index, 64 << 20, false);
            pool = finish_plan(apply_checked(&pool, &admission).unwrap());
        }
        let (load, share) = (Load::new(&pool), (pool.shards.len() / server_count) as u64);
        let counts: Vec<_> = (0..server_count).map(|it| load.get_primary_count(it)).collect();
        assert!(counts.iter().all(|&count| count >= share * 4 / 5), "{counts:?}");
        assert!(get_imbalance(&pool).0 <= 1 && load.has_reserve());
    }
}

#[test]
fn random_changes_of_unequal_servers_keep_two_copies() {
    for seed in 0..300 {
        let mut random = Rng::with_seed(seed);
        let capacities: Vec<_> = (0..random.usize(3..8)).map(|_| random.u64(2..40) << 20).collect();
        let mut pool = create_pool(&capacities);
        assert!(Load::new(&pool).has_reserve() && !pool.shards.is_empty(), "seed {seed}");
        for index in 10..50 {
            let member = random.usize(..pool.members.len());
            let change = match random.u8(..7) {
                0 => create_eviction(member),
                1 => Change::Drain { address: pool.members[member].address.clone() },
                2 => create_admission(index, random.u64(2..40) << 20, random.bool()),
                3 => {
                    let address = random.bool().then_some(&pool.members[member].address[..]);
                    let seal = pool.plan_seal(address, Room::Backups);
                    seal.map_or(plan_step(&pool), Change::SealShards)
                }
                _ => plan_step(&pool),
            };
            let had_reserve = Load::new(&pool).has_reserve();
            pool = apply_checked(&pool, &change).unwrap_or(pool);
            assert!(!had_reserve || pool.shards.iter().all(Shard::has_backup), "seed {seed}");
        }
        finish_plan(pool);
    }
}

#[test]
fn a_drain_removes_the_fewest_shards_that_leave_a_reserve() {
    for seed in 0..100 {
        let mut random = Rng::with_seed(seed);
        let capacities: Vec<_> = (0..random.usize(4..9)).map(|_| random.u64(8..60) << 20).collect();
        let pool = create_pool(&capacities);
        let address = &pool.members[random.usize(..capacities.len())].address;
        let seal = pool.plan_seal(Some(address), Room::Reserve).unwrap();
        let has_reserve_after = |first_shard| {
            let change = Change::SealShards(Seal { first_shard, ..seal.clone() });
            let drained =
                pool.apply(&change).unwrap().apply(&Change::ReturnShards).map(finish_plan);
            drained
                .is_ok_and(|it| it.find_address(address).is_none() && Load::new(&it).has_reserve())
        };
        assert!(has_reserve_after(seal.first_shard), "seed {seed}");
        let is_whole = seal.first_shard == pool.shards.len();
        assert!(is_whole || !has_reserve_after(seal.first_shard + 1), "seed {seed}");
    }
}

#[test]
fn the_largest_configurations_fit_their_slot() {
    for capacities in [vec![1 << 40; 3], vec![128 << 30; MAX_MEMBERS - 1]] {
        let mut pool = create_pool(&capacities);
        pool.epoch = Epoch(1 << 30);
        pool = apply_checked(&pool, &create_eviction(0)).unwrap();
        assert!(
            pool.shards.len() > 4000 && pool.shards.len() << pool.geometry.shard_shift < 1 << 32
        );
    }
}

/// Returns a pool of four that has evicted two members in turn, so that shards have no backup.
fn evict_two_members() -> Configuration {
    let pool = create_pool(&[64 << 20; 4]);
    let pool = pool.apply(&create_eviction(0)).unwrap();
    pool.apply(&create_eviction(0)).unwrap()
}

#[test]
fn a_former_replica_of_a_shard_without_a_backup_is_needed_unless_a_later_one_is_complete() {
    let mut pool = evict_two_members();
    assert!(pool.former_members[0].replicas.iter().any(|it| !pool.shards[it.shard].has_backup()));
    assert_eq!([0, 1].map(|index| pool.has_needed_replica(index)), [true, true]);
    pool.former_members[1].replicas.iter_mut().for_each(|it| it.transfer_epoch = None);
    assert_eq!([0, 1].map(|index| pool.has_needed_replica(index)), [false, true]);
}

#[test]
fn a_readmission_forgets_the_earlier_replicas_of_its_shards_only_if_its_own_are_complete() {
    let pool = evict_two_members();
    let Member { address, incarnation, .. } = pool.former_members[1].member.clone();
    for has_complete_replicas in [false, true] {
        let (address, adds_shards) = (address.clone(), false);
        let change = Change::Readmit { address, incarnation, adds_shards, has_complete_replicas };
        let next = pool.apply(&change).unwrap();
        let earlier = next.former_members.iter().filter(|it| it.member.incarnation != incarnation);
        let is_forgotten =
            earlier.flat_map(|it| &it.replicas).all(|it| pool.shards[it.shard].has_backup());
        assert_eq!(is_forgotten, has_complete_replicas);
    }
}

#[test]
fn backups_go_first_to_the_shards_without_a_copy_on_a_former_member() {
    let mut pool = create_pool(&[64 << 20; 5]);
    for _ in 0..2 {
        pool = apply_checked(&pool, &create_eviction(0)).unwrap();
    }
    for index in [5, 6] {
        pool = apply_checked(&pool, &create_admission(index, 8 << 20, false)).unwrap();
    }
    pool = apply_checked(&pool, &Change::Advance).unwrap();
    let list_shards = |pool: &Configuration, member| -> Vec<_> {
        (0..pool.shards.len()).filter(|&it| pool.shards[it].get_role(member).is_some()).collect()
    };
    // Member 3 may have an image, and member 4 restarts empty.
    let expected = list_shards(&pool, 4);
    assert!(!expected.is_empty() && !pool.shards.iter().all(Shard::has_backup));
    for member in [4, 3] {
        pool = apply_checked(&pool, &create_eviction(member)).unwrap();
    }
    let (address, info) = (describe_server(6, 0).0, describe_server(7, 8 << 20).1);
    pool = apply_checked(&pool, &Change::Admit { address, info, adds_shards: false }).unwrap();
    assert_eq!(list_shards(&pool, 3), expected);
}

#[test]
fn a_relocation_gives_a_former_member_the_address_that_the_moved_member_has_left() {
    let pool = evict_two_members();
    let next = pool.apply(&Change::Relocate { moves: vec![(0, 3)] }).unwrap();
    assert_eq!(next.members[0].address, pool.evicted_servers[1].address);
    assert_eq!(next.evicted_servers[1].address, pool.members[0].address);
    assert_eq!(next.former_members[1].member.address, pool.members[0].address);
}

#[test]
fn the_numbers_of_members_and_of_evicted_addresses_are_limited() {
    let mut pool = create_pool(&[64 << 20; MAX_MEMBERS]);
    let admission = create_admission(MAX_MEMBERS, 64 << 20, false);
    assert_eq!(pool.apply(&admission), Err(ChangeError::TooManyMembers));
    pool.shards.clear();
    for _ in 0..=MAX_EVICTED_ADDRESSES {
        pool = pool.apply(&create_eviction(0)).unwrap();
    }
    let expected = (1..=MAX_EVICTED_ADDRESSES).map(|index| describe_server(index, 0).0);
    assert!(pool.list_evicted_addresses().cloned().eq(expected));
}

#[test]
fn every_shard_has_a_backup_after_the_recovery_of_a_pool_without_a_reserve() {
    for capacities in [[64, 32, 64, 32, 64], [64; 5], [48, 20, 31, 64, 64]] {
        let pool = create_pool(&capacities.map(|mib: u64| mib << 20));
        let drain = Change::Drain { address: pool.members[4].address.clone() };
        let pool = finish_plan(pool.apply(&drain).unwrap());
        for pair in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
            let create_successor = |member: u8| Successor {
                member,
                address: None,
                incarnation: Incarnation(1 + u64::from(member)),
                extent_count: pool.members[usize::from(member)].extent_count,
            };
            let start = Change::Recover {
                owner: 1,
                missing_mask: 1 << pair[0] | 1 << pair[1],
                successors: pair.map(create_successor).into(),
                has_all_shards: false,
                is_epoch_unused: false,
            };
            let finish = Change::ContinueRecovery { loss_record: None, is_finished: true };
            let recovered = pool.apply(&start).unwrap().apply(&finish).unwrap();
            let degraded_count = recovered.shards.iter().filter(|it| !it.has_backup()).count();
            assert_eq!(degraded_count, 0, "members {pair:?} of {capacities:?}");
        }
    }
}

/// A proposal that one release has stored must be readable by the other. New variants go at the end.
#[test]
fn changes_keep_the_bytes_of_level_4() {
    let (address, incarnation) = ("m".to_owned(), Incarnation(5));
    let seal = Seal { first_shard: 7, drained_address: Some(address.clone()) };
    let successor = Successor { member: 1, address: None, incarnation, extent_count: 9 };
    let recovery = Change::Recover {
        owner: 4,
        missing_mask: 2,
        successors: vec![successor],
        has_all_shards: true,
        is_epoch_unused: false,
    };
    let changes: [(Change, &[u8]); 6] = [
        (Change::Evict { member_mask: 6 }, &[0, 6]),
        (recovery, &[9, 4, 2, 1, 1, 0, 5, 9, 1, 0]),
        (Change::SealShards(seal), &[13, 7, 1, 1, b'm']),
        (Change::Upgrade, &[15]),
        (Change::AssignZones(ZoneAssignment::new(&[None, None])), &[16, 1, 0, 2, 0, 0]),
        (
            Change::CatchUp { servers: vec![(address, incarnation)], adds_shards: true },
            &[17, 1, 1, b'm', 5, 1],
        ),
    ];
    for (change, bytes) in changes {
        assert_eq!(postcard::to_stdvec(&change).unwrap(), bytes, "{change:?}");
    }
}
