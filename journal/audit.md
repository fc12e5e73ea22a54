# An independent audit

The simulator and the chaos test were written with knowledge of the implementation, and can share its
mistakes. `farleaf-audit` was written from the requirements and the manual only. It has its own
recorder, proxy, dump reader and linearizability checker, and links no other crate of the workspace.

## Method

One process records all clients, so one clock orders the history. Every value is unique, and all its
bytes follow from its number and key. A scan counts as a read of every key in its range, present or
absent, and a range delete as a delete of each. Each key is then checked for linearizability.

The load is inserts at 4 tails from all compute servers, overwrites, `NX`, `XX`, `IFEQ`, deletes, range
deletes, keys up to 256 bytes, values up to 64 KiB, and paged scans in both directions. Pipelines of up to
16 commands on one key, private or contended, make the server combine writes. All clients also delete
overlapping ranges of keys that are inserted once, so the counts of those deletes have a known sum. The faults are
kills with an empty restart, pauses, and cuts in either or both directions, of 4 compute and 5 memory
servers, alone and in pairs. A cut delivers the held bytes when it ends.

## Runs

The final commit is 4882dc1. Each run on one machine had 8 cores of its own for 240 s, even seeds with
`--torn-reads`.

| Run on 4882dc1 | Fault scenarios | Acknowledged writes | Unknown | Not applied | Longest write during a compute fault | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 31 | 61 | 1,572,925 | 1,477 | 537 | 1,458 ms | 0 |
| Seed 32 | 46 | 1,271,302 | 1,212 | 474 | 1,533 ms | 0 |
| Seed 33 | 59 | 1,581,320 | 1,638 | 618 | 1,178 ms | 0 |
| Seed 34 | 46 | 1,054,234 | 1,174 | 335 | 1,232 ms | 0 |
| Ten machines, 330 s | 15 | 502,084 | 316 | 263 | 1,569 ms | 0 |

The ten machines were 5 memory servers, 4 compute servers and the recorder, with a token, a password and
400 MiB in use. Servers of each kind were paused, cut off in each direction and in both, killed, and restarted
empty. One link was cut, and two members for 11 s. At the end `add --replace` moved a member to an eleventh
machine, and `check` was clean.

| Earlier commit | One machine | Ten machines |
| --- | --- | --- |
| e2f158a, 2056c86 | 8 runs of 120 s, 3.8 million writes, no violation | |
| 40efad1 | 4 runs of 120 s, 2.8 million writes, no violation | 507,000 writes, no violation |
| c35ecae | 4 runs, 6.4 million writes, no violation | 527,000 writes. **One pipeline took 2,003 ms**, see below. |
| c35ecae with the three fixes below | 4 runs, 5.9 million writes, no violation | 603,000 writes, no violation |

| Simulator | Seeds | Failures |
| --- | --- | --- |
| c35ecae | 300,000 from 1,000,000 | 5: 1041985, 1130353, 1183790, 1191179, 1293826 |
| 4882dc1 | 830,000: 15,000 from 1,180,000, 240,000 from 2,000,000, 320,000 from 3,000,000, 255,000 from 4,000,000 | 3, all of progress: 1183790, 2234507, 3304218 |

On 4882dc1, a seed has 1,380 acknowledged operations, 10.9 unknown outcomes and 3.4 faults on average
(225,000 seeds). Those seeds reached 59 of the 63 coverage marks. Scripted tests reach the other four:
`check_round_repeated`, `configuration_damaged`, `eviction_refused` and `freeze_split_node`.

`farleaf chaos --rate 125k --duration 15min` on 4882dc1 and 8 cores completed 108 million operations through
179 faults, with no violation. Locks were free within 1,145 ms. After one memory fault, the longest read took
813 ms and the longest write 825 ms. After two successive losses they took 3.4 s and 4.1 s.

## Promises and evidence

Each name is a `Promise` of the checker, and has a test with a seeded violation. The evidence is the sum of the
five runs on 4882dc1.

| Promise | Check | Evidence |
| --- | --- | --- |
| An acknowledged write survives the loss of one memory server. | `Durability`: all keys are read through every compute server, and on one machine from a dump. | 3.8 million keys |
| Single-key operations are linearizable, and reads are never stale, also during re-replication and moves. | `Linearizability` | 6.0 million writes, 2.7 million lookups |
| An operation on a crashed server applies whole, and once or never. | `Linearizability`, `NoTornValue` | 5,817 unknown outcomes, 1,065 operations without a reply |
| A write that is not applied never will be. | `NoUnappliedValue` | 2,227 refused operations, and every failed condition |
| A scan is ordered, has no duplicate or torn value, and misses no key. | `ScanOrder`, `NoTornValue`, `ScanContents` | 272,000 scans |
| Locks are free within 2 s. | `LockBound`: no write at another server waits longer, or fails later. | 97 compute faults, at most 1,569 ms |
| A server that is cut off is fenced. An unknown outcome is settled within 2 s. | `Fencing`: it acknowledges no write, and no unknown write applies later. | The same faults, with held frames delivered after 3.5 s |
| A write that timed out cannot overwrite a later write. | `Fencing` | Two members silent for more than twice the timeout. Writes that time out with an unknown outcome were not counted, and may not have occurred. |
| Commands of a pipeline on one key take effect in order, and combined ones get the replies that they would get alone. | `PipelineOrder`, and `Linearizability` on contended keys | 7% of the pipelines |
| `DELRANGE` returns the number of keys deleted, also when overlapping ones are combined. | `DeletedCount` | 309,000 range deletes, and 10,411 segments with an exact sum |
| Replies and error codes are the documented ones. | `ValidReply` | Every reply |
| Servers rejoin by themselves, two silent members only stop the pool, and no lock, leak or unfinished split remains. | `Recovery`: `status` after each fault, and `check` at the end | 227 scenarios |

