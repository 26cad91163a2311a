# The memory of a restore grew with the count of backups

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A restore of 80 backups of 2 MB took 517 MiB.

**Cause.** The merge of a part read all passes at once, and each reader holds a decompressed segment of up to 8 MiB.

**Fix.** It reads eight increments at a time, and keeps the result so far in a temporary file.

**Tests.** In `TestMemoryOfRestoreDoesNotGrowWithBackupCount`, with 120 backups of 1 MiB, the live heap grows by 18 MiB, and by 262 MiB without the fix.

**Cost.** A part is written to a temporary file and read again once for every eight increments.
