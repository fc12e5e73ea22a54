# 200 compute machines with a window for each holder

## Question

The last run on 200 compute and 24 memory machines [collapsed after 33 s](cluster-flow-control.md), when one holder fell behind. Does the pool now hold 15M operations per second for 60 s, recover from
twice its peak, and keep its rate when a memory server is killed? The simulator says so for 32 workers, but it missed that collapse. The holder of the largest depot has 200 senders and 400,000 inserts
per second only at the full size, so no smaller cluster answers this.
