# A server ignored the memory limit of its own cgroup

**Found by** an independent, model-run test of dependencies, with a model of the files of a cgroup.

**Symptom.** Under a limit of 96 MiB, as `MemoryMax` of a systemd unit sets it, a server accepted a capacity of 256 MiB.

**Cause.** `System::cgroup_limits` of sysinfo reads the root of the mount, which is the own cgroup only in a cgroup namespace. The benchmark had the same call.

**Fix.** Both use one function, which also takes `Process::cgroup_limits` of sysinfo 0.40. That follows `/proc/self/mountinfo` and all ancestors, so the first model of the files had to be completed. No real cgroup was limited.

**Test.** `refusals.rs`: `a_memory_server_finds_the_memory_limit_of_its_own_cgroup`. It needs user namespaces, and is skipped without them.
