//! Chooses the member and the extent of each replica. Every choice is a pure function of the
//! configuration, so all workers compute the same next configuration.

use std::cmp::Reverse;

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

/// Returns the geometry of a new pool whose servers have `capacities`, in bytes.
pub(super) fn choose_geometry(capacities: &[u64]) -> Geometry {
    let smallest = capacities.iter().copied().min().unwrap_or(0);
    let fitting_shift = (smallest / PREFERRED_MIN_EXTENTS / NODE_BYTES as u64).max(1).ilog2();
    let node_count = get_reserved_capacity(capacities.to_vec()) / NODE_BYTES as u64;
    let required_shift = node_count.div_ceil(MAX_INITIAL_SHARDS).next_power_of_two().ilog2();
    let shard_shift = fitting_shift.clamp(MIN_SHARD_SHIFT, PREFERRED_SHARD_SHIFT);
    Geometry { shard_shift: shard_shift.max(required_shift) }
}

/// Returns how much fits twice, on distinct servers, in `capacities` without the largest one.
fn get_reserved_capacity(mut capacities: Vec<u64>) -> u64 {
    capacities.sort_unstable();
    capacities.pop();
    let total: u64 = capacities.iter().sum();
    (total / 2).min(total - capacities.last().unwrap_or(&0))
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

    /// Chooses a member for one more replica of each of some shards, whose other replicas are on
    /// `partners`. It finds one for all of them whenever that is possible.
    fn choose_destinations(
        mut self,
        partners: &[usize],
        excluded: Option<usize>,
    ) -> Vec<Option<usize>> {
        if let Some(member) = excluded {
            self.replica_counts[member] = self.extent_counts[member];
        }
        let mut waiting_counts = vec![0; self.extent_counts.len()];
        partners.iter().for_each(|&partner| waiting_counts[partner] += 1);
        let choose_destination = |&partner: &usize| {
            let free_total: u64 = self.list_members().map(|m| self.get_free_count(m)).sum();
            let destination = self
                .list_members()
                .filter(|&member| member != partner && self.get_free_count(member) > 0)
                .min_by_key(|&member| {
                    // The shards that wait on `member` may need all the room of the other members.
                    let has_slack =
                        waiting_counts[member] + self.get_free_count(member) < free_total;
                    (
                        has_slack,
                        self.get_replica_cost(member),
                        self.get_shared_count(partner, member),
                    )
                });
            waiting_counts[partner] -= 1;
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
        let get_free_count =
            |member| if Some(member) == excluded { 0 } else { self.get_free_count(member) };
        let mut remaining_total: u64 = self.list_members().map(get_free_count).sum();
        // By member: the free extents of the others, which the shards with a replica on it share.
        let mut remaining_counts: Vec<_> =
            self.list_members().map(|member| remaining_total - get_free_count(member)).collect();
        let reserve_extent = |&partner: &usize| {
            let has_room = remaining_total > 0 && remaining_counts[partner] > 0;
            remaining_total -= u64::from(has_room);
            remaining_counts[partner] -= u64::from(has_room);
            has_room.then_some(partner)
        };
        let selected: Vec<_> = partners.iter().map(reserve_extent).collect();
        let fitting: Vec<_> = selected.iter().flatten().copied().collect();
        let mut destinations = self.choose_destinations(&fitting, excluded).into_iter();
        selected.iter().map(|partner| partner.and_then(|_| destinations.next()?)).collect()
    }

    /// Returns whether the other members have room for the replicas of `member`.
    pub(super) fn can_replace(&self, member: usize) -> bool {
        let repeat_partner =
            |partner| std::iter::repeat_n(partner, self.get_shared_count(member, partner) as usize);
        let partners: Vec<_> = self.list_members().flat_map(repeat_partner).collect();
        partners.len() as u64 == self.replica_counts[member]
            && self.clone().choose_destinations(&partners, Some(member)).iter().all(Option::is_some)
    }

    /// Returns whether every shard would have two replicas again after the loss of any member.
    pub(super) fn has_reserve(&self) -> bool {
        self.list_members().all(|member| self.can_replace(member))
    }

    /// Chooses the primary and backup members of as many more shards as leave a reserve.
    pub(super) fn plan_new_shards(mut self, geometry: Geometry, limit: usize) -> Vec<[usize; 2]> {
        let addressable_count = u64::from(u32::MAX >> geometry.shard_shift).min(MAX_SHARDS as u64);
        let total_count = get_reserved_capacity(self.extent_counts.clone()).min(addressable_count);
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
        let backup = candidates.filter(|&member| member != primary).min_by_key(|&member| {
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
        if !self.can_replace(member) {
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

    /// Returns whether a member has less than [`MIN_PRIMARY_PERCENT`] of its share of the primaries.
    fn lacks_primaries(&self) -> bool {
        let [primary_total, extent_total] =
            [&self.primary_counts, &self.extent_counts].map(|counts| counts.iter().sum::<u64>());
        self.list_members().any(|member| {
            let share = primary_total * self.extent_counts[member] / extent_total;
            self.primary_counts[member] < share * MIN_PRIMARY_PERCENT / 100
        })
    }

    /// Chooses up to `limit` moves from the fullest members to the emptiest. Each lowers the sum of
    /// `replica_count² / extent_count`. If none does, it chooses exchanges, which keep that sum and
    /// lower the one of `primary_count`. So rebalancing terminates.
    pub(super) fn plan_rebalancing(self, shards: &[Shard], limit: usize) -> Vec<PlannedMove> {
        let free_counts = self.list_members().map(|member| self.get_free_count(member)).collect();
        let mut plan = Rebalancing { load: self, shards, free_counts, moves: Vec::new() };
        while plan.moves.len() < limit
            && let Some(planned) = plan.choose_move()
        {
            plan.add_move(planned);
        }
        // A plan is cut short while a backup is missing, and half of an exchange would be reversed.
        if plan.moves.is_empty()
            && shards.iter().all(Shard::has_backup)
            && plan.load.lacks_primaries()
        {
            while plan.moves.len() + 2 <= limit
                && let Some(exchange) = plan.choose_exchange()
            {
                exchange.into_iter().for_each(|planned| plan.add_move(planned));
            }
        }
        plan.moves
    }
}

/// The moves that are chosen so far, and the load after them.
struct Rebalancing<'a> {
    load: Load,
    shards: &'a [Shard],
    /// A source extent stays assigned until the next configuration, so it is no destination.
    free_counts: Vec<u64>,
    moves: Vec<PlannedMove>,
}

impl Rebalancing<'_> {
    fn add_move(&mut self, planned: PlannedMove) {
        self.load.count_move(self.shards, planned);
        self.free_counts[planned.destination] -= 1;
        self.moves.push(planned);
    }

    /// Returns each source and destination for which a move evens out `counts`, best first.
    fn list_uneven_pairs(&self, counts: &[u64]) -> Vec<(usize, usize)> {
        let load = &self.load;
        let get_saving = |member: usize| load.get_cost(member, counts[member].max(1) - 1);
        let get_cost = |member: usize| load.get_cost(member, counts[member]);
        let mut pairs: Vec<_> = (load.list_members())
            .flat_map(|source| load.list_members().map(move |destination| (source, destination)))
            .filter(|&(source, destination)| {
                self.free_counts[destination] > 0 && get_saving(source) > get_cost(destination)
            })
            .collect();
        pairs.sort_by_key(|&(source, destination)| {
            (get_cost(destination), Reverse(get_saving(source)))
        });
        pairs
    }

    fn choose_move(&self) -> Option<PlannedMove> {
        let Load { primary_counts, replica_counts, .. } = &self.load;
        let get_primary_excess =
            |member: usize| 2 * primary_counts[member] as i64 - replica_counts[member] as i64;
        self.list_uneven_pairs(replica_counts).into_iter().find_map(|(source, destination)| {
            let mut roles = [Role::Primary, Role::Backup];
            if get_primary_excess(source) < get_primary_excess(destination) {
                roles.reverse();
            }
            roles.into_iter().find_map(|role| self.choose_replica(source, role, destination))
        })
    }

    /// Chooses a primary for a member that has too few, and a backup that it gives in return. A member
    /// that has received the missing backups of a degraded pool has no primary at all.
    fn choose_exchange(&self) -> Option<[PlannedMove; 2]> {
        let pairs = self.list_uneven_pairs(&self.load.primary_counts).into_iter();
        pairs.filter(|&(source, _)| self.free_counts[source] > 0).find_map(
            |(source, destination)| {
                Some([
                    self.choose_replica(source, Role::Primary, destination)?,
                    self.choose_replica(destination, Role::Backup, source)?,
                ])
            },
        )
    }

    /// Chooses a replica on `source` that has `role` and can move to `destination`.
    fn choose_replica(&self, source: usize, role: Role, destination: usize) -> Option<PlannedMove> {
        let is_movable = |&(index, shard): &(usize, &Shard)| {
            shard.has_backup()
                && shard.get_role(source) == Some(role)
                && shard.get_role(destination).is_none()
                && self.moves.iter().all(|planned| planned.shard != index)
        };
        let candidates = self.shards.iter().enumerate().filter(is_movable);
        let (shard, _) = candidates.min_by_key(|&(index, shard)| {
            let partner = shard.get_partner(role).get_member_index();
            (
                self.load.get_shared_count(partner, destination) as i64
                    - self.load.get_shared_count(partner, source) as i64,
                // Samples the whole address space, whose use may be uneven.
                (index as u16).reverse_bits(),
            )
        })?;
        Some(PlannedMove { shard, role, destination })
    }
}
