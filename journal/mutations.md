# Mutations and scripted schedules

## Problem

A protocol test that passes says little until it has been seen to fail. The first core had almost no tests, and the protocol
model does not cover the paths that were added for speed: unlocked reads, chained closures, the deferred insert check, cursor
exclusions, holds, rejections without a PUT, and early commits.

## Options

| Option | Result |
| --- | --- |
| A mutation switch in the library, as in the model | Not built: 90 wrong branches would ship in the product |
| Search and replace pairs, compiled with `go test -overlay` | Chosen. The source stays as it is. A default test of 0.1 s checks that each search text matches once |
| The random simulation as the only detector | 1,000 seeds catch 70 of 90, and the 100 seeds of CI catch 58 |
| One scripted schedule per mutation (`internal/lab/scenario`, `internal/format/head`) | Chosen. They catch all 90, most in about 20 ms |

One build per mutation was too slow: 8 niced builds at a time finished 7 of 457 in four minutes on a busy machine. The overlay
now puts each mutated body behind a branch at the start of its function, and an environment variable selects one. 455 of 458 fit
into that one build. The others change a declaration or an import, and keep their own. Ten runs of each then took under four minutes on
that machine. Run all of them after a change to the protocol:

```sh
go test ./internal/lab/mutation -timeout 0 -args -mutate
go test ./internal/lab/mutation -timeout 0 -v -args -simulation-seeds=1000
```

The last column below is the first failing seed of 1 to 1,000 at commit 89ced54, from one run. Seeds do not replay exactly, and
any change to the library moves them. "no" means that all 1,000 passed.

## The model's mutations

The model has 34 mutations. Five of them are two here, because the library has the step in two places.

| Mutation | Test that fails | First failing seed |
| --- | --- | --- |
| `skip-advance-clock` | `TestReadAtTimestampIsRepeatable` | 2 |
| `skip-advance-clock-at-open` | `TestCursorExcludesCommitsThatStartAfterItOpened` | no |
| `skip-push` | `TestSnapshotPushesPendingWriter` | 26 |
| `skip-read-locks` | `TestReadLockPreventsWriteSkew` | 1 |
| `skip-deduplication-of-commit` | `TestReplayedCommitAppliesOnce` | 1 |
| `skip-deduplication-of-prewrite` | `TestReplayedPrewritePlacesNoSecondIntent` | 43 |
| `skip-second-read` | `TestReadTransactionRepeatsAfterCommitBetweenItsReads` | 3 |
| `treat-412-as-loss` | `TestTimedOutFlipThen412WhereWriterWon` | 2 |
| `treat-timeout-as-loss` | `TestCleanupAfterUnknownOutcomeKeepsCommittedData` | 12 |
| `skip-watermark-check-of-commit` | `TestPausedWriterResumesAfterAbortRecordIsPruned` | 1 |
| `skip-watermark-check-of-prewrite` | `TestReplayedPrewritePlacesNoSecondIntent` | 13 |
| `treat-watermark-as-abort` | `TestCommittedStatusOutlivesWatermarkWhileOwnerIsInDoubt` | 1 |
| `ignore-participant-clocks` | `TestCommitTimestampIsAboveParticipantClocks` | 1 |
| `release-read-lock-without-clock` | `TestWriteIsOrderedAfterCommittedReadLock` | 1 |
| `accept-committed-intent-in-one-get` | `TestCommittedIntentInOneGetNeedsSecondPass` | no |
| `open-snapshot-without-intents` | `TestSnapshotContainsAcknowledgedCommitThatIsStillAnIntent` | 12 |
| `split-drops-results` | `TestOutcomeOfAmbiguousPutSurvivesSplit` | 134 |
| `split-drops-statuses` | `TestOutcomeOfAmbiguousPutSurvivesSplit` | 44 |
| `split-resets-clock` | `TestSplitKeepsClock` | 3 |
| `drop-buffer-by-timestamp` | `TestFlushKeepsVersionThatResolvedWhileItRan` | 4 |
| `reclaim-node-without-watermark` | `TestGarbageCollectionIsSafeBesidePausedFlush` | 2 |
| `reclaim-value-without-watermark` | `TestGarbageCollectionIsSafeBesidePausedUpload` | 37 |
| `prune-abort-by-sender-revision` | `TestAbortedAttemptNeverCommits` | 10 |
| `abort-ignores-attempt-revision` | `TestCommittedAttemptIsNeverAborted` | 41 |
| `commit-checks-only-reads` | `TestCommitIsBlockedByIntentOnKeyThatItWrites` | 1 |
| `reclaim-checks-only-owner` | `TestGarbageCollectionKeepsObjectsThatSplitMovedToAnotherHead` | 2 |
| `install-flush-on-new-head` | `TestEditForAnotherHeadIsRejected` | no |
| `second-read-reuses-status` | `TestSecondPassLooksUpPendingStatusAgain` | 109 |
| `second-read-ignores-tombstones` | `TestSecondPassDetectsKeyThatWasCreatedAndDeleted` | 4 |
| `validate-by-head-clock` | `TestValidationDetectsIntentThatResolvesBelowClock` | 17 |
| `validate-by-max-timestamp` | `TestValidationDetectsIntentThatResolvesBelowClock` | 17 |
| `status-lookup-ignores-range` | `TestStatusIsReadFromHeadThatOwnsPrimaryKeyNow` | 4 |
| `apply-part-of-spanning-request` | `TestRequestThatSpansSplitIsRefusedWhole` | 1 |
| `split-keeps-range-lock-at-start-key` | `TestRangeLockCoversBothSidesOfSplit` | 31 |
| `retry-blocked-prewrite-with-new-id` | `TestBlockedPrewriteIsNotAppliedAgainFromOutbox` | 15 |
| `continue-one-get-read-at-clock` | `TestReadTransactionStaysConsistentAcrossReclaimedNode` | 61 |
| `open-snapshot-without-tree` | `TestSnapshotContainsAcknowledgedCommitThatIsFlushed` | 2 |
| `view-skips-intents-above-timestamp` | `TestTimestampReadIncludesAcknowledgedCommitInNewPartition` | no |
| `index-fetch-ignores-intents` | `TestIndexLookupAgreesWithRecordAtEveryStepOfCommit` | 28 |

