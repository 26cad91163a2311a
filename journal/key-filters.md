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

A partition of more than 32 leaves has none in its root, and gains nothing.

## Measurements

The 200 hottest orgs at their full-load rates, by the method of `combined-commit-latency.md`, one run each:

| | `publish` p50 / p99, ms | PUTs | GETs |
| --- | --- | --- | --- |
| Without | 272 / 380 | 4.23 | 16.1 |
| **With** | 258 / 366 | 4.18 | 14.2 |

The Prewrite is now sent after 49 ms instead of 87. I expected the commit to gain 28 ms and it gained 14: the Prewrite's result now
waits for the Commit, which reaches the combiner after 107 ms, and the combiner's first GET of the slug head takes another 55.
