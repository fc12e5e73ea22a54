# Surviving the loss of a zone

**Problem.** Every pair of members shared shards, and an eviction removed one member. So two servers that failed together stopped the pool even if they returned, and lost data if they did not.

## One mechanism for both kinds of pool

A member without a zone is a failure domain of its own. Placement, votes and evictions work on domains only, so there is no second code path. [Membership](../docs/design/membership.md#zones) has the four rules of an eviction.
The least obvious is that the evicted members are in one domain. Checking only that every shard keeps a copy is not enough: a shard moves from (P, B) to (P, T), P and B are evicted together before either has reached the new
epoch, and B confirms the stale reads of P. `scenarios/zones.rs` gets such reads with the bug `evict-any-minority`.

The same interleaving exists within one zone while a pool that has just received its zones moves its shards apart. Clearing the restriction in the first configuration without such a shard would be one epoch too early, since
its members may still be in the previous one. So it takes one more planned change, whose proposer has a lease on every member.

## What a vote names

| Option | Verdict |
| --- | --- |
| The zone | The votes of workers that see different servers as silent would add up, so an overload would evict more easily than without zones. Not built. |
| Each server by itself | It needs a word per server and lease, and no proposer may act before all votes are complete. Not built. |
| A hash of the set of lost members | Chosen. Dead servers give all workers the same set, and a single server gives the old vote. |

Votes shared one word with the reports of backlogs and drains, and avoided those by using other members. With three members no such choice exists once votes go to every member, so a vote has its own word. That halves the
largest number of scratch slots, to 16,384. Servers have 4,096.

## The time of the eviction

The workers of a silent zone keep their leases for 1 s, and count against the vote. A third of the votes blocks the threshold of three quarters for silence, which protects overloaded servers. The first version therefore
evicted only after the sessions had ended. An overload seldom silences all servers of one zone and no other, so a vote against a whole zone of several servers now needs only a majority.

The simulator, with 200 workers, 12 servers in 3 zones, the slow network and half of the peak rate (`large_fleet/zones.rs`):

| Fault, with a third of the workers | First session of the new epoch | Slowest operation |
| --- | --- | --- |
| Killed | 0.29 s | 1.49 s |
| Paused | 0.61 s | 1.92 s |
| Cut off | 0.61 s | 1.92 s |
| Cut between two zones, at the workers of the third | 0.63 s | 1.98 s |

With the threshold of three quarters, the slowest operations of the last three faults took 1.76 to 2.93 s.

Real processes shared 4 cores of a busy machine: 12 memory servers in 3 zones, two generators at 400,000 operations per second, which was about half of their highest rate, and an idle compute server in the lost zone.
The slowest operation took 0.75 and 1.45 s after a kill, and 1.99 and 2.30 s after a pause. No answer was wrong.

## A cut between two zones

Two thirds of the workers have no session, and neither vote has a majority. The first idea was to evict a zone if its voters and the unaffected workers are a majority. That evicts nothing if the workers are in those two zones only,
half in each. The rule is now a plurality among the votes against whole zones.

Counting on the first open member fails, because the workers of the other side have no lease there. Readmission fails in the same way: the workers of the third zone reach the evicted one, and the vetoes are only a third
of the votes. Each has a seeded bug in `membership/zones.rs`.

## Zones for an existing pool

| Option | Verdict |
| --- | --- |
| Adopt the zones as soon as all servers report one | A typing error would move data, and nobody would see the reason for a refusal. |
| `farleaf apply-zones` | Chosen. A pool without zones ignores the reports until then, so a rolling restart can add them. |

The command does not refuse a pool without room for the reserve. Such a pool still loses no data with a zone, which is better than before.

## A zone that returns to a pool without a reserve

Its servers first take the missing backups, which fills them. They then get primaries by exchanges, each of which needs a free extent on both sides. With one free extent per server, that takes one round of moves per
primary, and each round is followed by the pause that protects the writes. A simulator seed with 9 servers of 9 extents had two copies again after 10 s, and was still moving shards after 40 s. Swapping the roles of a
shard without a copy would need one round. It must first roll back the locks, as the move of a primary does, and came with the [mirrors](mirrors.md).

## Readiness during a rolling restart

A readmitted server was ready as soon as it was a member, without any shard. The next restart then interrupted the rebalancing, and the primaries piled up on the last servers. A member is now ready only with 80% of its share of
the primaries, or once the rebalancing has ended. In a rolling restart of 12 processes, no server then had more than 1.04 times its share.
