# `verify` accepted a standby without its pass, and damaged side objects

**Found by** a model-run test of the operator's tools.

**Symptom.** It reported no fault for a standby that lacked `standby/pass` or `standby/checkpoint`, nor for a damaged `table-writers` or `members/roster`.

**Cause.** It had its own list of side objects, and took all for optional.

**Fix.** The names come from [the table of stored kinds](copy-rules.md), and a standby must have those two.

A damaged `table-writers` also failed every `BuildIndex`. That hint, the purge log and a standby's `state` now count as empty, and so does `successor` for `read-only off --force` (`TestDamagedSideObjectsStopNoForcedCommand`).

**Test.** `TestVerifyNamesMissingAndDamagedSideObjects`, which fails on version 0.5. **Cost.** Eight more GETs, and all are now concurrent.
