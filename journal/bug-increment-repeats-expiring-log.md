# Each increment with history repeated a log that has a MaxAge

**Found by** an independent test, on the day of [the change that caused it](bug-consumer-misses-returned-events.md). No release has it.

**How it showed.** A log has a `MaxAge`, and one younger event, or one tenant, was deleted before a trim. Each later backup with history saved about 3,000 records instead of 1 or 2, until that event had the age too. Restores were correct.

**Cause.** A trim raised `MaxPurgedTimestamp` to the expiry's tombstone, which is about the present. `findEarlierTrims` takes that field for the bound of the trimmed values.
It found the deleted event below the bound, and replaced the keys of the floor.

**Fix.** A trim counts only values again. It leaves its floor and one deletion of each stream, from which an import knows that a consumer may have passed an event.
An erasure destroys that deletion, so an erasure of an append counts the trimmed floors of its key.

| Option | Result |
| --- | --- |
| Count deletions only in erasures, without the floors | A consumer misses an event that was deleted after the export, trimmed, erased and imported |
| Count only the application's deletions in a trim (by reasoning) | A tenant's deletion includes events that are about to be trimmed, so the log is repeated again |
| Read the trimmed floor in the import (by reasoning) | The floor of an erasure of the policy's whole prefix can replace it |
| A separate field in the head (by reasoning) | Exact, but backups, standbys and the format would all change |

**Other readers.** `findUnloggedErasures` and `recheckChange` read more with a higher bound, and a standby sends one more request. Their results do not change. Without an erasure, all have their former bound.

**Cost.** An erased value has always raised the bound, so a log was repeated if a deleted event that it still keeps was older than an erased value of its partition.
The erasure of an append now raises it to the last trim, or to the erasure if later events stay. So younger deleted events have that effect too, until they are trimmed.

**Limit, by reasoning.** If an erasure covers a policy's whole prefix and its first step removes only other keys than appends, its floor might replace the trimmed one before that is counted.
Two attempts with 130 large values before the stream did not show it. In the one case whose floors were printed, the trimmed floor stayed because of its `StatusBound`.

**Tests.** `TestIncrementDoesNotRepeatExpiringLogWithDeletedEvent` failed before the fix. `TestConsumerIsRefusedAfterTrimAndErasureHideThatItHasPassedEvent` fails with the first option.
`TestConsumerMissesNoEventThatImportReturns` passes 1,000 seeds, each with and without erasures.
