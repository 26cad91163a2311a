# `InspectMembers` and `ResumeMember` never time out

**Found by** an independent model-run test of rolling upgrades.

**How it showed.** Three `ledger inspect --members` processes were still running minutes after their store had been killed.

**Cause.** Both calls ran as unbounded operations, although they are neither scans nor waits.

**Fix.** They run as bounded calls, like `LocateKey`, which makes the same requests. The other unbounded calls wait, or can read every head or key of a range, and keep no default timeout.

**Cost.** On a store that needs over 30 s for a few round trips, the caller must pass a longer deadline.

**Test.** Both cases of `TestShortAdminCallsTimeOutInStoreOutage` failed before the fix.
