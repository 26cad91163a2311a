# A head has no owner during a cut of the peer network

**Found by** a model-run benchmark in virtual time with `-stolen-share=0.08`. It answered 59% of the publishes, and 3.4% had an unknown outcome. One of three heads had no mailbox for the whole cut, and hundreds of members raced for it.

**Cause.** The coordinator had stored a move of that head as the cut began, and could not publish it. An isolated member follows a stored assignment that leaves it no unit, so the source stopped.
The destination had no unit, and so never read the assignment. At full load, a head leaves a slow owner about every 12 s, and the window is about 1 s.

**Fix.** Every isolated worker reads the assignment, and follows it if it gains a head from a member that is left without a unit.

**Wrong guess.** I first let all isolated members follow every version. That also executes the moves whose source would have kept serving, to an owner with cold caches. Two scenario tests then failed in a fifth to a third of their runs.

**Cost.** An isolated worker without units sends about 8 conditional GETs in a cut of 20 s. The destination opens the mailbox only once one of its own calls has met the head.

**Test.** `TestHeadHasOneIsolatedOwnerAfterUnpublishedMoveOfLastUnit`.
