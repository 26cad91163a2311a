# A restore has the partitions of the first backup at its URL

**Found by** an independent model-run test of backups, with separate processes and no fault.

**Symptom.** After one early backup and later increments, the original had 265 partitions with data, and the restored database had 1.

**Cause.** The first pass fixes the parts of a backup, and a restore built its partitions from whole parts.

| Option | Verdict |
| --- | --- |
| New parts in each pass | Not built. An increment must cover the same keys as its base, and version 0.5 must read the backup |
| One task for each restored partition | Not built. Each would read all of its part, 265 times in this case |
| The start keys in the start of each pass | Not built. A restore holds all starts in memory |
| **A layout object for each pass. The task of a part writes one piece for each partition that it overlaps** | Chosen |

**Erased start keys.** A layout omits those that are erased by its time. A restore of an earlier state applies the later erasures too, and no later pass checks the start keys of every earlier layout.
It therefore takes those start keys of the restored pass that the last pass has too, or that are in the plan, which every pass checks. Taking the whole last layout [was a fault](bug-start-key-outlasts-its-record.md).

**Compatibility.** Version 0.5 ignores the layouts. A job that it has begun, a backup whose last pass it has run, and the first copy of a standby use the partitions of the plan.

**Cost.** A pass reads every head twice more, and stores one more result. A part still has one task, so a backup that began with a small database is saved and restored by few processes.

**Test.** `TestRestoreHasPartitionsOfItsLastBackup`.
