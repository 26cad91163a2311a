# A first page got ErrHistoryUnavailable

**Found by** an independent model-run test of listings beside erasures.

**How it showed.** A `ListPage` without a cursor or `AsOf` paused while a large value was replaced and erased. It got `ErrHistoryUnavailable`, where other reads of the present get `ErrRetryable`.

**Cause.** A page always reads a snapshot, so its errors were those of an earlier time, even if the call had chosen that time itself.

**Fix.** Such a page returns `ErrRetryable` for an erased value, also behind an index entry. My first fix missed a page that loses a node to the purge, and then
finds a history floor. A listing after an expired event keeps its error, which no repetition would avoid.

**Test.** All six cases of `TestFirstPageBesideErasureIsRetryable` failed before the fix.

**Cost.** None.
