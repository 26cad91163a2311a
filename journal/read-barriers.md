# Readers that do not stall writers

## Problem

A [strict read](strict-reads.md) needs an instant at which it knows the state of several heads. After two failed cuts it placed advisory locks, and so
entered the writers' conflict protocol: a blocked request went back to its sender, which polled the reader's status, queued with a lock of its own, and sent the request again.

All figures are from virtual time, with requests of 20 to 80 ms and no faults. The three loads:

| Load | Definition |
| --- | --- |
| Ranges | 16 instances. 60 commits per second write one key of a range and flip in one of four other heads. 6 reads per second take the newest 30 keys |
| Pages | 16 instances. 60 single-key commits per second in two heads. 5 first pages per second over those and a third head |
| Appends | 6 peers with dedicated status. 100 appends and 50 newest pages per second |

## What no design can avoid

Flips on two heads have no recorded order. A point read waits for nobody, so it can observe either order, and version 0.2 has such readers. A read of both heads must
therefore find a time without flips on all but one of them, or cause one.

| Idea | Why it was not built |
| --- | --- |
| Apply the writes, and delay their visibility | Every reader would have to honor the delay, including those of version 0.2. It also frees writers no sooner than a queue does: they are acknowledged at the release in both |
| Delay only the acknowledgement | A point read can see the commit before that |
| Validate only the first page of a cursor | The later pages must show the same instant, and the stored state cannot tell afterwards which commits preceded it |
| Writers leave gaps at agreed wall times | Every write pays for as long as there are readers, and progress would depend on clocks |

## Options

Ranges. Without reads, the write p90 is 191 to 203 ms with peers, and 532 to 594 ms without.

| Mode | Design | Runs | Write p90, ms | Read p50 / p90, ms | Store requests per second |
| --- | --- | --- | --- | --- | --- |
| Peers | Advisory locks | 1 | 603 | | 250 |
| | **Barriers at the owners** | 2 | 246-251 | 286-295 / 388-396 | 200 |
| Store-only | Advisory locks | 1 | 2,496, and 7 splits | | 2,420 |
| | Stored barriers alone | 3 | 665-743 | 374-413 / 662-958 | 1,930-1,990 |
| | **Overlapping samples for 320 ms, then stored barriers** | 3 | 598-641 | 281-298 / 674-772 | 2,370-2,470 |
| | The same with unshared GETs | 3 | 573-650 | 269-288 / 459-490 | 2,290-2,400 |
| | Unshared GETs and no barrier | 3 | 525-561 | 281-302 / 423-506 | 2,350-2,630 |

**Barriers at the owners** need no PUT. A first sketch kept them until a GET had confirmed each revision, which would add a round trip to every delay. The conditional PUT of
the delayed requests proves the same, so an owner pauses only until the slowest one has finished its PUT in flight. Only the store's own reply counts: two instances
can write the same body, so reading it back does not show when the old revision ended.

**Samples** replace the choice of an anchor. The reader keeps every revision with the points at which it was requested and received, and tries every instant that they suggest.
One object changes about 20 times per second at most, whatever the commit rate, so overlapping GETs find gaps in a few heads. They do not in 16.

**Unshared GETs** keep the revision that a GET returned, where the cache would substitute a later one. They are the commit "Sample heads with unshared GETs". I removed them because nothing
then bounds the requests of an instance with many readers. Without any barrier the writers notice nothing, but a read has no bound: the p99 of Pages was 1.2 to 1.9 s, against 0.7 to 1.1.

Pages, p90 of the first page and of the writes:

| Mode | Design | Runs | Page, ms | Writes, ms |
| --- | --- | --- | --- | --- |
| Peers | Advisory locks | 1 | 1,925 | 1,089 |
| | **Barriers at the owners** | 4 | 242-258 | 114-117 |
| Store-only | Advisory locks | 1 | 1,060 | 1,043 |
| | Stored barriers alone | 3 | 535-609 | 449-478 |
| | **Samples, then stored barriers** | 5 | 502-688 | 323-382 |

