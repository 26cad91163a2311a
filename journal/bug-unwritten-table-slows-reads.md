# A read of a table without a write takes a second round trip

**Found by** a model-run test on real processes. Version 0.5 passes.

**Symptom.** A poll also checks an optional table that nobody has written. With read leases its median rose from 0.2 to 54 ms, and in store-only mode from 52 to 100 ms.
300 closures that read such a table and rewrite a hot record made 17 commits per second instead of 1,846, and 16 instead of 496 in store-only mode.

**Cause.** No fence [proves the key type](table-key-checks.md) of an absent table, so each read loads the catalog. That load accepted no lease, and each run of a closure repeated it inside its turn.

**Fix.** It accepts a lease if its read does. That is as strong as the read itself, and the median is 0.3 ms.
A closure accepts any load that its instance has begun since the start of the call, which is a catalog that was current during the call. The hot record then had 1,358 commits per second, and 550 in store-only mode, in one run each on a busy machine.
That alone gave [a wrong answer](bug-run-trusts-absent-table.md), so a transaction now also validates the catalog, which has lowered these rates.

**Rejected.** Trusting a cached catalog that lacks the table. A registration raises no fence, so a program with another key type would take the table for empty for good.

**Open.** Without leases, the read takes two round trips instead of one, and a read transaction up to three. Loading the catalog beside the keys would save the time, but not the GET.

**Tests.** `TestReadOfUnwrittenTableUsesLeaseAndChecksKeyType` and `TestRepeatedRunOnUnwrittenTableLoadsNoCatalog` fail without the fix. `TestReadOfUnwrittenTableTakesOneRoundTrip` is expected to fail.
