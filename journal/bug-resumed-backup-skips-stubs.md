# A resumed backup missed an erasure of an earlier release

**Found by** a model-run review of backups, and reproduced in a test.

**Symptom.** A pass with history was overtaken, saved its parts and was interrupted. A value was then erased without the erasure log, as version 0.2 does.
The next backup succeeded, and its restore had the value.

**Cause.** The pass after an overtaken one skips the search for stubs, to stay short. That assumed that the same call had already searched.

**Fix.** The start of a pass says whether it skips the search. A call ends only after a pass that began during the call and has searched.
That also covers a call that joins another process's continuation.

**Test.** `TestResumedOvertakenBackupHasUnloggedErasure` fails without the fix.

**Cost.** Such a call searches once more.

**Wrong guess.** The start of a pass has no size limit: one with 1.5 million erased keys, 99 MB, was stored in memory and read back.
