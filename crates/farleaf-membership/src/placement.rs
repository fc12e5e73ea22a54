//! Chooses the member and the extent of each replica. Every choice is a pure function of the
//! configuration, so all workers compute the same next configuration.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use farleaf_fabric::Zone;
use farleaf_layout::{GROUP_NODES, Geometry, NODE_BYTES};

use super::configuration::{Configuration, MAX_SHARDS, Member, Replica, Role, Shard};

const MIN_SHARD_SHIFT: u32 = GROUP_NODES.ilog2();
/// 16 MiB, which a writer that waits for one shard copies in tens of milliseconds.
const PREFERRED_SHARD_SHIFT: u32 = 12;
/// Shards are smaller than preferred until the smallest server has about this many extents.
const PREFERRED_MIN_EXTENTS: u64 = 64;
/// Shards are larger than preferred until a new pool has at most this many.
const MAX_INITIAL_SHARDS: u64 = 8192;
/// A smaller imbalance of primaries is not worth another round of moves, which pause the writes.
const MIN_PRIMARY_PERCENT: u64 = 80;

/// Returns the geometry of a new pool whose `servers` have these zones and capacities, in bytes.
pub(super) fn choose_geometry(servers: &[(Option<Zone>, u64)]) -> Geometry {
    let mut domain_capacities = BTreeMap::new();
    for (index, (zone, capacity)) in servers.iter().enumerate() {
        *domain_capacities.entry(zone.ok_or(index)).or_default() += capacity;
    }
    let smallest = servers.iter().map(|server| server.1).min().unwrap_or(0);
    let fitting_shift = (smallest / PREFERRED_MIN_EXTENTS / NODE_BYTES as u64).max(1).ilog2();
    let node_count =
        get_reserved_capacity(domain_capacities.into_values().collect()) / NODE_BYTES as u64;
    let required_shift = node_count.div_ceil(MAX_INITIAL_SHARDS).next_power_of_two().ilog2();
    let shard_shift = fitting_shift.clamp(MIN_SHARD_SHIFT, PREFERRED_SHARD_SHIFT);
    Geometry { shard_shift: shard_shift.max(required_shift) }
}

/// Returns how much fits twice, in distinct failure domains that have `capacities`.
fn get_replicated_capacity(capacities: &[u64]) -> u64 {
    let total: u64 = capacities.iter().sum();
    (total / 2).min(total - capacities.iter().max().unwrap_or(&0))
}

/// As [`get_replicated_capacity`], without the largest domain.
fn get_reserved_capacity(mut capacities: Vec<u64>) -> u64 {
    capacities.sort_unstable();
    capacities.pop();
    get_replicated_capacity(&capacities)
}

/// A replica that is to move to `destination`.
#[derive(Clone, Copy)]
pub(super) struct PlannedMove {
    pub(super) shard: usize,
    pub(super) role: Role,
    pub(super) destination: usize,
}

/// The extents that a configuration assigns.
pub(super) struct Extents {
    is_assigned: Vec<Vec<bool>>,
}

impl Extents {
    pub(super) fn new(configuration: &Configuration) -> Self {
        let create_row = |member: &Member| vec![false; member.extent_count as usize];
        let mut is_assigned: Vec<_> = configuration.members.iter().map(create_row).collect();
        for shard in &configuration.shards {
            for replica in [shard.primary, shard.backup] {
                is_assigned[replica.get_member_index()][replica.extent as usize] = true;
            }
        }
        Self { is_assigned }
    }

    /// Returns the one of `members` with the most free extents, unless all are full.
    pub(super) fn find_emptiest(&self, members: impl Iterator<Item = usize>) -> Option<usize> {
        let count_free = |member: usize| self.is_assigned[member].iter().filter(|it| !**it).count();
        members.max_by_key(|&member| count_free(member)).filter(|&member| count_free(member) > 0)
    }

    /// Assigns the lowest free extent of `member`, and returns it with whether it is dirty.
    pub(super) fn assign_extent(
        &mut self,
        members: &mut [Member],
        member: usize,
    ) -> (Replica, bool) {
        let row = &mut self.is_assigned[member];
        let extent = row.iter().position(|is_assigned| !is_assigned);
        let extent = extent.expect("placement chooses members with a free extent");
        row[extent] = true;
        let clean_start = &mut members[member].clean_extent_start;
        let is_dirty = (extent as u32) < *clean_start;
        *clean_start = (*clean_start).max(extent as u32 + 1);
        (Replica { member: member as u16, extent: extent as u32 }, is_dirty)
    }
}