These differ from the model:

- `install-flush-on-new-head` cannot happen end to end: an edit is routed by its head's start key, which never moves. The test
  applies such a request directly. `flush-ignores-tree-version` removes the check that the library depends on.
- `prune-abort-by-sender-revision`: a status has only the attempt's base revision. The mutation prunes an abort four revisions
  early, as a sender's older revision would.
- `continue-one-get-read-at-clock`: the library never continues at a clock. It continues on a later revision and validates both,
  so the mutation forgets the earlier reads.
- `validate-by-head-clock` and `validate-by-max-timestamp` put that number where the read's revision belongs.

Two of the model's entries are inapplicable, because they are stronger properties and not faults:

- `require-snapshot-real-time-order` is not promised. Under clock skew a timestamp snapshot may reorder unrelated commits that
  overlap its opening.
- `require-cursor-excludes-later-commits` holds in the library, which advances every clock when it opens a snapshot.
  `skip-advance-clock-at-open` removes that.

## Mutations of the paths that the model lacks

| Mutation | Test that fails | First failing seed |
| --- | --- | --- |
| `unlocked-read-skips-validation` | `TestUnlockedReadIsValidatedAfterPrewrites` | 1 |
| `unlocked-read-ignores-intents` | `TestUnlockedReadIsInvalidatedByIntent` | 75 |
| `reader-trusts-pending-unlocked-read` | `TestReaderAbortsAttemptWhoseUnlockedReadChanged` | 142 |
| `unlocked-read-has-no-upper-bound` | `TestUnlockedReaderCommitsBelowLaterWrite` | 17 |
| `commit-exceeds-upper-bound` | `TestUnlockedReaderIsAbortedWhenPushedPastLaterWrite` | 142 |
| `unlocked-read-has-no-lower-bound` | `TestUnlockedReaderCommitsAboveVersionThatItRead` | 17 |
| `lower-bound-ignores-intent` | `TestUnlockedReaderCommitsAboveIntentThatItRead` | 13 |
| `stack-on-other-unlocked-reads` | `TestWriteDoesNotStackOnAttemptWithOtherUnlockedReads` | no |
| `history-trusts-stacked-intent` | `TestHistoryIncludesVersionStackedAfterItsHeadWasRead` | no |
| `chained-read-skips-validation` | `TestChainedClosureRerunsIfItsPredecessorFails` | 9 |
| `chained-read-returns-closure-error` | `TestClosureErrorIsNotBasedOnChainedValue` | 749 |
| `chained-read-answers-version-read` | `TestVersionReadInChainHasItsTimestamp` | 9 |
| `skip-deferred-insert-check` | `TestInsertFindsKeyInTree` | 5 |
| `check-insert-before-prewrite` | `TestInsertFindsKeyFlushedAfterItsHeadWasRead` | 346 |
| `cursor-ignores-exclusions` | `TestCursorExcludesWriterThatCommitsBelowItsTimestamp` | no |
| `cursor-keeps-stable-timestamp` | `TestCursorExcludesWriterThatCommitsBelowItsTimestamp` | no |
| `cursor-in-one-head-accepts-committed-intent` | `TestCursorInOneHeadIncludesCommittedIntent` | 38 |
| `hold-is-pruned` | `TestHoldLetsAttemptCommitBelowWatermark` | no |
| `hold-ignores-watermark` | `TestLateHoldDoesNotReviveAbortedAttempt` | 814 |
| `held-attempt-reads-as-aborted` | `TestHeldAttemptCanBeAbortedBelowWatermark` | 1 |
| `reclaim-ignores-hold` | `TestHoldLetsAttemptCommitBelowWatermark` | no |
| `reclaim-ignores-intents` | `TestGarbageCollectionKeepsValueOfUnresolvedIntent` | 78 |
| `reject-without-put-despite-copy` | `TestRejectedRequestDoesNotApplyFromOutboxLater` | no |
| `reject-without-put-inside-batch` | `TestRejectionThatDependsOnUnstoredWriteIsNotReported` | 367 |
| `reject-without-put-on-any-head` | `TestConditionIsNotRejectedOnHeadOlderThanReads` | no |
| `early-commit-does-not-wait` | `TestEarlyCommitWaitsForItsPrewrite` | 3 |
| `early-commit-ignores-rejection` | `TestEarlyCommitDoesNotApplyAfterRejectedPrewrite` | 706 |
| `early-commit-ignores-participant-clock` | `TestEarlyCommitIsAboveParticipantClock` | 526 |
| `early-commit-skips-insert-check` | `TestEarlyCommitDoesNotClaimSlugThatIsInTree` | 94 |
| `early-insert-check-is-not-validated` | `TestEarlyCommitDoesNotClaimSlugFlushedAfterItsCheck` | no |
| `early-commit-is-treated-as-unsent` | `TestEarlyCommitWithUnconfirmedPrewriteHasUnknownOutcome` | 63 |
| `reject-without-put-despite-early-copy` | `TestRejectedCommitDoesNotApplyFromEarlyCopyLater` | no |
| `index-fetch-trusts-cached-head` | `TestIndexLookupDoesNotUseCachedHeadThatLacksVersion` | 123 |
| `scan-resumes-at-first-position` | `TestScanResumesAtItsNextKeyAfterSplitAndReclaimedNode` | no |
| `skip-append-push` | `TestConsumerThatPagesByLastKeyMissesNoAppend` | 21 |
| `append-conflicts-with-no-read` | `TestRangeReadConflictsWithTentativeAppend` | 11 |
| `validation-skips-live-tree` | `TestRangeReadDetectsPhantom` | 17 |
| `validation-skips-history-tree` | `TestAbsentPresentAbsentFailsValidation` | 93 |
| `closure-error-skips-validation` | `TestClosureErrorIsReturnedOnlyFromConsistentReads` | 39 |
| `commit-record-is-dropped` | `TestTokenOfCommittedTransactionResolvesMuchLater` | 1 |
| `status-lookup-skips-tree` | `TestIntentIsReadAsCommittedAfterItsStatusSankIntoTree` | 3 |
| `status-is-found-by-id-only` | `TestAlteredTokenCannotAbortCommittedTransaction` | no |
| `token-is-resolved-without-abort` | `TestResolvedTokenKeepsLateFlipFromCommitting` | 229 |
| `retry-skips-idempotency-record` | `TestIdempotentRetryReturnsFirstResultMuchLater` | 5 |
| `flush-ignores-tree-version` | `TestOnlyFirstOfTwoConcurrentFlushesIsInstalled` | 2 |
| `plan-loads-head-per-operation` | `TestOperationsOnOneKeyStayTogetherAcrossSplit` | no |
| `slow-get-replaces-cached-head` | `TestSlowGetReplyDoesNotReplaceNewerCachedHead` | no |
| `read-joins-earlier-get` | `TestReadDoesNotJoinEarlierGet` | 2 |
| `skip-fence-check` | `TestRequestBelowFenceIsRejected` | 78 |
| `skip-checksum` | `TestDamagedObjectGivesErrorThatNamesIt` | no |
| `skip-store-probe` | `TestStoreThatIgnoresConditionsIsRefused` | no |

