# The commands of a recovery enforce its order

**Problem.** Independent, model-run tests followed the runbooks word for word and ended with wrong keys in nine ways, while every command exited with 0. Earlier fixes had each
added one refusal or one sentence. The common cause was that the pool knew neither what its lost ranges held nor what had been restored into them, so only the order of the commands protected the data.

**Rules.** A lost key is an error until the operator accepts exactly that list. An older source never wins over a newer one. No command destroys an only copy. `ok` means that every key is served.

## Making the order of files irrelevant

| Option | Why not |
| --- | --- |
| Change the order in the runbook | The next reader uses another order. |
| Allow one file per loss | An operator who began with the wrong file keeps its values. |
| Take all files in one command, and merge them | A second command still has to be judged, and a stream cannot be merged. |
| Let a complete dump delete all listed ranges first | Some listed ranges have surviving entries that are newer than any dump. After a second loss that can be the whole pool. |
| Export those entries, so that every listed range is empty | They would then yield to an older dump, and the export of a whole pool does not fit. |
| **Chosen: the list has three classes, and a complete dump replaces only the emptied one** | |

The pool records the time of the newest dump that it has used, and refuses older files. An epoch does not order two dumps, and a counter in
the configuration would interrupt every session at each dump. The time first came from the clock of the machine alone, and is now [stored on the members](bug-holes-in-repair-rules.md#sources-of-unknown-age).

## No new format

A release must compute the same configurations as the one before it, so the configuration got no field. The state of a repair is packed into the two words that recorded restores already. The classes are encoded by
repeating a range, which earlier readers tolerate, and a last unpaired fence marks such a list. A bitmap in that fence was rejected, since a fence has at most 65,535 bytes. The time of a dump is in the unused bits of its flags.

## Accepting only a list that was seen

The first design let `--accept-loss` run a salvage and defer the acceptance, as it did before. But a run that is killed between its last ballot and its output is repeated, and the repetition then accepts a list that nobody has seen.
Passing the report to `--accept-loss` would close that, and break every script. So the two meanings were separated: with `--force` the option trusts old data and never accepts a range, and alone it accepts and never rebuilds.

That still left one order: a restore, a second loss, a `recover` whose list nobody reads, and the acceptance. So a salvage after a restore blocks the acceptance until that restore is repeated or abandoned.

## A failed restore leaves the pool closed

Opening the pool again after a damaged file would let clients read every key as absent, and their first write would block the next attempt. The cost is one `restore --abandon` for an operator who wants the empty pool.

## Cost

Nothing on the path of a request. A repair takes two more epochs and one range delete per emptied range. A trusted rollback now reads every node. `--accept-loss` no longer implies `--force`.

**Test.** `backups/drills.rs` draws writes, deletes, batches, a crash, dumps, an eviction and one or two double losses on real processes. It restores all files in a random order, and compares every key with a model before and after the replay.
A fourth test resumes one or two of three servers from old images, and ends with a restore into a new pool. 25 seeds of each test passed.

Each old bug was then put back alone, in a temporary build, and the four tests ran with their default seeds. The first three tests alone reach neither a rollback nor a new pool.

| Bug | Failed tests |
| --- | --- |
| An export file wins over a dump | 2 |
| `--force --accept-loss` accepts the lost ranges | 1 |
| An intent without its anchor is kept | 1 |
| A new pool answers until its dump is verified | 1, the only one that ran |
| An older dump follows a newer one | 3 |
| A trusted rollback keeps the loss epoch, so that `dump` replaces the newer file | 1 |
| `recover` says `ok` beside lost ranges | 3 |
| A repeated `recover` omits the export files | 1 |
| The scheduled dump fails for good | 3 |
| A dump that is newer than the survivors is taken | 1 |

The replay that a surviving key suppresses is a bug of the application, which [the tests of the examples](bug-replay-after-loss.md) cover.

## Current ranges on real processes

One run of an independent, model-run test had 49 listed keys with values from after the dump, which looked like a failed repair. A second such test killed two servers 12 to 30 round trips apart, during splits, and read the classes from the copy of the list.
59 of its 350 runs had current ranges, with 7,103 keys in 390 ranges. Of those keys, 1,326 differed from the dump, and 136 of these were deleted. Each had its latest acknowledged value, or that of a later write with an unknown outcome.
No batch was divided outside the emptied ranges. That explains the first run, whose 49 keys can no longer be checked.
