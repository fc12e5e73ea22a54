# `add --replace` succeeded without the new server

**Found by** a model-run test of the membership commands on real processes.

**Symptom.** The new server crashed during the drain, or both addresses were equal. The command drained the old server for good, and told the
operator to stop it. The pool had one member fewer and no reserve.

**Cause.** `replace_server` never looked at the new address after its admission, and proposed the drain again when the eviction had cancelled it.

**Fix.** Every step after the admission fails unless the new address is a member, so a cancelled drain stays cancelled. Equal addresses are refused.
`add`, `drain` and `add --replace` also report no success while a change is accepted, since that could be the eviction of the new server.

**Cost.** One more round trip at the end of each command.

**Tests.** `membership/replacement.rs`.
