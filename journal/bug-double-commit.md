# One call was applied twice beside a range deletion

**Found by** two independent model-run tests on real processes, one of store-only commits and one of recorded histories in peer mode.

**Symptom.** A transaction read an absent key while another committed a `DeleteRange` over it. The call returned `nil` and was applied twice: 18 of 13,373
calls under load, without any fault. The extra application lacked its writes in other partitions, the idempotency record among them, and its large values gave `ErrCorrupt`.

**Cause.** When a committed intent blocked a request and overlapped one of its reads, `waitForOutcome` reported a rejection that no head had recorded.
It assumed that a stale read stays stale. Compaction stores no tombstone for an absent key and then drops the range deletion, so the read became valid again.
A copy in an outbox, or on its way to an owner, then committed after the caller had rolled back and started another attempt.

**Fix.** A request that may have a copy gets only the outcome that a head has stored. Every place that inferred one was checked:

| Place | Result |
| --- | --- |
| `waitForOutcome`, for a Commit, a Prewrite and the Prewrite of a conditional Commit | Fixed. With a copy, it resolves the blocker and sends the request again |
| `rejectStaleCommits` of the outbox route | Now only without a copy. No schedule was found in which its inference was wrong, but it relied on every purge and merge keeping a trace of the version |
| `CodeWrongRange` for the Prewrite of a conditional Commit | Now ends the doubt only without a copy. No failing schedule was found either |
| The direct route's rejection without a PUT, `refuseLateWrites`, `retainIntents` | Already required that no copy exists |
| `checkBlockedReads`, a full queue or head | They end the attempt, but leave it in doubt until an Abort is stored |
| Refusals of peers and mailboxes | Only a call that no member has handled counts as no copy |

Making the invalidation last was rejected. It needs a trace of each range deletion for as long as a hold can keep an attempt alive, and leaves the inference in place.

**Tests.** `TestCommitBehindRangeDeletionDoesNotApplyFromOutboxLater` and `TestCommitBehindRangeDeletionDoesNotApplyAtOwnerLater`. Both show two increments without the fix.

The simulation's new `TestOutcomes` fails in 5 of 60 seeds without the fix, and in none of 1,000 with it. Its first form caught nothing, until its heads stopped splitting
and half of the peer messages got a late duplicate.

Random requests of this kind did not make `ledger audit` catch the unfixed code, in two runs of 90 s. Its `delayed_outbox` rounds report "committed twice" in 4 of 5 runs of 60 s without the fix, and nothing in 5 with it.
The machine had a load average of 150 to 290 on 32 cores, and the run that missed it had 2 rounds. The first form of those rounds caught nothing: the next round's writes advanced the watermark above the copy, and the sender replaced its outbox at once.

**Cost.** A forwarded or posted request that loses to a committed intent waits for one more PUT of the head. A posted Commit with a stale read waits until the combiner has recorded that. Neither was measured.
