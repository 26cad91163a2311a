# An overloaded head keeps moving, and its commits fail

**Open.** **Found by** a model-run benchmark in virtual time, in [a cut of a third of the members](bug-isolated-members-race-owner.md#measurements) with one head of 600 commits per second.

**How it showed.** The connected members answered 35 to 98% of their publishes for about 10 s, late in the cut or after it, in four of six runs.

**Cause.** The polls of the mailbox take CPU time from flushes that were at their limit. The head grows to 1 MB, and its owner's lag rises from 3 to 20 ms.
A head may leave an owner whose lag is twice that of the former one 8 s after a move, so it moved every 8.5 s. The new owner's first flush took 2 s, and the queue refused writes meanwhile.

| Code | Lowest second at the connected members |
| --- | --- |
| Unchanged | 45%, 98%, 51%, 56%, 76%, 35% |
| No move for that reason | 73% and 93%, in the first 3 s after the cut |

**Why that is not the fix.** The rule also takes a head from an owner that something else slows, and a report does not show which it is. A report with the member's CPU use would, but version 0.5 accepts no further field.

At full load, nine heads left slow owners within one second of such a cut. The `publish` p99 of the connected members was 584 ms in that second, and 370 to 430 ms around it.

**Test.** `TestOverloadedHeadStaysWithOwnerWhoseLagItRaises` is the expected failure.
