# `/ready` permitted a restart while a zone was lost

**Found by** an independent, model-run review of the deployment files, with a model of the Kubernetes controller.

**How it showed.** After the loss of one of three zones, the other servers were ready. The restart of one of them failed half of all writes until it returned.

**Cause.** The workers knew that this stop would leave shards without a backup, and only delayed it by 5 s. A rolling update of a `Parallel` StatefulSet also does not wait for pods with lower ordinals.

**Fix.** While a server is evicted, a member is ready only if the others have room for the shards of its whole zone, which may be restarted at once. The StatefulSet has the update strategy `OnDelete`, and the manual restarts each pod only when all are ready.

**Cost.** An update of the memory servers needs that loop. A pool that has lost a server for good, and has no reserve left, is not ready until a server is added or the address is drained.

**Test.** `no_server_is_ready_while_a_lost_zone_has_used_up_the_reserve`.
