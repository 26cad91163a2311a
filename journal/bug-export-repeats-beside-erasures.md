# An export never ended beside frequent erasures

**Found by** an independent model-run test of known limits.

**Symptom.** An export of 4 million records beside one `EraseRecord` every 2 s failed after 32 passes, 11 minutes and 23 GB of temporary file.

**Cause.** The floor of an erasure covers a whole index, so each later pass reads all of it. That takes longer than the time between two erasures, so each pass was overtaken again.

**Fix.** From its third pass on, an export, a backup or `ledger table export` stores a protection for which new erasures wait, after their deletion and before their purge.
An erasure that has passed that check removes only versions that had ended before the next pass, so that pass is complete. The protection has an empty range, which earlier
releases ignore. No result depends on it, because a pass still detects every removal.

**Tests.** `TestPassesThatOutlastEveryErasureComeToAnEnd` fails after 32 passes without the wait. `TestErasureWaitsOnlyForALaterPassOfALiveInstance` bounds the delay.

**Rejected,** without being built:
- A log of the erased entries, even as digests, lets anybody confirm a guessed value.
- Reading only the rewritten leaves misses entries that were removed from buffers, and ordinary writes rewrite most leaves of a busy index.
- Deriving the removed entries from the manifests of earlier passes needs the catalog, and an exchange between all parts of a backup. Records of format 1 have no manifest.

**Cost.** Erasures never waited before. Now one can wait for a pass, which reads the changes and the affected index partitions, or for a minute after the exporter has died.
Every erasure takes one more GET. The erasures of earlier releases do not wait.
