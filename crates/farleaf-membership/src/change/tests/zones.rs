use farleaf_fabric::Zone;

use super::*;

fn describe_zoned_server(
    index: usize,
    capacity_bytes: u64,
    zone: Option<Zone>,
) -> (String, ServerInfo) {
    let (address, info) = describe_server(index, capacity_bytes);
    (address, ServerInfo { zone, ..info })
}

fn create_zone(index: usize) -> Option<Zone> {
    format!("{index:032}").parse().ok()
}

/// `servers` has the zone and the capacity of each.
fn create_zoned_pool(servers: &[(Option<Zone>, u64)]) -> Result<Configuration, ChangeError> {
    let servers: Vec<_> = servers
        .iter()
        .enumerate()
        .map(|(index, it)| describe_zoned_server(index, it.1, it.0))
        .collect();
    let servers: Vec<_> = servers.iter().map(|(address, info)| (address.as_str(), *info)).collect();
    Configuration::create(1, [1; 32].into(), &servers)
}

fn create_even_pool(server_count: usize, zone_count: usize, capacity_bytes: u64) -> Configuration {
    let servers: Vec<_> =
        (0..server_count).map(|it| (create_zone(it % zone_count), capacity_bytes)).collect();
    create_zoned_pool(&servers).unwrap()
}

fn evict_zone(pool: &Configuration, member: usize) -> Result<Configuration, ChangeError> {
    let member_mask = encode_member_mask(&pool.list_domain_members(member));
    apply_checked(pool, &Change::Evict { member_mask })
}

fn admit_server(
    pool: &Configuration,
    index: usize,
    capacity_bytes: u64,
    zone: Option<Zone>,
) -> Change {
    let (address, info) = describe_zoned_server(index, capacity_bytes, zone);
    Change::Admit { address, info, adds_shards: pool.evicted_servers.is_empty() }
}

/// Returns random zones for `server_count` servers, each with fewer than half of them.
fn draw_zones(random: &mut Rng, server_count: usize) -> Vec<Option<Zone>> {
    loop {
        let zone_count = random.usize(3..6);
        let zones: Vec<_> =
            (0..server_count).map(|_| create_zone(random.usize(..zone_count))).collect();
        if zones.iter().all(|zone| 2 * zones.iter().filter(|it| *it == zone).count() < server_count)
        {
            return zones;
        }
    }
}

#[test]
fn layouts_that_cannot_lose_a_zone_are_refused() {
    let create = |zones: &[Option<usize>]| {
        create_zoned_pool(&Vec::from_iter(
            zones.iter().map(|it| (it.and_then(create_zone), 64 << 20)),
        ))
    };
    for zones in [&[0, 0, 0][..], &[0, 0, 1, 1], &[0, 0, 1, 2]] {
        let result = create(&Vec::from_iter(zones.iter().copied().map(Some)));
        assert!(matches!(result, Err(ChangeError::OversizedZone { .. })), "{zones:?}");
    }
    let address = describe_server(1, 0).0;
    assert_eq!(
        create(&[Some(0), None, Some(1), Some(2)]),
        Err(ChangeError::MissingZone { address })
    );
}

#[test]
fn three_zones_hold_as_many_shards_as_one_has_extents_and_regain_their_balance() {
    let pool = create_even_pool(12, 3, 64 << 30);
    assert_eq!(pool.shards.len(), 4 * pool.members[0].extent_count as usize);
    assert!(get_imbalance(&pool) <= (2, 1), "{:?}", get_imbalance(&pool));
    let mut next = evict_zone(&pool, 0).unwrap();
    assert!(next.has_all_backups() && next.list_just_evicted().len() == 4);
    assert!(get_imbalance(&next).1 <= 4, "{:?}", get_imbalance(&next));
    for index in 12..16 {
        next = apply_checked(&next, &admit_server(&pool, index, 64 << 30, create_zone(0))).unwrap();
    }
    let next = finish_plan(next);
    assert!(
        get_imbalance(&next) <= (1, 8) && Load::new(&next).has_reserve(),
        "{:?}",
        get_imbalance(&next)
    );
}

