# `serve` drops an intermediate certificate, and refuses valid files

**Found by** independent, model-run tests of the manual and of dependencies.

**Symptom.** A chain lost its intermediate certificate without a message if that followed a byte order mark, or a file without a final newline. A mark at the start and an X.509 certificate of version 1 were refused with misleading errors.

**Cause.** The PEM reader skips a `BEGIN` marker that does not start its line. rustls parses the server's own certificate to compare its key, and knows only version 3.

**Fix.** Each marker is moved to the start of a line, and a certificate that is still skipped is an error. A certificate that rustls cannot parse must contain the encoding of the public key.

**Tests.** `test_joined_files_keep_their_intermediate_certificate` and `test_a_certificate_of_version_1_needs_its_own_key`.
