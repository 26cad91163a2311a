# A stalled drop destroyed what followed its repetition

**Found by** an independent model-run test of operator tools.

**How it showed.** `DropTable` was cut off from the store before its first read. Another process repeated the drop, and a client created the table anew.
The first call resumed, and destroyed the new record with its history. `drop-index` dropped a rebuilt unique index in the same way. Both reported success.

**Cause.** A drop identified its table or index by its first read. The [fixes for stalled removals](bug-ambiguous-removal-start.md) had left drops out.

**Fix.** A drop records its start as the other removals do. If the catalog's history shows that its target may be newer than that, it returns `ErrConcurrentWrite`.
The same search replaces two separate checks for a stall after the first read. It shares the limits of the other removals.

**Tests.** `TestStalledDropKeepsWhatFollowedItsRepetition` failed before the fix, except for its stall after the first read. `TestStalledDropWithoutRepetitionSucceeds` guards against needless refusals.

**Cost.** One more read of the catalog, and no commit within 500 ms of the start.
