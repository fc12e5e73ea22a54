# Journal

Each entry records one decision or one bug as it was at the time, with the options that were tried and the failures. The [manual](../README.md#documentation) describes the present product.

## Decisions and measurements

- [Measuring each change alone](ablations.md)
- [One admission control](admission.md)
- [The hand-off of the async client](async-client.md)
- [Atomic batches and counters](atomic-batches.md)
- [An independent audit](audit.md)
- [A backlog that stays in key order](backlog-order.md)
- [The bounded resources of a lease and of a memory server](bounded-resources.md)
- [Bulk loads](bulk-loads.md)
- [Bytes per operation](bytes-per-operation.md)
- [Checking real processes under faults](chaos.md)
- [200 compute machines without lockstep](cluster-flow-control.md)
- [200 compute machines with a window for each holder](cluster-holder-windows.md)
- [The latency of 200 compute machines](cluster-latency.md)
- [Where the time of the other workloads goes](cold-write-cost.md)
- [How much of a cold leaf a write reads](cold-write-reads.md)
- [The slowest writes to cold leaves](cold-write-tails.md)
- [A write to a cold leaf changes one block](cold-writes.md)
- [Congestion control for full links](congestion.md)
- [What the fixes of 0.6.0 cost](cost-of-fixes-0.6.0.md)
- [What the fixes of 0.5.0 cost](cost-of-fixes.md)
- [Counting and retention](counting.md)
- [CPU per operation](cpu-per-operation.md)
- [Crashes in `chaos` and the audit](crash-faults.md)
- [Direct batches and group commit](direct-batches.md)
- [Directories: the block of any key](directories.md)
- [Replies that wait for a redo log](durable-replies.md)
- [Catching up during the re-replication](early-catch-up.md)
- [An `FAA` ring instead of delegation](faa-ring.md)
- [How long a lost memory server stops requests](failover.md)
- [Faults with 1,600 workers on 200 machines](faults-with-1600-workers.md)
- [Limiting what a fault costs](faults.md)
- [Flow control for each link](flow-control.md)
- [Format levels and rolling upgrades](format-levels.md)
- [Copying allocation groups](group-copies.md)
- [A backlog that drains](holder-backlog.md)
- [The processor time of a holder](holder-cost.md)
- [The data flow of a holder](holder-data-flow.md)
- [Hot leaves](hot-leaves.md)
- [Which worker holds a hot range](hot-range-ownership.md)
- [Idempotency keys](idempotency-keys.md)
- [The image: a log ring and shadow-paged checkpoints in one file](image-file.md)
- [Measuring `Client` and RESP on shared cores](interfaces.md)
- [200 compute servers, 3 billion entries and 1,000 machines](large-clusters.md)
- [The largest range falls behind, and stays there](largest-range.md)
- [A commit whose cost does not depend on lateness](late-commits.md)
- [A write that has returned never overwrites a later one](late-writes.md)
- [Layers in place of one type](layers.md)
- [An overload of the links that ends](link-overloads.md)
- [The cost of the load generator](load-generator.md)
- [Locking ahead of ascending writes](lock-lookahead.md)
- [Keeping workers in step](lockstep.md)
- [Backpressure of the log: a write rate that the workers follow](log-backpressure.md)
- [The speed of the redo log](log-speed.md)
- [Long scans in the client](long-scans.md)
- [A log that has lost its last confirmed blocks](lost-log-suffixes.md)
- [Mailboxes: one ring per pair](mailboxes.md)
- [Contradictions in the manual, and promises that a rewrite dropped](manual-contradictions.md)
- [Measurements of versions 0.4.0 and 0.4.1](measurements-0.4.md)
- [Consensus and eviction without a coordinator](membership.md)
- [The memory server's data path](memory-server.md)
- [Mirrors, and the catch-up of a returning server](mirrors.md)
- [Moving replicas](moves.md)
- [Mutants of the safety rules](mutants.md)
- [Leaves at computed addresses](newest-keys.md)
- [Nodes of self-validating blocks](node-format.md)
- [Overlapping the commits of a tail](overlapping-commits.md)
- [Holding the queueing delay in an overload](overload-control.md)
- [Overload: slices of reads and commits](overload.md)
- [A holder on a slow machine](overloaded-holders.md)
- [A pace for each link, and a holder that skips it](pace.md)
- [What limits the parcel mix on one machine](parcel-mix-limit.md)
- [New nodes avoid delayed servers](placement-by-delay.md)
- [A real power loss](power-loss.md)
- [Random seeds that check progress](progress-of-seeds.md)
- [Progress: waits without an end, and waits without a reason](progress.md)
- [Thousands of quiet tails](quiet-tails.md)
- [Overlapping range deletes](range-deletes.md)
- [The search for the highest rate](rate-search.md)
- [Lookups on arrays](read-arrays.md)
- [Fewer instructions and stalls in reads](read-instructions.md)
- [Batches that only read](read-only-batches.md)
- [The read path](read-path.md)
- [Recovering from the loss of several memory servers](recovery.md)
- [The check before release 0.6.0](release-check-0.6.0.md)
- [The commands of a recovery enforce its order](repair-rules.md)
- [A RESP thread polls for the next command](resp-busy-poll.md)
- [What the RESP interface costs, and what limits its p99](resp-cpu.md)
- [Fairness between RESP connections](resp-fairness.md)
- [The RESP server in overload](resp-overload.md)
- [Ordering and bounding RESP pipelines](resp-pipelines.md)
- [Where the slowest inserts through RESP spend their time](resp-tail.md)
- [Users, roles and the slow log of the RESP server](resp-users.md)
- [Graceful restarts and old images](restarts.md)
- [Restoring the weakened fault tests](restored-fault-tests.md)
- [Returning empty shards](returning-shards.md)
- [Design review](review.md)
- [Rounds, busy polling and the placement of processes](rounds.md)
- [`restore` damaged newer data, and `dump` destroyed backups](safe-backups.md)
- [The cursor of SCAN](scan-cursor.md)
- [One lease per epoch, and one recovery path](sessions.md)
- [One recoverer settles an ended lease](settlement.md)
- [Costs in the simulator](simulated-costs.md)
- [The simulator and the history checkers](simulator.md)
- [Slow, paused and busy holders](slow-holders.md)
- [Splits on slow links, and with writers apart](slow-link-splits.md)
- [A slow memory server](slow-servers.md)
- [A slow compute server](slow-workers.md)
- [Snapshots](snapshots.md)
- [The processor time of a split](split-cost.md)
- [A verdict after a stopped run](stopped-runs.md)
- [Checking a live tree](structure-check.md)
- [Reads of a tail whose commits are irregular](tail-reads.md)
- [The takeover of a fast tail, and the size of one split](tail-takeover.md)
- [The TCP driver](tcp-driver.md)
- [Where the time of the main job goes](time-breakdown.md)
- [TLS for both kinds of connections](tls.md)
- [Unresolved commits, and the export of a recovery](unresolved-commits.md)
- [Where the time of a whole machine goes](whole-machine-profile.md)
- [How far the other workloads are from the parcel mix](workload-gaps.md)
- [Surviving the loss of a zone](zones.md)

## Open bugs

- [Writes behind a backlog of their own connection run after their timeout](bug-backlog-of-connection-runs-late.md)
- [A batch that a lost range divides stays partly applied](bug-batch-divided-by-lost-range.md)
- [A write that has timed out in a connected client can still run](bug-client-timeout-below-server.md)
- [Inserts of a closed loop take more round trips](bug-closed-loop-insert-latency.md)
- [The 2 s bound on locks has conditions](bug-conditions-of-lock-bound.md)
- [Inserts wait for seconds while a member has 150 to 350 ms of delay](bug-inserts-with-slow-member.md)
- [Writes to a shared key time out before a lag is detected](bug-lagging-worker-on-shared-key.md)
- [An overloaded `serve` replies late on a busy host](bug-late-replies-on-busy-host.md)
- [A worker that was paused under load does not catch up](bug-late-worker-never-catches-up.md)
- [A healthy RESP test lost its lease once](bug-lease-lost-in-a-resp-test.md)
- [A write exceeded the 2 s bound after one cut](bug-lock-bound-after-one-cut.md)
- [A lookup just before a running range delete can take 62 round trips](bug-lookup-beside-range-delete.md)
- [`recover` could lead to old values without an accepted loss](bug-old-data-after-recovery.md)
- [A long DELRANGE of a connected client stops if much input is behind it](bug-range-delete-stops-behind-unread-input.md)
- [Slow workers can hold all copy locks of a re-replication](bug-slow-copiers-hold-all-slots.md)
- [A slow worker cannot change a hot key visibly](bug-slow-worker-on-hot-key.md)
- [A throttled memory server was not always named within 10 s](bug-throttled-server-not-named.md)

## Other bugs

- [Downlinks that were abandoned for lack of a backup stayed missing](bug-abandoned-downlinks.md)
- [The DELRANGE of a closed connection deleted writes after its deadline](bug-abandoned-range-delete-after-deadline.md)
- [Abandoned writes ran late, and destroyed acknowledged ones](bug-abandoned-writes.md)
- [Aborted scrapes queue queries of the pool](bug-aborted-scrapes-queue-queries.md)
- [`recover --accept-loss` could give up members of a serving pool](bug-accept-loss-on-live-pool.md)
- [`recover --accept-loss` accepted a second loss that was never listed](bug-acceptance-of-unlisted-loss.md)
- [`recover --accept-loss` drops entries of a split that was being rolled back](bug-accepted-loss-drops-overlapped-leaves.md)
- [`add` admitted a server again and again that the workers could not reach](bug-add-readmits-unreachable-server.md)
- [`add` succeeded, and the pool never grew](bug-add-without-growth.md)
- [A thread that a client adds joins another pool](bug-added-thread-other-pool.md)
- [A server that stopped between its admission and its first epoch saved no image](bug-admitted-server-saves-nothing.md)
- [`delete --after 7` deleted depot 7](bug-after-includes-leading-fields.md)
- [Alerts that could not fire](bug-alerts-that-cannot-fire.md)
- [`trim --older-than 6M` kept six minutes](bug-ambiguous-duration.md)
- [An anchor in a shard without a backup blocks keys of other shards](bug-anchor-without-a-backup.md)
- [A holder ran out of answer rings](bug-answer-rings-exhausted.md)
- [The audit reached no verdict on nested range deletes](bug-audit-nested-range-deletes.md)
- [A degraded pool lost keys in a second crash, although its evicted servers were running](bug-backups-ignore-former-replicas.md)
- [A compute server with one bad link blocked the eviction of another server](bug-bad-link-blocks-eviction.md)
- [A busy worker in a baseline write mode ignored requests for its lock](bug-baseline-mode-ignores-release.md)
- [A batch over large values took four times the memory bound](bug-batch-over-large-values.md)
- [A client added no thread for a load of `get_many`](bug-batches-add-no-thread.md)
- [The batches of one worker starved the single writes of another](bug-batches-starve-single-writes.md)
- [Batches took the reserve of a full pool, and deletes failed behind them](bug-batches-use-the-reserve.md)
- [A test of `bench` that failed on a busy machine](bug-bench-test-counts-shared-reads.md)
- [Block writes over a slow link starved a near writer](bug-block-writes-over-slow-link.md)
- [Writes that had waited in a connected client ran after a pause of `serve`](bug-blocked-input-runs-late.md)
- [`bulk_delete` did not end while inserts continued](bug-bulk-delete-follows-inserts.md)
- [A cancelled batch blocked its lowest key without end](bug-cancelled-batch-blocks-its-anchor.md)
- [A cancelled batch of reads still read all of its large values](bug-cancelled-batch-reads-values.md)
- [`serve` drops an intermediate certificate, and refuses valid files](bug-certificate-files-misread.md)
- [`check` failed while an evicted server was being reset](bug-check-fails-during-reset.md)
- [`check` reported replica mismatches in a healthy pool](bug-check-false-replica-mismatch.md)
- [Keys and values that defeat the checksum](bug-checksum-collisions.md)
- [A client that closed after a change of the members left claims](bug-claims-left-by-close.md)
- [`close` aborted started batches, loads and bulk deletes](bug-close-aborts-calls.md)
- [`close` aborted a started scan](bug-close-aborts-scan.md)
- [A graceful close sometimes left its lease on some members](bug-close-leaves-lease.md)
- [`Worker::close` abandoned a long range delete without a completion](bug-close-omits-completion.md)
- [With a short timeout, `close` ended like a crash](bug-close-with-short-timeout.md)
- [A multi-key DEL of a closed connection deletes a later acknowledged write](bug-closed-connection-multi-key-delete.md)
- [In a full pool, pipelined commands failed with a later SET of their key](bug-combined-delete-in-full-pool.md)
- [`COMMAND INFO` exceeds the memory bound](bug-command-info-exceeds-memory.md)
- [Concurrent loads computed for longer than a lease](bug-concurrent-loads-outlast-lease.md)
- [The copy to a new server got that server evicted, again and again](bug-copy-evicts-its-target.md)
- [A copy lock outlasted the drain](bug-copy-lock-outlasts-drain.md)
- [A cost test that depends on its seed](bug-cost-test-depends-on-seed.md)
- [Pipelines of counts had no memory bound, and starved writes](bug-counts-reserve-no-memory.md)
- [One crash after an exchange of addresses lost keys](bug-crash-after-exchanged-addresses.md)
- [A cut between two zones evicted the one with more compute servers](bug-cut-evicts-larger-zone.md)
- [A declined write keeps its route to a freed leaf](bug-declined-write-keeps-route.md)
- [Delegated overwrites of one key were declined until they timed out](bug-delegated-overwrites-livelock.md)
- [A delegated write of a closed connection outlived its deadline](bug-delegated-write-outlives-deadline.md)
- [A deleted key came back](bug-delete-of-absent-key.md)
- [In a full pool, deletes timed out behind refused inserts](bug-deletes-behind-refused-inserts.md)
- [A descent never passed chains of unposted inner nodes at two levels](bug-descent-through-two-chains.md)
- [A client that lacks one file descriptor evicts a healthy member](bug-descriptor-limit-evicts-member.md)
- [`add` and `drain` failed from a round trip of 40 ms on](bug-distant-membership-change.md)
- [The documented stops of a pool](bug-documented-stops.md)
- [A dropped listing of the leases blocked all later ones](bug-dropped-listing-blocks-directory.md)
- [A dropped `bulk_load` overwrote later writes](bug-dropped-load.md)
- [The loss of the backup hides a write that the primary has dropped](bug-dropped-write-and-lost-backup.md)
- [`dump` replaced the only copy of newer writes after an accepted rollback](bug-dump-after-accepted-rollback.md)
- [`dump` replaced the earlier backup after `SIGINT`](bug-dump-after-signal.md)
- [`dump` replaced a symbolic link that had no target](bug-dump-replaces-link.md)
- [The test of an interrupted dump failed in a background job](bug-dump-test-inherits-ignored-signal.md)
- [`dump` failed without `/proc`](bug-dump-without-proc.md)
- [An unset shell variable made `delete` empty the index](bug-empty-delete-bound.md)
- [Empty frames cost a memory server 45 MiB per connection](bug-empty-frames-memory.md)
- [A key returned after a range delete in a shard without a backup](bug-empty-range-delete-without-backup.md)
- [New encodings broke a pool of two releases](bug-encodings-without-a-level.md)
- [One ended lease blocks every admission in a large fleet](bug-ended-lease-blocks-admission.md)
- [`recover` ignored the intact image of an evicted server](bug-evicted-image-ignored.md)
- [`recover` ignored an evicted member that answered at another address](bug-evicted-member-at-other-address.md)
- [`drain` succeeded for a server that the pool still needed](bug-eviction-during-drain.md)
- [Members that exchange addresses split the pool, or lose their data](bug-exchanged-addresses.md)
- [The entries of a long evicted server won over a newer dump](bug-export-overrides-newer-dump.md)
- [A graceful restart stopped the pool with a false report of newer data](bug-false-newer-server.md)
- [A pool with room was reported as full](bug-false-pool-full.md)
- [A finished range delete timed out](bug-finished-range-delete-times-out.md)
- [A flood of the metrics port closed the connection of a scrape](bug-flood-closes-scrape.md)
- [`recover` ignored a former member of which no survivor had a start record](bug-former-member-without-record.md)
- [The settlement freed a large value that a former primary links](bug-former-primary-links-freed-value.md)
- [An accepted loss can drop keys of a leaf that was being merged](bug-frozen-leaf-yields-to-old-split.md)
- [Go-redis runs a pipeline twice on a shared connection](bug-full-duplex-pipeline-runs-twice.md)
- [Leases expired behind full links](bug-full-links-end-leases.md)
- [Waiters revoked holders whose links were full](bug-full-links-revoke-holders.md)
- [In a large full pool, each refusal read every allocation table](bug-full-pool-searches-all-tables.md)
- [Plain writes filled the log ring, which stopped lookups and evicted healthy servers](bug-full-ring-evicts-healthy-servers.md)
- [After one stall, no batch on a shared key committed again](bug-group-commit-livelock.md)
- [The client settings of the guide let writes run late or twice](bug-guide-settings-resend.md)
- [Commands of a half-closed client time out while it reads replies](bug-half-closed-reader-times-out.md)
- [Held replies of a few connections blocked a whole thread](bug-held-replies-block-thread.md)
- [A leaf with a backlog never commits its highest keys](bug-high-key-in-backlog.md)
- [A holder cancelled the writes of others by its own timeout](bug-holder-uses-its-own-timeout.md)
- [Six orders of commands that the first rules of a repair missed](bug-holes-in-repair-rules.md)
- [A distant reader never got a large value that was overwritten often](bug-hot-large-value-starves-reader.md)
- [An idempotency key accepted another request](bug-idempotency-hash-collision.md)
- [Idle connections blocked `/ready`](bug-idle-connections-block-readiness.md)
- [The polls of idle workers grew with the square of the fleet](bug-idle-doorbell-polls.md)
- [A holder keeps an idle leaf locked for four times the pause of a sender](bug-idle-locks-after-paused-sender.md)
- [An idle `serve` stays above its memory bound](bug-idle-serve-keeps-freed-memory.md)
- [An image could exceed the free space that a start had required](bug-image-exceeds-capacity.md)
- [Incomplete requests block every client of a thread](bug-incomplete-requests-block-thread.md)
- [`DBSIZE` and estimates were far off for mixed sizes](bug-inexact-counts.md)
- [Tests on real time failed intermittently](bug-intermittent-real-time-tests.md)
- [An interrupted `recover --accept-loss` left lost keys in no list](bug-interrupted-acceptance.md)
- [Batches and scans of large values timed out in their own queue](bug-large-calls-on-slow-links.md)
- [A busy key with a large value starved batches, and their readers](bug-large-envelope-on-a-busy-key.md)
- [Above 1,365 workers, a round of moves stopped all writes](bug-large-fleet-stops-writes.md)
- [A large MGET waited far beyond its timeout](bug-large-mget-exceeds-timeout.md)
- [Concurrent swaps of one large value locked its leaf for 8 s](bug-large-value-swaps-lock-leaf.md)
- [A larger `--capacity` did not grow the pool](bug-larger-capacity-unused.md)
- [The member that started last was evicted after a restart of the pool](bug-last-member-evicted-after-restart.md)
- [Late inserts were missing from the density of a run](bug-late-inserts-not-counted.md)
- [One request corrupted a pool that had been restored from old images](bug-later-epoch-corrupts-restored-pool.md)
- [The listings of leases filled the links of a large fleet](bug-lease-listings-fill-links.md)
- [An unsettled leaf that a later eviction makes uncertain loses its entries](bug-leaves-of-two-evictions-exclude-each-other.md)
- [Splits size their leaves by the first values](bug-leaves-sized-by-first-values.md)
- [Commands without an operation and TLS handshakes stalled the worker](bug-local-commands-stall-worker.md)
- [A range delete deadlocked on its lock lists](bug-lock-list-deadlock.md)
- [The control of the lockstep test passed by chance](bug-lockstep-control.md)
- [A long list of lost ranges kept processes from joining](bug-long-loss-record-blocks-joins.md)
- [Commands of a long pipeline got only a part of their timeout](bug-long-pipeline-times-out.md)
- [After a crash, keys with a long common prefix are unavailable for many seconds](bug-long-prefix-after-crash.md)
- [Fault tests that were deleted, loosened or missing](bug-loosened-fault-tests.md)
- [After a loss during a restore, each repetition failed](bug-loss-during-restore.md)
- [The list of lost ranges could be skipped or destroyed](bug-loss-list-without-room.md)
- [Phpredis reported a lost key as absent](bug-lost-key-reads-as-absent-in-phpredis.md)
- [`recover` listed a bound that `scan` and `delete` refuse](bug-lost-range-bound-too-long.md)
- [A member at an unrecorded address was never readmitted](bug-member-at-unrecorded-address.md)
- [A batch of moves on a slow link can outlast the timeout of a write](bug-move-batch-outlasts-requests.md)
- [A batch of moves to a server on a slow link stopped all writes](bug-moves-to-slow-server.md)
- [A writer with 100 to 150 ms of delay on one link causes timeouts of a near one](bug-near-writer-beside-slow-link.md)
- [A pool reset the only server that had its latest data](bug-newer-server-reset.md)
- [The commands behind a failed MGET got no reply](bug-no-reply-behind-failed-mget.md)
- [An observer fails when the epoch changes](bug-observer-meets-new-epoch.md)
- [One server or observer keeps other processes out](bug-odd-server-blocks-join.md)
- [`recover` and `check` said `ok` for a pool that did not serve every key](bug-ok-without-service.md)
- [Snapshots timed out on an old memory server in a pool of level 5](bug-old-memory-server-at-level-5.md)
- [A second, older dump brought deleted keys back](bug-older-dump-restores-deleted-keys.md)
- [Six deviations in messages, exit statuses and escaping](bug-output-deviations.md)
- [Overlapping batches deadlocked and timed out](bug-overlapping-batches-deadlock.md)
- [An overload with many depots misdirected more reads](bug-overload-misdirects-reads.md)
- [Shorter overwrites used up the reserve of a full pool](bug-overwrites-use-reserve.md)
- [A paused `restore --overwrite` resumed over later writes](bug-overwriting-restore-resumes.md)
- [A server ignored the memory limit of its own cgroup](bug-own-cgroup-limit-ignored.md)
- [The layout of many leaves in one poll could outlast a lease](bug-packing-outlasts-lease.md)
- [Four faults of the parcel examples](bug-parcel-examples.md)
- [Partial failures of one link kept the whole pool unusable](bug-partial-network-failures.md)
- [A graceful close gave the large writes of others an unknown outcome](bug-partly-consumed-request.md)
- [Some series of pauses kept locks for over 2 s](bug-pauses-below-lease-time.md)
- [A pending eviction turned one crash into a loss](bug-pending-eviction.md)
- [`recover` reported success just before the pool stopped](bug-pending-recovery-ignored.md)
- [Go-redis could run a pipeline twice](bug-pipeline-resent-after-tryagain.md)
- [A pipeline of large batches was half refused](bug-pipelined-batches-refused.md)
- [A prompt half-close cancels commands if the server is delayed by 30 ms](bug-prompt-half-close-cancelled.md)
- [A `put_many` of large values lost its lease on a slow link](bug-put-many-loses-lease.md)
- [Range deletes timed out behind long ones of other ranges](bug-queued-range-deletes-time-out.md)
- [A range delete that waited only for a cancelled one did not start](bug-range-delete-behind-cancelled-one.md)
- [A range delete that met a batch deadlocked the drain of a planned change](bug-range-delete-deadlocks-drain.md)
- [Range deletes timed out while they merged](bug-range-deletes-time-out-in-merges.md)
- [A `Worker` that was polled every 600 ms lost its lease](bug-rarely-polled-worker-loses-lease.md)
- [Transactions that only read fill the pool](bug-read-only-batches-fill-pool.md)
- [Batches of reads took all snapshots that are reserved for dumps](bug-read-only-batches-take-reserved-snapshots.md)
- [A transaction of reads makes `recover` serve old values](bug-read-token-overwrites-saved-marker.md)
- [A read behind a long chain of leaves depended on their holder](bug-read-waits-for-holder.md)
- [A restarted server waited for the end of a rebalancing](bug-readmission-during-rebalancing.md)
- [Commit marks stalled reads and writes after a failover](bug-reads-wait-for-stale-marks.md)
- [A stopped memory server that could not save answered `/ready` with 200](bug-ready-after-failed-save.md)
- [`/ready` permitted a restart while a zone was lost](bug-ready-during-outage.md)
- [`recover` ended at the first pause](bug-recover-ends-at-a-pause.md)
- [`recover --force` failed without a free extent](bug-recover-without-room.md)
- [`recover` discards leaves that may be correct](bug-recovery-discards-unproven-leaves.md)
- [`recover` left shards without a backup although all backups fit](bug-recovery-leaves-shards-without-backup.md)
- [`recover` erased the inner nodes of a full pool and could not rebuild them](bug-recovery-of-full-pool.md)
- [`recover` lost its lease in the resize of a hash map](bug-recovery-outlasts-lease.md)
- [Keys of acknowledged batches got their previous values after a loss](bug-recovery-undoes-batches.md)
- [A refused `WATCH` or `EXEC` breaks a pooled connection](bug-refusal-breaks-pooled-connection.md)
- [A refusal from an earlier epoch](bug-refusal-from-earlier-epoch.md)
- [A refused `recover` listed keys that a forced one kept](bug-refusal-ignores-copied-groups.md)
- [`recover` called a healthy pool corrupt](bug-refusal-reports-corruption.md)
- [A refused `recover` listed fewer lost keys than the accepted one](bug-refusal-understates-loss.md)
- [A refused `HELLO` authenticated its connection](bug-refused-hello-authenticates.md)
- [In a full pool, refused inserts ended the lease of a healthy server](bug-refused-inserts-end-lease.md)
- [Go-redis and Predis returned the value of another key after a refused `MULTI`](bug-refused-multi-shifts-replies.md)
- [A server confirmed writes into an image that had been removed](bug-removed-image-confirms-writes.md)
- [`restore --ranges` after the acceptance brought deleted keys back](bug-repair-after-acceptance.md)
- [A repeated batch removed the intents of its earlier attempt one at a time](bug-repeated-batch-settles-serially.md)
- [`add --replace` succeeded without the new server](bug-replace-without-new-server.md)
- [`add --replace` with an existing member gave up the reserve](bug-replacement-gives-up-reserve.md)
- [The recommended ingestion could not be replayed after a loss](bug-replay-after-loss.md)
- [Replicas that differed after the upgrade of an interrupted move](bug-replicas-differ-after-upgrade.md)
- [After a pause, an expired write destroyed later acknowledged writes](bug-reply-used-with-earlier-time.md)
- [Stock clients run a write twice after a lost connection](bug-resent-writes.md)
- [The reserve of a small pool did not hold the largest value](bug-reserve-smaller-than-largest-value.md)
- [`RESET` behind large replies closes the connection](bug-reset-behind-large-replies.md)
- [`RESET` restarts the time to authenticate](bug-reset-extends-login.md)
- [One thread of `serve` took four times its memory bound](bug-resp-memory-bound.md)
- [A restart with another zone name put both copies into one rack](bug-restart-changes-zone.md)
- [A rolling restart ended the attempts of one batch several times](bug-restart-repeats-batches.md)
- [A dump with long key prefixes and one cluster of large values did not fit](bug-restore-misses-heavy-block.md)
- [A dump that does not fit into a pool of the same size](bug-restore-needs-more-space.md)
- [The dump of a full pool with mixed value sizes did not fit](bug-restore-of-mixed-sizes.md)
- [`restore` loaded a file that it had not verified](bug-restore-of-unverified-file.md)
- [A new pool served clients while `restore` verified its file](bug-restore-serves-empty-pool.md)
- [`restore` with many threads timed out on a slow disk](bug-restore-times-out-on-slow-disk.md)
- [A pool without a reserve gave up the copies on a returning server](bug-returning-server-reset.md)
- [The return of a server stopped a pool that had every write](bug-returning-server-stops-pool.md)
- [The rollback of a crashed worker delayed unrelated writes during a re-replication](bug-rollback-copies-delay-writes.md)
- [A rolling restart fails writes](bug-rolling-restart-without-readiness.md)
- [A scan behind rolling deletes never ends](bug-scan-behind-rolling-deletes.md)
- [Cursors of `SCAN` exceeded 2^53](bug-scan-cursor-above-double.md)
- [With a small `with_max_pending`, a lone scan failed as overloaded](bug-scan-exceeds-pending-limit.md)
- [`SCAN` never ended beside a queue, and started again under `MSET`](bug-scan-follows-queue.md)
- [The pages of a scan stayed small after large values](bug-scan-pages-stay-small.md)
- [`SCAN MATCH` stops its thread for seconds](bug-scan-pattern-stalls-thread.md)
- [A scan behind rolling deletes outlasted its deadline](bug-scan-restart-exceeds-bound.md)
- [The scheduled dump failed for good after a repair](bug-scheduled-dump-after-repair.md)
- [Ended leases take every scratch slot](bug-scratch-slots-exhausted.md)
- [Two decisions did not wait for the search of all addresses](bug-search-omits-addresses.md)
- [A second loss just after an eviction lists leaves of shards without a backup](bug-second-loss-just-after-eviction.md)
- [Servers that a recovery had given up went on as a second pool beside an empty server](bug-second-pool-beside-empty-server.md)
- [A second round of moves began before the writes of the first had finished](bug-second-round-of-moves-meets-backlog.md)
- [One stop counted as two signals, so a failed save discarded the pool](bug-second-signal-discards-memory.md)
- [A second graceful stop made the pool give up an intact copy](bug-second-stop-during-admission.md)
- [A seed lost a server of a pool of two](bug-seed-with-late-eviction.md)
- [`SIGKILL` to all memory servers left no image](bug-servers-end-without-image.md)
- [Pauses of a whole machine ended healthy sessions](bug-session-loop-after-pauses.md)
- [A short read at a start made an intact image count as damaged](bug-short-read-damages-image.md)
- [A graceful stop lost the replies to applied writes](bug-shutdown-loses-replies.md)
- [A command in a container ignored `SIGINT` and `SIGTERM`](bug-signals-in-a-container.md)
- [A server with slow syncs was readmitted to a healthy pool](bug-slow-disk-readmitted.md)
- [Some slow workers kept their hot leaves](bug-slow-holders.md)
- [A slow majority below 250 ms kept its hot leaves](bug-slow-majority-below-threshold.md)
- [A target that became slow during a move ended the sessions of its copiers](bug-slow-mirror-ends-sessions.md)
- [A process on a slow link stopped all writes during a move](bug-slow-mover-stops-writes.md)
- [A slow worker learned that it was late only by stalling a fast one](bug-slow-sender-not-late.md)
- [A slow memory server was evicted and readmitted every few seconds](bug-slow-server-readmitted-repeatedly.md)
- [A server with slow syncs kept new processes out of a serving pool](bug-slow-syncs-keep-processes-out.md)
- [The snapshots of read transactions stall all writes after a fault](bug-snapshot-suspends-writes-for-long.md)
- [The tables of snapshots were outside their limit on memory](bug-snapshot-tables-exceed-limit.md)
- [A socket that was accepted at shutdown could miss its close](bug-socket-accepted-at-shutdown.md)
- [A sparse copy of an image was not allocated](bug-sparse-image-not-allocated.md)
- [The benchmark judged least in an overload](bug-stale-answers-in-overload.md)
- [A stale forecast sends lookups to the lock](bug-stale-forecast.md)
- [During a re-replication, lock words named an ended lease for more than 2 s](bug-stale-locks-await-copies.md)
- [Old answers were taken for new ones](bug-stale-mailbox-answers.md)
- [The delayed cleanup of an aborted batch undid an acknowledged write](bug-stale-removal-of-an-intent.md)
- [A write follows a stale route to a hot leaf 48 times](bug-stale-route-to-hot-leaf.md)
- [A write waited for the shard of a leaf that no longer had its key](bug-stale-route-to-unwritable-leaf.md)
- [After `recover`, a running compute server wrote to an unlinked leaf](bug-stale-tail-after-recovery.md)
- [A stall of all memory servers ended every session](bug-stall-ends-sessions.md)
- [A stall of the memory servers ended the snapshots of a live creator](bug-stall-ends-snapshots.md)
- [A server with a stalled disk stayed a member, and no client could join](bug-stalled-disk-not-evicted.md)
- [A start deleted an image that it had not loaded](bug-start-deletes-damaged-image.md)
- [A start deleted its image and exited if one `fsync` failed](bug-start-deletes-image.md)
- [A new server could be taken for an old image](bug-start-record-collision.md)
- [An overloaded machine ended the leases of its holders](bug-starved-holders-lose-leases.md)
- [`status` called a serving pool stopped, and its shards lost](bug-status-calls-slow-servers-lost.md)
- [A running `status` took 35 s to report that no server answers](bug-status-retries-silence.md)
- [The steps of a finished batch counted toward the limit of pending operations](bug-steps-count-as-pending.md)
- [A rolling restart reported a failed session](bug-stop-after-planned-change.md)
- [A graceful stop applies half of a transaction](bug-stop-divides-transaction.md)
- [A sweep could end a scan over many empty leaves](bug-sweep-ends-long-scan.md)
- [The sweep freed the claims of a released lease that a former member links](bug-sweep-frees-claims-of-released-lease.md)
- [A test reached the server of another test](bug-test-cluster-port-reuse.md)
- [A test of long computations lost its lease beside the other library tests](bug-test-process-blocks-poll.md)
- [A `blocking::Client` in a `thread_local!` aborted the application](bug-thread-local-client-aborts.md)
- [A thread that could not start cost a memory server its image](bug-thread-start-discards-image.md)
- [A holder with a throttled link kept its lease and its leaf](bug-throttled-holder-keeps-lease.md)
- [After an expired command, the next pipeline of the connection fails at once](bug-timeout-after-expired-command.md)
- [A TLS `close_notify` behind a pipeline cancels nothing](bug-tls-close-notify-behind-pipeline.md)
- [A TLS `close_notify` turns the cancellation of commands off](bug-tls-close-notify-keeps-commands.md)
- [TLS 1.2 drops a long connection, and the refusal at the limit is not encrypted](bug-tls-record-limit-and-refusal.md)
- [`recover`, `check` and `restore` lost their lease on a slow link](bug-tools-on-slow-links.md)
- [The reply to a transaction of reads blocked every command of its thread](bug-transaction-reply-exhausts-budget.md)
- [On a very slow link, writes of large values ended one session after another](bug-transfer-ends-every-session.md)
- [`trim` took any 8 bytes for a timestamp](bug-trim-with-wrong-layout.md)
- [Trusting a single survivor discarded the list of lost ranges](bug-trust-accepts-lost-ranges.md)
- [Two workers settled the same lease](bug-two-workers-settle-one-lease.md)
- [Peers without the token got a memory server evicted](bug-unauthenticated-connections-evict-memory-server.md)
- [Large delegated writes piled up in their stream](bug-unbounded-request-backlog.md)
- [A copier ignored the result of its last swap](bug-unchecked-copy-word.md)
- [Stalls that were not reproduced](bug-unexplained-stalls.md)
- [`recover` discarded the leaves of earlier splits after an unfinished readmission](bug-unfinished-readmission-discards-claimed-leaves.md)
- [The unlinked leaf of an old split discarded a later uncertain leaf](bug-unlinked-leaf-discards-uncertain-leaf.md)
- [Requests to the unposted leaves of a failed holder took seconds](bug-unposted-chains.md)
- [`put --value-file -` stored an empty value from an unreadable input](bug-unreadable-input-stores-empty-value.md)
- [An unreadable inner node in a shard without a backup blocked all reads below it](bug-unreadable-parent-without-backup.md)
- [Ended leases kept workers out while a shard had no backup](bug-unsettled-leases-keep-workers-out.md)
- [`recover` discarded uncertain leaves although no group was lost](bug-unused-group-taken-for-lost.md)
- [A member that failed before its first session made `recover` give up intact copies](bug-unused-member-records.md)
- [Old images were served while the only current member was still stopped](bug-unverified-images.md)
- [`up` advised `recover`, and stopped the servers that it needs](bug-up-exits-before-recovery.md)
- [Copies of old images on all members rolled the pool back](bug-used-image-loaded-again.md)
- [Waiting operations of a few connections blocked a whole thread](bug-waiting-operations-block-reads.md)
- [Requests with many keys exhausted the memory budget while they waited](bug-waiting-requests-exhaust-budget.md)
- [Waits for free nodes added up to a short timeout](bug-waits-for-nodes-add-up.md)
- [A write above a steady ascending run is postponed until it times out](bug-write-above-steady-run.md)
- [After a suspend, `serve` applies an abandoned write](bug-write-after-suspend.md)
- [Wrong answers that the benchmark reported](bug-wrong-answers-of-benchmarks.md)
