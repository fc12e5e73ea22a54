# The bounded resources of a lease and of a memory server

Four hangs had one form: a fixed resource ran out, and returning it needed that resource. So we listed each one, with what returns it and what happens when it runs out. A model-run review then compared each bound with the code.

A session ends in two ways only. It closes after it has returned everything, or it drops its connections and is [recovered](../docs/design/commits.md#recovery-of-a-lease) like a crashed process.
That recovery releases its scratch slots, and so all that is in them.

## Of a lease

| Resource | Bound | Returned | When it runs out | Test |
| --- | --- | --- | --- | --- |
| Entries of a lock list | 8,192 per member | When their owner is dropped, or with the slot | Leaves wait for a permit. Inner nodes and rollbacks have [their own share](bug-lock-list-deadlock.md#the-shares-of-a-list). | `lock_lists.rs` |
| Intents on allocation tables | 512 of those | With the last claim in the table | One word stands for all tables, so nothing waits. | `lock_lists.rs` |
| Locks of allocation tables | 256 of those | With their commit | Their writers wait for a permit. | None at that size |
| Locks | The lock lists | By an unlock or the rollback | As the entries | `crash_points.rs` |
| Claimed nodes | The lock lists | When linked, idle or scarce, or by recovery or the sweep | `PoolFull`, after [a wait](bug-waits-for-nodes-add-up.md). Deletes have a reserve. | `scarce_nodes.rs`, `crash_points.rs` |
| Pages of mailbox rings | 7,295 per slot | When the peer ends or the ring shrinks | [Oversized rings shrink](bug-answer-rings-exhausted.md), which needs no page. Then at most 6,144 are used. | `mailbox_rings.rs` |
| Doorbells | One per possible sender | With the slot | They cannot. | `mailbox_rings.rs` |
| Unanswered writes and unsent answers | [2 MiB, and 128 KiB plus two rings](bug-unbounded-request-backlog.md), per peer | By the answer, or when the peer ends | Writes wait in their sender, and time out as not applied. | `mailbox_rings.rs` |
| Expected answers | 512 KiB per holder | By the answer, or when the peer ends | As the writes | `a_sender_awaits_at_most_512_kib_of_answers_from_a_holder` |
| Large values that are being read | 8 MiB | By the read, or the end of the session | Further such reads wait. | `limits.rs` |
| Passes of range deletes | 32 | When the pass or the session ends | [Further ones wait](bug-queued-range-deletes-time-out.md). | See there |
| Computation without a heartbeat | [Two slices of 40 ms, plus a few tasks](bug-packing-outlasts-lease.md) | With the next turn | Ready tasks wait for that turn. | `long_computations.rs` |
| Running reads and writes | 4,096 and 3,072 | By the result, the timeout or the end of the session | Requests wait, and are refused beyond `max_pending`. | `limits.rs` |
| Nodes that wait for a merge | 65,536 | When a merge takes them | Further ones are left to the sweep. | None at that size |
| Stamps of delegated writes | 8,192, shared by the keys | They are overwritten. | A collision waits for an echo. | None at that size |
| Remembered tails | 32,768 | All at once | They are learned again. | None at that size |

Without their bounds, the tests see 50 unanswered inserts instead of at most 32, 32 MiB of reads in flight, and 10,000 running requests.

## Of a memory server

| Resource | Bound | Returned | When it runs out | Test |
| --- | --- | --- | --- | --- |
| Scratch slots | 4,096 | When the lease ends, or after its recovery if it was retained | The last eighth is never retained, so [a joining worker can release one](bug-scratch-slots-exhausted.md). Beyond 3,072 live leases, joining fails until one ends. | `scratch_slots.rs` |
| Connections | 16,384 | When they close, or after 10 s without a handshake | A new one is closed. | `connections_and_handshake_time_are_bounded` |
| Waiting frames and unsent replies | 256 KiB each per connection, plus a frame of up to 2 MiB. The sum has no smaller bound. | When they are executed or sent, or with the connection | Only that connection waits, and its lease expires. | `a_client_that_never_reads_is_throttled_and_stalls_no_other` |
| Ids of retired leases | 1,048,576 | The oldest is forgotten. | Nothing waits. | `the_largest_image_is_within_its_bound` exceeds it, and restarts the server. |
| Earlier starts in an image | 4,096 | The oldest is forgotten. | The server counts as an old image, if no worker has joined during any of them. | None at that size |
| Log messages | 1 MiB | When they are written | Further ones are dropped. | `output_queue.rs` |
| HTTP connections | 64 | When they close | [The oldest is closed](bug-idle-connections-block-readiness.md). | See there |

## Of a pool

| Resource | Bound | Returned | When it runs out | Test |
| --- | --- | --- | --- | --- |
| Members | 128 | By an eviction or a drain | The admission is refused. | `the_numbers_of_members_and_of_evicted_addresses_are_limited` |
| Evicted addresses | 32 | The oldest is forgotten. | Nothing readmits that server. | The same |
| Former members | 32, and what fits into the 320 KiB of a configuration | The oldest is forgotten. | A recovery cannot use its copies. | None at that size |
| Shards, and extents per member | 12,288 and 16,384 | Never | Further capacity is not used. | `the_largest_configurations_fit_their_slot` |
| Records of rollbacks without a backup | 3,583, of which a node can use 32 | When they are older than every former member | Every node with a commit mark on a former backup of that time counts as uncertain. | `rollback_log.rs`, for the reader and the copy |
| Certificates | One per scratch slot | The next one for that slot overwrites it. | The locks of the earlier lease count as uncertain. | None |
| Proposal slots | 256 | Later ballots reuse them. | A proposer skips the ballots whose slot holds an accepted value. | None at that size |
| New servers in one recovery | 32, and what fits into a proposal | With the recovery | The others are readmitted later. | None at that size |
| Generations of a node | 2^26 - 1 | They wrap around. | A pointer that is exactly that old is valid again. | None at that size |

[The RESP server's limits](../docs/reference/limits.md#resp-server) are in its manual.

## At 1,600 workers and 12 × 64 GiB

The workers take 1,600 slots and connections of each member, and twice as many slots just after a new epoch. Two simulated tests have that many:

- `a_fleet_that_grows_to_1600_workers_inserts_at_a_hot_tail`
- `a_fleet_of_1600_workers_rejoins_12_servers_whose_slots_are_held_by_ended_sessions`, which takes minutes and runs only with `--ignored`

That capacity has 5,615 shards of 64 MiB. `large_capacity.rs` simulates it with 60,000 large values: range deletes use up the intents, a worker crashes during one, and a server restarts empty.
Redundancy is back after about 30 simulated seconds, and the readmission ends after about 290. It takes 40 s, and runs only with `--ignored`, since Linux refuses its mappings on a host with less than 64 GiB.

That pool is almost empty. Without the bound on intents, even a delete of 165,000 values finishes in it, so it does not replace the short lists of `lock_lists.rs`. The largest real pool had 3 × 24 GiB.
