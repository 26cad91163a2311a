# `EraseRecord` of an outdated declaration erased all records with that prefix

**Found by** a model-run test on real processes.

**Symptom.** A table was dropped, and declared again with a longer key. An older instance's `EraseRecord("acme")` destroyed all records of acme. `DropTable`, `DropIndex`, `EraseStream` and `DeleteStream` did not check either.

**Cause.** The job erases the keys that start with the encoded key, and nothing compared the declaration with the catalog.

**Fix.** The transaction that starts the job runs [the check of key types](table-key-checks.md), so a pause before it changes nothing. Nothing stores the key type of a log or counter: their erasures refuse a prefix with longer keys, and `DeleteStream` deletes only the keys of events.

**Test.** `TestEachMethodRefusesOutdatedKeyType` calls every exported method with three states of the cached catalog. 78 of its 204 cases failed before. `TestRemovalOfStreamOrCounterSparesLongerKeys` failed too.

**Cost.** One more read in that transaction. A table can be dropped only with its stored key type.
