# A test of `bench` that failed on a busy machine

**Found by** two test suites side by side: `bench_reports_checked_answers_as_json` saw 0.43 lookup verbs per operation, and required more than 0.5.

**Cause.** The test was wrong. Its 20,000 entries lie in few leaves, which are read whole, and lookups in one frame share such a read. With the generators stopped for 300 ms of every 350,
six runs had 0.31 to 0.38 verbs, with or without a warm-up. Six runs without stops had 0.59 to 0.61.

**Fix.** The bound of 0.5 moved to `the_traffic_of_the_parcel_mix_has_a_purpose`, which runs in virtual time. The test on real processes now checks that the verbs by purpose add up to the total.
