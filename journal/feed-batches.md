# Feed batches that fit a transaction, and backlogs with idle periods

## Count

A batch of 4 MiB had 6,000 small changes, and a transaction writes at most 4,096 keys. The exactly-once consumer therefore failed at the same cursor for ever.
A batch now has 250 changes, which leaves 16 keys for each, and 4 MiB at any cache size. An ordered batch ends before the transaction that would exceed the count.
One larger transaction stays whole, because consumers rely on that. `SplitsTransactions` gives that up instead of the bound. Loaded versions without a transaction ID always span batches.

## Feeds that did not finish in the simulation

Four of seven failed seeds replayed (116163, 118568, 125126 and 200867 at 94799d98). The guess was a stall, but all four were advancing. After each transaction that overflowed
the buffer, the next range of timestamps was 100 ms long and then doubled, so an idle period of minutes took 10 to 12 rounds over all heads.

| Option | Verdict |
| --- | --- |
| Return to an unlimited range | Not built. Every round would read the whole backlog |
| Grow a sparse range 16 times | With samples of only the buffered changes, 8 daily bursts still took 44 empty batches |
| **Also sample the timestamps of all dropped changes, and jump to the next** | Chosen. `TestOrderedFeedSkipsIdleTimeBetweenBursts` allows 16 |

Seed 200867 failed again after that. Its feed took 4.5 s for each of seven transactions, with a cache of 4 KiB and a buffer of 1.4 KB, which only tests can set. Every such transaction takes two passes over all nodes,
so any fixed timeout fails at some backlog. The check now gives such a feed 30 s for each further change. Every other feed still has 30 s in all.
Seed 211429 failed in about half of its runs for the same reason: its unordered feed steadily delivered 90 batches of 4 changes in 30 s.

That timeout alone would accept a feed that delivers one change every 29 s. `checkFeedBacklog` therefore repeats each such feed on a cold instance with the same cache and the default batch size, with 30 s in all.
With the old timeout, seeds 125126, 200867, 203728 and 211429 still fail. All seven pass the new check in four runs each, so the slowness needs the batch size of the tests.

## Appends beside a large transaction

The changes of a transaction above 9 MiB precede the others of their timestamp. Its append could so overtake a lower key of the same stream.
Such an append now waits for the batch that completes the timestamp (`TestAppendsStayInOrderBesideLargeTransaction`).
