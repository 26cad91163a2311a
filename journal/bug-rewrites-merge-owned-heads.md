# Uncontended rewrites merged all owned heads into one

**Found** by a trace of the slowest publishes of `publish-checked --peers --api table --scale 0.1 --warm-up 45s`, whose p99 was 256 to 315 ms where `fleet` has 205.

**How it showed.** Three merges joined both slug heads and two org heads, and the p99 stayed above 300 ms between and after them. The merged head took 600 commits per second and had about 400 KB,
so its PUTs got no [copies](put-copies.md). Each publish also waited for two cold leaves in sequence, where the search for its slug had overlapped the Prewrite.

**Cause.** The [layout rule](layout-rule.md) counted 3 round trips for a divided transaction that rewrites a key that it has read, and 1.5 for any other. That suits racing writers, whose rewrites
hold a head for longer. At an owner, a rewrite waits only for the writers of its own key, and the publishes of 4,000 orgs seldom share one.

**Fix.** In an owned head, the higher cost applies only if another transaction has replaced the version within 320 ms. Splits use the same cost.

That command with `--duration 15s` alternated three times on 32 idle cores, at `abfbfe1c` and `feef974a`. The second also has changes to placement and to [validators](late-validators.md).

| | `publish` p50, ms | p99 | p99.9 | Bill, scaled to the full load |
| --- | --- | --- | --- | --- |
| Before | 93, 93, 93 | 289, 366, 263 | 561, 562, 547 | $24,400 to $26,500 |
| **After** | 128, 129, 127 | 222, 225, 219 | 308, 294, 305 | $57,800 to $58,700 |

The change alone, in virtual time with 15% of the reads, or 5% in the first row. Each figure is one run, `publish` p50 / p99 / p99.9 in ms:

| Variant | Seed 1 | Seed 3 |
| --- | --- | --- |
| Before | 92 / 334 / 500, and 86 / 315 / 492 | |
| Before | | 112 / 363 / 537 |
| Before, `MergeDelay=0` | 123 / 214 / 300 | |
| **After** | 121 / 208 / 285 | 110 / 209 / 326 |

**Cost.** The median rises by 35 ms and the bill more than doubles, because one head commits with one PUT and gets no copies. Both are now those of `fleet`.
By the rule's arithmetic, no such heads merge at the full load: too few transactions write two neighbours. One pair still merged in the warm-up of seed 3.

| Other option | Verdict |
| --- | --- |
| Make each merge quicker | Not built. The seconds without a merge were as slow |
| Merge for latency only below the threshold of a split | Not built. The heads merged while the load was rising, and the same cost then prevented their split |
| Skip the validation after a Commit has failed a condition | It saves one read for the 1% of publishes whose slug is taken, but only in a merged head. Not measured |

**Test.** `TestRewritesJoinOwnedHeadsOnlyIfTheirKeysAreContended`.
