# Faults with 1,600 workers on 200 machines

**Question.** The brief's 200 compute servers have 1,600 workers with the default number of threads. Does such a fleet keep serving through the loss of a memory server, a zone and all power, and does a server that returns with an empty disk rejoin? One machine cannot tell: 1,600 workers on 32 cores carry no load worth the name, and the simulator has no disk and no kernel. Every earlier run on 200 machines had one worker per machine.
