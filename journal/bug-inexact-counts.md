# `DBSIZE` and estimates were far off for mixed sizes

An independent, model-run test of batches and counts found it. Of 900,000 keys, a tenth had values of 900 bytes and the others none. A quarter of the replies to `DBSIZE` were between 1.2 and 3.1 million, and 8 of 120 estimates were within 5%.

An estimate from 64 leaves decided whether to count exactly, and its sample had that size however uneven the leaves were.

- **A count now estimates only after it has counted more entries than its limit.** No margin on an estimate can prove a lower bound. So `DBSIZE` reads a million entries in a large index too, and `Client::count` reads 100,000 before it divides a larger range among its threads.
- **An estimate adds samples until its standard error is 2.5%,** and until it has seen 4,096 entries, with at most about 8,192 leaves. The variance comes from the differences of neighboring strata, so a trend in the sizes costs few leaves. Even leaves still take one sample of 64.

The first version discarded each sample that was too small, and took 519 verbs in a test that allows 400. Samples are now averaged.

Leaves that are too rare to appear in a sample still escape it, so the error is only usually within 5%.

The test is `a_count_of_mixed_sizes_is_exact_up_to_its_limit_and_close_beyond`.

**Cost.** In one run of an independent, model-run test, `DBSIZE` of 2.5 million keys took 0.2 s instead of under 0.01 s on loopback, and 3.2 s instead of 0.3 s at 25 ms of latency. 286 of its 300 estimates were within 5%.
