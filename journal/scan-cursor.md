# The cursor of SCAN

## Problem

Stock clients parse the cursor of `SCAN` as an unsigned 64-bit number, and a connection pool may continue it on another connection. Behind a load balancer, that is another server. A position in the tree is a key of up to 256 bytes.

## Options

| Option | Assessment |
| --- | --- |
| A table of cursors in the server | It fails on another server, after a restart and after an eviction, and clients do not repeat a scan after an error. |
| A table in the pool | A read would write, also in a full pool, and its keys would need expiry. |
| The first 8 bytes of the key after the prefix | It cannot advance among keys that share them, as timestamps do. |
| **The pointer of a leaf** | The high fence of a pointer never changes, and the checksums of a node prove its generation. It needs no state. |

A page therefore ends at the high fence of a leaf. The fence is read from the leaf itself, since that of a parent is only a hint. A page has about 120 keys for the default `COUNT` of 10, and takes about five round trips. `redis-cli --scan` listed 1.5 million keys in 3.0 s.

A merged leaf keeps its fence until its node is reused. After that the scan starts again at its prefix. Valkey also allows a scan to repeat keys, and no key is missed. A client that deletes what it has scanned is the likeliest cause, and then nothing repeats. A scan that stays on one server now [avoids the restart](bug-scan-follows-queue.md).

A cursor is below 2^53 until a node has been reused two million times, so JavaScript clients that parse it as a float keep it intact.
