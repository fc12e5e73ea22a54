# A second round of moves began before the writes of the first had finished

**Found by** `the_restart_of_a_memory_server_fails_no_operation`, after an unrelated change of the timing. Its slowest write took 3.8 s, where 3 s are allowed. Before that change it took 2.8 s.

**Cause.** The catch-up of the restarted server was followed by a second round of moves, which began while writes of the first were over a second old. A worker reports a backlog only from 256 pending requests on,
and each of the 200 workers had about 120.

**Fix.** A worker also reports a backlog while a write from before its session is pending, unless a shard has no backup. The slowest write of that test then took 2.4 s. Each figure is one run of a test whose timing is chaotic.

**Cost.** The next planned change starts later by up to twice the time that those writes take. A worker visits its pending requests once per 100 ms until then.
