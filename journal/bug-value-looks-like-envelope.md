# A value of version 0.4 that starts like an envelope read as its inner value

**Found by** a model-run test on real processes.

**Symptom.** Version 0.4 stored the config `{"$ledger_schema":1,"value":...}`, and later versions returned only its member `value`.

**Cause.** Version 0.5 introduced envelopes, and escaped only the values that it wrote itself.

**Fix.** No value has an envelope before format 3, and the upgrade to that format stores `legacy_timestamp` in the catalog. Reads, puts, indexes and tenant copies escape a value at or below it. Rewriting such values in the upgrade was rejected: it reads all tables, and leaves their history wrong.

**Second fix.** A copy is created in the newest format, so it never runs that upgrade. The first line of an export, and of each part of a backup, now has the timestamp up to which its source has no envelope, and a load adds that to the catalog.
It is inferred for a full export or backup without history by version 0.4, and a tenant's export of that version is escaped as it is read. Adding the timestamp to the exported catalog instead was rejected: an increment does not repeat an unchanged catalog.

**Still open.** Version 0.5 has not stored when it finalized. There, the same bytes at the same timestamp can be a value of version 0.4 or an envelope, so no reader can be right in both cases.
The same holds for a backup or export by version 0.4 that has history or is an increment, and for one that version 0.5 has taken before format 3: their first lines equal those of a finalized database.
A refusal is no way out either. Version 0.5 does not record that a table has schema versions, so it would hit every record with a version that 0.5 has written, to protect a value that starts with `{"$ledger_schema":`.
The timestamp is also missing after the upgrade of a read-only database, and it does not cover a value to which an earlier version's import or cancellation has given a new timestamp.

**Test.** `TestValueFromBeforeFormat3IsNoEnvelope`, `TestValueInBackupFromBeforeFormat3IsNoEnvelope` and `TestValueInExportFromBeforeFormat3IsNoEnvelope`. `TestValueFromBeforeFinalizationByVersion05IsNoEnvelope`, `TestValueInIncrementByVersion04IsNoEnvelope` and `TestValueInExportWithHistoryByVersion04IsNoEnvelope` are expected to fail.

**Cost.** An instance reads the catalog once before it decodes its first record with a schema version, and for a backup with history or an export of an earlier time. Reading it for every export took a small increment from at most 28 GETs to 35, so the others use the format marker. The upgrade to format 3 takes a snapshot of the tables and one commit. A first line from which a tool has removed `removal` or `all_gaps` counts as that of version 0.4.