/// The replica counts that placement decisions depend on.
#[derive(Clone)]
pub(super) struct Load {
    /// By member: its failure domain, which is identified by its first member.
    domains: Vec<usize>,
    extent_counts: Vec<u64>,
    replica_counts: Vec<u64>,
    primary_counts: Vec<u64>,
    /// The number of shards, by primary member and then by backup member.
    pair_counts: Vec<Vec<u64>>,
}

impl Load {
    pub(super) fn new(configuration: &Configuration) -> Self {
        let members = &configuration.members;
        let mut load = Self {
            domains: (0..members.len())
                .map(|it| configuration.list_domain_members(it)[0])
                .collect(),
            extent_counts: members.iter().map(|member| member.extent_count.into()).collect(),
            replica_counts: vec![0; members.len()],
            primary_counts: vec![0; members.len()],
            pair_counts: vec![vec![0; members.len()]; members.len()],
        };
        for shard in &configuration.shards {
            load.count_shard(shard.primary.get_member_index(), shard.backup.get_member_index(), 1);
        }
        load
    }

    fn count_shard(&mut self, primary: usize, backup: usize, addend: i64) {
        let add = |count: &mut u64| *count = count.strict_add_signed(addend);
        add(&mut self.primary_counts[primary]);
        add(&mut self.replica_counts[primary]);
        if backup != primary {
            add(&mut self.replica_counts[backup]);
            add(&mut self.pair_counts[primary][backup]);
        }
    }

    fn count_move(&mut self, shards: &[Shard], planned: PlannedMove) {
        let shard = &shards[planned.shard];
        let mut members = [shard.primary, shard.backup].map(Replica::get_member_index);
        self.count_shard(members[0], members[1], -1);
        members[usize::from(planned.role == Role::Backup)] = planned.destination;
        self.count_shard(members[0], members[1], 1);
    }

    pub(super) fn get_replica_count(&self, member: usize) -> u64 {
        self.replica_counts[member]
    }

    pub(super) fn get_primary_count(&self, member: usize) -> u64 {
        self.primary_counts[member]
    }

    fn list_members(&self) -> std::ops::Range<usize> {
        0..self.extent_counts.len()
    }

    fn get_free_count(&self, member: usize) -> u64 {
        self.extent_counts[member] - self.replica_counts[member]
    }

    /// Returns the sum of `get_count` over the members of each domain, at the index of that domain.
    fn sum_by_domain(&self, get_count: impl Fn(usize) -> u64) -> Vec<u64> {
        let mut sums = vec![0; self.domains.len()];
        self.list_members().for_each(|member| sums[self.domains[member]] += get_count(member));
        sums
    }

    /// Returns the number of free extents in each domain, without those of the `excluded` members.
    fn count_free_by_domain(&self, excluded: &[usize]) -> Vec<u64> {
        self.sum_by_domain(|it| if excluded.contains(&it) { 0 } else { self.get_free_count(it) })
    }

    fn get_shared_count(&self, first: usize, second: usize) -> u64 {
        self.pair_counts[first][second] + self.pair_counts[second][first]
    }

    /// Returns the growth of `count² / extent_count` when `count` grows by one, in fixed point.
    /// Always adding where it is lowest keeps counts proportional to capacity.
    fn get_cost(&self, member: usize, count: u64) -> u64 {
        ((2 * count + 1) << 32) / self.extent_counts[member]
    }

    fn get_replica_cost(&self, member: usize) -> u64 {
        self.get_cost(member, self.replica_counts[member])
    }

    /// Chooses a member for one more replica of each of some shards, outside the domain of its other
    /// replica in `partners`. It finds one for all of them whenever that is possible.
    fn choose_destinations(
        mut self,
        partners: &[usize],
        excluded: Option<usize>,
    ) -> Vec<Option<usize>> {
        if let Some(member) = excluded {
            self.replica_counts[member] = self.extent_counts[member];
        }
        let mut waiting_counts = vec![0; self.domains.len()];
        partners.iter().for_each(|&partner| waiting_counts[self.domains[partner]] += 1);
        let choose_destination = |&partner: &usize| {
            let free_counts = self.count_free_by_domain(&[]);
            let free_total: u64 = free_counts.iter().sum();
            let destination = self
                .list_members()
                .filter(|&it| {
                    self.domains[it] != self.domains[partner] && self.get_free_count(it) > 0
                })
                .min_by_key(|&member| {
                    // The shards that wait in this domain may need all the room of the other domains.
                    let domain = self.domains[member];
                    let has_slack = waiting_counts[domain] + free_counts[domain] < free_total;
                    (
                        has_slack,
                        self.get_replica_cost(member),
                        self.get_shared_count(partner, member),
                    )
                });
            waiting_counts[self.domains[partner]] -= 1;
            self.replica_counts[destination?] += 1;
            self.pair_counts[partner][destination?] += 1;
            destination
        };
        partners.iter().map(choose_destination).collect()
    }

