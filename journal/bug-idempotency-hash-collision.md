# Bug: an idempotency key accepted another request

**Found by** an independent, model-run test of clients. A second `ONCE id SET k VALUE` with another value replied `OK` and stored nothing, if both values had 8 bytes of the public secret of XXH3.

## Cause

The record identified its operations by an unkeyed XXH3 hash, which those bytes make ignore the next ones.

## Fix

The record now ends with a tag and 20 bytes of the SHA-256 of the operations. Earlier releases ignore bytes after the results, so a client can repeat a request on a server of either release. A new version of the record would have made them refuse a true repetition. The tag is no valid result, so no longer request can parse the digest as its results. A record without a digest is still accepted, and stays as weak as it was until it is deleted.

## Test

`operations_with_the_same_xxh3_hash_do_not_share_a_record`. The test of the stable encoding now also requires that a record of an earlier release decodes.

## Cost

21 bytes for each idempotency key, which count toward the 64 KiB of its results.
