# Trusting a single survivor discarded the list of lost ranges

**Found by.** An independent, model-run test of the manual.

**How it showed.** `recover` asked for `--force --accept-loss`, and then said `ok`. A third of the keys read as absent, and `restore --ranges` had no list.

**Cause.** One option both trusted old data and accepted ranges.

**Fix.** A forced recovery never accepts a range, and `--accept-loss` alone refuses whenever a salvage is needed. See [the rules](repair-rules.md).

**Cost.** A script that ran only `recover --accept-loss` needs a plain or forced `recover` first.

**Test.** `trusting_a_single_survivor_accepts_no_lost_range` and `accepting_a_listed_loss_does_not_accept_a_later_one`
