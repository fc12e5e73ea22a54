# `status` called a serving pool stopped, and its shards lost

**Found by** a run on 200 machines with saturated links, and by an independent, model-run test of the runbooks.

**How it showed.** `status --watch` listed 7 of 11 serving members as unreachable, said that 945 of 3,064 shards had no copy, and advised a restart of those servers. It also said `LOST` while two servers were only stopped.

**Cause.** The command waits 1 s for a member, and took its own view for the state of the pool.

**Fix.** A worker ends its session within 6 s of losing any member. So `status` measures again while the pool seems stopped and has sessions. If those outlast the 6 s, the missing members run, and it reports `UNKNOWN`.
Without sessions it reports `STOPPED`, and `LOST` only if every member answers. A longer timeout would only have moved the load at which the report is wrong.

**Limits.** In such an overload the command takes about 8 s. The members are still listed as `unreachable`, since it cannot tell a slow one from a cut link. The metrics of `serve` do not wait, and their alert needs 30 s.
The fix has not run on many machines.

**Tests.** `status_reports_a_stop_only_if_the_workers_miss_the_servers_too` and `status_reports_shards_as_lost_only_if_every_member_answers`
