# Bug: a range delete deadlocked on its lock lists

**Found by** a model-run test of the write path, in a pool of 3 × 24 GiB. After a range delete over large values, its worker kept its locks and never wrote again.

## Cause

A commit claims the overflow nodes that it unlinks, and each allocation table with a claim took an intent in the lock lists. Nothing limited those. Once they filled a list, the
locks of the tables, which would have ended the claims, found no entry. Claims of new nodes in a fragmented pool and the extents of forecasts had no limit either.

## Fix

Intents on tables take at most a sixteenth of a list. Beyond that, one word in the scratch slots says that the lease may have claims in any table, and it is cleared
with the last such claim. A recoverer that finds it reads all tables. So no claim waits for another one. The locks of tables take at most a thirty-second of a list.

We dropped a semaphore for the intents. A commit gains its claims in several steps (new values, old values, split), so it would have had to reserve the worst case of all three.

## The shares of a list

| Share | Of 8,192 | Returned |
| --- | --- | --- |
| Tasks on leaves, new nodes, forecasts | 1,024 each | By a permit or a lock when it is dropped, or when a plan ends |
| Cached locks | 2,048 | When they are idle |
| Spare nodes | 2,048 | When they are used, or there is no demand |
| Intents on tables, and their locks | 512 and 256 | With the last claim in the table, and with its commit |
| Writes of single blocks | While half of the list is free | They wait for nothing but replies |
| Inner nodes, merges, rollbacks | The rest | They wait for no leaf |

Each entry is a `ListedRecord`, whose drop returns it on every path. A graceful close waits until none is left, and any other end of a session discards the lists with their slots.

## Cost

A worker that ends abruptly with claims in more than 512 tables of one member makes its recoverer read 4 KiB per MiB of nodes, which is 1.6 GB for 12 × 64 GiB. Its locks are free before that.

## Tests

`lock_lists.rs`, with lists of 128 entries and 450 tables: the range delete ends, and after a crash in it no node leaks. The original case, with 3 × 24 GiB, passed its one run.
