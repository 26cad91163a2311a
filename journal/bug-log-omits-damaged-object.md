# The log did not name a damaged roster

**Found by** the acceptance case `TestDskit1000DamagedRoster`, which passes on version 0.5.

**Symptom.** With a damaged `members/roster`, the warning said only "stored data is corrupt". The operator must know the name to repair it.

**Cause.** A regression from [the fix of logs that had keys](bug-expiry-logs-key-and-value.md). The log keeps the text of a `failure.ObjectError`, and drops that of
other wrappers. The roster and the retention registry wrapped their errors with `fmt.Errorf("object %s: ...")` instead.

**Fix.** Both use `ObjectError`, as all other objects do. A search for that pattern found no third. The failure to find an activity report's slot, which has only two constants, is marked as loggable.

**Test.** `TestLogNamesDamagedSideObject` fails for both objects without the fix.
