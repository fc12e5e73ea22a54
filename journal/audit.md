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
servers, alone and in pairs. A cut delivers the held bytes when it ends. On one machine, each scenario that hits
one memory server alone starts 0.1 s after a `farleaf dump`, which must succeed and is checked as a scan.

## Runs after the rewrite

The audit gained slow servers, an old image after a restart of the whole pool, and a final loss of two servers with `recover`. [Mutants](mutants.md) test the rules themselves.

| Run | Code | Faults | Acknowledged writes | Result |
| --- | --- | --- | --- | --- |
| Eleven machines, 410 s | bd86b6f | 24 | 927,750 | No violation |
| Eleven machines, 310 s | 3903462 | 24 | 849,787 | No violation |
| One machine, 150 s, 8 connections per server | Between bd86b6f and 9d6f8cd | 25 | 1,979,085 | No violation |
| One machine, 240 s, torn reads, 8 and 16 connections | 3903462 | 39 in the first | 1,763,823 and 1,783,952 | No violation |
| One machine, three runs of 240 s, 16 connections | bd86b6f | 36 to 39 | 2.5 million each in two | **Inconclusive** for 2 and 6 of 1.5 million keys, and the third check did not end in 11 minutes |
| `chaos`, 30 minutes | f649adc | 288 | 137 million operations | No violation |
| `chaos`, 15 minutes | 9d6f8cd | 144 | 68 million operations | No violation |
| 100,002 seeds from 0 | f649adc | | | **Seed 8067 panics** ([mutants](mutants.md#bugs)). |
| 100,002 seeds from 200,000 | 9d6f8cd or shortly after | | | No failure |
| 102,000 seeds between 400,000 and 637,000 | 61a59cb | | | **In seed 447323 the pool never recovers.** |

On eleven machines, `farleaf bench` ran beside the recorder at 1M and 600,000 operations per second. Without faults its machine carried about 1.5M for 3 s. After the first
faults it was overloaded in both runs, and its backlog cleared only minutes after their end. It judged no answer wrong, and its full scans and `check` were clean. The longest
writes during a compute fault took 1,123 and 1,298 ms.

The inconclusive keys have dozens of overlapping range deletes whose intervals nest. A reduction for deletes with unknown outcomes did not help, and was dropped. The two runs
with torn reads had it. The search now [keeps only undominated states](bug-audit-nested-range-deletes.md).

**Ended leases could take every scratch slot.** In seed 447323, four epochs and two restarts within 0.4 s ended 36 leases in addition to earlier ones. Only a live lease releases slots, so no worker
could ever join again, and images keep the leases. Repeated resets of all connections did the same within a second. The last eighth of the slots is now kept for three sessions at a time, and only
while a lease is old enough to be released. That alone failed the script: the release of an abandoned attempt was lost with its connection, so it is now repeated. Sessions that keep ending before they
release anything can still use up the reserve.

## Runs of 0.4.1 and earlier

The final code of 0.4.1 is 6b7c16d. The runs on one machine had 7 cores for 240 s each, even seeds with
`--torn-reads`.

| Run on 6b7c16d | Fault scenarios | Acknowledged writes | Unknown | Not applied | Longest write during a compute fault | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 101 | 58 | 1,688,675 | 1,421 | 491 | 1,075 ms | 0 |
| Seed 102 | 51 | 1,577,578 | 1,246 | 579 | 1,089 ms | 0 |
| Seed 103 | 63 | 1,610,631 | 1,509 | 453 | 1,067 ms | 0 |
| Seed 104 | 53 | 1,608,404 | 1,326 | 557 | 1,159 ms | 0 |
| Ten network namespaces, 340 s | 49 | 3,475,479 | 1,220 | 26 | 1,467 ms | 0 |
| Ten machines, 340 s | 16 | 633,123 | 432 | 284 | 745 ms | 0 |

The ten machines were 5 memory servers, 4 compute servers and the recorder, with a token and a password. Servers of each kind were
paused, cut off in each direction and in both, and killed with and without closing their connections, and restarted empty. One link was cut, two
members were cut off for 11 s, and a memory server was killed beside a paused compute server. At the end `add --replace` moved a
member to an eleventh machine while a compute server was killed. `check` was clean afterwards.

| Earlier commit | One machine | Ten machines |
| --- | --- | --- |
| e2f158a, 2056c86 | 8 runs of 120 s, 3.8 million writes, no violation | |
| 40efad1 | 4 runs of 120 s, 2.8 million writes, no violation | 507,000 writes, no violation |
| c35ecae | 4 runs, 6.4 million writes, no violation | 527,000 writes. **One pipeline took 2,003 ms**, see below. |
| c35ecae with the three fixes below | 4 runs, 5.9 million writes, no violation | 603,000 writes, no violation |
| 4882dc1 | 4 runs, 5.5 million writes, no violation | 502,000 writes, no violation |
| a8881b5 (0.3.0) | 5 runs, 8.1 million writes, and one mixed with 0.2.0, no violation | 2 runs, 1.8 million writes, no violation. The second had 96 connections, and needed [a faster search](#mistakes-in-the-audit). |
| f816d3d | 4 runs, 7.1 million writes, no violation | 656,000 writes, no violation |
| 85d071b | 4 runs and one in namespaces, 10.7 million writes, no violation | |
| 9c183a7 (0.4.0) | 4 runs and one in namespaces, 10.2 million writes, no violation | 509,000 writes, no violation |

| Simulator | Seeds | Failures |
| --- | --- | --- |
| c35ecae | 300,000 from 1,000,000 | 5: 1041985, 1130353, 1183790, 1191179, 1293826 |
| 4882dc1 | 830,000: 15,000 from 1,180,000, 240,000 from 2,000,000, 320,000 from 3,000,000, 255,000 from 4,000,000 | 3, all of progress: 1183790, 2234507, 3304218 |
| a8881b5 | 1,282,000: 108,000 from 0, and the rest in blocks from 50,300,000 and from 61,100,000 | 1, of progress: 64476 |
| a8881b5 | The 10 seeds that had failed most recently | 5 still fail: 10102454, 41114366, 42812322, 43415715, 43904139. These pass: 1183790, 2234507, 3304218, 20714437, 43304666. |
| f816d3d | 673,000 | None |
| 9c183a7 | 100,000 from 0 | None |
| 6b7c16d | 100,000 from 0 | None |

On 6b7c16d, a seed has 1,340 acknowledged operations, 10.9 unknown outcomes and 3.4 faults on average. The seeds
reached 78 coverage marks, and a test requires a script for each of the others. A replayed seed that passes proves little,
since any change of timing makes it another run.

[Thirty minutes of chaos](measurements-0.4.md#thirty-minutes-of-chaos) on 6b7c16d completed 257 million operations through 366 faults, with no violation.

## Promises and evidence

Each name is a `Promise` of the checker, and has a test with a seeded violation. The evidence is the sum of the
six runs of 6b7c16d.

| Promise | Check | Evidence |
| --- | --- | --- |
| An acknowledged write survives the loss of one memory server. | `Durability`: all keys are read through every compute server, and on one machine from a dump. | 6.6 million keys |
| Single-key operations are linearizable, and reads are never stale, also during re-replication and moves. | `Linearizability` | 10.6 million writes, 4.8 million lookups |
| An operation on a crashed server applies whole, and once or never. | `Linearizability`, `NoTornValue` | 7,154 unknown outcomes, 956 operations without a reply |
| A write that is not applied never will be. | `NoUnappliedValue` | 2,390 refused operations, and every failed condition |
| A scan is ordered, has no duplicate or torn value, and misses no key. | `ScanOrder`, `NoTornValue`, `ScanContents` | 480,000 scans |
| A dump of a pool in use has the guarantee of a scan. | The same checks | A dump just before each of 59 memory faults |
| Locks are free within 2 s. | `LockBound`: no write at another server waits longer, or fails later. | 124 compute faults, at most 1,467 ms |
| A server that is cut off is fenced. An unknown outcome is settled within 2 s. | `Fencing`: it acknowledges no write, and no unknown write applies later. | The same faults, with held frames delivered after 3.5 s. |
| A write that timed out cannot overwrite a later write. | `Fencing` | Two members silent for more than twice the timeout. Writes that time out with an unknown outcome were not counted, and may not have occurred. |
| Commands of a pipeline on one key take effect in order, and combined ones get the replies that they would get alone. | `PipelineOrder`, and `Linearizability` on contended keys | 7% of the pipelines |
| `DELRANGE` returns the number of keys deleted, also when overlapping ones are combined. | `DeletedCount` | 544,000 range deletes, and 13,483 segments with an exact sum |
| Replies and error codes are the documented ones. | `ValidReply` | Every reply |
| Servers rejoin by themselves, two silent members only stop the pool, and no lock, leak or unfinished split remains. | `Recovery`: `status` after each fault, and `check` at the end | 274 scenarios on one machine |

Checked with separate scripts on 0.4.0, against a model of the contents, with keys of 0 to 256 bytes and values up to 64 KiB:

| Promise | Evidence |
| --- | --- |
| Pools and dumps of 0.1.0, 0.2.0 and 0.3.0 open. | For each, 191,022 entries: equal scans in both directions, a clean `check`, a new dump with the same bytes, and restores in both directions. The new compute server rewrote every key with `IFEQ` after the restart of an old memory server, and the old binary read the result. |
| 0.3.0 is upgraded one process at a time. | 3 compute and 5 memory servers were replaced in 25 s under the recorder: 733,169 writes, no violation, and a clean `check`. |
| Parallel `scan` and `dump` are ordered and complete. | 380,960 uneven keys, 1 to 8 threads, both directions. 12 scans beside splits and merges, and 9 dumps. Two in three ran with the restart or the pause of a memory server. 16 limits gave the exact prefix. |
| Parallel `delete` (`bulk_delete`) removes exactly its range, and counts it. | 9 ranges, 6 of them with such a fault. The three counts without a fault were exact. The other six reported an unknown outcome, and one repetition finished each. A bound of 257 bytes was refused with nothing deleted. |
| `restore` (`bulk_load`) can be repeated. | 6 of 9 were interrupted by the restart or the pause of a memory server, and said so. Each final dump had the original bytes. |
| On one machine, overload alone evicts nobody. | 200 connections with 1,000 pending writes each, for 12 s: the epoch stayed 1, and another client's write and lookup took at most 0.32 s together. |
| A backlog defers a readmission by up to 40 s, and never the copies. | Under that load, redundancy was back 0.5 s after a restart, and the member after 42.9 s. Its moves had not finished at 90 s. 188 writes were each visible at the other compute server. |
| A connection that does not read takes bounded memory. | With 5,000 unread lookups of 64 KiB, the peak resident size was 292 and 336 MiB. That is far above the 64 MiB of values and 16 MiB of replies that the limits count. With 100 and 400 such connections, one thread took 2.0 and 1.3 GiB, against 3.2 and 2.6 GiB in 0.3.0, in one run each. |
| Commands of a pipeline on overlapping keys or ranges take effect in order. | 60,000 pipelined `SET`, `MGET`, `EXISTS`, `DEL`, `RANGE` and `DELRANGE` commands on 60 keys got the replies of a serial run. |
| A full pool refuses growth, and reads and deletes go on. | It held exactly the 19,368 acknowledged of 40,000 writes, also after the restart of a member. The others got `OOM`. After `delete --all` it took a write again. |
| Lost data is never reported as absent. | With three of four members killed, a lookup and a scan got `TRYAGAIN`. So did a lookup after their empty restart. |
| `bench --fault` injects and reports each fault. | All five kinds at 150,000 operations per second, with no wrong answer and a clean `check`. Reads stalled for 581 ms at the pause of a memory server, and writes for 1,027 ms at that of a compute server. |
| Limits and endpoints | Keys, values, requests, `MGET` and connections past their limits got errors. An unauthenticated connection was closed after 30 s. `/ready` went to 503 and back, `/metrics` did not show a key that was read, and `SIGTERM` and `SIGINT` gave exit status 0. |
| The manual | Its examples ran, and its options, defaults, exit statuses and metric names were compared with the binary. A truncated dump and a second `init` were refused, and no process outlived `up`. |

On 4882dc1 only: during `add --replace` on ten machines, the longest lookup of one client took 60 ms.

Not checked from the outside: the library other than through the commands and the examples, version mismatches, the timeouts of idle
connections, and any rate, including that of an overloaded cluster. Locks are seen only through the writes that need them.

## Faults found

### Fixed in 0.4.1

| Fault | Cause | Fix |
| --- | --- | --- |
| On 200 machines, loads stalled after their sessions had ended. | Ever more recoverers contended for the locks of one recovery. | [One settles the lease](settlement.md). |
| `farleaf put KEY -h` prints the help and stores nothing, although the manual said that any printed value can be pasted back. | The value is taken for an option. | The manual says to put `--` before it. Escaping the `-` in the output would change what scripts read. |
| `admin::dump` panics inside an executor of the `futures` crate. | The blocking client runs such an executor, and they cannot nest. | Documented only |
| The manual was wrong or incomplete on `farleaf_pool_up`, `/ready`, the capacity after `add`, and the error for a shard without a backup. | | Corrected |

### Fixed in 0.4.0

The simulator found all of them. None lost an acknowledged write. [progress.md](progress.md) has the options and the scripts. Independent [reviews](review.md) of the code found more.

| Seeds | Fault | Cause | Fix |
| --- | --- | --- | --- |
| 41114366 | **A write of a crashed worker takes effect more than 2 s after the crash.** | Its holder's commit waits 2.36 s for nodes, because the refill waits 2.68 s for the lock of one allocation table. The crash explains only about 1.2 s of that: the lease is rolled back after 1.33 s. For the rest, other tasks take the lock first, also those of the same worker, since each polls it by itself. | One task per table commits the updates of a worker. A commit checks its senders after the allocation. |
| 42812322 | An ended lease is not released within 40 s. Its locks were rolled back. | `recover_lease` repairs its 56 intents one after another, at 0.77 s each in a tree with 4 entries per node, no useful cache and a round trip of 5 ms. A new recoverer starts again at the first, and was at the 52nd when the check ended. | It repairs 64 nodes at a time. |
| 64476, 10102454, 43415715, 43904139 | A request loses its lease after the last fault, and correctly reports an unknown outcome. | The simulator sees a healthy pool just before an eviction is chosen, 0.1 to 0.2 s after the fault has healed. So the readmission falls into the final requests. In the first two seeds, it ends a lease 1.05 and 1.13 s after it was chosen: the write outlasts the 1 s for which a planned change waits. The other two are range deletes or loads, and were traced only as far as the readmission. | [In the simulator](progress.md#an-eviction-after-the-last-fault), and in `membership.md`. |

### Fixed in 0.2.0

The simulator found these three, and the recorder none of them. The first 100,000 seeds showed
only the third, and the lost write took 294,000.

| Seed | Fault | Cause | Fix |
| --- | --- | --- | --- |
| 1293826 | **An acknowledged write was lost, with no fault injected.** The code is the same in 0.1.0. | Splices can fill a leaf beyond what a new layout holds. The commit that freezes such a leaf for a merge split it, and no part of a split is frozen. The leaf took another write, and its earlier copy was absorbed. | `freeze_node` freezes again until the node is frozen. |
| 1191179 | A write took effect 2.7 s after its compute server had crashed. | Its holder rerouted a batch through uncached parents, one operation after another, and never looked at the sender again. The check for half of the timeout missed operations in that state too. | A delegated operation is declined if its sender has ended, in the queues and after each detour. Declining in the queues alone did not fix the seed. |
| 1041985, 1130353 | A worker whose replies were cut held locks for more than 2 s. | Its requests still renewed the lease, so only its own silence timeout could end it. That timeout follows the peak round trip, and is up to 3 s after a pause of the worker. | A session ends after 1 s without a reply from any member. |

The first two faults are scripts in `regressions.rs`, and the third is one in `fencing.rs`.

### Faults of progress in 0.2.0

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
- The first dumps during a run gave 4,287 false violations. For keys that one connection uses, the checker replaces time
  with the request order, and so placed each dump after all requests. It now places a dump by its times, and the
  same history passes.
- The search does not scale to 96 connections: it had not finished that history after 12 minutes. Two reductions
  checked it in 7 s. Values that no condition names become one value, and of pending steps with the same effect, only the
  one that ends first is tried. That search agrees with the committed one on a million random histories of up to 9 steps,
  half of them invalid. It was committed after a review, in which the merged value became one of the history's own, so that no
  condition can name it. It then agreed with the old search and with an exhaustive one on 2,000,000 corrupted histories, of which
  467,791 were invalid. A test repeats 30,000 of them.
