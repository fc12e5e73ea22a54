# With a small `with_max_pending`, a lone scan failed as overloaded

**Found by** a model's reading of the library, and shown by the test.

**Cause.** A long scan reads up to 16 pages and one list of fences at once, whatever the limit is.

**Fix.** It stays within the limit, and below 3 it reads one page at a time. That costs nothing at the default.

**Test.** `a_lone_call_succeeds_with_any_pending_limit`, which also covers bulk loads and bulk deletes.
