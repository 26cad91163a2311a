# An ordinary key of version 0.1 was replayed as an idempotency record

**Found by** a model-run review of eased tests (7e1f51f had removed the assertion), and then on real processes.

**Symptom.** Version 0.1 had inserted `org/acme/invoice-17`. After the upgrade, the first call with the prefix `org/acme/` and the key `invoice-17`
returned success, wrote nothing, and had that value as its result. The record of prefix `request/1` and key `23` did the same to `request/12` and `3`.

**Cause.** Format 1 stored a record as an ordinary insert at prefix + key, and every such insert counted as the record.

**Fix.** By default the value is replayed only if its transaction has, for each key that the call writes, the version that the call would have created from the
version before it. If the call sets a result, that must equal the value. Any other call gets `ErrIdempotencyKeyReused`, which names the key. `WithLegacyReplay` lets an application state
that a prefix held only records, so that a repetition with another result or other writes replays too.

**Rejected.** Rules about names, such as a prefix that ends with a slash: they pass the first report and prove nothing. Refusing every call: no
repetition from version 0.1 would replay without a change to the program. The first version of the fix compared even an empty result, and accepted any
amount of an add. It refused a real repetition whose result a retention policy had destroyed. An independent model-run test of the second version found that it
took the value as evidence for itself if the call wrote that key or nothing, and that it compared the manifests of package `table`, which format 1 lacks.

**What that left open.** Let transaction A insert an ordinary empty value at prefix + key and add 1 to a counter. Let call B, which has that prefix and key
and no result, add 1 to the counter. Version 0.1 stores the same bytes for both. After B, a later call like B must not commit, and is promised a replay. After A it must not be replayed.
`TestFirstCallCommitsBesideOrdinaryValueOfEqualLegacyTransaction` was the expected failure.

**Tests.** `TestLegacyValueReplaysOnlyForEqualCall` failed before the fix. `TestLegacyIdempotencyRecordsReplayAfterRangeDeletion` checks the imported databases again, and expects a refusal there.
Its form before 7e1f51f expected a commit. No code can pass that: in a version 1 export, the lines of the put `b/plan` and of the record `b/flushed` have the same form.

**Cost.** Without the option, a repetition from version 0.1 whose closure fails, or writes something else, is refused instead of replayed. A replay reads one history per written key.

**How it ended.** Only the operator knows what a prefix held, so that fact is now stored: `ledger upgrade --idempotency-prefix`. A value of format 1 replays under a declared prefix, and
any other call that meets one is refused. The comparison of writes and `WithLegacyReplay` are deleted. Tests: `TestLegacyValueReplaysOnlyUnderDeclaredPrefix`, `TestOrdinaryValueOfEqualLegacyTransactionIsNotReplayed`.
