# A sweep could end a scan over many empty leaves

**Found by** a test that failed on 4 of 8 seeds, `a_scan_over_many_empty_leaves_does_not_time_out`.

**How it showed.** A worker deletes many keys and crashes before it has merged their leaves. A page that needed more than its timeout to pass them then failed as not applied, in a healthy pool.

**Cause.** An empty page restarted its timeout until a leaf that it had passed was merged, which it took for [deletes that stay ahead of it](bug-scan-behind-rolling-deletes.md). The sweep merges such leaves too.

**Fix.** The page looks for the deletes themselves (`read/empty_run.rs`). A task bisects the rest of its range at random leaves, and finds a key at which the empty leaves end. The timeout restarts until the page has passed
that key, which it can only do if the key was deleted meanwhile. It then has half a timeout to find an entry. The search repeats up to the nearest key so far, since it can find the end of a later run first.

**Failed attempts.** After a merged sample, the page checked a later one five eighths of a timeout later, up to three times. The merges behind rolling deletes are often later than that, so 7 of 12 such scans took 1 to 2.75 s
with a timeout of 0.5 s, instead of at most 0.9 s. With the search and a whole timeout after the key, one of 12 took just over 0.9 s.

**Cost.** A page that has been empty for an eighth of its timeout reads one more node per round trip. Behind rolling deletes, it fails only after it has passed the leaves that were empty at its start.

**Tests.** `a_scan_over_many_empty_leaves_does_not_time_out_beside_a_sweep`, and `empty_leaves.rs` for the end of the restarts.
