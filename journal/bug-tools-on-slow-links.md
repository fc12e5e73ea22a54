# Open: `recover` loses its lease on a slow link, as `check` did

**Found by.** A model-run test of backups saw one failure of `check`. Its reproduction found that of `recover`.

**How it showed.** With 20 Mbit/s shared by four memory servers, both ended with "the pool is changing its configuration" or "no reply".

**Cause.** Both post megabytes of reads at once. The heartbeats queue behind them until the lease expires or a member seems silent.

**Fix.** `check` starts with four units of work, and runs more only while they take less than 100 ms. It then passed 2 of 2 runs.

**What remains.** `recover` still fails, and must be repeated from a host with a faster link. A window per link, which started at one frame
and grew with each prompt large reply, did not help and was removed. Probably one frame of up to 512 KiB per link is already too long,
so the reads of the survey and of the copies would have to shrink too. That was not tried.

**Tests.** `a_check_finishes_on_slow_links`. `a_recovery_finishes_on_slow_links` is expected to fail.
