# `restore` loaded a file that it had not verified

**Found by.** A model-run test of the operator's tools.

**How it showed.** A scheduled `dump` replaced the file during the verification. `restore` printed "restored 16 entries", and the
pool had none.

**Cause.** Each range opened the path again, and took an end block for an empty data block.

**Fix.** The file is opened once. After each block the position, which includes the checksum, must equal the verified one, so a
file that is overwritten in place is an error too.

**Test.** `a_restore_loads_the_file_that_it_has_verified`
