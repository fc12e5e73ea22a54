# Open: a sweep can end a scan over many empty leaves

**Found by** a test that failed on 4 of 8 seeds, `a_scan_over_many_empty_leaves_does_not_time_out`.

**How it shows.** A worker deletes many keys and crashes before it has merged their leaves. A page that needs more than its timeout to pass them then fails as not applied, in a healthy pool.

**Cause.** An empty page restarts its timeout [until a leaf that it has passed is merged](bug-scan-behind-rolling-deletes.md), which it takes for deletes that stay ahead of it. The sweep merges such leaves too.

**Attempt.** After a merged sample, the page checked a later one five eighths of a timeout later, and went on if that was still in the tree, up to three times. The test then passed on 24 of 24 seeds. But the merges
behind rolling deletes are often later than that, so 7 of 12 such scans took 1 to 2.75 s with a timeout of 0.5 s, instead of at most 0.9 s. We undid it: this timeout ends once the sweep has merged the leaves, and that one would not.

**Tests.** That test now has no sweep. `a_scan_over_many_empty_leaves_does_not_time_out_beside_a_sweep` is expected to fail.
