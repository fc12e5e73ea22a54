# Bug: a pool with room was reported as full

**Found by** model-run tests of full pools and of `restore`. One client that overwrote one value of 64 KiB got `OOM` for two thirds of its writes, with 447 free nodes. A
`restore` with several threads stopped at 87 to 90% of a small pool.

## Cause

An allocation failed as soon as one search found no free node, and all others for the next 100 ms. But nodes that a commit has freed stay claimed for up to 250 ms, and every
worker keeps spare nodes and the extents of its forecasts.

## Fix

- After a failed search, a worker frees its extents, writes its settlements, and searches again once they are in the tables. For a second it claims nothing ahead.
- A worker with claims looks for a free node every 250 ms. If it finds none, it does the same and returns its spare nodes.
- The first word of a table also counts its claimed nodes. A search that sees claims of other leases is repeated for 250 ms and 24 round trips, once after each success. Our first version forgot `status`, which read the whole word and so
  counted every table with a claim as full.

## Cost

A worker with claims reads 16 words every 250 ms. The first refusal after a success can take up to 350 ms longer, under the lock of its leaf, if other workers have claims. The claims of a worker that is paused
or has crashed do not return within that time.

## Tests

`scarce_nodes.rs`: overwrites in a nearly full pool, and inserts while another worker has the last nodes.
