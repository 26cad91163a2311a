# The runbook for a lost write erased other keys

**Found by** an independent model-run test of the operator's tools, from reading [the runbook](../docs/runbook/lost-append-write.md).

**Symptom and cause.** Its `ledger erase --prefix KEY --yes` also destroyed every key that extends the damaged one, such as `KEY/note`.

**Fix.** It erases the range from `KEY` to `KEY\x01`. A command's argument cannot have a zero byte, so the runbook gives the exact `EraseRange` for keys that continue with one.

**Cost.** None.

**Test.** `TestOperatorRepairsAppendThatReplacedLaterVersion` now has a longer key, which it lost with the earlier step.
