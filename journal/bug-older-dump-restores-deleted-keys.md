# A second, older dump brought deleted keys back

**Found by.** An independent, model-run test of the manual.

**How it showed.** The runbook said "your dumps, newest first". The older one restored 424 to 1,102 of 4,000 keys that the newer one lacked, and counted the entries that it had not stored.

**Cause.** A dump did not tell its age, and `restore --ranges` stored every absent key.

**Fix.** A dump has its time, and the pool refuses one that is older than the newest that it has used. In the other order the newer one replaces the older. A restore that keeps existing values counts its ranges before and after.

**Test.** `the_newest_dump_fills_the_lost_ranges_in_any_order`
