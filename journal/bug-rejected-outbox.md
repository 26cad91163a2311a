# A commit that reported "nothing was changed" was partly applied

**Found by** an independent model-run test of commit outcomes, on real processes.

**Symptom.** The store refused the PUT of an outbox with 403. The sender had also written the head itself, and the replies for that head were 11 s late.
The call reported a definite failure and rolled back its intents, although its Commit had applied. Its repetition applied that part again.

**Cause.** `Pending.MayApply` was one flag for all routes. After a refused outbox, that route restored the value from the time of the posting, and so forgot
the direct route's unanswered PUT. A later call to a peer, or an entry in an inbox, was forgotten in the same way.

**Fix.** `Pending` counts copies. A route adds one for each copy that it sends, and can retract only its own. A Commit that adopts the posting of
a conditional Commit counts that separately.

**Test.** `TestRejectedOutboxKeepsUnansweredHeadPutInDoubt`. Without the fix, the call fails with the store's error and one of its two writes is applied.

The simulation's `TestOutcomes` fails in 3 of 60 seeds without the fix.
The `rejected_outbox` rounds of `ledger audit` report an applied or partly applied call in 4 of 5 runs of 60 s without the fix, and nothing in 5 with it, at a load average of 150 to 290 on 32 cores.
In the audit's main database they seldom did: the sender must find no combiner, and other heads kept one alive. So they have a database of their own.

**Cost.** Such a call now returns `ErrUnknownOutcome`.
