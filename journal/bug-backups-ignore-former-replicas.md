# Open: a degraded pool gives backups to shards that an evicted server still has

**Found by** a model-run test of `recover`.

**How it shows.** Two of five members stop gracefully, which leaves 15 shards without a backup. A third crashes and is admitted again, and then a fourth crashes.
In 9 of 9 runs `recover` listed and lost 250 to 1,748 of about 5,500 keys. With a graceful restart of the third, it lost none.

**Cause,** from the code. If not all backups fit, `assign_backups` takes the shards in the order of their indexes. Some of those have a copy in an image, while others have only their primary.

No fix was tried. It is a case of [a second loss](bug-second-loss-just-after-eviction.md) before redundancy is back, and has no test of its own.

The same test found two other losses in 889a350: after the admission of a member that lists no earlier lease, and in a claimed leaf that splits again. They showed in 10 of 24 and 2 of 20 runs.
After the fix for [overlapped leaves](bug-accepted-loss-drops-overlapped-leaves.md), neither showed in 24 runs.