Checked by hand on 4882dc1:

| Promise | Evidence |
| --- | --- |
| Reads continue while shards move. | During `add --replace` on ten machines, one client's longest lookup took 60 ms, and another's longest write 600 ms. |
| A silent memory server is evicted after 0.5 s. | That client's longest lookup took 528 to 583 ms after a pause or a cut, and at most 61 ms after a kill of the process alone. |
| Memory servers of 0.1.0 keep running through the upgrade. | Compute servers of 0.1.0 were killed under load. The new ones verified their histories, wrote through the restart of a memory server, rewrote all 63,640 keys with `IFEQ`, and deleted them. `check` was clean after each step. |
| A dump of 0.1.0 is restored. | Into the old pool and into a new one, with equal scans. A new dump had the same bytes. |

Checked by hand on 0.1.0 only: the examples of `commands.md`, `operations.md` and `library.md`, the size limits,
the refusal of a truncated dump and of a second `init`, exit status 0 on `SIGTERM`, that no process
outlives `up`, and that a lookup fails when two members are lost.

Not checked from the outside: a full pool, overload, a dump during faults, the library and `bulk_load` under
faults, commands on several keys, the order of a range command and a write in one pipeline, the connection
limits, the metrics, version mismatches, and any rate. Locks are seen only through the writes that need them.

## Faults found

The simulator found the three fixed faults, and the recorder none of them. The first 100,000 seeds showed
only the third, and the lost write took 294,000.

### Fixed

| Seed | Fault | Cause | Fix |
| --- | --- | --- | --- |
| 1293826 | **An acknowledged write was lost, with no fault injected.** The code is the same in 0.1.0. | Splices can fill a leaf beyond what a new layout holds. The commit that freezes such a leaf for a merge split it, and no part of a split is frozen. The leaf took another write, and its earlier copy was absorbed. | `freeze_node` freezes again until the node is frozen. |
| 1191179 | A write took effect 2.7 s after its compute server had crashed. | Its holder rerouted a batch through uncached parents, one operation after another, and never looked at the sender again. The check for half of the timeout missed operations in that state too. | A delegated operation is declined if its sender has ended, in the queues and after each detour. Declining in the queues alone did not fix the seed. |
| 1041985, 1130353 | A worker whose replies were cut held locks for more than 2 s. | Its requests still renewed the lease, so only its own silence timeout could end it. That timeout follows the peak round trip, and is up to 3 s after a pause of the worker. | A session ends after 1 s without a reply from any member. |

The first two faults are scripts in `regressions.rs`, and the third is one in `fencing.rs`.

### Faults of progress

None gave a wrong answer. [progress.md](progress.md) has their causes and fixes.

- In seeds 1183790 and 3304218, one marked merge remained after 200 s of the idle sweep.
- In seed 2234507, a forward scan of a full pool timed out.
- **One pipeline took 2,003 ms** while another compute server was paused, on ten machines and c35ecae. The log
  shows that the lease was rolled back after 1.1 s, so the locks were free in time. Two later runs of the same
  schedule had at most 1,450 and 1,569 ms.

### In the manual of 0.1.0

- **The rolling restart could lose data.** Its loop was `until farleaf status --json | jq -e ...`. When
  `status` fails it prints nothing, and jq 1.6 exits with 0 on empty input, so the loop ended and the
  operator would restart a second memory server. It now uses `jq -en 'input | ...'`.
- The start-up steps used a password file that they never created, and did not set `FARLEAF_MEMORY` on
  the compute machines or the token for later commands.
- `add --replace` was said to be repeatable, but fails once `OLD` has left the pool.

## Review of the loss check of the membership tests

Commits 3873290 and 82f54f6 changed the check in `farleaf-sim/tests/membership/harness.rs`, because a reused
extent now keeps old bytes in its unused nodes. **It is as strict as before for what Farleaf promises.**

- Once a counter has been acknowledged, every state that the old check rejected is still rejected: a lower value,
  and another node's counter. A counter without its node id is now rejected too.
- One state now passes: another shard's bytes in a node that was never written. No promise covers it. Nothing
  points to such a node, and a checksum is bound to the node and its generation.
- The check now rejects another shard's entry in the allocation table, which is the old content that matters.
  It still catches `skip-zeroing` and `evict-only-copy`.
- Neither version notices a zeroed table beside intact counters, or stale lock words. `check` does, in the
  random seeds.

## Mistakes in the audit

- The proxy first found the process behind a connection in `/proc/net/tcp`, at 25 ms per read. During
  reconnections this saturated 8 cores, and one run had no write for 6.8 s. With one `sock_diag` query
  per connection, the longest gap under the same kinds of fault was 1.2 s.
- The first fencing rule looked only at operations that began 2 s into a cut, when every connection was
  already blocked. Seeds 1 to 6 ran with it. The second also counted writes from before the cut, whose
  replies can wait behind a stalled command of their pipeline. Seeds 7 and 8 passed that stricter one.
- The first run of seed 7 reported that a paused server had died of `SIGHUP`. The shell that had started
  the audit in the background exited at that moment. A stopped `sleep` process died in the same way, so
  the cause is not Farleaf. Run the audit in the foreground.
- A release build of the simulator aborts at the first failing seed and does not name it, since that profile has
  `panic = "abort"`. Build it with `CARGO_PROFILE_RELEASE_PANIC=unwind`.
