# Measuring each change alone

## Problem

Many changes were first timed in groups. Two runs of one binary differ by 5% or more, and most of these
changes are worth 1%.

## Method

Commit `96dafc8` is `796e997` with a switch for each change, and with two designs that were not adopted: the
[`FAA` ring](faa-ring.md) and the [shared mailbox ring](mailboxes.md). It is in the history of the main branch, which
has none of its files. `FARLEAF_EXPERIMENTS` names the switches. Each figure is in the journal of its change.

```sh
git checkout 96dafc8 && cargo build --release -p farleaf-cli -p farleaf-sim
experiments/run.sh cpu resp load     # 32 cores; the script lists the other groups
experiments/simulate.sh backlog | python3 experiments/summarize_simulations.py
```

**CPU time** is measured by *rotation*, on an otherwise idle machine with 32 EPYC cores and a build with thin LTO.
Every 20 ms all workers switch off the same one change, or none, so drift affects all variants alike. A figure is the
difference between the medians of the workers' time outside socket calls and waits, per operation. Its standard error
was 8 to 16 ns of 2,800, and a second variant that changes nothing differed by -10 and +4 ns.

- These workers are never idle: what a change saves, they spend on more frames. Socket time per operation fell by about
  as much as the other time rose, so an effect of a change on the kernel's copies cannot be seen.
- In overload the method fails. The error was 220 ns, and the control differed by 510.

**Protocol changes** are measured in the simulator, as the median of three seeds, with the history and the pool checked.
That commit adds two limits to it: the bytes per second of a memory server, and a worker's CPU time, at 10 µs per frame,
2 µs per verb and 10 ns per byte. The scenarios have at most 200 workers and last a few seconds. "No measurable gain"
means that the ranges of the seeds overlap there, and does not rule out a gain in the cluster that prompted the change.

A switch restores the old behavior in the new code, so it approximates the old code.
