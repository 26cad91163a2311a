# Direct commits that lose a race

## Problem

The hottest orgs' p97 had fallen by 19 ms ([key filters](key-filters.md)), and the p99 of the whole load by only 8. My assumption that the p99 belongs to
the combined commits no longer held. A trace of all publishes at `-scale=1` with `-network-delay=6ms` showed:

| Path | Share of the publishes | Share that took over 370 ms | Mean, ms |
| --- | --- | --- | --- |
| Direct; the flip lost twice | 0.3% | 0.16% | 386 |
| Direct; the Prewrite lost | 0.9% | 0.16% | 317 |
| Direct; the flip lost once | 3.3% | 0.08% | 283 |
| Direct; both lost | 0.1% | 0.07% | 441 |
| Combined, early or not | 24% | 0.17% | 260 |

A lost race costs two round trips: the GET after the refusal, and the next PUT. Only heads of one request per second or more had a probe.

## Options

`TestVirtual -workload=fleet -scale=0.1 -records=1 -instances=20 -read-factor=0.03 -duration=100s -tick=1ms -network-delay=6ms`, one run each.

| | p99, ms | Above 400 ms | Bill, $ |
| --- | --- | --- | --- |
| Before | 354 | 0.42% | 20.02 |
| The GET after a refusal is sent twice | 341 | 0.29% | 20.02 |
| **And three probes beside a PUT that follows a loss, or that is 190 ms into its transaction** | 335 | 0.11% | 20.04 |
| The kept row, and such a PUT is sent twice | 331 | 0.08% | 20.38 |
| The kept row, and probes whenever the head has an intent, whose Resolve is about to land | 334 | 0.14% | 20.06 |

Three alternating series of three seeds, 60 s each, confirmed the sum of this and the filters: p99 359-367 ms and $20.14-20.32 before, 335-343 ms and
$19.64-19.88 after. A few local runs had suggested that `hot-counter` got worse. Its p99 depends on four closures per run: 18 seeds each gave 335-453 and 338-467 ms.

The kept row is nearly free, because it spends only on the 5% that have already lost. Requests with reads are left out: closures on one key lose most of their races,
and `hot-closure` has only 3 requests per commit to spare.
