# A client that lacks one file descriptor evicts a healthy member

**Found by** a model-run test of the library and the commands.

**How it showed.** `farleaf get` under `ulimit -n 8`, as the only compute server of a pool of three, exited with 0 and left 42 of 63 shards with one copy. The next crash stopped the pool until `recover`.

**Cause.** Every error of `socket` counted as a failed connection to that member, and a lone process has all votes. The checks for a second pool, for a copy of an image and for the old server of a
replacement also took it for an absent server.

**Fix.** A lack of descriptors, memory or epoll watches is `JoinError::OutOfResources`. It ends the attempt to join, which is repeated until the timeout, and leads to no report.

`EADDRNOTAVAIL` still counts as a failed connection. It is also the result for the IPv6 address of a name on a host without IPv6, where it would prevent every eviction.

**Two gaps of that fix,** found by a model-run attempt to break it:

- `getaddrinfo` needs a descriptor too, so a pool with host names still lost a member. After a failed lookup, the process now tests whether it can create a socket.
- The searches for moved and former members dropped the error. `recover --force` then gave up an intact copy, and lost up to 2,304 of 30,000 keys. They now fail.

**Cost.** A process needs a descriptor for each member, even for a dead one that is not yet evicted.

**Tests.** The six with `a_descriptor` in their names. Each of these fails without its check:

- `a_lack_of_a_descriptor_hides_no_second_pool`
- `a_lack_of_a_descriptor_hides_no_original_of_a_copied_image`
- `a_repeated_replacement_needs_a_descriptor_for_the_old_server`
