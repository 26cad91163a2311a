# An erasure during a slow GET ended a wait

**Found by** an independent model-run test of the table API. `WaitUntil` and another tenant's insert got `ErrRetryable` when a value was replaced and erased during its GET.

**Cause.** Nothing repeated a run after `ErrErasedDuringRead`.

**Fix.** `repeatCall` repeats read transactions, waits and write transactions with fresh heads until the context ends, never after an unknown outcome. Reads outside a transaction, such as a first `ListPage`, still return `ErrRetryable`.

**Cost.** One more run of the closure.

**Test.** `TestErasureDuringReadRepeatsClosure`.
