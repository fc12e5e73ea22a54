# Open: after a crash, keys with a long common prefix are unavailable for many seconds

**Found by** an independent, model-run test of the tree.

**How it showed.** With 20 ms of latency, a compute server inserted about 25,000 ascending keys per second under a prefix of 44 bytes, and got `SIGKILL`. It left 140 to 280 leaves without a downlink.
On an idle second server, `GET`s of acknowledged keys and `SET`s beside them timed out until 5.0 to 9.6 s after the kill. With a prefix of 2 bytes, none failed from 2 s on. A prefix of 24 bytes shows it, and one of 16 bytes does not.

It can last longer. Of 16 later runs on a busy host, 11 recovered within 10 s. Two took 21.5 and 35 s, and three still timed out when their test ended after 20 s. Those long cases were not traced.

**Cause.** From reading the code: a header has only the first 24 bytes of the low fence, and `decode_link` in `routes/links.rs` returns those. With a longer common prefix, no key is before that truncated fence.
That disables the shortcuts for [chains of unposted leaves](bug-unposted-chains.md), for readers, writers and the repair. Each then takes a round trip or more per leaf, and after 64 links the repair starts again with locks.

**Fix.** None was tried.

**Test.** `lookups_of_keys_with_a_long_prefix_finish_in_2_s_after_a_crash` is an expected failure. With about 260 unposted leaves and a round trip of 20 ms, the lookups take 8.0 s. The control with a short prefix takes 0.7 s.
