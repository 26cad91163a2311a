# Status placement and flat combining

Under Zipf 0.8 about a quarter of the publishes reach a head with 4 or more writes per second. With plain retry the
`baseline` tag fails 1.8% of publishes (`baseline.md`).

## Each step by itself

`TestVirtual` (the real library in virtual time), `fleet --scale 0.1`, 30 s after 20 s, one run each. Every row adds one
change to the row above. Bills are in dollars per million commits.

| Step | p50 / p99 / p99.9 (ms) | Answered in 5 s | PUTs | GETs | Bill |
| --- | --- | --- | --- | --- | --- |
| Dedicated status, plain retry | 190 / 3,059 / failed | 99.73% | 6.53 | 8.47 | 36.05 |
| Colocated status | 177 / 1,624 / 4,552 | 99.91% | 3.69 | 5.51 | 20.69 |
| Combining, and no probe or duplicate GETs (both rows above have them) | 184 / 405 / 487 | 100% | 3.46 | 4.79 | 19.88 |
| A GET 25 ms into a PUT on a contended head | 184 / 398 / 480 | 100% | 3.46 | 4.92 | 19.96 |
| Duplicate GETs on late and contended operations | 184 / 370 / 457 | 100% | 3.46 | 5.66 | 20.23 |
| Early Commit | 183 / 349 / 450 | 100% | 3.46 | 6.14 | 20.45 |
| The last row with dedicated status | 196 / 426 / 584 | 100% | 5.74 | 8.35 | 32.73 |

At `--scale 1`, plain retry with colocated status fails 3.5% of publishes, and dedicated status with combining has a p99 of
734 ms. Colocated status is the default.

## Outboxes

Each instance has one outbox object per group, and the combiner finds changed ones by their ETags in a LIST. The variants
are compared in `outbox-variants.md`.

| Setting (`--scale 1`, reads at 0.15) | p99 (ms) | Bill |
| --- | --- | --- |
| **Defaults**, two seeds | 385, 383 | 20.05, 20.00 |
| No early Commit, two seeds | 391, 389 | 19.95, 19.87 |
| Combine from 2.5, 7 or 12 requests/s instead of 4 | 389, 387, 392 | 20.19, 19.99, 19.89 |
| LIST every 20 ms instead of 12 | 390 | 19.87 |
| Poll for results every 30 ms instead of 20 | 390 | 19.84 |
| 500 requests/s per group instead of 300 | 380 | 19.83 |
| No duplicate GETs for commits to busy heads | 392 | 19.99 |

The optimum is flat. 500 requests/s per group is slightly better here, where CPU is free, but a real combiner sends about
seven requests for each that it receives, and would need two cores.

## Early Commit

A combined publish is seven steps: GET, Prewrite, outbox PUT, LIST, outbox GET, head PUT, poll. Posting the Commit after the
first GET gains nothing on paper, because the combiner's own check of the slug head and its tree takes as long as the
Prewrite. It pays only if the Commit is posted at time zero and the Prewrite's result alone is proof:

- The base revision is extrapolated from a cached head. Any value is safe, because a high one only keeps a record longer.
- The sender reads the slug's tree before the Prewrite, and the head validates that read by revision.

Wrong guess: I expected 40 ms at full scale. It made the p99 worse, 457 against 401 ms. Writers posted to the group in their
cached head for up to 5 s after the head had moved, and the old and the new combiner raced for it. Now a former combiner
forwards, and settled heads move last. The gain at full scale is 6 ms with reads at 0.15, where fewer than half of the
combined commits have the head cached, and 21 ms at scale 0.1. On real machines at full load 70% are early, and their mean
is about 50 ms lower than that of the others. `combined-commit-latency.md` continues from here.

## Takeover

A timeout on results alone would depose a healthy combiner about once a second, since 0.5% of requests are slow anyway. So
the combiner rewrites a lease every 70 ms, and a writer takes over after seeing it unchanged for 220 ms on its own clock.
With the combiner killed every 5 s, `hot-counter` has 1,294 commits/s and a p99 of 830 ms; undisturbed, 1,550 and 476 ms.

A new combiner once applied the Commits of processes that had been killed three minutes earlier, from their outboxes. That
is allowed, since their outcome was unknown, but surprising. It now skips outboxes older than 5 s on its first pass.

## Groups

Groups form a binary tree, and an overloaded group passes heads down. After an overload on real machines 20 groups
remained and LISTs doubled, so idle groups return their heads. Doing that after 5 s made heads that hover at the threshold
move twice per entry, ten moves a second; it now takes 30 s.

## Closures on one key

Through the combiner a closure commits once per 200 ms cycle, and a lock handoff takes three round trips. Racing is faster:
the first of ten PUTs lands sooner than one. So closures that lose to a peer race on, with a backoff that grows to 3 s and
then shrinks with age.

| `hot-closure` | Commits/s | Requests per commit | Longest wait |
| --- | --- | --- | --- |
| First version | 13 | 280 | Over 60 s |
| Flushes and rejections that lose races no longer start combining | 33 | 26 | 40 s |

`publish-checked` at scale 1 had a p99 of 2,275 ms when a closure took locks after two failures, because each lock blocks a
pointer that is written 2.5 times a second. With six tries against a peer it is 822 ms.
