# Bug: a read behind a long chain of leaves depended on their holder

**Found by** a model-run reading of the manual. It said that readers take no lock and that waiting writes block no read, and also that a read asks the holder after 32 left links.

**Cause.** The request to the holder had a timeout. But the reader was idle until then, and afterwards began again at the parent, so it walked the same links several times.

**Fix.** The reader follows the links while it waits, and goes on from the last one. The manual now names the one case in which a read needs a lock: a node that a failed writer has left without a valid block.

**Cost.** Header reads during that wait.

**Test.** `blocked_reads.rs`: a lookup passes the unposted leaves of a paused holder in less than two round trips each.
