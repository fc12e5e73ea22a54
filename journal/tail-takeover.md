# The takeover of a fast tail, and the size of one split

## Problem

On 200 machines every peak of the insert p99 at 15M operations per second followed a handoff of a large tail, and at 20M one handoff began a collapse. The successor parked 70,000 to 110,000 writes, made
20,000 to 37,000 commits per second instead of 2,500, and had hundreds of splits waiting for nodes.

A new holder needs an echo from each sender. The watermark did not see the parked writes, so the holder's own writes and those of the first senders to echo took the tail far ahead. Those leaves were too empty
for the inherited forecast, which failed. They were then cut by their entries, and the writes of all other senders were late and split each of them again.

## Changes

A forced handoff in the simulator shows the same: `single-tail` at 550,000 inserts/s from 100 workers, with a round trip of 6 ms and 150% of the processor time. These are two seeds of 5 s each.

| | Insert p99 in the seconds 0 to 3, ms | Splits | Waits for nodes, s | Pool bytes per entry |
| --- | --- | --- | --- | --- |
| No handoff | 163, 122, 114, 106 | 22,400 | 0 | 67.2 |
| Before | 541, 739, 425, 212 and 517, 720, 360, 327 | 28,600 and 29,200 | 4.2 and 9.0 | 79.4 and 80.8 |
| The tail waits until 7 of 8 senders have echoed, and has a watermark from its first commit on | 517, 360, 180, 122 and 491, 327, 196, 147 | 23,200 and 23,100 | 0.08 | 66.8 |
| And the inherited density counts as confirmed | 458, 294, 196, 131 and 393, 245, 180, 122 | 23,100 and 22,800 | 0.08 and 0.02 | 66.9 |

What remains is the time for the redirect and the echo, each of which takes two paces, and the time to catch up.

**A plan is confirmed sooner.** Only a confirmed plan lets the first writer after a stall split off empty leaves, and a confirmation took 400 ms without a failure. On servers that stall every 110 ms, a plan that had
failed once could fail up to six times more. Now 16 young leaves that are half full confirm the plan of a run with several writers. On six seeds of that network no plan failed after the start, against two or three seeds before.

**One split is bounded.** A writer that was 0.8 s ahead could need 4,096 nodes in one split, whose permits every other split of its worker then waited for. A commit now takes the keys of 256 planned
leaves, and a split has at most 1,024. A split that waits for extents, permits or nodes is cancelled once one of its operations has expired.

## Not built

A saturated holder could hand its busiest range to a worker with a faster processor, since machines differ by a factor of 2. Workers cannot measure what a range would cost elsewhere, so that needs a damping
rule, and each move costs the latency above. The holder of 400,000 inserts/s was 50 to 58% busy on 200 machines.
