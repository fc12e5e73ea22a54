# The processor time of a holder

## Problem

One core commits every insert of a tail. On 200 machines the holder of the largest depot was 75 to 85% busy at 400,000 inserts/s, and one machine saturated at 1.1 million.
The goal was a third of that cost, or 3 million inserts/s. It was missed: the cost fell by a factor of 2.2.

Profiles of `bench --workload single-tail` with 8 senders, on a machine whose other cores were busy, gave these times:

| Part | ns per insert |
| --- | --- |
| Decoding, routing and moving operations of 168 bytes | 405 |
| Second commits of leaves that had just been split off | 260 |
| Evaluation and sorting | 240 |
| Splits | 145 |
| Passes over the queue before a commit | 90 |
| Copies into frames, mostly the growth of their buffers | 90 |
| Kernel | 80 |
| Locks, downlinks and answers | 100 |

In an overload with 48 senders, `Packer::fit_indexes` alone took a fifth. For a leaf that did not fit, each slot tried all the entries that the earlier ones had left over.

## Result

`bench --workload single-tail --memory-servers 12 --compute-servers 16 --pin --entries 1M --ramp`, with steps of 2 s on an idle machine of 32 cores, without LTO and without the redo log.
The figures are the medians and ranges of three alternating runs. They include the [watermark](holder-backlog.md) and the cheaper checksum, which were built at the same time.

| | `63f5fa5` | `3052df8` |
| --- | --- | --- |
| Highest of 1M, 1.5M, 2M and 3M within a p99 of 10 ms | 1M | 2M, at 9.6 ms (9.2 to 9.7) |
| Completed when offered 3M | 1.11M (1.09 to 1.17) | 2.42M (2.39 to 2.45) |
| `hot-counter`, completed when offered 1.5M | 0.81M (0.76 to 0.91) | 1.50M (1.31 to 1.50) |

## Changes

The times come from profiles on the busy machine, where the same work varied by 15% between runs.

| Change | Its own gain |
| --- | --- |
| An operation refers to its message, and has 48 bytes. One function stores shifted blocks, and the buffers of full frames are reused. | The engine of the holder took 940 ns instead of 1,190. |
| An operation is two words, its result is a code, and the requests of a poll are sorted and routed by leaf. | 870 instead of 940. Receiving and routing took 100 instead of 165. |
| The fences of a layout are in one buffer, and the order stamps are prefetched. | Not measurable on one tail. A miss of the stamps had cost 138 ns per insert of the parcel mix, which was not profiled again. |
| The youngest writes of a tail miss one commit. | See below. |
| 128 requests to one holder skip the pace. | In the simulator p99 was 8.6 ms at 3M inserts/s, and 10.5 ms at 2M without it. |

Two thirds of the inserts of a fast tail were late without any overload, because each sender has its own phase within the pace. The tail now stops at the last write of the sender that is furthest behind.
The simulator, without processor time, gave these bytes of commits per insert. The least is 66.

| Network, workers and inserts/s | Bytes, before and after | Commits | p99, ms |
| --- | --- | --- | --- |
| Fast, 16, 2M | 129 and 78 | 39,700 and 13,800 | 10.8 and 10.5 |
| Fast, 32, 1.5M | 81 and 68 | 1,304 and 141 | 7.8 and 7.8 |
| Slow, 64, 800,000 | 130 and 105 | 15,000 and 11,100 | 50.7 and 49.7 |

On the slow network a chunk is often a whole commit later than the others, so most leaves still get a second commit, with fewer inserts. The last write of a sender with few writes
is far below its position, and would delay all others. So only senders with eight queued writes count, which these runs did not yet require.

## Wrong guesses

- **Smaller operations would remove the cost of moving them.** At 48 bytes, single loads still took 10 to 20 ns per insert. A value with a destructor is built on the stack by narrow stores and then copied by wide
  loads, which stalls store forwarding. Only a pair of words stays in registers. The 40 bytes of a result had the same stall.
- **The encoding of a leaf would gain most from flat fences.** No profile showed a gain, and a leaf is still planned twice.
- **A sorted batch can be committed in any order.** In a full pool the writes that fit then waited behind all refused ones, which a test caught. Those batches return to the order of arrival.
- **Run-length coding of the answers would matter.** It was not built: an answer is 1 byte beside a request of 37, and its time is mostly a cache miss on its operation.

Callgrind could not count instructions, since the simulator ends with `SIGSEGV` in `rustix` under Valgrind 3.19.

## A handoff loses the late writers

With writers 2 s apart, a third of the leaves split again. A trace of the plans showed that they restarted at 1.8 s, when a range first may move for a small gain. The estimated span then stayed too long for seconds.
We infer that the successor does not know the last writers, which still write to the leaves of its predecessor, and so counts its own leaves too early. Such a move now waits while the writers are more than 500 ms apart, and the test passes.

## Open

- In the simulator at 3M inserts/s, a holder spends about 120 ns per insert on splits, 95 on evaluation and merging, 80 on its two sorts, 40 on receiving and 40 on answers. The second sort could merge sorted runs instead.
- The commits of a tail do not overlap. A split whose new nodes are on the replicas of the tail could share the frame of its backup write.
- The parcel mix on one machine has commits of about 20 inserts, whose time is mostly cache misses. No gain was measured there, and `long-records` was not measured again.
- After a forecast has failed, the next one waits for a number of splits that doubles. A start at 800,000 inserts/s without a ramp had four failures in 3 s, and split most leaves without a forecast.
