# A damaged origin failed every export and backup

**Found by** an independent model-run test of restores, before any release had it.

**How it showed.** After one bit of a restored database's `origin` or `ancestors` object changed, `export` and `backup` failed with `ErrCorrupt`, although all records were intact. fa7faaa saved both databases.

**Cause.** Since d84c158b, each pass [lists the database's ancestors](bug-second-restore-refuses-feed-cursor.md), and every error of that read was fatal. Only feed cursors need the list.
A damaged `ancestors` object also refused a cursor of the direct original, which needs only `origin`.

**Fix.** `LoadLineage` returns the ancestors that it has read beside its error. After `ErrCorrupt`, a pass logs a warning that names the object, and lists only those.
Any other error still fails the pass, so that an outage cannot shorten the list.

**Cost.** A cursor of an omitted ancestor gets `ErrCorrupt` from the damaged database, and `ErrInvalidArgument` from its copy.

**Tests.** All four cases of `TestBackupFinishesBesideDamagedLineage` failed before the fix. `TestExportFailsIfStoreRejectsReadOfLineage` covers other errors.
