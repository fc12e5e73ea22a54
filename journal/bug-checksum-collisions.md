# Keys and values that defeat the checksum

**Found by** a model-run test of the node format, through RESP.

**How it showed.** With one chosen word in a 16-byte value, an acknowledged update of the adjacent key was never written, and `dump` later failed.
Of 30,000 keys with one chosen 8-byte prefix, hundreds were absent or returned the value of another key. A torn overflow node with a chosen ending was valid too.

**Cause.** The checksum was rapidhash with its public constants. An input word that cancels a constant makes it multiply by zero, and so ignore all other bytes.
`compute_difference` also took equal checksums for equal blocks.

**Fix.** `compute_difference` and the structure check compare bytes. All checksums of nodes are PolymurHash under a random key of the pool, with independent halves
for the stored bytes and the omitted prefix. The pool format is 3.

| Function | ns for 10, 112, 1,000 and 4,084 bytes | Verdict |
| --- | --- | --- |
| rapidhash | 2.1, 6.4, 50, 113 | Random secrets remove the known inputs, but no bound on collisions is proven. |
| **PolymurHash** | 2.8, 10.6, 63, 238 | Any two inputs of `n` bytes collide with a probability of at most `n / 2^60.2`. |
| SipHash-1-3 | 6.4, 23, 177, 713 | Safe even if its outputs are seen, which users never do. |
| POLYVAL | 43, 76, 231, 761 | The crate's set-up and finalization dominate. |

These are the best of five loops on one core of a busy AMD EPYC. An unkeyed cryptographic hash is no alternative: at 64 bits, a collision takes 2^32 steps.

**Other hashes of users' bytes.** XXH3 has such inputs too, so three more checksums changed.

| Checksum | What chosen bytes hid | Now |
| --- | --- | --- |
| Mailbox chunk | A torn read | PolymurHash under the pool's key |
| Image segment | Two exchanged bytes | PolymurHash, seeded with the server's incarnation (image version 2) |
| Dump block | Any damage to the next 8 bytes | SHA-256 (dump version 2) |

Earlier versions refuse any byte that is added to a dump of version 1, so a stronger checksum needs a new version. `dump --format-version 1` keeps the way back open.
The stamps of `write_order.rs` and the dependencies of the RESP scheduler are keyed by a hash, but a collision only makes a
write wait as it would for one to the same key.

**Cost.** About 5 ns per block that is read or written, and a dump and restore for existing pools.

**Tests.** The scenarios in `checksums.rs`, `no_value_makes_a_torn_overflow_node_valid`, `a_changed_block_is_written_even_if_its_checksum_is_the_same`,
`no_payload_makes_a_torn_chunk_valid`, `no_content_hides_damage` and `no_value_hides_damage_from_the_default_version`.
