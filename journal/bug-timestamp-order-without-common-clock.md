# Timestamp order needs a common clock

**Open** for store-only instances without a stored offset. [Measured and stored offsets](fleet-time.md) have ended it elsewhere. For a while its test required the wrong order;
`TestStoreOnlyCommitsKeepOrderAtClockOffsetWithoutStoredBound` is an expected failure again. The rest describes version 0.4.

Without a steady store clock no fix is possible while independent commits stay independent. With one, an attempt has failed. It is the remainder of [the clock offset bug](bug-clock-offset-shows-two-claims.md), which an
independent model-run test found.

**Symptom.** `AsOf` a chosen timestamp, or an ordered feed, shows a commit B without a commit A that was acknowledged before B began. The two are from
different instances and touch different partitions. Their wall clocks differ by more than the duration of one PUT.
Reads of the present, snapshots from `OpenSnapshot`, exports and backups are not affected.

**Proof for a store without a steady clock.** Let instance P commit A and instance Q commit B, so that neither reads an object that the other writes. In one run, A is acknowledged before B begins.
In a second run the order is reversed, and the clocks are offset so that each instance reads the same times as in the first. If the store reports no time, or a time that
can step, it can also give the same replies. Neither instance can then tell the runs apart, so A and B get the same timestamps in both, and the store ends with the same
objects. No reader can tell the runs apart either, and whichever order it shows is wrong in one of them. Waiting does not help, because the offset has no bound.

The premise fails only if, for any two commits, the later one reads an object that the earlier one has written.

| Option | Verdict |
| --- | --- |
| Every commit writes one shared object | An object takes about 20 conditional PUTs per second. Its combiner would be a timestamp server, whose pause or overload stops the whole database |
| Every commit writes its instance's object, and reads those of all others | 600 GETs per commit |
| Refuse commits without a trusted store clock | A wrong `Date` header would stop the fleet, and the instance cannot detect every step in time |

**Failed attempt: a commit wait on the store's clock.** A timestamp was above the upper bound of the store's time at the start of its call, and was acknowledged
once the lower bound had passed it. The same rules held for the wall clock, because the store's can be the wrong one. That ordered feeds and `AsOf` at seven offsets
from -3 s to 1 h. A call with a timeout below its offset could never commit (13 of 600 simulation seeds), so such calls followed only the store's clock.
An independent model-run test then found three regressions, all with correct instance clocks:

| Trigger | Result | Version 0.3 |
| --- | --- | --- |
| The store's clock is 1 s off, and a call has a timeout of 1 s or runs on version 0.3 | `AsOf` the present lacked an acknowledged commit in 30 of 30 trials | 0 of 30 |
| One reply in ten has a `Date` that is 1 s off | 24 and 40 of 40 commits with a timeout of 1 s failed | 0 of 40 |
| The first commit of a process has a timeout of 500 ms | 18 and 25 of 40 failed | 0 of 40 |

A `Date` header has whole seconds, so the bounds are 1 s wide at first, and wider if servers disagree. Within them an instance cannot tell a correct wall clock
from a wrong one. It must either wait out the width, which fails short calls, or give up the order. These failures need no fault of the operator, and the bug does, so the wait was undone.

**What is fixed.** A snapshot of the present needs the order at one timestamp only, and gets it from a shared object.

**Avoid it** by synchronizing the clocks. A transaction that reads a key that A wrote always sorts after A.

**Test.** `TestFeedsAndAsOfHaveOneClaimAtClockOffset` passes with a stored maximum offset, with and without the store's time. `TestFirstCommitDoesNotWaitForStoreTime` and
`TestAsOfWallTimeHasShortCallBesideWrongStoreClock` fail with the attempt.
