# The latency of 200 compute machines

## Where does a worker on a virtual machine spend its time?

On [200 machines](cluster-holder-windows.md), the median worker used 55% of a core for 75,000 operations per second. That is 7 µs per operation, against 2 µs on one machine, and the holder of the
largest depot had too little time left. Timers, wake-ups and the network cost more on those machines than on ours, so only a profile there can show the cause. 16 compute and 24 memory machines with two cores each suffice,
if the pace is fixed at the 26 ms that 200 workers choose.
