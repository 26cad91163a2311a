# `restore` reported success over a database that had changed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A rehearsal restored a backup and wrote to it. The same restore then printed "Restored", and the rehearsal's value stayed.

**Cause.** A repetition accepted any database that the same restore had created.

**Fix.** It reads the heads, and returns `ErrKeyExists` if one has an intent or a commit above the restored timestamp.

**Tests.** `TestRestoreIsRefusedOnceItsDatabaseHasChanged` fails without the fix.

**Cost.** A process that starts after the database exists reads every head once.