#[test]
fn a_reinstatement_reverses_the_eviction_of_a_zone() {
    let pool = create_even_pool(9, 3, 64 << 20);
    let next = evict_zone(&pool, 1).unwrap().apply(&Change::Reinstate).unwrap();
    let list_replicas = |pool: &Configuration| -> Vec<_> {
        let replicas = pool.shards.iter().flat_map(|shard| [shard.primary, shard.backup]);
        replicas.map(|it| (pool.members[it.get_member_index()].incarnation, it.extent)).collect()
    };
    assert_eq!(list_replicas(&next), list_replicas(&pool));
    assert!(next.transfers.is_empty() && next.evicted_servers.is_empty());
}

#[test]
fn random_changes_of_unequal_zones_keep_the_copies_apart() {
    for seed in 0..200 {
        let mut random = Rng::with_seed(seed);
        let server_count = random.usize(5..12);
        let zones = draw_zones(&mut random, server_count);
        let servers: Vec<_> = zones.iter().map(|&zone| (zone, random.u64(2..40) << 20)).collect();
        let mut pool = create_zoned_pool(&servers).unwrap();
        assert!(Load::new(&pool).has_reserve() && !pool.shards.is_empty(), "seed {seed}");
        for index in 20..60 {
            let (member, had_reserve) =
                (random.usize(..pool.members.len()), Load::new(&pool).has_reserve());
            let zone = zones[random.usize(..server_count)];
            let result = match random.u8(..8) {
                0 => evict_zone(&pool, member),
                1 => apply_checked(&pool, &create_eviction(member)),
                2 => apply_checked(
                    &pool,
                    &Change::Drain { address: pool.members[member].address.clone() },
                ),
                3 | 4 => {
                    apply_checked(&pool, &admit_server(&pool, index, random.u64(2..40) << 20, zone))
                }
                _ => apply_checked(&pool, &plan_step(&pool)),
            };
            pool = result.unwrap_or(pool);
            assert!(!had_reserve || pool.has_all_backups(), "seed {seed}");
        }
        assert_eq!(finish_plan(pool).count_single_zone_shards(), 0);
    }
}

#[test]
fn assigned_zones_are_separated_one_epoch_before_a_zone_may_be_evicted() {
    for seed in 0..300 {
        let mut random = Rng::with_seed(seed);
        let capacities: Vec<_> =
            (0..random.usize(5..12)).map(|_| random.u64(8..40) << 20).collect();
        let assignment = ZoneAssignment::new(&draw_zones(&mut random, capacities.len()));
        let mut pool =
            match apply_checked(&create_pool(&capacities), &Change::AssignZones(assignment)) {
                Err(ChangeError::UnevenZones) => continue,
                result => result.unwrap(),
            };
        while pool.is_separating_zones {
            assert!(pool.has_unfinished_plan() && !pool.is_single_failure(&[0, 1]), "seed {seed}");
            let next = apply_checked(&pool, &plan_step(&pool)).unwrap();
            assert!(next.is_separating_zones || pool.count_single_zone_shards() == 0);
            pool = next;
        }
    }
}

#[test]
fn the_eviction_of_the_largest_zone_fits_its_slot() {
    let servers: Vec<_> =
        (0..MAX_MEMBERS - 1).map(|it| (create_zone((it / 63).min(2)), 1 << 40)).collect();
    for mut pool in
        [create_zoned_pool(&servers).unwrap(), create_even_pool(MAX_MEMBERS - 2, 3, 128 << 30)]
    {
        pool.epoch = Epoch(1 << 30);
        let next = evict_zone(&pool, 0).unwrap();
        let evicted_count = pool.members.len() - next.members.len();
        assert_eq!(
            (next.evicted_servers.len(), next.list_just_evicted().len()),
            (evicted_count, evicted_count)
        );
    }
}

#[test]
fn a_zone_of_a_pool_without_a_reserve_regains_its_primaries_in_two_rounds() {
    let assignment = ZoneAssignment::new(&Vec::from_iter((0..9).map(|it| create_zone(it % 3))));
    let pool = create_pool(&[10 << 20; 9]).apply(&Change::AssignZones(assignment)).unwrap();
    let mut pool = evict_zone(&finish_plan(pool), 0).unwrap();
    for index in 9..12 {
        pool = apply_checked(&pool, &admit_server(&pool, index, 10 << 20, create_zone(0))).unwrap();
    }
    let mut round_count = 0;
    while pool.has_unfinished_plan() {
        pool = apply_checked(&pool, &plan_step(&pool)).unwrap();
        round_count += usize::from(pool.has_moves());
    }
    assert!(round_count <= 2, "{round_count} rounds");
    assert!((0..9).all(|member| !Load::new(&pool).lacks_primaries(member)));
}
