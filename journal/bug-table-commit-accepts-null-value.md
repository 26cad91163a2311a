# `ledger table commit` stored a null value

**Found by** a model-run test on real processes.

**Symptom.** jq wrote `"value":null` for a misspelled member, and the command replaced the record by `null`.

**Cause.** The check of null fields omitted `value`.

**Fix.** The line is refused. `"value_text":"null"` stores that value.

**Test.** The script `table-floats.txtar`.

**Cost.** None.
