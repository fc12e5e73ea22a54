# `recover --force` failed without a free extent

**Found by** a model-run test of recovery on real processes.

**Symptom.** With the reserve in use, or three of five servers lost, the pool stayed stopped until servers ran at the old addresses.

**Cause.** Each lost shard needs an extent. A recovery took new servers only at the addresses of missing members, and `add` cannot join a stopped pool.

**Fix.** While the lost shards have no room, `recover` takes empty servers at the evicted addresses and at those of `--memory`. Taking the extents of backups was not
built: it discards a copy of data that has survived, and fails anyway when the survivors are smaller than one copy of the pool.

A recovery also rebuilt the tree whenever a lost primary had had a transfer, even a complete one. Its proposer now says whether every shard has a complete replica.

**Cost.** A proposal slot has 768 bytes instead of 512, which holds about 15 new servers with addresses of 30 bytes.

**Tests.** `scenarios/salvage/successors.rs`.
