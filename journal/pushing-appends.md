# Pages beside pending appends

## Problem

With [strict reads](strict-reads.md), the p99 of the newest page in `listing` rose from 155 to about 280 ms. A page must not end above an append
that can still commit, so it pushes each pending one past its last entry. The workload abandons two appends per second, and every later event needs another push.

A trace of the slowest pages showed four sequential requests: the head, the status lookup, the push, and a GET after the push had lost to
another reader's. The winner's push usually sufficed. None of those pages needed a second cut or a lock. A cold page at a random position also fetched the nodes
of the log's end, between the lookup and the push, only to find that the last entry was in the head's buffer.

## Options

`TestVirtual -workload=listing -records=500000 -warm-up=5s -duration=40s`, without the scans, store-only, one run each. The polls in this table applied to every clock advance.

| Option | Newest page, p50 / p99, ms | Random page, p99 | $ per million commits / reads |
| --- | --- | --- | --- |
| Unchanged | 116 / 268 | 378 | 17.12 / 3.12 |
| A: find the last entry beside the lookups | 113 / 276 | 340 | 17.12 / 3.10 |
| A, and poll the status object during the PUT | 113 / 216 | 320 | 17.58 / 3.08 |
| A, and start the push beside the lookup | 101 / 251 | 330 | 18.47 / 3.16 |
| **B: all three** | 94 / 182 | 315 | 18.88 / 3.11 |
| B, and GET the status objects of cached intents beside the head | 95 / 178 | 324 | 18.60 / 3.78 |
| The same, and send the PUT twice | 93 / 161 | 321 | 20.61 / 3.66 |
| B, and push cached intents to the wall time when the call begins | 92 / 184 | 322 | 21.74 / 2.76 |

B changes no check. Advancing a clock is always safe, and `sealTail` still reads each status and clock itself. It does not wait for the early push if a lookup
already shows the clock. The search for the last entry starts at the last buffered key, and covers the whole range only if that has no value.
Without an owner only pushes poll, so the clock advances of snapshots and feeds cost what they did.

Not built:

| Option | Reason |
| --- | --- |
| Push ahead of the wall time, so that one push serves many pages | Every other commit on that status object would spend the lead in commit wait |
| Abort an expired attempt instead of pushing it | Two attempts are younger than their lease at any time, and they decide the p99 |
| Use a status from a GET beside the head's | The attempt may commit between the two GETs, before a version that the page has |
| Push only for a page that reaches the end of the log | Its cursor gets there later, when the excluded append may have committed below the last entry |

## Wrong guesses

I expected the early push to remove a round trip by itself. It starts from an older revision of the status object, and a lost race costs that round trip again, so it needs the polls.

Taking the early push's timestamp from the head's buffer gained nothing in peer mode (p99 270 ms). With the scan that `sealTail` uses, which also reads an excerpt's entries, it was 184.

With `-status=dedicated` every append is an intent first, and an early push races flips that are about to happen. It raised the bill per commit in three of four pairs of runs, by 9 to 30%.
It is now skipped in a whole head that has no committed status. Two pairs of runs then differed by -7% and +4%.

## Result

`TestVirtual -workload=listing -warm-up=5s -duration=30s`: 5 million events, with the scans, seeds 1 to 3. No run had a violation.

| Mode | Version | Newest page, p99, ms | Random page, p99 | $ per million commits |
| --- | --- | --- | --- | --- |
| Store-only | Before | 276, 288, 300 | 360, 378, 377 | 16.73, 18.39, 18.28 |
| | **B** | 184, 197, 190 | 335, 326, 327 | 18.38, 21.09, 20.86 |
| Peers | Before | 308, 285, 298 | 369, 376, 391 | 4.97, 5.83, 5.78 |
| | B | 190, 217, 202 | 367, 393, 410 | 5.15, 6.07, 5.82 |
| | **B, and owners poll too** | 167, 180, 186 | 384, 394, 387 | 5.21, 6.27, 6.33 |

An owner polls for every forwarded clock advance, since the request does not say whether it is a push. `fleet` with a feed, at scale 0.1, cost $2.65 per million commits
without that and $2.66 with it. Polling only in heads with recent conflicts had a p99 of 209 to 230 ms (500,000 records).

With `-profile=standard,late-puts`, where a poll cannot confirm the reader's own PUT early, the p99 of the newest page fell from 283 to 224 ms and that of a random page from 384 to 303
(store-only, 200,000 records, one run each).

## Limits found

- A cold page in peer mode takes six round trips at 5 million events: the directory, the head and four levels of the coarse tree. It still misses its target.
- With `-status=dedicated`, 70% of the workload's appends timed out before this change. At 15 appends per second instead of 100, 42 to 47% do, with or without the early push.
  About 3,000 pages then take locks about 400 times. I did not establish whether those locks cause the timeouts.
