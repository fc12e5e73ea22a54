# Six orders of commands that the first rules of a repair missed

**Found by.** An independent, model-run test of [those rules](repair-rules.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A trusted survivor had been evicted before the dump, and 16% of the keys ended older than that dump. | Nothing compared the age of the pool with that of the dump. | A dump has its epoch, and the list has the last epoch of the surviving data. A later dump is refused. |
| An export file after a failed restore lifted the block of the acceptance. | Any finished restore cleared the owner. | Only a complete dump takes over from a complete dump. |
| A dump of `--skip-lost` filled some ranges, and the complete one was then refused as older. | One time stood for all ranges, and such a dump does not tell its ranges. | It is refused without `--fill-absent`, and sets no time. |
| An older dump replaced an undated one. | No time counted as the oldest. | Both orders are refused. |
| The newer of two undated dumps could not replace the older. | No command forgot the source. | `restore --abandon` does. |
| A stale report with the advised `--overwrite` filled only the first ranges. | The advice was that for an accepted loss. | While ranges are lost, only the current report is taken. |

**Test.** `a_dump_that_is_newer_than_a_trusted_survivor_repairs_no_range`, `a_loss_that_follows_the_repair_is_not_accepted_without_another`, `the_newest_dump_fills_the_lost_ranges_in_any_order` and `a_repair_refuses_files_of_another_pool_or_loss`

## Sources of unknown age

**Found by** a second independent, model-run test, and by reading the rules. Each case was then repeated on real processes with 30,000 keys, and every command exited with 0.

| How it showed | Old keys | Fix |
| --- | --- | --- |
| A trusted survivor had been evicted before a dump of format 2. | 17,405 | The list records whether the survivors were proved to be current. If not, a dump needs a proof. |
| Two of four servers resumed from copies of their images from the epoch of the dump. `recover` asked only for `--force`. | 24,748 | The proof is the time of the dump, which every member stores. |
| The older of two dumps came from a machine whose clock was an hour ahead. | 2,599 | A dump takes a time above the stored ones. A dump without a stored time replaces no other. |
| Commit `55b4b4f5` had listed the loss and restored an export file, whose entries looked like surviving ones. | 3,807 | Mixed ranges must be empty if another file may have filled them. That also covers a destroyed list, and `--abandon`. |
| A streamed dump did not end the refusal of scheduled dumps. | None | It does. |
| All servers resumed from old images, and the next dump replaced the only newer one. This case was found in the code. | | `dump` keeps a file whose time no member has. |

| Option | Why not |
| --- | --- |
| Only record that old data was trusted, and refuse each dump that is not from an earlier epoch | The commonest trusted recovery, one current survivor of three, has the epoch of its dump, so its repair would always be refused. The second case trusts nothing by that definition. |
| Begin an epoch for each dump | It interrupts every session. |
| Store the time in the tree | It is lost with its shard. |
| Copy the time into the list | A list can be joined or destroyed. A salvage copies it to the new members instead. |
| Always require the stored time | After a replacement of all servers, or with a dump of an earlier release, verified survivors would be refused for nothing. |
| Remove the entries that equal those of an export file | `restore` may not have those files, and an older dump leaves the same doubt. |

**Cost.** A dump takes one more lease and one durable word on each member. After a recovery with unverified survivors, a dump of an earlier release or of format 2 needs `--fill-absent`, and so does one that precedes the admission of every survivor.
The list has one more byte, and the header of a dump uses the lowest bit of its size estimate. Earlier releases ignore both.

**Tests.** `a_dump_that_is_newer_than_the_images_of_its_own_epoch_repairs_no_range`, `a_dump_keeps_a_file_that_is_newer_than_the_images_of_all_servers`, `a_streamed_dump_after_a_repair_lets_the_scheduled_dump_go_on`,
`the_runbook_restores_every_key_after_a_rollback_to_old_images`, `the_times_of_dumps_increase_whatever_the_clocks_say`, and the unit tests of `repair.rs`

## Two dumps with no common server

**How it showed.** A server that joined did not get the stored time. On real processes, a dump came from a machine whose clock was an hour ahead, all four servers were replaced, every key was overwritten, and a second dump was taken.
After a double loss, `restore --ranges` took the newer dump and then the older one, and 849 of 4,000 keys had old values. Every command exited with 0.

**Fix.** An admission copies the time. That is not enough, since commit `55b4b4f5` can admit a server too. But all servers cannot change within one epoch, and a dump has its epoch. So the configuration records the epoch of the dump
that fills the lost ranges, in the spare bits of its time, and a second dump needs a later time and no earlier epoch. If the two disagree, the restore is refused, and `--abandon` lets the operator decide.
The same script then left no old value, also if a program without the copy had replaced the servers.

| Option | Why not |
| --- | --- |
| Order by the epoch alone | A recovery that trusts an evicted survivor reuses epochs, so an older dump can have the higher one. |
| Take only the dump whose time the members have | It refuses the second newest dump when the newest is damaged. |
| Store the epoch in metadata words of the members | It was built first. It needs two words and a lease, and is lost with the members. |

**Cost.** An admission takes one more round trip.

**Tests.** `the_times_of_dumps_increase_after_the_replacement_of_all_servers` and `a_dump_replaces_another_only_if_its_time_and_its_epoch_agree`

## A full pool can lack room for its repair

The list stays in the pool until the acceptance, and took 515 bytes for each range with the longest keys. Four shapes of full pools with keys of 255 bytes were tried. Those with values of up to 1,000 bytes were repaired, since a restore packs
leaves more densely. With values of 3,000 bytes each lost value is a range of its own and nothing packs better, and the restore failed with a full pool. Nothing is lost, and the runbook adds a server first.

**Fix, for keys with common prefixes.** From format level 5 on, each fence of a list of several nodes omits the bytes that it shares with the previous one.

These pools had 16,128 nodes and about 15,000 values of 3,000 bytes, and lost a third of their shards. A restore can take about 120 nodes more than the pool had used.

| Keys of 255 bytes | Nodes of the list | Entries that did not fit |
| --- | --- | --- |
| 235 common bytes, plain list | 440 and 460 | 347 and 346 |
| The same, compressed | 20 and 22 | None |
| Random, compressed | 200 and 220 | 39 and 59 |
| A counter and 247 constant bytes, compressed | 170 and 130 | 70 and 20 |

**Open, for long keys that differ early.** Those do not compress. Three ways to make room were rejected:

- Joining ranges makes the surviving keys between them unavailable, and brings their deleted neighbors back.
- A restore that takes the whole reserve would leave no node for the deletes in other ranges, nor for its own splits. With that change, all 15 repairs of the expected failure fitted. But it gains only two nodes in each group of 256, while the list grows with the lost share of the pool.
- A mark in the leaf instead of a range needs a new node format, and a check in every read.

**Tests.** `a_full_pool_with_long_keys_has_room_for_its_repair` and `a_compressed_list_has_the_same_ranges_and_classes`. `a_full_pool_with_long_keys_that_share_no_prefix_has_room_for_its_repair` is an expected failure.
