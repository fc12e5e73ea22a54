# Bug: the control of the lockstep test passed by chance

**Found by** the test itself, which failed after unrelated commits. It required that workers without [lockstep](lockstep.md) miss the limits of an overload:
90% of the peak, at 1.15 times its bytes.

## Cause

The scenario does not collapse without lockstep. Locks take 0.2 bytes per operation in the overload as at the peak, so the late inserts still reach held leaves.
The limit lies within the spread of the control.

| Bytes in the overload, as a multiple of the peak | Seed 0 | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- | --- |
| With lockstep | 0.95 | 0.90 | 1.03 | 0.96 |
| Without | 1.07 | 1.13 | 1.07 | 1.13 |

## Fix

The control again requires that those limits are missed, in a workload with 300 depots instead of 36. It also requires 5% more bytes than the same run with lockstep.
The other tests are unchanged.

| Bytes with 300 depots, as a multiple of the peak | Seed 0 | Seed 1 | Seed 2 |
| --- | --- | --- | --- |
| With lockstep | 1.10 | 1.03 | 1.09 |
| Without | 1.31 | 1.39 | 1.39 |

## What failed

- A comparison of the sums over three seeds, which required 3% more bytes without lockstep. It passed, but was looser than the control that it replaced.
- A limit of 1.03 for both tests. Seed 2 reaches that with lockstep.
- More unequal workers, from 150% to 502% of the processor time. The bytes then grow by 1.16 and 1.17 without lockstep, but **by 1.16 and 1.21 with it**, on two seeds.
  So lockstep does not help workers that differ by a factor of three. That is open.
