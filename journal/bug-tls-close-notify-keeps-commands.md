# A TLS `close_notify` turns the cancellation of commands off

**Found by** an independent, model-run test of what Farleaf assumes about its dependencies.

**Symptom.** A `SET` that `redis.asyncio` had cancelled overwrote a later acknowledged one, only with TLS. That client sends the alert, and closes its socket later.

**Cause.** Only a socket event that was the first to show a hangup cancelled commands. The alert set the same flag during a receive, so the later end of the stream was not new.

**Fix.** A turn that receives the alert cancels the commands too, before the worker sends any that it has just started.

**Test.** `test_close_notify_cancels_the_commands_of_a_client_that_keeps_its_socket`.