    /// As [`Load::choose_destinations`]. If not all replicas fit, none takes the room that an earlier one needs.
    pub(super) fn choose_prioritized_destinations(
        self,
        partners: &[usize],
        excluded: Option<usize>,
    ) -> Vec<Option<usize>> {
        let free_counts = self.count_free_by_domain(excluded.as_slice());
        let mut remaining_total: u64 = free_counts.iter().sum();
        // By domain: the free extents of the others, which the shards with a replica in it share.
        let mut remaining_counts: Vec<_> =
            free_counts.iter().map(|free_count| remaining_total - free_count).collect();
        let reserve_extent = |&partner: &usize| {
            let remaining_count = &mut remaining_counts[self.domains[partner]];
            let has_room = remaining_total > 0 && *remaining_count > 0;
            remaining_total -= u64::from(has_room);
            *remaining_count -= u64::from(has_room);
            has_room.then_some(partner)
        };
        let selected: Vec<_> = partners.iter().map(reserve_extent).collect();
        let fitting: Vec<_> = selected.iter().flatten().copied().collect();
        let mut destinations = self.choose_destinations(&fitting, excluded).into_iter();
        selected.iter().map(|partner| partner.and_then(|_| destinations.next()?)).collect()
    }

    /// Returns whether the other members have the second replica of each shard on `members`, and room
    /// to replace the first.
    pub(super) fn can_replace(&self, members: &[usize]) -> bool {
        let waiting_counts = self.sum_by_domain(|partner| match members.contains(&partner) {
            true => 0,
            false => members.iter().map(|&member| self.get_shared_count(member, partner)).sum(),
        });
        let free_counts = self.count_free_by_domain(members);
        let [waiting_total, free_total] =
            [&waiting_counts, &free_counts].map(|counts| counts.iter().sum::<u64>());
        waiting_total == members.iter().map(|&member| self.replica_counts[member]).sum::<u64>()
            && waiting_total <= free_total
            && waiting_counts
                .iter()
                .zip(free_counts)
                .all(|(count, free)| count + free <= free_total)
    }

    /// Returns whether every shard would have two replicas again after the loss of any domain.
    pub(super) fn has_reserve(&self) -> bool {
        self.list_members().all(|domain| {
            let members: Vec<_> =
                self.list_members().filter(|&it| self.domains[it] == domain).collect();
            self.can_replace(&members)
        })
    }

    /// Returns whether the replicas of every shard could be in distinct domains.
    pub(super) fn has_room_in_distinct_domains(&self) -> bool {
        let capacities = self.sum_by_domain(|member| self.extent_counts[member]);
        self.primary_counts.iter().sum::<u64>() <= get_replicated_capacity(&capacities)
    }

    /// Chooses the primary and backup members of as many more shards as leave a reserve.
    pub(super) fn plan_new_shards(mut self, geometry: Geometry, limit: usize) -> Vec<[usize; 2]> {
        let addressable_count = u64::from(u32::MAX >> geometry.shard_shift).min(MAX_SHARDS as u64);
        let capacities = self.sum_by_domain(|member| self.extent_counts[member]);
        let total_count = get_reserved_capacity(capacities).min(addressable_count);
        let new_count = total_count.saturating_sub(self.primary_counts.iter().sum()) as usize;
        let mut pairs: Vec<_> =
            std::iter::from_fn(|| self.place_shard()).take(new_count.min(limit)).collect();
        while !pairs.is_empty() && !self.has_reserve() {
            for [primary, backup] in pairs.split_off(pairs.len() - pairs.len().div_ceil(64)) {
                self.count_shard(primary, backup, -1);
            }
        }
        pairs
    }

