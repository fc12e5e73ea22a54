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

**What remains.** A rollback within one epoch is not detected. If commit `55b4b4f5` has listed the loss and restored an export file, its entries look like surviving ones and stay. `restore` warns, and `--overwrite` replaces them.

**Test.** `a_dump_that_is_newer_than_a_trusted_survivor_repairs_no_range`, `a_loss_that_follows_the_repair_is_not_accepted_without_another`, `the_newest_dump_fills_the_lost_ranges_in_any_order` and `a_repair_refuses_files_of_another_pool_or_loss`

The same test found that the restore can lack room in a full pool with long keys, since the list takes about 100 nodes there. Nothing is lost, and the runbook now adds a server first.

A second independent, model-run test found that a trusted rollback is not detected beside a dump without a time either, such as one of format 2: about 3,900 of 28,000 keys stayed old, and the acceptance said `ok`. Refusing every such dump would refuse all dumps of earlier releases. The list could instead record that old data was trusted, and then refuse any dump that is not known to be older. That is not built, and has no test. A streamed dump also does not end the refusal of scheduled dumps.
