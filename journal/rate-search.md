# The search for the highest rate

## Problem

With 200 processes `--rate max` settled on 30,000 ops/s, and on a quiet host it stopped at p99 5.5 ms with a limit of 10.
The search doubled the rate until two short probes in a row had a median above the limit, and then bisected four times.
Each failure became a permanent upper bound, although a pause, a cold cache or the recovery from the previous probe
can fail a probe at any rate.

## Decision

- **Doubling ends only at an overload.** The median must exceed a sixteenth of the length of the probe, three times, with
  lengths of 1, 2 and 4. The delay of a growing queue rises with the length, and that of a cold start does not.
- **Bisection is probabilistic.** The search keeps a distribution of the limit, probes its median, and applies Bayes' rule.
  It assumes that a probe below the limit passes with probability 0.75, and one above it with 0.02. So later passes undo a chance
  failure. It ends when the central 80% of the distribution lie within 8%.
- **A probe of the bisection covers a period of the bursts.** The only burst of `clustered-timestamps` fell into its warm-up.
- **Holds back off in small steps first:** 3%, 6%, 15% and 30%, instead of 12% and 30%.

## Measurements

The models are those of `search/tests.rs`, with 400 seeds and capacities each. A figure is the final rate over the true limit, or 0 if
the last hold failed: the 5th percentile, then the median. Seconds are the mean length of a search with a hold of 9 s.

| Model | Before | Seconds | After | Seconds |
| --- | --- | --- | --- | --- |
| Quiet | 0.93, 0.95 | 20 | 0.96, 0.98 | 27 |
| p99 is 9 ms when idle | 0.65, 0.91 | 29 | 0.78, 0.98 | 42 |
| Latency varies by 20% between trials | 0.83, 0.94 | 23 | 0.88, 0.97 | 34 |
| A pause in a quarter of the trials | 0.60, 0.94 | 23 | 0.84, 0.97 | 32 |
| Cold caches for 1 s, from 30,000 ops/s on | **0.002, 0.003** | 16 | 0.96, 0.98 | 28 |
| A slow tail at low rates | 0.93, 0.95 | 20 | 0.96, 0.98 | 27 |
| 2 s of recovery after an overload | 0.73, 0.90 | 20 | 0.94, 0.97 | 35 |

The cold model reproduces the symptom of the 200 processes. That it was their cause is a guess: that run was not traced.
A search takes 7 to 15 s longer. With pauses, the worst of 400 searches still ends at 0.51.

## Short searches

A table of all workloads needs about a hundred searches. `--initial-rate` and `--precision` shorten each, and `--duration` bounds its probes.
Two things went wrong with probes of 0.6 s:

- The bursts of a workload fell into the warm-up. `scripts/measure-workloads` now runs for at least their period.
- A search of `uniform-updates` failed its checks after an overloaded probe. A repetition with two fixed rates gave 701 wrong answers, and 729 before the
  changes to cold writes. All were the checker's: a late update of another generator had followed an own one, which is excused within its step, but the
  generator kept requiring its own version in later steps. The coordinator now tells all generators of a late write. An [independent check](bug-wrong-answers-of-benchmarks.md) agrees.

Where p99 stays near the limit over a wide range of rates, the result is a matter of chance: `rolling-deletes` had p99 11 and 12 ms at 216k and 310k ops/s, and completed 2.8M in overload.
