# A stopped memory server that could not save answered `/ready` with 200

**Found by.** A model-run test of the operator's tools.

**How it showed.** On a read-only file system, an evicted server without an image gave the signal that permits the next restart.

**Cause.** The leases, and their ready flags, ended only in the save, after its file had been created.

**Fix.** They end when the server stops serving.

**Test.** `a_server_that_cannot_create_its_image_is_not_ready`
