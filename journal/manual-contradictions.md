# Contradictions in the manual, and promises that a rewrite dropped

**Found by** an independent, model-run review of commit `55b4b4f5`, which listed every promise of the manual. Each finding was then compared with the present pages and code.

Where two pages disagree, the product should keep the stronger promise. No row below needed a change of the code. A page was weakened only if the cause is a known issue or a recorded decision, which it then links.

| Subject | Disagreement | Outcome |
| --- | --- | --- |
| Locks are free within 2 s | Only the guarantees had the conditions. | The runbook links them, and the README names the exceptions. The cause is in the [known issues](../docs/known-issues.md#exceeded-bounds). |
| An operation applies whole | Loads, range deletes, `put_many` and `DEL` of several keys do not. | The promise names single-key writes and batches, as in 0.5.0, and the exceptions are in one place. |
| No answer depends on a clock | A forced recovery and a closed connection do. | The guarantees name both again. |
| A closed connection ends its commands | The reference allows 1.2 timeouts, where 0.5.0 said one. | The guarantees have that bound, and link D2, D10 and D14. The fifth is the time in which a write in flight learns its outcome, which 0.5.0 had too. |
| One disk may drop synced writes | With a second fault, old values are served. | The promise says that this is the one tolerated loss. D3 has the trigger and the damage. |
| A recovery serves no replaced value | It does with `--force --accept-loss`, and a dump brings old values back. | The invariant names both decisions of the operator. |
| A rolling restart fails no request | The manual said "normally". | It makes the promise, and links A9 for slow syncs. |
| A pool that has lost a server can be dumped, and only writes wait | Not with shards without a backup | All pages link that runbook or A1. |
| Only a write in its commit has an unknown outcome | So can a delegated one, and RESP has two more cases. | The guide names all of them. |
| Deletes go on in a full pool | On real processes, 40 of 40 transactions of two deletes were refused in a full pool. | Both pages say that deletes outside a batch go on. A batch stores an envelope for each key, and [must not take the reserve](bug-batches-use-the-reserve.md). |
| A memory server has four verbs and a few calls | It also has snapshots and a redo log. | Its page and the README say so. |
| 15 million operations per second on 12 memory servers | The sizing needs 16, and the runs had 24. | The pages agree with each other, and the README says that the goal is not met. |
| The memory limit is the capacity plus 1 GiB | Snapshots take half of the spare memory by default. | The rule is 2 GiB, which the manifest already had. |
| A reader takes no lock, and cannot starve | It takes one after repeated misses, and rolling deletes can delay it. | The page has both exceptions, and links S9. |
| Text keys cost as much as binary ones, and a late holder catches up | Only lookups do, and only below the rate of one core. | These are entries of the changelog, whose limits are L7, L10 and L12. |
| `--timeout` bounds each operation | A write in flight gets more time. | The reference says so. |
| `recover` does not change a pool with all members | It accepts a loss there, and restores backups. | The reference and the API say so. |
| `serve` exits while the pool is unreachable | It does so only at its start. | The unit had been corrected. |
| A copy of an image is refused | Not in D4 and D6 | The page links both. |
| An overloaded machine evicts nobody | A throttled memory server is evicted. | The promise is about accusers. It is in the guarantees again, with that limit. |
| An unknown outcome is settled within 2 s of a crash | Dropped | **Not restored.** No test checks it. The documented steps after such an outcome need only the order of writes. |
| A load counts as a later write | Dropped | Restored. `late_writes.rs` tests it. |
| A failed memory server adds 0.6 s to the 2 s, and the sweep inspects 80 nodes per second | Dropped | **Not restored.** Both were measurements. The [first](bug-conditions-of-lock-bound.md) depends on the round trip, and the sweep now slows down when it is idle or congested. |
| A worker keeps hot leaves only below 50 ms of delay, or eight times that of the others | It became "moderately slow". | Restored. The constants are unchanged. |
| Old values need a rollback or a forced recovery | The redo log added dropped writes with a second fault. | That is D3. Release 0.5.0 lost all data of a crashed server instead. |
| Rates within a p99 of 10 ms | Later runs were slower. | They are measurements, and the benchmarks name the commit of each. |
| Every change passes 2,000 seeds | Dropped | Restored. CI runs them. |
| A pool resumes by itself beside an empty member, if the others have restarted or it has only two | It needs `recover`. | That stays, because it [served old data](bug-second-pool-beside-empty-server.md) or [formed two pools](bug-exchanged-addresses.md). The changelog has both. |
| A dump succeeds however much changes, and a stream survives a lost server | Only with `--no-snapshot` | That stays, because the dump [would look consistent and not be](snapshots.md). The changelog has it. |

## A second reading, at `de21f7a8`

**Found by** an independent, model-run reading of the whole manual. It compared the pages with each other, with the constants in the source and with the release build. On real processes it followed the quick start, the tutorial, the deployment steps, the users and TLS, the runbook for lost ranges, and the rolling upgrade from `55b4b4f5`. All of those worked, and the documented options, metric names, limits and exit statuses that it tried were right. The only finding in the code is the help of `bench plot`, whose default label no longer has a write mode.

| Subject | Disagreement | Outcome |
| --- | --- | --- |
| The commits of the headline figures | `7d32a152` and three others are not in the history. | The README and the benchmarks say that `bcab2b16` contains them. |
| Figures without a commit | Several sections fell under a default of `b4c00d9`, which had neither TLS nor batches. | Each names its commit, or a development build where the hash was not recorded. The figures of 0.4.1 and of a model without a method are removed. |
| The simulated counts | The page had 1.2 verbs, 5.6 dependent frames and 517 bytes for Poisson timestamps. | Measured again: 1.4, 5.9 and 524. The parcel mix has 384 bytes instead of 383. |
| 5M with the redo log | Only the README had it. | The benchmarks have the row again. |
| The goal of 12 memory servers | The README gave only the rate and the latency as missed. | It says that 12 sustained at most 12M. |
| The sizing example | Its formula gives 15.1 servers, and it said 15. It also omitted the bytes of 1,600 workers. | It says 16, and links L17. |
| Open bugs | The README named only some of those without a loss. | Each group names all of its ids. |
| Upgrade steps | The changelog lacked the new status of `status`, the fields of `Status`, the variants of `ChangeError`, the limit of 24 snapshots, `UNKNOWN` for go-redis, the tables of snapshots, the cgroup limit, the reserve of `add --replace`, and a removed event. | Added. |
| No release may be skipped | The same page upgrades 0.5.0 directly. | The rule is for upgrades without a stop. |
| Safety depends on no clock | The design overview lacked the two exceptions. | It links them. |
| A full link ends no lease | S13 | The design page and the changelog link it. |
| `--threads` of a memory server | The reference advises the default on virtual machines, and the manifest fixed four. | The manifest uses the default. |
| The tutorial expects an empty line from `RANGE` | `redis-cli` prints `(nil)` on a terminal. | Corrected. |
| Limits that only the journal had | A relay can [guess the token](tls.md) despite TLS, and a pool of two releases can [wait for a worker](format-levels.md). | The manual has both. |

Two promises stay weaker without a proof that no fix is possible: an unknown outcome is not promised to be settled within 2 s of a crash, and a full pool refuses a batch of deletes (A22).

The certificate chains, the limits of TLS, the alerts and the examples passed the scripts that had first shown their bugs. A TLS 1.2 client with only AES-GCM was closed near the record limit, with 5,000 increments acknowledged and 5,000 applied. The script for a larger `--capacity` passes only with the `add` that the manual now names: without it the pool does not grow, and `status` does not mention the unused capacity.

## A third reading, at `5e8f77ea`

**Found by** an independent, model-run reading of the whole manual, beside the changes since `de21f7a8`. It started no pool. The groups of the README and the known issues had the same ids, and the first table above still held. Each new exception below is a known issue.

| Subject | Disagreement | Outcome |
| --- | --- | --- |
| The limits of the guarantees | They omitted D1, D6, D9 and D15, and had no link to A5, A21, A22, A29, B1, B2 or L16. | They name every loss of the README by its id, and link those others. |
| The trigger of D15 | The README named only a second count. The code also exempts a `RANGE` or a `SCAN` behind counts. | The README names all three. |
| Fixes in the changelog | Several had no exception, although A9, A18, A22, A24, A26, B6, L10, L12, L17 or L18 limits them. One said that every restore resumes. | Each entry names its exception. |
| Format level 5 | The formats listed snapshots of low priority and the changes of lease tables, which depend on the release of a server. They omitted the write rate, and that `init` can create level 4. | Corrected. The counter of the doorbells is now described with its level. |
| A full disk | The runbook said that a start allocates the whole image, which A31 contradicts. | The runbook names the growth, and A31 has both of its causes. |
| A restore among clients | One sentence said that `upgrade` and `dump` stop, where they end the restore. | Corrected. |

Two doc comments in `farleaf-fabric/src/level.rs` still say that level 5 adds snapshots of low priority, and that every new pool has the latest level.