The simulation cannot see some of these by construction: it alters no token, damages no object and has a safe store.
`hold-is-pruned` costs only a retry. Most other misses need a writer that stays between its prewrites and its flip while two or
three other calls complete in a particular order.

## What the review found

Each fault was found by reading the code, then reproduced by the test before it was fixed.

| Fault | Effect | Test |
| --- | --- | --- |
| Planning loaded a head once per operation | Across a split, one key got two versions with one timestamp, and adds were lost | `TestOperationsOnOneKeyStayTogetherAcrossSplit` |
| Reads were unlimited | 34,000 read keys of 1 KiB made a head too large to decode, so its partition was lost | `TestOversizedReadSetIsRefused` |
| Attempts were compared by ID only | An altered token rolled back part of a committed transaction | `TestAlteredTokenCannotAbortCommittedTransaction` |
| A condition failed on any head of the call | `ErrKeyExists` for a name that the closure had seen released | `TestConditionIsNotRejectedOnHeadOlderThanReads` |
| An unlocked read of a committed intent set no lower bound | A snapshot had an effect without its cause. The simulation found it too, and first | `TestUnlockedReaderCommitsAboveIntentThatItRead` |
| A head that went back to an earlier revision was ignored | Answers from the cache, and PUTs until the deadline. An instance that never read the later revision still cannot tell | `TestHeadThatWasReplacedByEarlierRevisionIsReported` |

