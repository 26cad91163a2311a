# A put at a consumer's position hid an expired append

**Found by** an independent model-run test of the clients, before any release had the fault.

**How it showed.** A consumer marked its last job as done with `PutValue`, after the next job had expired unread. Its listing with `After` returned the third job and no error.

**Cause.** The [fix for imported events](bug-log-unreadable-after-import.md) took any later version of the position's key for an import, and ignored the removals before it.

**Fix.** That holds only in a log, whose events nothing but an import or restore rewrites.

**Wrong guess.** The check reads only the first partition of a listing, and a test with a forced split among the appends failed. No real partition can start there: see `IsValidSeparator`.

**Cost.** As in version 0.3, `After` at a raw append that was imported after its removal gets `ErrHistoryUnavailable`. Page cursors work.

**Test.** `TestPutAtPositionHidesNoExpiredAppend` failed before the fix.
