# `put --value-file -` stored an empty value from an unreadable input

**Found by.** A model-run test of the data commands.

**How it showed.** With standard input open for writing only, as `nohup` leaves it in a terminal, `put` replaced the value with an empty one and exited with 0.

**Cause.** `std::io::Stdin` reports `EBADF` as the end of the input.

**Fix.** `put` reads a duplicate of the descriptor as a `File`. No other command reads data from standard input.

**What remains.** Before `main`, the Rust runtime opens `/dev/null` for a closed descriptor, so `<&-` is an empty input.

**Test.** `unreadable_standard_input_replaces_no_value`
