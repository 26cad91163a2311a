# The tail of combined commits

At full load the `publish` p99 belongs to the fifth of the commits that go through a combiner. It was 476 ms on real machines.

## Method

A run at `--scale 1` takes too long for a series of trials. The first 200 orgs of its Zipf distribution take 27% of the publishes and
nearly all combined ones, so the trials ran only those, at their full-load rates. The p97 of this subset is about the p99 of the whole.

```sh
go test ./internal/lab/bench -timeout 0 -v -run TestVirtual -args -workload=fleet -scale=0.005 -records=1000000 -load-factor=53.7 \
  -instances=100 -slug-partitions=16000 -read-factor=0.1 -warm-up=24s -duration=15s -tick=1ms -network-delay=6ms
```

100 instances with a tenth of the reads meet each head as often as 600 with all of them. A temporary patch recorded the steps of
each commit, and turned compression off for speed. Each row is one run of 24,000 commits; repeats differ by about 3 ms.

## Where the time goes

Mean ms since the call, for an early Commit:

| Slug head read | Prewrite sent | Combiner has the Commit | Combiner has the Prewrite's result | Head PUT sent | Sender has the result |
| --- | --- | --- | --- | --- | --- |
| 47 | 87 | 107 | 175 | 198 | 268 |

These are five sequential requests, counted to the moment at which the next can see them. A Commit that is not early ends at 310 ms.

## Changes

Each row adds one change to the row above. Requests are per commit of the subset; multiply by 0.27 for the whole workload.

| Change | p97, ms | Above 400 ms | PUTs | GETs |
| --- | --- | --- | --- | --- |
| Before | 389 | 2.26% | 4.15 | 14.7 |
| Remember combined heads for 30 s, apart from the cache, and take outbox slots ahead of the first use | 378 | 1.66% | 4.16 | 15.4 |
| A GET 5 ms into the Prewrite's PUT, so that a lost race costs one round trip | 373 | 1.21% | 4.17 | 16.4 |
| Post again at once when the head has changed its group | 373 | 1.24% | 4.18 | 16.4 |
| Poll for the result every 35 ms instead of 20, and every 8 ms once the transaction is 250 ms old | 356 | 0.71% | 4.17 | 16.6 |
| Send the head's PUT twice if it carries such a late Commit (the final code, two seeds) | 351, 351 | 0.61% | 4.27 | 16.1 |

The median of the subset rose from 264 to 271 ms with the slower first polls. That costs nothing, since all of these commits are
above the median of the whole. The last two rows also took the `hot-counter` p99 from 473 to 363 ms in virtual time.

For uncontended commits, the slug's tree node is now requested when the slug's head arrives, and not when both heads have. At scale
0.1 the median fell from 181 to 177-178 ms on three seeds, with the same requests.

## Not kept

Against the fourth row, or against the fifth where marked.

| Option | p97, ms | Why not |
| --- | --- | --- |
| Poll every 12 ms throughout | 358 | 3.2 more GETs and 30% more bytes from the hottest heads, for less than the late polls gain |
| Send every PUT of a combiner twice | 357 | 0.7 more PUTs, which is $0.97 on the whole bill |
| The combiner polls the Prewrite every 10 ms instead of 15 | 367 | 1.3 more GETs, all in the combiner |
| The same only for late Commits (against the fifth row) | 353 | The same GETs for 3 ms |
| Combine from 2.5 or 7 requests/s instead of 4 | 371, 374 | No difference |
| 200 requests/s per group instead of 300 | 372 | No difference without CPU cost, and more LISTs |

By reasoning only:

- An intent in the hot head and the status in the slug's head is also five steps, and polls would meet intents on the hottest pointers.
- Treating a transaction as committed once all its intents exist saves two steps, but then no single PUT is the commit point.
- A second PUT in flight, conditional on the first one's predicted ETag, would save about 12 ms. It needs an ETag that is an MD5.

Wrong guesses:

- The commits that were not early were the whole tail. Making nearly all early gained 11 ms; the polls, which I had tuned before and
  considered done, gained 17. The earlier tuning changed one interval for all commits, and so had to pay for the fast ones too.
- The combiner has a hot spot. Its profile at 150 requests/s is flat: 36% store requests, 21% compression, 7% decompression, 0.3 cores in all.
