# The commands behind a failed MGET got no reply

**Found by** a model-run test of the RESP server. After a pause of 2 s, a `GET` behind a large `MGET` got no reply until its client sent more bytes.

**Cause.** The room of a turn with the [exemption](bug-large-mget-exceeds-timeout.md) is for that `MGET` only, and a connection ran again only if it had used some of its room.
Failing the deferred lookups uses none. The connection then had no running operation and was in no queue.

**Fix.** It runs again once the exempt read has no waiting key. Maintenance also gives a turn to any connection that has waiting commands and no running operation at its timeout. It costs nothing.

**Test.** `the_command_behind_a_multi_get_whose_discarded_lookups_time_out_gets_a_reply`.
