# Open: `close` aborts a started scan

**Found by.** A model-run test of the library.

**How it showed.** Scans that raced `close` failed with `NotApplied(Closed)`.

**Cause.** By the code, a `Scan` holds no `Call`, so `close` does not wait for one that has returned pages.

**Fix.** None has been tried, and there is no test yet.
