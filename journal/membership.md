# Consensus and eviction without a coordinator

## Problem

Up to 1,000 workers notice a lost memory server within the same few milliseconds. The servers offer
only `READ`, `WRITE`, `CAS` and `FAA`. Exactly one next configuration must result, quickly, without
duelling proposers or work that grows with the square of the worker count.

## The acceptor

| Option | Outcome |
| --- | --- |
| Paxos on the whole configuration | Not built. A value of about 40 KB would be written in every ballot. |
| A small change in a ring that `FAA` allocates, with its index in the acceptor word | Not built. It costs a round trip, and a ring that wraps overwrites an accepted value. |
| A small change in the slot of its ballot | Chosen. Only the winner of a promise `CAS` writes that slot, and a proposer skips ballots whose slot holds an accepted value. |

The `stateright` model runs the real word logic with 3 acceptors, 3 proposers and 3 ballots: 568,400
states, no disagreement. It finds both seeded bugs: ignoring an accepted value, and counting a
promise that another proposer obtained.

## A majority is not enough

The first plan let any majority evict. That is safe for Paxos and not for readers. A stale reader
needs only the primary and the backup of one shard to stay in its epoch. With a move of the primary
followed by an eviction of the backup, neither has to be raised. So a proposer needs a lease on
every member except the one that it evicts, and a drained member leaves one epoch after its last
replica. The cost is that two simultaneous losses stop the pool even if they share no shard. With
replicas spread evenly, every pair shares one anyway.

An accepted eviction whose proposer crashed could also surface hours later, beside a real loss, as
a second loss. So every heartbeat reads one acceptor word, and accepted changes are finished at once.

## Many workers

Reporters poll the vote at an interval that grows with their rank, and rank 0 proposes. Workers in a
session wait a random time that grows with the number of live leases, and hold back while they see
a ballot. Simulated, with 12 servers, through one kill and one readmission:

| Workers | Round trip | Kill to the last new session | Lost ballots |
| --- | --- | --- | --- |
| 1,000 | 1 ms | 123 ms | 9 |
| 1,000 | 5 ms | 224 ms | 19 |

With 4 workers and a 0.5 ms round trip it took 87 to 108 ms after a kill and 741 to 777 ms after a
pause or a partition. With real processes on a machine at load 48 on 32 cores (6 servers, 20 million
entries, one `serve` with 4 threads), the longest `GET` of three runs took 60 to 104 ms across a
kill and at most 815 ms across a `SIGSTOP`. That load evicted no other server.

## What went wrong

- A newly admitted server is in epoch 0, and every joiner raised it after a random delay of up to
  200 ms. With 1,000 workers, 22 and 145 of them did, at the two round trips. Now the installer does
  it at once and the others wait: 1 in both runs.
- `status` failed in 4 of 2,000 random runs, when the server that it read from was a former member
  that was being reset. It now retries once any formatted server has answered.
- A writer that rewrites its nodes continuously hides a second, late copy of a shard, because the
  next write repairs the backup. The tests caught `skip-marker-reread` only once they read both
  replicas before each write.
- A second loss without a replacement leaves no room for all backups. Refusing that eviction would
  stop reads too, so such shards name their primary as their backup and take no writes.
