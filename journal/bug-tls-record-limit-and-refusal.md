# TLS 1.2 drops a long connection, and the refusal at the limit is not encrypted

**Found by** an independent, model-run test of what Farleaf assumes about its dependencies.

**Symptom.** A TLS 1.2 connection ended at its 2^24th record, behind an `INCR` that had been applied. At `--max-connections`, a TLS client reported a wrong version number.

**Cause.** TLS 1.2 cannot change its keys, and rustls enforces the record limit of AES-GCM by failing the write. The acceptor wrote its refusal to the bare socket.

**Fix.** With TLS 1.2 the server prefers ChaCha20-Poly1305, which has no such limit and is slower than AES-GCM on most servers. If a client offers only AES-GCM, its connection is closed ahead of the limit as at a graceful stop. A thread runs the handshakes of refused connections one at a time, with a short queue and 1 s for each.

**Tests.** One run with 16.5 million replies showed that close, with every applied `INCR` acknowledged. It is too slow for the suite, which has `test_tls_1_2_prefers_a_cipher_without_a_record_limit` and `test_the_refusal_at_the_connection_limit_is_encrypted`.
