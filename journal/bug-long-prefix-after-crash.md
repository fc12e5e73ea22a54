# Bug: after a crash, keys with a long common prefix are unavailable for many seconds

**Found by** an independent, model-run test of the tree.

**How it showed.** With 20 ms of latency, a compute server inserted about 25,000 ascending keys per second under a prefix of 44 bytes, and got `SIGKILL`. It left 140 to 280 leaves without a downlink.
On an idle second server, `GET`s of acknowledged keys and `SET`s beside them timed out until 5.0 to 9.6 s after the kill. With a prefix of 2 bytes, none failed from 2 s on. A prefix of 24 bytes shows it, and one of 16 bytes does not.

It can last longer. Of 16 later runs on a busy host, 11 recovered within 10 s. Two took 21.5 and 35 s, and three still timed out when their test ended after 20 s. Those long cases were not traced.

**Cause.** A header has only the first 24 bytes of the low fence, and `decode_link` in `routes/links.rs` returns those. With a longer common prefix, no key is before that truncated fence.
That disables the shortcuts for [chains of unposted leaves](bug-unposted-chains.md), for readers, writers and the repair. Each then takes a round trip or more per leaf, and after 64 links the repair starts again with locks.

**Fix.** The first block of a leaf has the whole low fence. If a header has only a prefix, a second read returns that block together with the header, so the link and the fence are of one read. These reads are posted together
for all leaves of a step, and for all claims of a repair. Reading whole nodes instead would save that round trip, but take 64 KiB per step of each request. The format is unchanged, and shorter fences need no further read.

| About 260 unposted leaves, a round trip of 20 ms | Prefix of 2 bytes | Prefix of 44 bytes |
| --- | --- | --- |
| Lookups | 0.70 s | 0.96 s, and 8.0 s before |
| Writes | 0.56 s | 0.54 s, also with 200 bytes |
| Lookups, if the nodes are not consecutive | 0.92 s | 0.98 s |
| Writes, if the nodes are not consecutive | 0.98 s | 1.04 s |

**Test.** `long_prefixes.rs` has these cases, with a bound of 2 s.
