# `After` a raw append is refused for good once an import has written earlier events

**Open.** Found by an independent model-run test of [return markers](bug-consumer-misses-returned-events.md). Version 0.5 answered, and let a consumer miss those events.

A raw position is only a key. A consumer that missed the imported events, and a new listing that has them all, send the same `After`. Both are refused until a page ends at an append that follows the import.
The position of a log carries the marker that it has seen, so logs do not have this.

| Option | Result |
| --- | --- |
| Exempt the imported events | Built. Only the appends from before the import are still refused |
| Refuse for a limited time | A consumer that is idle for longer misses events without an error. Reasoned |
| Refuse the import | Streams of two databases could no longer be merged. Reasoned |
| Give `Query` a position with an acknowledgement | It would work, and is a new API |

It also follows the return of a deleted append that a consumer may have passed, such as by a second import after the cancellation of the first.

**Test.** `TestNewListingContinuesAfterAppendThatPrecedesImport` is expected to fail.
