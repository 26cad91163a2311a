# Uncontended rewrites merged all owned heads into one

**Found** by a trace of the slowest publishes of `publish-checked --peers --api table --scale 0.1 --warm-up 45s`, whose p99 was 256 to 315 ms where `fleet` has 205.

**How it showed.** Three merges joined both slug heads and two org heads, and the p99 stayed above 300 ms between and after them. The merged head took 600 commits per second and had about 400 KB,
so its PUTs got no [copies](put-copies.md). Each publish also waited for two cold leaves in sequence, where the search for its slug had overlapped the Prewrite.

**Cause.** The [layout rule](layout-rule.md) counted 3 round trips for a divided transaction that rewrites a key that it has read, and 1.5 for any other. That suits racing writers, whose rewrites
hold a head for longer. At an owner, a rewrite waits only for the writers of its own key, and the publishes of 4,000 orgs seldom share one.

**Fix.** In an owned head, the higher cost applies only if another transaction has replaced the version within 320 ms. Splits use the same cost.

In virtual time with 15% of the reads, or 5% in the first row. One run per cell, `publish` p50 / p99 / p99.9 in ms:

| Variant | Seed 1 | Seed 3 |
| --- | --- | --- |
| Before | 92 / 334 / 500, and 86 / 315 / 492 | |
| Before | | 112 / 363 / 537 |
| Before, `MergeDelay=0` | 123 / 214 / 300 | |
| **After** | 121 / 208 / 285 | 110 / 209 / 326 |

**Cost.** The median rises by up to 35 ms, because one head commits with one PUT. The bill is that of `fleet`'s layout. One pair of heads still merged in the warm-up of seed 3.

| Other option | Verdict |
| --- | --- |
| Make each merge quicker | Not built. The seconds without a merge were as slow |
| Merge for latency only below the threshold of a split | Not built. The heads merged while the load was rising, and the same cost then prevented their split |
| Skip the validation after a Commit has failed a condition | It saves one read for the 1% of publishes whose slug is taken, but only in a merged head. Not measured |

**Test.** `TestRewritesJoinOwnedHeadsOnlyIfTheirKeysAreContended`.