Appends:

| Design | Runs | Failed appends | Append p99, ms | Page p50 / p99, ms |
| --- | --- | --- | --- | --- |
| Advisory locks | 1 | 194 of 961 | 5,000 | 274 / 660 |
| Barriers at the owners | 2 | 0 | 315, 747 | 218 / 375; 352 / 2,529, and a tenth refused |
| **The same, with one call per status object** | 2 | 0 | 266, 283 | 165-169 / 266-311 |

## Wrong guesses

- I expected a barrier to suffice for Appends. Each page also made one call per pending intent, and the owner of the status object refused them as an overload.
- The first stored barrier was removed by any write to its keys, including those later in its own PUT.
- Each read sent its own overlapping rounds. With 16 status objects a page took 230 GETs. A round now accepts another read's GET that is younger than three quarters of the interval, which gave 119. Three later runs of Ranges had a write p90 of 693 to 761 ms without owners.
- Polling a combined head at once for a posted clock advance lowered that step's median from 103 to 79 ms, and left its p90 at 190.

## Faster first pages

Pages without owners. Each range has 12 runs of 40 pages.

| Change, each on top of the last | p50, ms | p90, ms |
| --- | --- | --- |
| Before (2 runs) | 336-344 | 599-704 |
| **The cursor takes the lowest recent clock and names the commits above it. Idle heads are advanced during the search. Three heads are sampled every 5 ms** | 202-255 | 328-553 |
| The search also gets the replies that the cache supersedes, and retries refuted instants with them | 182-257 | 287-570 |
| Eight heads are sampled every 5 ms too, for 500 ms | 172-217 | 262-400 |

The third row is the commit "Let racers see their rivals, and sample superseded replies". In 24 runs it lowered the count of pages above 350 ms from 151 to 135, so I removed it. The fourth takes 1,600 GETs per second and read.

Wrong guess: that the sampling was still too coarse. Three quarters of the slow pages came after second 5, when the two heads had split into about seven. A combiner then
no longer puts several commits into one revision, and only a seventh of them flip on the anchor.

The last row's p90 did not hold in a larger sample of Pages in virtual time. The target is 350 ms, and about three runs in four miss it, at that row's commit too.
Version 0.5 has not changed that. The cause of the difference from the first 12 runs is unknown.

| Commit | Runs | Median p90, ms | Range, ms | Runs above 350 ms |
| --- | --- | --- | --- | --- |
| `4f2d0cfa`, which recorded that row | 30 | 425 | 306-653 | 26 |
| Version 0.4 | 30 | 407 | 300-650 | 23 |
| Version 0.5 (`75761cd8`) | 100 | 407 | 269-803 | 74 |

## Dedicated status objects

Each attempt drew one of 16 at random, so a page of pending appends needed an instant without a flip on 15 heads. The status object now follows from the partition of the append,
or else from that of most writes. It takes half as many requests as that partition, so it is never the busier one. `listing --status dedicated`, one run each, p99 in ms:

| Mode | Status object | Newest page | Random page | Append |
| --- | --- | --- | --- | --- |
| Store-only | Random | 1,833 | 2,391 | |
| | **By partition** | 348 | 359 | 537 |
| Peers | Random | 950 | 1,764 | 611 |
| | **By partition** | 301 | 507 | 253 |

## Limits found

- Delayed appends commit with their earlier timestamps, often below the reader's last entry, and the read then starts again. A release could advance the clock first.

## First reads

A new instance reads the descriptor, the directory page, a head and four levels of a coarse tree, one after the other.

| Change | Effect |
| --- | --- |
| Load the only directory page beside the store's probe, and duplicate the first 16 GETs | First read of 60 starting peers in `fleet`, p50 / maximum: from 392 / 523 to 305 / 400 ms, one run each |
| The first table call prefetches up to four heads per namespace with their inner nodes, at their owners if they have any | With the page above: a unique lookup and a dependent get take at most 5 round trips, instead of 7 without peers and 11 with them |
