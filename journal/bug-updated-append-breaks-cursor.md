# The second page of a new snapshot failed after an updated append

**Found by** an independent model-run test of the clients.

**How it showed.** A put kept an appended key beyond the expiry of the next one. A page that ended at that key returned a cursor which got `ErrHistoryUnavailable` at once.

**Cause.** A cursor narrows the range as `Query.After` does, so the listing took it for a consumer's position and counted expiries from before its snapshot.

**Fix.** Only the start of the first page is checked as a position. That also holds when a scan continues on another version of a head.

**Cost.** None.

**Test.** `TestCursorContinuesAfterUpdatedAppend` failed before the fix.
