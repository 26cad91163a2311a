# Timestamp order needs a common clock

**Open: no fix is possible** while independent commits stay independent. It is the remainder of [the clock offset bug](bug-clock-offset-shows-two-claims.md), which an
independent model-run test found.

**Symptom.** `AsOf` a chosen timestamp, or an ordered feed, shows a commit B without a commit A that was acknowledged before B began. The two are from
different instances and touch different partitions. Their wall clocks differ, and the store's clock does not order them: [guarantees](../docs/guarantees.md#timestamp-order) lists the cases.
Reads of the present, snapshots from `OpenSnapshot`, exports and backups are not affected.

**Proof.** Let instance P commit A and instance Q commit B, so that neither reads an object that the other writes. In one run, A is acknowledged before B begins.
In a second run the order is reversed, and the clocks are offset so that each instance reads the same times as in the first. If the store reports no time, or a time that
can step, it can also give the same replies. Neither instance can then tell the runs apart, so A and B get the same timestamps in both, and the store ends with the same
objects. No reader can tell the runs apart either, and whichever order it shows is wrong in one of them. Waiting does not help, because the offset has no bound.

The premise fails only if, for any two commits, the later one reads an object that the earlier one has written.

| Option | Verdict |
| --- | --- |
| Every commit writes one shared object | An object takes about 20 conditional PUTs per second. Its combiner would be a timestamp server, whose pause or overload stops the whole database |
| Every commit writes its instance's object, and reads those of all others | 600 GETs per commit |
| Refuse commits without a trusted store clock | A wrong `Date` header would stop the fleet, and the instance cannot detect every step in time |

**What is fixed.** If the store has one steady clock, that breaks the symmetry, and commits now use it. A snapshot of the present needs the order at one timestamp only, and gets it from a shared object.

**Avoid it** by synchronizing the clocks. A transaction that reads a key that A wrote always sorts after A.

**Test.** `TestFeedsAndAsOfHaveOneClaimWithoutStoreTime` is an expected failure.
