# Format levels and rolling upgrades

**Problem.** Every new format needed a dump and a restore into a second pool. Three things stood in the way of two releases in one pool. A program refused every
version but its own. Nobody knew which releases were connected. And each worker computes the next configuration from a small change, so two releases with different placement
code would store different configurations for one epoch.

## One configuration per epoch

| Option | Verdict |
| --- | --- |
| Keep `apply` identical within a level | Every fix of the placement would need the old code beside the new, and a slip would go unnoticed. |
| Propose the whole configuration | It takes up to 320 KiB, and there are 256 proposal slots of 768 bytes. |
| Propose the change with the checksum of its result | Chosen. It adds at most 11 bytes and no round trip. The proposer computes the result once more. |

A worker with another result takes the stored configuration with that checksum, and otherwise waits for a worker of the proposer's release. That is a stall only if the
proposer dies between its ballot and its first store, and no other worker has its release. The error says what to start.

A proposal of 0.5.0 has no checksum. Its adopter reads every open member, since 0.5.0 may have stored a result on some of them, and proposes the checksum of that result or of its own.
Adopting a stored record without a ballot, as for all other records, would be wrong here: a worker that misses the only member with the record would choose another result.

## The records of 0.5.0

| Option | Verdict |
| --- | --- |
| Append the new fields, and read missing ones as zeros | No field could ever be removed, and none added to a member. |
| Encode at level 3 as 0.5.0 does | It needs a conversion in both directions, for programs that the new wire version excludes anyway. |
| Decode with a frozen copy of the type, and write only the new encoding | Chosen. |

The first draft would have encoded a decoded configuration again. A joining worker repairs every record whose header differs from its own, so all members would have had their only
configuration overwritten at once, and a crash between body and header would have left none. A decoded configuration therefore keeps its stored bytes.

## Who supports which level

| Option | Verdict |
| --- | --- |
| A word per lease in the metadata region | One more write per member and join, and a lease without its word for a moment. |
| Some bits of the lease id | They are taken from the randomness or from the tag of the process. |
| A field of `Open`, which the lease table reports beside the level of the server | Chosen. One call per member answers both questions. |

The check is a courtesy: a paused program has no lease, and nor has one that is reconnecting. Directly after a restart of all memory servers, an independent, model-run test upgraded 2 of 8 pools beside an old `serve`, which then refused the pool. An ended lease does not tell its level, or whether its program still runs, so the manual states that limit. Safety comes from the new epoch and from the refusal of a configuration above a program's level.

The server speaks first in the handshake, so it sends its lowest wire version and the number of higher ones. This release has one version, and accepts a peer that has it in its range.

**Tests.** `membership/upgrades.rs` runs the upgrade from level 4 to an assumed level 5 under load, and interrupts a proposer with another `apply` after each verb.
`tests/migration/test_in_place.py` opens data directories that 0.5.0 has written, also those of a pool that was stopped at each step of an `add` or a `drain`.
An eighth of the random seeds start at level 3, restart every program, and raise the level during other faults.

The commands for operators stay in `farleaf-membership`. Each is a short loop over its private changes and leases, so a crate of their own would make those public and remove no code.
