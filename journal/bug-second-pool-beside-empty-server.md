# Servers that a recovery had given up went on as a second pool beside an empty server

**Symptom.** `recover --force` gave up two of three members, and the pool moved to other machines. Later the two restarted with their old data, and an empty
server had the address of the survivor. They evicted it, served old values and took writes. One of two members did the same without a restart.

**Cause.** An empty server at the address of a member counted as proof that this member knew nothing newer. It proves only that the knowledge is no longer there.
Two rules trusted it: the [verification of restarted members](bug-unverified-images.md), and the [eviction by one of two members](bug-exchanged-addresses.md).

**Options.**

| Option | Result |
| --- | --- |
| Tell the case from a restart of all members in which one has lost its data | Impossible. The given-up servers were unreachable during the recovery, so their bytes and every reply are the same in both. |
| Give the recovered pool a new identity | No gain. A new process with the old addresses meets only the old identity. |
| Refuse a recovery from a single survivor | It closes the case, and discards the last copy of the data after two of three disks are lost. |
| Stop in both cases, and ask the operator | Chosen. |

The last option was rejected earlier, because a server that was killed always came back empty. A restart of all servers with one `SIGKILL` would have needed an operator. Once
servers keep their data through a crash, it takes a lost disk and a restart of all the others, and a wrong answer is the higher cost.

**Fix.** Members that have all restarted evict nobody until all members have answered together. `recover` names that risk if the missing member is empty, and
goes on with `--force`. It does not need `--accept-loss`, which would also make the lost ranges of a larger failure read as absent.

The first version also refused if the missing member answered with an old image. That stopped the pool after a power cut in which one disk had lost its last blocks. It gained nothing: an image
that the others prove to be old predates any recovery that gave them up, so all data directories were rolled back together.

One of two members never evicts the other. That deletes `lone_member.rs`, a word that every join wrote to every member, a rule that depended on whether an address is a host name,
and a known window between its probe and its ballot. A plain `recover` replaces a member of two that has restarted empty.
Deleting every step of a lone member went too far: a single crash beside a pending eviction then stopped a pool of three. So one of two may still reinstate the third.

## Why these cases need an operator

A later attempt looked for a proof that the survivors could give by themselves. A worker decides from the replies of the servers that it reaches, and from its own memory. Each case has a twin with the same replies, in which a resumption gives a wrong answer.

| Case | Its twin |
| --- | --- |
| All servers restart, and one stays away | The others run from old copies of their images, or `recover` has given them up. The absent one has the newer writes. |
| All servers restart, and one is empty | `recover` has given the others up while they were down. The pool has moved on from the survivor, whose address an empty server now has. |
| One of two members restarts empty | The same, with the other member paused or cut off during the recovery. |

A recovery writes nothing to the servers that it gives up, so no record on them can differ. We considered three further witnesses.

| Witness | Result |
| --- | --- |
| A worker that has run throughout | It can have been paused or cut off during the recovery, and then remembers the same in both histories. |
| A worker that has seen the member less than 6 s ago, which a forced recovery waits out | The answer would depend on clocks, and few disks are replaced within 6 s. |
| A server that was evicted earlier | The recovery need not reach it either. |

So a pool can resume by itself in these cases only if `recover` never goes on from a single survivor. That would discard the last copy of the data, and the old images would remain.
The tests of 0.5.0 are back as expected failures: `a_member_that_is_empty_after_a_restart_of_all_needs_no_operator`, `a_member_that_stays_away_after_a_restart_of_all_needs_no_operator` and
`two_successive_losses_of_three_servers_need_no_operator`.

**What remains** is in [the entry on forced recoveries](bug-old-data-after-recovery.md).

**Tests.** `scenarios/salvage/old_data.rs`: `abandoned_servers_serve_nothing_while_an_empty_server_has_the_address_of_the_survivor`, which was an expected failure,
`an_abandoned_member_of_two_serves_nothing_although_it_has_not_restarted`, with the seeded bug `evict-without-majority`, and
`a_member_that_is_empty_after_a_restart_of_all_is_replaced_by_a_forced_recovery`.
