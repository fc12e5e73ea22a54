# An unset shell variable made `delete` empty the index

**Found by.** A model-run test of the operator's tools.

**How it showed.** `delete --from "$UNSET"` with a key format that starts with `str`, and `delete --prefix "$UNSET" --from /2027`,
deleted every key.

**Cause.** The guard tested the encoded range. An empty `str` has two bytes, and a second bound hid an empty prefix.

**Fix.** `delete` refuses each `--prefix`, `--from` or `--after` that gives no bytes or has an empty field. The first fix compared
only with the key of the empty text, and a later test emptied the index with `--from "$A,$B"` and `tuple:str,str`.

**Cost.** `delete --from "" --before KEY` is now bad usage. `delete --before KEY` does the same. A bound with an empty field needs the form `hex:DIGITS`.

**Test.** `an_empty_argument_never_widens_a_delete`
