# Closures that read an unwritten table fail while the catalog changes often

**Open. Found by** a test on real processes of an overloaded machine, without a fault. It is a cost of [the validation of absent tables](bug-run-trusts-absent-table.md).

**Symptom.** Each closure reads a key of an unwritten table, while peers create 10 tables per second. In three runs, 51, 88 and 247 of about 1,900 calls got `ErrRetryable`, and the median was 8 s.
Before the validation and in version 0.5, no call failed, and the medians were 1.1 and 0.6 s.

**Cause.** The catalog is one key, so each change of it conflicts with these closures.

A rerun that has locked that key also waits for its own lock if it then registers a table or records a notation. It took 1.2 s and three runs instead of 0.07 s and two, and always committed.

No fix was attempted. Without the validation the wrong answer would return, and version 0.5 registers a table without a key or a fence of its own that a run could validate.

**Test.** `TestRunOnUnwrittenTableIgnoresRegistrationOfOtherTable` is expected to fail. The wait for the own lock has no test.
