# Bug: old answers were taken for new ones

**Found by** a model-run test of the write path, on real processes. After one compute server was killed, another answered `OK` to 20 or 40
`SET` commands that never ran, or aborted with "an answer has its request".

## Cause

The outbox forgot a holder once it had handled its end. A third worker still redirected to that holder, so the outbox opened a second pair
of streams with the same identity, from position 0. Usually a spawned task marked it as ended before the next flush. But `FuturesUnordered` returns
after two tasks that have woken themselves, as those of a range delete do. The requests were then written, and the end of the stream read
the answer ring from position 0, where the old answers were still valid. The simulator polled until no task was ready before it sent a frame.

## Fix

- The outbox remembers a lease to which it has written for as long as its home lists it. A request to it ends at once as unconsumed, without a stream.
  After that no stream can be located, since a released lease is never listed again. `Directory::is_live` would not do: it can become true again while the
  listing of the own home is stale.
- Every decoded message is checked: the limits of keys, values and fences, that an answer has a request of its kind, and that a block is
  well-formed and covers its key. Anything else ends the session, which settles all outcomes as after a crash. Counters saturate.
- In half of the random seeds, `poll_tasks` returns early at 5% or 40% of the points where it may, and frames leave and replies arrive meanwhile.

## Other assumptions about the order of tasks

We read every `spawn` of the pool and the tree for state that only the new task sets. The others set their flag, or queue their work, before they spawn.
3,000 random seeds found no other such assumption.

## Cost

A few comparisons per delegated operation, and one map entry per ended holder for about 3 s.

## Tests

`mailbox_streams.rs`: `a_request_to_an_ended_holder_gets_no_answer_of_an_earlier_stream` fails with the seeded bug `reopen-ended-stream`, which is the old
behavior. Two more send invalid and random bytes in each direction.
