# A copy lacked the state that is in no version of a key

**Found by** model-run tests of standbys and restores, on real processes.

| Symptom | What was not copied |
| --- | --- |
| A copy expired values minutes early, and an idempotent call committed twice | `clock-reports` and `clock-lags` |
| The import that created the primary ran again after a promotion, replaced a commit and returned an erased value | `imports/job-DIGEST` |
| A restored database had no maximum clock offset, so `AsOf` showed two owners of a name | Its fence |
| The first retention pass after a promotion ended a lagging consumer | The protections of feeds |
| A restored database expired values by a declaration that was shorter than the stored policy | The registry |
| The restore of a standby's backup refused the primary's feed cursors | The origin, which only a promotion stored |

**Cause.** Backups, exports and the standby each chose by hand what to carry.

**Fix.** [One table](copy-rules.md) has a rule for every stored kind, and one `State` carries the inherited ones into every copy.

**Tests.** `TestCopyExpiresNoValueEarly`, `TestCopyRepeatsNoLoadOfItsSource`, `TestCopyHasSettingsOfItsSource` and `TestCopyProtectsCursorOfLaggingFeed` each run six ways of copying, and fail on version 0.5.

**Cost.** About four more requests for each pass of a standby, beside its scans, and six for each pass of a backup or an export. A backup by version 0.5 has none of this state.
