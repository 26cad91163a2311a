# One write finalized a database of format 1

**Found by** a model-run review of the manual and of the tests that earlier commits had removed.

**Symptom.** If the instances of version 0.1 had been idle for 5 s, one write, `gc` or `ResolveToken` of a canary finalized the upgrade.
The old fleet then got `ErrNewerFormat`, and no rollback was possible.

**Cause.** `Format.PrepareWrite` took two equal listings of the heads for proof that the old fleet had stopped. An idle instance leaves no trace.
Commit 4d18673 chose that rule on purpose ([upgrade-gate.md](upgrade-gate.md)), and deleted the test of the safe one.

**Fix.** `PrepareWrite` is gone. Every write gets `ErrUpgradePending` until `ledger upgrade --finalize`.

**Test.** `TestIdleLegacyDatabaseKeepsItsFormatUntilUpgradeIsFinal` and the mutation `write-finalizes-upgrade` are restored. The test failed in both modes before the fix.

**Cost.** A deployment over format 1 that omits the step cannot write. Its error names the command, and running instances recover without a restart.
