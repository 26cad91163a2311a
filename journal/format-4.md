# Format 4

**Problem.** Several fixes store facts that version 0.5 would misread, and it must run beside version 0.6 until finalization. The upgrade knew only one target: "current" meant both "has format 3" and "no earlier release runs".

| Question | Options | Choice |
| --- | --- | --- |
| How does code ask for a format? | Keep `HasCurrentFormat`: a database in format 3 would lose jobs, counts and leases until it is finalized again | `HasFormat(version)` and `RequireFormat(version)`, with the format that the caller needs |
| From format 2 | Two upgrades in a row, with twice the PUTs and two waits of 8 s | One. Only an upgrade to format 3 that has begun ends first, because its fence would refuse instances whose active format fell back to 2 |
| The target in a head's request | A new kind or field, which version 0.5 cannot decode. That is why finalization hung beside version 0.4 | `MinTimestamp` of the existing kind. Version 0.5 sends 0, which means 3 |
| The format of a peer | All eight flags are in use. Clearing `flagFollowsAssignment` would keep a single new member from learning assignments. A high bit in the roster version would refuse new members that have not polled yet | Fields that earlier versions ignore: the method of a reply, and the assignment version of a request |

## Finalization beside an earlier combiner

A model-run test found that finalization was silent for 155 s and then failed, while a store-only instance of version 0.4 combined a head: that cannot decode the request. Version 0.5 would decode it, and report it as done.
The step now checks the head's format, and tries the usual route and a direct PUT for 2 s each in turn. Direct PUTs alone would starve an operator on a slow link beside a busy owner.
It costs such a head 2 s and its combiner one lost race.

## Found by an independent test

| Fault | Fix |
| --- | --- |
| A standby accepted a finalization while its primary had format 3, so version 0.5 could not fail over | `FinalizeUpgrade` refuses a standby. Its replicator upgrades it |
| After an interrupted finalization by version 0.5, `ledger upgrade` named format 4 | The status has the target of the stored upgrade |

Not reproduced: if finalizations by both versions start at once, that of 0.6 can store its first stage just after 0.5 has reached the second. The active format then falls from 3 to 2 until 0.6 has rewritten the heads, and commits get `ErrFenced`.

## Fixtures

Format 3 had no stored fixture, because the loop of `TestStoredFormatsAreReadable` had been changed to skip the current format. Its writer had also stopped working: a flush made its split fail.
Both kinds of fixture were written by the code of version 0.5, before any change. The unfinished jobs are the states that a kill after a PUT leaves.
