# A seed lost a server of a pool of two

Seed 1682 failed in CI with a stopped pool. In its rolling upgrade, a vote [evicted the last restarted server](bug-last-member-evicted-after-restart.md) 0.1 s after its return, just after the simulator had seen a healthy pool. The next episode then wiped one of the two members, which no pool of two survives without an operator.

The simulator promises each episode a pool that tolerates a loss, and between ordinary episodes it already waits for the readmission after such an eviction. It now does so in an upgrade too, and only if the epoch has risen, so no other seed changes. The needless eviction itself remains.
