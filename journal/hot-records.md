# Hot records in ordinary transactions

This follows [hot closures](hot-closures.md). All figures are from virtual time on a store of 20-80 ms, and from single runs unless a range is given.
Open-loop figures use 16 instances and a timeout of 5 s.

## Problem

A turn helped only a closure whose first read was a raw `GetValue`, in one partition. At 10 calls per second:

| Closure | Peers: p50, failed | Store-only | Cause |
| --- | --- | --- | --- |
| Raw key | 64 ms, 0 | 145 ms, 0 | |
| `GetRecord` | 2,656 ms, 11% | 126 ms, 0 | It shows a timestamp, which a queued Commit lacked, so each turn waited for a PUT |
| With an idempotency key | 4,768 ms, 47% | 5 s, 63% | The turn lasted through the prewrite. Without an owner, the calls took locks |
| With a second read and an insert too | 4,929 ms, 55% | 5 s, 74% | The read was a store request inside the turn |

## Roofline

With an owner, a turn needs one message each way: 500 per second at 1 ms. Every store request must therefore be outside it. Without an owner, a winner
needs a GET that follows the last commit, and a PUT. The fastest of eight racers gives about 30 per second. A prewrite between the two leaves at most 7.

## With an owner

| Obstacle | Chosen | Rejected on paper |
| --- | --- | --- |
| Other reads | A first run without the turn, whose reads the second reuses | Remembering the keys that followed the hot one: they differ between calls |
| Prewrites | Announce the write, pass the turn on, and order the Commits at the owner | Prewriting before the turn: an insert can depend on the hot value |
| Timestamps | The owner predicts one. The successor's read names a digest of transaction, value and timestamp | Returning 0 is a wrong answer. Equal timestamp bounds would fail the predecessor too. A new field would be ignored by version 0.2, which rejects a digest |
| Errors after a predicted read | An anchored run | A Commit that cannot succeed and only validates. It was built first: in store-only mode it kept losing to the racers |

The closures above now have a p50 of 60, 63, 211 and 236 ms, and none fails. `hot-closure --api table` commits 501 per second with a p99 of 689 ms.

| Further change | Gain by itself, at 200 calls per second beside 50 publishes |
| --- | --- |
| The owner extends the time for prewrites to the slowest recent ones | p90 from 652-973 ms to 313-359 |
| Anchored runs instead of validating Commits, when 4% of the calls fail | p50 from 486-603 ms to 298 |
| A Commit that is going to fail waits for nobody | An insert named after the hot value lost 50-90% of its calls in 4 of 6 runs. Afterwards 3 of 12 runs lost 3-23% |
| The next turn waits until failed members have noticed, if prewrites are late | None by itself. It was in place for both figures of the row above |

At first only point reads were reused. A range read without a limit then loaded a head in each turn, and 36 writers committed 66-75 times in 3 s.

Wrong guess: that a Commit without a turn should always wait behind the announced ones. Its intents can be what blocks them, and each such cycle lasted until a timeout.
The remaining losses of the third row came with refused publishes. The overload rule took the waiting Commits for a backlog, and now skips them.

## Without an owner

An attempt whose Commit was rejected without a record is still pending, so it keeps its intents and sends another. That alone changed nothing at 10 calls per second (63% failed),
because many first attempts made the hot key an intent. With the status object at the hot key, the p50 was about 450 ms, but some runs still collapsed. Aborts that
lost races had turned combining on. Without that, 6 of 6 runs had no failure.

With 300 writers, the old backoff shrank with age until everybody raced. Each row builds on the one above:

| Rule | Raw: commits/s, longest wait, requests | `--api table` |
| --- | --- | --- |
| Backoff that shrinks with age | 31, 41-43 s, 24 | 7-10, timeouts, 187-580 |
| Tickets that a backoff postpones ("Order the racers of a hot key by tickets that a backoff postpones") | 27, 59 s, 21 | 30, 50 s, 55 |
| Tickets by age ("Count a backoff toward a racer's ticket") | 10, 49 s, 14 | 13, 42 s, 40 |
| An admission age that each winner corrects by its losses, instead (not committed) | 28, timeouts, 23 | 7, timeouts, 128 |
| **Tickets by age, admission from 90% of the winner's, and short backoffs in rounds** | 26, 27 s, 18 | 27, 31 s, 47 |

Strict order leaves the key idle whenever the oldest calls are asleep. I chose the last rule in an event model of 40 lines, which reproduced the other rows' raw rates to within 10%.
It costs raw keys 15% of their rate. At 10 calls per second it lowers their p99 from 2.3 s to 0.9. Tables miss the limit of 40 requests. In the model, 95% of the winner's age meets it at 22 commits per second.