Two more came from writing the tests. One closed-loop writer starved a retry that wanted a lock on its key (8 attempts and no
commit in 20 s), which led to advisory locks. A transaction of exactly `MaxTransactionSize` was refused.

## Wrong guesses

- The review judged the resumption of a scan after a reclaimed node correct. After a split it returned entries twice; the
  simulation found that in 3 of 20,000 seeds. Neither method replaces the other.
- A first check refused every token whose base revision was above its head's. Early commits, added minutes later, extrapolate that
  revision, so their valid tokens were refused until the check allowed that lead.
- Six scripted tests passed on their mutation at first. In two, a hedged GET showed the instance a newer head than the script
  intended: hold the hedges too. In three, a second mechanism hid the one that was removed. For example, the timestamp bound
  prevented the write skew that ignoring an intent should have caused.
- A mutation that only makes a request loop forever is caught by any test and proves nothing. Each one here was checked to fail by a
  wrong value, error or count.

## Other measurements

- A key with 1,000,000 committed versions pages correctly from both ends, with at most 6 GETs per page of 100 forward and 3 in
  reverse (`-version-count=1000000`, 120 s).
- Twelve fuzz targets ran for 25 s or more each, 170,000 to 2.9 million inputs, without a finding. Pass `-fuzzminimizetime 1x`, or
  minimization takes most of a short run.

## Mutations that one run did not catch

