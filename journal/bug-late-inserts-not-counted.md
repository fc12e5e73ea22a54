# Late inserts were missing from the density of a run

**Found by** the restoration of `writers_that_are_2_s_apart_split_no_more_leaves`, whose limit had been raised from 1.1 to 1.2.

**How it showed.** Writers that were 2 s apart caused 279 splits per second instead of 248. The span of the planned leaves was revised for seconds, from up to three times its right value.

**Cause.** A leaf is *settled* once the last known writer has passed it, and the density is that of the last 32 settled leaves. An insert into a settled leaf was not counted. So leaves that settled too early, probably before their holder knew the late writers, made the run seem sparse. The next leaves were too wide, and were split again.

**Wrong guess.** The relaxed test blamed the first seconds. With one, two and three more seconds of warm-up it still had 268, 249 and 265 splits.

**Fix.** An insert into one of those 32 leaves counts. Older leaves have left the sample, so a long backlog cannot inflate it. The run has 247 splits.

**Side effect.** On one earlier commit, this change made `those_windows_grow_if_they_take_the_queues_for_base_delays` miss its seeded bug, with 3.8 MB instead of 9.0. On the final one it has 10.4 MB. We did not trace that.

**Test.** `writers_that_are_2_s_apart_split_no_more_leaves`
