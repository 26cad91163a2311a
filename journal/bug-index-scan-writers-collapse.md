# Closures that scan an index and write in it collapse

**Open.** It is what remains of [the collapse of a quota's writers](bug-quota-writers-collapse.md), and version 0.5 has it too.

**Symptom.** 300 closures read the last entry of an index and insert the next record. 160 to 276 of them time out, in 13 runs in virtual time.

**Cause.** They get no turns, and take advisory locks. The same holds for `GetRangeCount`, for a log, and for a scan with a `Limit` and a bound.

**Why the fix does not extend to them.** A predicted entry of an index leads to a record in another partition, whose commit has not happened. The turn would have to carry that record,
and its reader to validate it across partitions. A scan of a log needs the gaps above each event, which a prediction lacks. Neither was built.

**Test.** `TestWritersThatScanOneIndexAllCommit` is an expected failure.
