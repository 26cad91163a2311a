# An older release dropped a value that the command line had stored

**Found by** a model-run test on real processes.

**Symptom.** Schema version 1 adds the flag `admin`, and names only another member. `ledger table put` grants the flag in a record of version 0. A put of the older release then drops it.

**Cause.** [An untyped put keeps the record's version](bug-untyped-put-raises-schema-version.md) unless it alters a named member. An older release replaced a scalar that it cannot reproduce unless the *record* had a higher version.

| Option | Result |
| --- | --- |
| Always give the record the highest version | `PutRecord` refuses the members in a former notation again, for good |
| Two versions in the record, one for the notation and one for protection | Exact, but version 0.5 would misread that envelope, also after a tenant's move |
| Raise the version if the put alters a member that the newest type decodes itself | Misses a member that only the older type decodes itself |
| **Refuse that replacement if the *table* has a higher version** | Chosen |

**Cost.** The older release can no longer change such a scalar, or overwrite a record that it cannot decode, once a newer one has written the table. It already could not leave it unchanged. `ReplaceRecord` still can.
The put reads the catalog only in those cases, and when it is refused anyway.

**Test.** `TestOlderPutKeepsValueOfUntypedPutInUnnamedMember` fails without the fix.
