# An instance refuses its own timestamp after a clock step

**Found by** the simulation: `TestTenants`, seed 31, which has clock jumps of up to 10 s and a store that reports no time.

**How it showed.** `EraseRecord` returned `ErrInvalidArgument` for a timestamp 4 s in the future. The scripted test gives the same error, after the record is erased.

**Cause.** A removal ends by advancing the clocks of its heads to the instance's timestamp, which is a reading of the wall clock. If that clock stepped back by more than 2 s before a
PUT had stored a similar reading, the check against reads of the future refused it. A read `AsOf` the result of `DB.GetTimestamp` failed in the same way.

**Failed attempts.** Scripts with one backward step in each phase of an erasure passed. Its last commit directly precedes that timestamp, and stores the clock's reading in a head.
The clock must also step forward, or the process pause, after that commit.

**Fix.** An instance counts each timestamp that it has selected as reached. Its later commits were already above those.

**Cost.** No request. Such a call now advances the heads' clocks to the wrong reading, as any commit of that instance does.

**Tests.** `TestErasureSucceedsAfterBackwardClockStep` and `TestOwnTimestampIsReadableAfterBackwardClockStep` failed before the fix.