One run of each hides a test that depends on chance. Ten and then thirty runs of each (`-runs=30`) showed these. Each was then caught in all of at least 30 runs.

| Mutation | Escapes | Cause | Now |
| --- | --- | --- | --- |
| `erasure-skips-trimmed-entries` | 10 of 10 | The passes had removed every copy before the erasure | A new test keeps the entry in a replaced node, and checks that first |
| `any-overload-is-a-refusal` | 10 of 10 | A Commit in doubt gets a priority that the test's owner accepted | The owner refuses that priority too |
| `reject-without-put-despite-early-copy` | 10 of 10 | The Resolve of the other head kept the early copy from applying | The simulated crash loses that PUT too |
| `refusal-hides-earlier-call` | 7 of 10 | The error and the deadline arrive at one instant | A new test checks the error of `CallOwner` |
| `move-leaves-queue-at-former-owner` | 5 of 10 | It needs a queued request at the instant of the move | A new test always has one |
| `fence-ignores-committed-reader` | 3 of 10 | A slow Resolve takes effect at a random time | The reader is disconnected at its flip |
| `erasure-keeps-outboxes` | 1 of 10 | It needs a secret among the last requests of an outbox | A new test has an idle outbox |
| `owner-and-combiner-pass-request-back-and-forth` | 30 of 30, at a later commit | Not diagnosed | It names the test of the route |
| `erasure-keeps-inherited-rejection` | 8 of 30 | The caller was sometimes the owner, which stores no rejection of its own request | The caller owns no head |
| `erasure-skips-tentative-entries` | 1 of 30 | Probably a reader aborted the expired attempt first | The attempt expires during the erasure |

`start-key-holds-index-value` depended on where a split cuts, and now names the unit test of separators.
`trim-removes-tombstone-of-retained-value` did not compile.

## Behavior that deleted tests required

These three tests of the earlier split triggers failed when they were ported to package `layout`. The first two were regressions in store-only mode. They are [fixed](layout-rule.md#two-regressions), and those tests are back.

| Test | It required | Package `layout` at first |
| --- | --- | --- |
| `TestSplitsKeepEachEntityWhole` | No transaction of 500 orgs is divided, at 300 commits/s | 160 of 6,000 are, in 7 orgs |
| `TestCongestedNewDatabaseSplitsAtLowRate` | A congested first head splits between two key families within 2.5 s, at 20 commits/s | Congestion is no input, and the split takes 13 s. `TestEmptyDatabaseSplitsUnderLoadBeyondCapacity` passes unchanged |
| `TestBurstsLeaveLargePartitions` | Bursts cause at least one split | None, which is the intent of the credit |

## Bounds that had been widened

| Test | Finding | Now |
| --- | --- | --- |
| `TestReadOfBusyHeadsTakesShortLocks`, commit latency from 500 to 750 ms | Without any reader, the slowest commit takes 396 to 496 ms (40 runs). With 500 ms the test fails in 3 of 100 runs, and in 7 of 240 with its first workload. That bound measured the combiner, not the locks | The 500 ms apply to the lifetime of each stored lock. The commit latency keeps 750 ms, which is below the locks' expiry |
| `TestStoreOnlyWriterDoesNotWaitForAbortedAttemptOfPeer`, from 2 to 3 round trips | While the owner defers the Resolve, the writer needs the head, the status and a PUT, in sequence. 2 fails in every run. Repeating the test showed a real fault: in 3 of 200 runs the Resolve left in its own PUT before the Commit was queued | Both are queued in one step. The test requires 3 while the intent exists, and 2 afterwards |
| `TestResolvePassesTurnWithItsVersion`, replaced by a unit test | It no longer fails | Restored unchanged, beside the unit test |

## A lease's mutation that survived a quarter of its runs

`simulated-lease-misses-invalidation` survived 3 of 12 runs, and failed CI once. Every write of its script followed an isolation, which may revoke the leases, and then no invalidation is needed.
The script now ends with writes beside connected holders. All four simulated lease mutations then failed 24 of 24 runs, and the test passed 96 of 96.
Putting those writes before each isolation let another mutation survive 7 of 16 runs.
