# A deleted key came back

**Found by** model-run tests of the RESP server, of the library and of recorded histories, independently.

**Symptom.** A `SET` of a new key returned `UNKNOWN` while its request to the holder of the leaf was delayed. A `DEL`
through another server returned 0, and `GET` null. Then the key existed.

**Cause.** `DEL`, `UNLINK` and `Client::delete`, and so `farleaf delete`, sent `Condition::Present`. For an absent key that
is a failed condition, which counts as a read and leaves no stamp. The simulator, `chaos` and the load generator built
their own deletes with `Condition::Always`, which no interface sent.

**Fix.** `Write::for_delete` is the one definition of a delete, for both interfaces and the simulator's scenarios. The reply
comes from `existed`.

The other requests were compared with the table in `docs/guarantees.md`:

| Interface | Request | Counts as |
| --- | --- | --- |
| `put`, `put_many`, `SET` | `Always` | A write |
| `insert`, `update`, `compare_and_swap`, `SETNX`, `SET` with `NX`, `XX` or `IFEQ` | A condition | A write if it holds |
| `bulk_load`, `restore` | `Load` | A write |
| `delete_range`, `bulk_delete`, `DELRANGE` | `DeleteRange`, in parts without gaps | A write to every key |
| Combined RESP commands | One write | A write exactly if one of its commands is. This had no test. |

**Cost.** A delete of an absent key in a leaf that a worker holds is now a commit, and can wait for an echo like any
overwrite. In other leaves nothing changes.

**Tests.** `a_delayed_write_does_not_follow_a_later_delete_of_its_absent_key` in the simulator, and
`a_combined_write_counts_as_a_write_exactly_if_one_of_its_commands_does` in the RESP scheduler. Both fail with `Present`.
