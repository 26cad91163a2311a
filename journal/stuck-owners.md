# Owners that stay overloaded

## Problem

22 s after 12 s at four times the full load, 4% of the operations still failed, on about three heads. The causes below are read from the counters of that run. Each of the
first four has a test that fails without its change. No run on one machine has shown the same stuck heads, so the share of each cause is not known.

| Evidence, per second | Cause | Change |
| --- | --- | --- |
| 25,000 to 30,000 refused calls; 194,000 in an empty start | Refusals alone saturate an owner | Callers send twice the share of calls that is served (`overload.Throttle`) |
| An owner answered 367 reads itself, with 215 node misses | Its plan compared the reads that it had served with the attempts of its own callers. A new owner knew no earlier rate. Both remove replicas | Only answered reads count. An overloaded or new owner removes no replica |
| The instance with 382 MiB wrote 77 nodes, reused none and installed no flush | The pieces of a split were fine until an acting owner wrote them. A fine flush of a coarse tree rewrites every buffer, in memory | The pieces of an owned head stay coarse |
| 4 lost flushes | After 2 s the same instance started the flush again, and the watermark passed the first. The result of a slow flush was also pruned in the revision that installed it | The claim is renewed, and the result is dated by its installation |
| In an empty start, many Commits were accepted and ended in doubt | They were sent with under a second left | A caller sends none with under 2 s left to a unit that is refusing transactions |

## Results

Virtual time, `--api table`, one run each. The second row also has the changes to splits and claims, but these runs had one split and no lost flush.

`-scale=0.04 -instances=64 -empty -cores=0.08`:

| Each row adds to the one above | Publishes in seconds 0 to 12 | Unknown outcomes | Refused calls per second | Publishes in seconds 12 to 20 |
| --- | --- | --- | --- | --- |
| Before | 0.6% | 52 | 10,900 | 0.8% |
| The throttle | 50% | 36 | 1,700 | 99.4% |
| The 2 s rule, and the plans of replicas | 54% | 23: 0.08% of all failures, and 1.7% of the failed publishes | | 98.9% |

`-scale=0.03 -cores=0.11`, whose busiest members are saturated at the normal load, for 12 s at four times that:

| | Commits per second | Polls answered | Unknown outcomes | Failed polls per second, 10 s later |
| --- | --- | --- | --- | --- |
| Before | 106 | 26% | 62 | 586 |
| All changes | 206 | 56% | 11 | 82 |

Real processes gave no usable comparison, because other work saturated the host. With 15 instances on 4 cores at five times the load, the old and the new code both recovered
in 7 to 8 s, with 242 and 238 MiB. They answered 33% and 12% of the publishes meanwhile, at different loads of the host. Without pinning, 18 instances of the new code recovered from four times
the load in 3 s, with 235 MiB and 0.2% of the failures in doubt. 30 instances that the host starved before the overload did not recover in 20 s, and had 240 MiB.

## Choices

The throttle is per unit and priority. One per member would let a hot head starve the other heads of its owner. It is the adaptive throttling of clients that counts its own
refusals: without those, the sent rate is the geometric mean of the demand and twice the served rate, 2,700 instead of 730 per second for the owner above.

## Not done

In `TestInstancesWithoutSpareCPUKeepCommittingAndRecover`, six times the load is now often served without an error, so the peers go on to twelve times. After a step
from the normal load directly to that, 5 of 82 runs had 34 to 188 unknown outcomes. In the one that was traced, pings timed out in the first second, before the callers knew
the owner's lag, and Commits failed over. By way of six times the load, 90 runs had at most 18. Their commits per second at twelve times ranged from 40 to 206.
