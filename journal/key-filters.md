# Key filters in the head

## Problem

An insert must know that its key is absent, which took a GET of a leaf after the GET of the head. An uncontended commit sends that GET
beside its Prewrite, and waits for the slower of the two. [An early Commit](combined-commit-latency.md) needs the answer before its
Prewrite, so the leaf was one of the five sequential requests that set the `publish` p99.

## Options

| Option | Verdict |
| --- | --- |
| The combiner reads the leaf | It learns the leaf's name only from its first GET of the head, so this is 12 ms later, by arithmetic |
| The sender posts the answer in a second outbox PUT | 19 ms later, and a PUT more |
| A filter in every pointer | An inner node of an index would grow by 100 KB, and an org's head by 1 KB in each of 64,000 polls per second |
| **A filter in the root's pointers to leaves of small entries** | Chosen. One byte per key; 8 KB in a slug head at 2 billion records, in place of a leaf of 32 KiB |

A partition of more than 32 leaves has none in its root, and gains nothing. A leaf of more than 1,024 entries has none either: a review
measured 52 KB of filters in a head of 13-byte keys, and the limit makes that 32 KiB at most.

## Measurements

The 200 hottest orgs at their full-load rates, by the method of `combined-commit-latency.md`, one run each:

| | `publish` p50 / p99, ms | PUTs | GETs |
| --- | --- | --- | --- |
| Without | 272 / 380 | 4.23 | 16.1 |
| **With** | 258 / 366 | 4.18 | 14.2 |

The Prewrite is now sent after 49 ms instead of 87. I expected the commit to gain 28 ms and it gained 14: the Prewrite's result now
waits for the Commit, which reaches the combiner after 107 ms, and the combiner's first GET of the slug head takes another 55.

With the result due earlier, the extra requests of a combined commit moved too. Each row adds to the one above. The p97 here is about the p99 of the whole load.

| Change | p50 / p97, ms | PUTs | GETs |
| --- | --- | --- | --- |
| Filters | 258 / 344 | 4.19 | 14.2 |
| The sender's first poll 45 ms later | 263 / 344 | 4.20 | 13.5 |
| The combiner sends its first GET of the slug head twice, and polls every 22 ms instead of 15 | 258 / 343 | 4.19 | 13.4 |
| **A commit is late from 215 ms instead of 240** | 256 / 332 | 4.25 | 14.1 |
