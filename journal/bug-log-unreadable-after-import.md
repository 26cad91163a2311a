# Events that were imported after their erasure could not be paged

**Found by** an independent model-run test of data removal, on real processes.

**Symptom.** After `ExportParent`, `EraseParent` and `ImportParent`, the second page of the tenant's log always gave `ErrHistoryUnavailable`.

**Cause.** A listing that continues after an event compared the timestamp in the event's key with the erasure's floor. An imported event keeps its key.
The search for expired events had the same fault, if the import followed their expiry.

**Fix.** Before it refuses, the listing reads when that event's value was last written, and counts only the removals after that.

**Test.** `TestEventsThatWereImportedAfterTheirRemovalCanBePaged`, which also requires the error after a second removal.

**Cost.** One history read per page of such events. A position is only a key, so a consumer from before the removal also continues once its event is back.
It gets no error for removed events that the export lacked.
