# An unset shell variable made `delete` empty the index

**Found by.** A model-run test of the operator's tools.

**How it showed.** `delete --from "$UNSET"` with a key format that starts with `str`, and `delete --prefix "$UNSET" --from /2027`,
deleted every key.

**Cause.** The guard tested the encoded range. An empty `str` has two bytes, and a second bound hid an empty prefix.

**Fix.** `delete` refuses each `--prefix`, `--from` or `--after` that gives no bytes, or the same bytes as the empty text.

**Cost.** `delete --from "" --before KEY` is now bad usage. `delete --before KEY` does the same.

**Test.** `an_empty_argument_never_widens_a_delete`
