# The list of lost ranges could be skipped or destroyed

**Found by.** A model's review of the known limits, and an independent, model-run test of repeated losses.

**How it showed.** A full pool without room for the list finished only with `--accept-loss`, which then wrote none, so an interruption left lost keys absent. That was never reproduced on real processes.
A second double loss destroyed the list in 8 of 36 pools. Every key was then listed, and the restore brought back deleted keys in intact leaves.

**Cause.** The list had one size and one location.

**Fix.** A list that does not fit joins its ranges until it does, and the list of all keys needs no node. `recover` keeps a copy in its directory, named after the pool, the epoch and the record, and uses that if the record is lost.

**Test.** `each_key_keeps_its_class_in_the_encoding_and_stays_listed_in_any_number_of_bytes`, `a_list_without_room_in_the_pool_has_every_key` and `a_list_that_a_second_loss_destroys_returns_from_its_copy`
