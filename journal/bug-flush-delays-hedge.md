# A flush delays the hedge of a lost PUT

**Open.** No answer is wrong, and no commit is lost.

**Found by** repeating the model of [a store that becomes five times slower](partial-failures.md#the-store-becomes-five-times-slower). In 1 of 114 runs, one PUT of a head took 2.5 s, and 83 publishes failed.

**Cause.** That run has no trace, but the rule for hedges gives the same duration:

1. A hedge would slow a saturated link down, so it waits until the instance's outstanding bytes could have been sent, at half the rate of its fastest recent PUT.
2. On a slow store that rate shows the latency, and not the link. A head of 2.5 MB beside 7.5 MB of nodes then waits until the flush ends, which took up to 1.6 s in other traces.
3. The hedge is considered after one, two and four times its delay of 0.57 s, so it leaves after 2.3 s.

| Option | Verdict |
| --- | --- |
| A withheld hedge does not double the delay | Not built. It would leave after 1.7 s instead of 2.3 |
| The rate is that of all PUTs that have ended lately | Not built. It needs a comparison on saturated links, for which the rule exists, and the fault is too rare to measure in a fleet |

**Test.** `TestLostPutIsHedgedSoonBesideUploadsOfFlush` is an expected failure.
