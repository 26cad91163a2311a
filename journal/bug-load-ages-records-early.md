# Retention counted the duration of a load as age

**Found by** a model-run test of retention, by reading the code.

**Symptom.** The records of a load that was resumed after two hours expired at once under a `MaxAge` of one hour. Separately, the 1,025th clock report evicted the oldest, and its commits could expire early.

**Cause.** Records without a timestamp get that of the load's start, which every attempt must share.

**Fix.** Before the database appears, the load stores a clock lag for that timestamp. A list at its limit joins its oldest report to the one with the nearest offset.

**Tests.** `TestResumedLoadExpiresNoRecordEarly` and `TestLaterReportsEvictNoLag`.

**Cost.** One LIST and up to three further requests for each load. Until the loaded records are due, other values can outlast their age by the load's duration.
