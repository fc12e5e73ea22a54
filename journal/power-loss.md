# A real power loss

## Question

`SIGKILL` keeps the page cache, and the simulated disk of the unit tests is our own model. Does the pool lose nothing when virtual machines really drop their
unsynced writes, and does the same test fail without the sync? One machine cannot answer that.

## Method

Four memory servers of 128 MiB ran commit `2661687`, each on a virtual machine with ext4. A power loss killed their processes and dropped every write that had neither been synced nor used `O_DIRECT`.
A fifth machine kept its power. It ran two `serve` processes and `farleaf-audit record` for 55 s, and then `farleaf-audit verify` and `farleaf check`.

All four servers lost their power at 5, 17 and 33 s, and one of them also at 28 s. They were started again 1 to 2 s later, and no other command ran.

The product's writes use `O_DIRECT`, which this kind of power loss never drops, so the first run alone would prove little. A temporary switch removed the flags of the file for the other two.

## Result

| Flags of the writes | Acknowledged operations | Violations | Longest time without an acknowledged write |
| --- | --- | --- | --- |
| `O_DIRECT` and `O_DSYNC`, as in the product | 93,447 | 0 | 2.2 s |
| `O_DSYNC`, as on a file system without `O_DIRECT` | 111,494 | 0 | 1.8 s |
| Neither, with only the first power loss | 18,422 | The pool was lost. | It did not resume. |

Each row is one run. The server whose log we read had replayed 7 to 26 MB at each start, in 9 to 65 ms.

## What this does not show

Without the sync, the root of each image was lost too, so that run does not isolate the sync of the log. The simulated disk in `storage/tests` fails for each sync by itself.
These virtual disks tear no block of 4 KiB, and have no volatile cache of their own.
