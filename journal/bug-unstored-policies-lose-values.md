# Close returned nil with unstored retention policies

**Found by** a model-run test on real processes.

**Symptom.** An instance declared a year for 1,000 prefixes, wrote under each and closed without an error. About 700 policies were stored. An instance with an old, short age deleted the other values.

**Cause.** Each declaration started its own task, and all raced for one object at 10 to 20 successes per second. A task had one timeout, its error was dropped, and its retry stopped at Close.
A process that was killed after a commit had the same window with a single policy.

**Fix.** One task per instance stores all new policies with one PUT. Close waits for it, makes a last attempt, and returns its error. A commit of a key with an unstored policy waits after its closure.

**Rejected.**
- A synchronous `DeclareRetention`. It has no context, and 1,000 calls would take 2,000 sequential requests.
- Making every commit wait. A service that declares a policy per new tenant would delay all other tenants.
- Refusing commits while the registry is damaged or forbidden. One object would then stop all writes with an idempotency key. They proceed, and the log and Close report the failure.

**Tests.** `TestCloseStoresEveryDeclaredPolicy`, `TestCloseReportsUnstoredPolicy`, `TestCloseStoresPolicyAfterFailedAttempt` and `TestCommitFollowsStorageOfItsPolicy`. All fail without the fix.

**Cost.** The first commit of a declared key waits for a GET, and a PUT if the policy is new; at most twice that. Declaring 1,000 policies and closing takes 0.14 to 0.22 s of virtual time and 6 PUTs, opening included. It exceeded 30 s before.
The first passes of many policies still compete for the registry.
