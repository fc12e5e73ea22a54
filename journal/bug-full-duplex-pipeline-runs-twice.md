# go-redis runs a pipeline twice on a shared connection

**Found by** an independent, model-run test of what Farleaf assumes about its dependencies.

**Symptom.** In the full-duplex mode of go-redis 9.24, a pipeline of a refused `SET` and one `INCR` counted twice.

**Cause.** go-redis repeats a pipeline whose first reply is `TRYAGAIN`. The server avoided that code only for a command that found its connection idle. In this mode the pipelines of many goroutines share a connection, so any command can be a first one.

**Fix.** For a client that may be go-redis, every command that was not applied gets `UNKNOWN` while a later write may take effect or arrive. Such a client therefore sees `UNKNOWN` more often, and repeats fewer commands by itself. The message still says that the command was not applied.

**Test.** `on_a_shared_connection_no_reply_before_an_applied_write_is_tryagain`.
