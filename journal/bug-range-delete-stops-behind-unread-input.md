# Open: a long DELRANGE of a connected client stops if much input is behind it

**Found by** a model-run test of the RESP server. Six clients each pipelined a `DELRANGE` of 3 s and 18 MiB of `SET`s. Most got `UNKNOWN`, and most of the `SET`s were not applied.

**Cause.** A range delete needs [proof that its client is connected](bug-closed-connection-multi-key-delete.md), so all input behind it must fit into the connection's share of the memory, and into 32 MiB.

**Attempts.** Growing the input buffer by an eighth instead of doubling it did not make this case fit, and a larger budget only moves the limit. While input is held back, a connected client and one that has
closed its socket send the same segments. Continuing would delete acknowledged writes in the second case.

**Test.** The expected failure `a_range_delete_of_a_connected_client_ends_with_any_input_behind_it`.
