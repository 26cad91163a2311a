# The end of a drop refused a tenant's import

**Found by** a model-run review of changed tests. `TestImportBesideRunningDrop` had ended the drop while the import read its input. Once imports copied their input first, the test ended it after the import.

**Symptom.** The test now ends the drop before each request of the import in turn. At 3 of 45 requests, the import of a tenant without a record in that table got `ErrHistoryUnavailable`. It had changed nothing.

**Cause.** The check chose its timestamp, and then loaded the catalog. That no longer had the table, so the check did not omit its keys, and met the drop's history floor.

**Fix.** `planFromPresent` starts again if the history is unavailable and the catalog is later than the timestamp. No job exists at that point.
Repeating after every such error was rejected: an erasure during the check must still refuse the import.
