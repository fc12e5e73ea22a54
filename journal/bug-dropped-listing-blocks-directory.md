# A dropped listing of the leases blocked all later ones

**Found by** simulator seed 104293 on a286ef8a, in which one of 12 closing workers had not exited after 60 s.

## Cause

Concurrent callers of `Directory::refresh_table` share one listing. The first marks it as started, and the others wait until it has finished. If the future of that first caller was dropped, the mark stayed, and every later caller waited for the rest of the session.

In the seed, a batch met the envelope of an ended lease, and called `check_live` from `settle_abandoned_keys`. Its request failed meanwhile, which drops that wait. Seven seconds later the worker closed, and `wait_for_free_slots` waited for a listing without a timeout.

The exit was only the visible part. The worker no longer saw any change of that lease table, so it could not look up a newer lease there, and a recovery that lists all tables could not finish on it. Any caller that is dropped by a timeout had the same effect.

## Fix

A guard clears the mark and wakes the waiters, of which one repeats the listing. The table of the link changes only when an answer is applied, so a dropped listing of changes loses none. The lease tables of `farleaf-membership` share no listing, and do not have the fault.

## Test

`a_dropped_listing_of_the_leases_blocks_no_later_one`