    fn place_shard(&mut self) -> Option<[usize; 2]> {
        let candidates = self.list_members().filter(|&member| self.get_free_count(member) > 0);
        let primary = candidates.clone().min_by_key(|&member| {
            (self.get_cost(member, self.primary_counts[member]), self.get_replica_cost(member))
        })?;
        let is_apart = |&member: &usize| self.domains[member] != self.domains[primary];
        let backup = candidates.filter(is_apart).min_by_key(|&member| {
            let backup_count = self.replica_counts[member] - self.primary_counts[member];
            let distance = (member + self.extent_counts.len() - primary) % self.extent_counts.len();
            let pair_cost = self.get_cost(member, self.pair_counts[primary][member]);
            (pair_cost, self.get_cost(member, backup_count), distance)
        })?;
        self.count_shard(primary, backup, 1);
        Some([primary, backup])
    }

    /// Chooses up to `limit` moves that take the replicas off `member`, or `None` if the other
    /// members have no room for all of them.
    pub(super) fn plan_drain(
        self,
        shards: &[Shard],
        member: usize,
        limit: usize,
    ) -> Option<Vec<PlannedMove>> {
        if !self.can_replace(&[member]) {
            return None;
        }
        let replicas: Vec<_> = (0..shards.len())
            .filter_map(|shard| Some((shard, shards[shard].get_role(member)?)))
            .collect();
        let get_partner = |&(shard, role): &(usize, Role)| shards[shard].get_partner(role);
        let partners: Vec<_> =
            replicas.iter().map(get_partner).map(Replica::get_member_index).collect();
        let destinations = self.choose_destinations(&partners, Some(member));
        let moves = replicas.into_iter().zip(destinations).take(limit);
        moves
            .map(|((shard, role), to)| Some(PlannedMove { shard, role, destination: to? }))
            .collect()
    }

    /// Returns the load after the drain of `member`, which keeps its index and has no extent, or `None` if
    /// the other members have no room.
    pub(super) fn remove_member(mut self, shards: &[Shard], member: usize) -> Option<Self> {
        let moves = self.clone().plan_drain(shards, member, usize::MAX)?;
        moves.into_iter().for_each(|planned| self.count_move(shards, planned));
        self.extent_counts[member] = 0;
        Some(self)
    }

    /// Returns whether `member` has less than [`MIN_PRIMARY_PERCENT`] of its share of the primaries.
    pub(super) fn lacks_primaries(&self, member: usize) -> bool {
        let [primary_total, extent_total] =
            [&self.primary_counts, &self.extent_counts].map(|counts| counts.iter().sum::<u64>());
        let share = primary_total * self.extent_counts[member] / extent_total;
        self.primary_counts[member] < share * MIN_PRIMARY_PERCENT / 100
    }

    /// Chooses up to `limit` moves. The first take replicas out of the domain of their partner, and no move
    /// reverses that. The others go from the fullest members to the emptiest, and each lowers the sum of
    /// `replica_count² / extent_count`. So rebalancing terminates.
    pub(super) fn plan_rebalancing(self, shards: &[Shard], limit: usize) -> Vec<PlannedMove> {
        let free_counts = self.list_members().map(|member| self.get_free_count(member)).collect();
        let is_moved = vec![false; shards.len()];
        let mut plan = Rebalancing { load: self, shards, free_counts, is_moved, moves: Vec::new() };
        for shard in 0..shards.len() {
            if plan.moves.len() < limit
                && let Some(planned) = plan.choose_separation(shard)
            {
                plan.add_move(planned);
            }
        }
        while plan.moves.len() < limit
            && let Some(planned) = plan.choose_move()
        {
            plan.add_move(planned);
        }
        plan.moves
    }

    /// Chooses up to `limit` of the `shards` for which `is_eligible` holds, whose replicas are to exchange their
    /// roles. Each lowers the sum of `primary_count² / extent_count`. Every shard has a backup.
    pub(super) fn plan_promotions(
        mut self,
        shards: &[Shard],
        is_eligible: impl Fn(usize) -> bool,
        limit: usize,
    ) -> Vec<usize> {
        let mut by_members = BTreeMap::<_, Vec<_>>::new();
        for (index, shard) in shards.iter().enumerate().filter(|it| is_eligible(it.0)) {
            let members = (shard.primary.get_member_index(), shard.backup.get_member_index());
            by_members.entry(members).or_default().push(index);
        }
        by_members.values_mut().for_each(|it| it.sort_by_key(|&shard| get_sample_order(shard)));
        let choose_shard = || {
            let mut pairs = self.list_uneven_pairs(&self.primary_counts).into_iter();
            let (shard, (primary, backup)) =
                pairs.find_map(|pair| Some((by_members.get_mut(&pair)?.pop()?, pair)))?;
            self.count_shard(primary, backup, -1);
            self.count_shard(backup, primary, 1);
            Some(shard)
        };
        std::iter::from_fn(choose_shard).take(limit).collect()
    }