A later run fell to 4 commits per second. A Prewrite that the watermark had refused was listed twice, so the call seemed to write something else in each run, and ended up taking a lock.
One lock among 300 racers turns combining on, and they do not recover from that. With the list corrected, seeds 1 to 4 commit 21 to 25 per second in the 25 s after a warm-up of 10 s, at 65 to 97 requests each.

## Calls that arrive together

300 writers that start at once have one ticket. All of them prewrote, raced for a second, dropped their intents and backed off, over and over. Through a combiner such a round takes
about 30 requests. `hot-closure --api table`, in a window of 24 to 40 s after a warm-up of 4:

| Rule | Commits/s | Requests each |
| --- | --- | --- |
| Before | 23.6 | 128 |
| A lost round postpones the ticket (12 s window) | 26.8 | 93. The winners then report no wait, so new calls overtake |
| The backoff follows the count of intents, and only the last 240 ms of tickets race | 15.2 | 73 |
| A call skips its round if it sees 8 older rivals, with a narrow admission too | 15.1 | 62 |
| The same, with admission from 90% of the winner's age | 19.9 | 54 |
| And the median age of five winners | 20.4 | 55. Removed |
| Instead, 10 rivals, and a Prewrite carries the Resolves of those that have ended | 20.7 | 50 |
| **16 rivals, and backoffs of up to 4 s** (after a warm-up of 20 s) | 23.0 | 38 |

Wrong guess: that a narrow admission saves requests. In a closed loop the tickets are as far apart as the last commits were, so a low rate repeats itself.
Sleeping for three quarters of the wait instead of half saves 2 requests, and costs raw keys 3 commits per second. Raw keys have 24.9 and 19 requests, against 26.0 and 20 before.

Of the 38 requests, about 11 are races, 7 checks of the ticket, 13 the Prewrite and its polls, 3 the combiner's and 3 the poll for `ledger top`. A window that includes the first 15 s still misses the limit of 40.

## Why there are three places for one queue

Turns, tickets and advisory locks all order calls by age, and differ in where the order is kept. None can replace another:

| Kept in | Cannot serve |
| --- | --- |
| An owner's memory | Store-only mode: a turn through a combiner takes four round trips, so 5 per second |
| The winner's ID | A slow closure, or one beside blind writers: it excludes nobody, so they never win |
| Advisory locks | A hot key: each handover takes three round trips, so 4 per second |

## Writes without reads

| Load | Before | After | Change |
| --- | --- | --- | --- |
| 10 overwrites per second of each of 4 keys, with more writes in another partition, 6 peers | 16% failed | p99 643 ms | An instance that was blocked makes that key's head the status object |
| The same with 150 peers, each of which has to learn that | 21% failed | p99 523 ms | The first blocked Prewrite replans, and the owner keeps a blocked Commit until the Resolve |
| 400 prewritten appends per second | 27% failed, 293 lookups each | p99 271 ms, 1.2 lookups | Read each status object's clock once |
| 10 abandoned transactions of 100 KB per second, store-only | Publish p99 3,210 ms | 746 ms | Half of a head's intent space is for small requests |
| Three rewrites of 20 keys in two combined heads | 1,630 ms | 1,545; 860-1,090 | A retry races beside the combiner; also, an invalidated attempt ends at once |

In about 6% of the runs of the first row, the p99 was 1.1 to 1.7 s. Wrong guess: that the instances took long to agree on a status object. Applying blocked Commits before blocked Prewrites,
and learning from blockers that had ended, gained nothing. The store had no latency while the peers started, so the first slow replies counted as refusals, and the owners paced their GETs by 300 to 750 ms.
A reply is now overdue no sooner on a fast store, and 48 runs had a p99 of at most 471 ms.

Overwrites of contended keys in two partitions still conflict in one of them. Turns give them 8 to 10 commits per second, and locks about 3.
Stacking their intents was rejected on paper. With two status objects, the lower timestamp can flip last, after a reader has seen the higher one without it. With one, the Resolves must apply
in timestamp order, and version 0.2 applies them as they arrive.

## Dedicated status

Every contended key was an intent, so such transactions are colocated. In store-only mode, `hot-counter` still collapsed after its first burst. Commits per second from second 4 on:

| Rule, each on top of the last | Runs | Commits/s |
| --- | --- | --- |
| Before | 2 | 26, 933 |
| The first block ends an attempt. After the watermark had passed, the second had counted as the first again | 6 | 19-1,340 |
| A Commit without reads places no locks against writers without reads. One stray intent had made 263 of them do so | 8 | 394-920 |
| **A key that has just had two versions is contended too.** An instance that had never been blocked kept placing intents | 8 | 929-1,463 |

Wrong guess: that the combiner kept applying the Prewrites of ended attempts. Dropping a blocked one after 300 ms gave 51 to 934.
