# A value of version 0.4 that starts like an envelope read as its inner value

**Found by** a model-run test on real processes.

**Symptom.** Version 0.4 stored the config `{"$ledger_schema":1,"value":...}`, and later versions returned only its member `value`.

**Cause.** Version 0.5 introduced envelopes, and escaped only the values that it wrote itself.

**Fix.** No value has an envelope before format 3, and the upgrade to that format stores `legacy_timestamp` in the catalog. Reads, puts, indexes and tenant copies escape a value at or below it. Rewriting such values in the upgrade was rejected: it reads all tables, and leaves their history wrong.

**Still open.** Version 0.5 has not stored when it finalized, so nothing tells the two apart in such a database. The timestamp is also missing after the upgrade of a read-only database and after the restore of a backup from before format 3, and it does not cover a value that gets a new timestamp from an export of version 0.4, an import into an existing database or a cancellation.

**Test.** `TestValueFromBeforeFormat3IsNoEnvelope`. `TestValueFromBeforeFinalizationByVersion05IsNoEnvelope` is expected to fail.

**Cost.** An instance reads the catalog once before it decodes its first record with a schema version. The upgrade to format 3 takes a snapshot of the tables and one commit.
