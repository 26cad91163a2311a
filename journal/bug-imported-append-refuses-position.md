# `After` is refused at a raw append that was imported after its removal

**Found by** an independent model-run test of listings.

**How it shows.** Raw appends are exported, erased and imported. A listing with `After` at one of them gets `ErrHistoryUnavailable`, as in version 0.3. Page cursors and the logs of package `table` work.

**Cause.** The timestamp in the key precedes the removal, so later appends may be missing.

**Attempt.** Counting only the removals after the key's last write [let a consumer skip an expired append](bug-put-hides-expired-append.md), because a version does not say whether an import or a put wrote it. The refusal is the lesser harm.

**Test.** `TestListingContinuesAfterRawAppendThatWasErasedAndImported` is an expected failure.

## How it ended

Fixed in version 0.5 by [the rule for positions](stream-positions.md). The import decides once whether events may be missing: only if the partition has purged a value that is later than the export.
