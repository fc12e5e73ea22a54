# Bug: large delegated writes piled up in their stream

**Found by** a model-run test of the core under load. One server pipelined values of 64 KiB to a tail that another one held. At most 7% succeeded, the sender grew past 1 GiB,
and its writes to that leaf failed for 30 s after the load had ended.

## Cause

Only the number of pending writes was limited, and not their bytes. A write that timed out left that count, but its bytes stayed in the stream, ahead of all later requests, echoes and
withdrawals. Each write to the ring also moved the whole backlog in memory.

## Fix

A sender withholds its writes while a holder has 2 MiB of its requests without an answer, or 128 KiB if more than two rings of them are still unsent. That bounds the memory on both sides.
A withheld write that times out is not applied, and has cost the holder nothing.

Answers had the same fault: a request of a few bytes can ask for a previous value of 64 KiB. The holder declines such a write, before it applies it, while 128 KiB and two rings of answers
wait for its sender. So that it seldom has to, the sender also withholds writes while the answers that it expects exceed 512 KiB.

## Cost

A few additions and comparisons per delegated write. Large values still pass at one ring per two round trips.

## Tests

`mailbox_rings.rs`: `large_writes_beyond_the_rate_of_a_ring_wait_in_their_sender` and `large_answers_beyond_the_rate_of_a_ring_do_not_pile_up_in_their_holder`
