# Idle connections blocked `/ready`

**Found by** a model's reading of the HTTP endpoints.

**Symptom.** With 64 idle connections to the metrics port, a probe waited 10 s, so an orchestrator would take a healthy server out.

**Cause.** At 64 connections the listener stopped accepting until one had timed out.

**Fix.** It keeps accepting, and closes the oldest connection. Memory servers share that code.

**Cost.** A scrape is aborted if 64 later connections are open before it has finished.

**Test.** `idle_connections_do_not_delay_the_readiness_probe`.
