# A stalled backup blocked every erasure

**Found by** an independent model-run test of the backup fixes. No release had it.

**Symptom.** A backup was in its third pass when its destination stopped answering. No erasure of the healthy database returned.

**Cause.** From its third pass on, a backup renewed its delay of erasures for as long as it ran, with or without progress.

**Fix.** Each pass has its own delay, which it renews for twice the duration of the earlier passes, and at least for a minute. A pass that is overtaken after that gives the next one more time, so a backup still ends.

**Tests.** `TestErasureReturnsBesideStalledPass` fails without the fix. `TestErasureWaitsOnlyForALaterPassOfALiveInstance` now runs the earlier passes too, and expects the same delays.

**Cost.** A pass that is much slower than those before it can be overtaken again. Each pass after the third updates the registry twice more.
