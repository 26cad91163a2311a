# A resumed import or restore deleted the tenant

**Found by** an independent model-run test of package table, on real processes.

**Symptom.** `import-parent` of 30,000 records was paused, and its repetition succeeded. The first process resumed, met a final error, and left 2 or 0 records.

**Cause.** The undo took every current value that equalled one in the file for its own write. Nothing told a call that another had taken over.

**Fix.** A parent has a claim key, which is a fencing token (`table/parent_claim.go`). A call reads it first, and adds a version after its check, unless
another call has since. Each later transaction reads the key, and requires that its newest version is the call's own. The undo selects versions by the IDs
of the call's attempts, and runs under the same claim. An undo that leaves anything says that the parent is partly changed.
`DeleteParent` adds a version too, and an erasure of the parent removes them all. An import also compares a digest of its input between the passes, because the file can be replaced.

| Option | Result |
| --- | --- |
| Undo by transaction ID alone | The repetition skips equal values, so it relies on exactly those versions |
| Claim before the check | A mistaken call, which changes nothing, would stop a running one |
| Claim after the check, and trust the check | The earlier call can undo its writes in between. The call therefore checks again if the parent has changed |
| A value in the claim key | The export of fa7faaa would take it for a record. Deletions are invisible to that release, and an erasure of the parent removes them |
| The undo claims again, to decide its unknown outcomes | Built first. It superseded a repetition that was still checking, which a test showed. The undo now writes a second key |
| `DeleteParent` takes the claim in a commit of its own | Built first. It doubled the commits of a small deletion, and the reproduction of a lost reply no longer reached the deletion |

**Tests.** `TestResumedUndoKeepsResultOfRepetition`, `TestRepetitionWritesWhatWasUndoneDuringItsCheck`, `TestResumedParentOperationWritesNothingAfterErasure`,
`TestImportOfReplacedInputIsUndone`, `TestDeleteParentSupersedesPausedParentOperation`, `TestParentOperationWithStalledFirstReadKeepsLaterCommits`,
and `TestParentOperationWithLapsedProtectionKeepsRecords` for a pause in which retention trims the history.

**Cost.** One more commit and one more version per import or restore, even if it changes nothing, and one version per `DeleteParent`. Each transaction reads two more keys and one history.
A parent that changes during the check is checked twice. A process of fa7faaa neither takes nor respects a claim.
A killed call's claim can land during the check of its repetition, which then gets `ErrParentChanged` and must be repeated once more. Ignoring a claim without
writes was rejected: a resumed call could then displace a later one, or pass a `DeleteParent` that was meant to cancel it.

**Limit.** A process that is paused before it calls the library is indistinguishable from one that was started later. If the first read stalls, only the
instance's clock shows that a claim is later than the call, as for [a removal](bug-stalled-removal.md). A clock that is behind then causes a needless refusal, and one that is ahead hides the repetition.

**Why the random tests missed it.** Their clients repeated a call only after it had returned. The simulation and `ledger audit` now stall an import, restore or deletion before
a commit point, repeat it, write the tenant, and resume the first call. On fa7faaa that fails 8 of the 20 seeds of `TestTenants`, and 4 of 9 rounds of an audit of 30 s.
With the fix, 300 further seeds passed.