    /// Returns each source and destination for which a move evens out `counts`, best first.
    fn list_uneven_pairs(&self, counts: &[u64]) -> Vec<(usize, usize)> {
        let get_saving = |member: usize| self.get_cost(member, counts[member].max(1) - 1);
        let get_cost = |member: usize| self.get_cost(member, counts[member]);
        let mut pairs: Vec<_> = (self.list_members())
            .flat_map(|source| self.list_members().map(move |destination| (source, destination)))
            .filter(|&(source, destination)| get_saving(source) > get_cost(destination))
            .collect();
        pairs.sort_by_key(|&(source, destination)| {
            (get_cost(destination), Reverse(get_saving(source)))
        });
        pairs
    }
}

/// Returns the position of `shard` in an order that samples the whole address space, whose use may be uneven.
fn get_sample_order(shard: usize) -> u16 {
    (shard as u16).reverse_bits()
}

/// The moves that are chosen so far, and the load after them.
struct Rebalancing<'a> {
    load: Load,
    shards: &'a [Shard],
    /// A source extent stays assigned until the next configuration, so it is no destination.
    free_counts: Vec<u64>,
    /// By shard.
    is_moved: Vec<bool>,
    moves: Vec<PlannedMove>,
}

impl Rebalancing<'_> {
    fn add_move(&mut self, planned: PlannedMove) {
        self.load.count_move(self.shards, planned);
        self.free_counts[planned.destination] -= 1;
        self.is_moved[planned.shard] = true;
        self.moves.push(planned);
    }

    /// Chooses a move to another domain for the backup of `shard`, if both of its replicas are in one.
    fn choose_separation(&self, shard: usize) -> Option<PlannedMove> {
        let (load, Shard { primary, backup }) = (&self.load, self.shards[shard]);
        let [primary, backup] = [primary, backup].map(Replica::get_member_index);
        if primary == backup || load.domains[primary] != load.domains[backup] {
            return None;
        }
        let destination = (load.list_members())
            .filter(|&it| load.domains[it] != load.domains[primary] && self.free_counts[it] > 0)
            .min_by_key(|&it| (load.get_replica_cost(it), load.get_shared_count(primary, it)))?;
        Some(PlannedMove { shard, role: Role::Backup, destination })
    }

    fn choose_move(&self) -> Option<PlannedMove> {
        let Load { primary_counts, replica_counts, .. } = &self.load;
        let get_primary_excess =
            |member: usize| 2 * primary_counts[member] as i64 - replica_counts[member] as i64;
        let pairs = self.load.list_uneven_pairs(replica_counts).into_iter();
        pairs.filter(|&(_, destination)| self.free_counts[destination] > 0).find_map(
            |(source, destination)| {
                let mut roles = [Role::Primary, Role::Backup];
                if get_primary_excess(source) < get_primary_excess(destination) {
                    roles.reverse();
                }
                roles.into_iter().find_map(|role| self.choose_replica(source, role, destination))
            },
        )
    }

    /// Chooses a replica on `source` that has `role` and can move to `destination`.
    fn choose_replica(&self, source: usize, role: Role, destination: usize) -> Option<PlannedMove> {
        let is_movable = |&(index, shard): &(usize, &Shard)| {
            shard.has_backup()
                && shard.get_role(source) == Some(role)
                && self.load.domains[shard.get_partner(role).get_member_index()]
                    != self.load.domains[destination]
                && !self.is_moved[index]
        };
        let candidates = self.shards.iter().enumerate().filter(is_movable);
        let (shard, _) = candidates.min_by_key(|&(index, shard)| {
            let partner = shard.get_partner(role).get_member_index();
            (
                self.load.get_shared_count(partner, destination) as i64
                    - self.load.get_shared_count(partner, source) as i64,
                get_sample_order(index),
            )
        })?;
        Some(PlannedMove { shard, role, destination })
    }
}
