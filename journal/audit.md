# An independent audit

The simulator and the chaos test were written with knowledge of the implementation, and can share its
mistakes. `farleaf-audit` was written from the requirements and the manual only. It has its own
recorder, proxy, dump reader and linearizability checker, and links no other crate of the workspace.

## Method

One process records all clients, so one clock orders the history. Every value is unique, and all its
bytes follow from its number and key. A scan counts as a read of every key in its range, present or
absent, and a range delete as a delete of each. Each key is then checked for linearizability.

The load is inserts at 4 tails from all compute servers, overwrites, `NX`, `XX`, `IFEQ`, deletes, range
deletes, keys up to 256 bytes, values up to 64 KiB, and paged scans in both directions. The faults are
kills with an empty restart, pauses, and cuts in either or both directions, of 4 compute and 5 memory
servers, alone and in pairs. A cut delivers the held bytes when it ends.

## Runs

Each ran for 120 s on a busy shared machine, even seeds with `--torn-reads`. Seeds 1 to 6 ran on commit
e2f158a. Seeds 7 and 8 ran on 2056c86, with faults added that outlast the 5 s timeout.

| Seed | Fault scenarios | Acknowledged writes | Unknown | Not applied | Longest write during a compute fault | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 34 | 517,481 | 797 | 0 | 1,371 ms | 0 |
| 2 | 26 | 417,857 | 522 | 0 | 1,208 ms | 0 |
| 3 | 31 | 492,040 | 694 | 0 | 1,344 ms | 0 |
| 4 | 30 | 388,944 | 709 | 0 | 1,166 ms | 0 |
| 5 | 32 | 402,699 | 774 | 0 | 1,359 ms | 0 |
| 6 | 26 | 348,183 | 609 | 0 | 1,241 ms | 0 |
| 7 | 34 | 615,901 | 934 | 180 | 1,266 ms | 0 |
| 8 | 30 | 598,992 | 748 | 87 | 1,673 ms | 0 |

On commit 40efad1, four more runs of 120 s, one with torn reads, had 2.76 million acknowledged writes and no
violation. The longest write during a compute fault took 1,459 ms. A run of 175 s on ten machines (5 memory
servers, 4 compute servers and the recorder) had pauses, cuts in one and in both directions, kills and empty
restarts. It had 507,000 acknowledged writes, no violation, a longest such write of 1,111 ms, and a clean
`check`.

`record` and `verify` also ran for 30 s against a pool with a token and a password, through a pause, a
memory server restart, `add`, `add --replace`, `drain` and a `SIGTERM`, with no violation.

## Promises and evidence

Each name is a `Promise` of the checker, and has a test with a seeded violation.

| Promise | Check | Evidence |
| --- | --- | --- |
| An acknowledged write survives the loss of one memory server. | `Durability`: all keys are read through every compute server and from a dump. | 2.3 million keys. Restoring an old dump behind the recorder gave 1,684 violations. |
| Single-key operations are linearizable, and reads are never stale, also during re-replication. | `Linearizability` | 3.8 million writes, 2.1 million lookups |
| An operation on a crashed server applies whole, and once or never. | `Linearizability`, `NoTornValue` | 5,787 unknown outcomes |
| A write that is not applied never will be. | `NoUnappliedValue` | 267 refused operations, and every failed condition |
| A scan is ordered, has no duplicate or torn value, and misses no key. | `ScanOrder`, `NoTornValue`, `ScanContents` | 227,000 scans |
| Locks are free within 2 s. | `LockBound`: no write at another server waits longer, or fails later. | 105 compute faults, at most 1,673 ms |
| A server that is cut off is fenced. An unknown outcome is settled within 2 s. | `Fencing`: it acknowledges no write, and no unknown write applies later, unless it timed out. | The same faults, with held frames delivered after 3.5 s |
| Commands of a pipeline on one key take effect in order. | `PipelineOrder` | 4% of the pipelines |
| Replies and error codes are the documented ones. | `ValidReply` | Every reply |
| Servers rejoin by themselves, two silent members only stop the pool, and no lock, leak or unfinished split remains. | `Recovery`: `status` after each fault, and `check` at the end | 243 scenarios |

Checked once by hand: the examples of `commands.md`, `operations.md` and `library.md`, the size limits,
the refusal of a truncated dump and of a second `init`, exit status 0 on `SIGTERM`, that no process
outlives `up`, and that a lookup fails when two members are lost.

Not checked: a full pool, a dump during faults, the library and `bulk_load` under faults, the count that
`DELRANGE` returns, the connection limits, the metrics, version mismatches, and any rate. Locks are seen
only through the writes that need them.

## Faults found

None in the system. In the manual:

- **The rolling restart could lose data.** Its loop was `until farleaf status --json | jq -e ...`. When
  `status` fails it prints nothing, and jq 1.6 exits with 0 on empty input, so the loop ended and the
  operator would restart a second memory server. It now uses `jq -en 'input | ...'`.
- The start-up steps used a password file that they never created, and did not set `FARLEAF_MEMORY` on
  the compute machines or the token for later commands.
- `add --replace` was said to be repeatable, but fails once `OLD` has left the pool.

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
