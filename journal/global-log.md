# One log that every transaction appends to

Figures are single runs in virtual time, with 12 peers on the standard profile. Each publish also appends to one stream, outside its org.

## Problem

Appends do not conflict, so one can be committed and still be an intent, above the clock of the log's head. A later append must sort after it, whatever the wall clocks say.
Each prewritten append therefore read all intents of the log, and the clock of each of their status objects. At 3,000 per second that is 600 intents and 10 heads per call. The cost is quadratic.

## Options

| Option | Result |
| --- | --- |
| Make the log's head the status object, so that its appends ride on the flip | p50 350 ms and p99 up to 705 at 3,000 per second, and 18 s of CPU time per second. The org's writes become intents, so its own log has the same lookups, and puts of one pointer block each other. Not every transaction chose the log's head |
| Reply with the distinct status objects instead of the intents | Not built. Each call would still read 10 to 75 clocks |
| Share the lookups within an instance | Not built. One of 600 instances has 10 publishes per second, and nothing to share |
| Rely on the wall clocks | No default promise may |
| **The owner does the lookups, in rounds that all callers share** | p50 165 to 187 ms and p99 318 to 351 at 6,000 per second, from the third second of a new database. None failed |

A call joins only a round that begins after it has arrived, and rounds begin 25 ms apart. A round reads the head, and beside that the clocks of the status objects in the owner's
last revision. It needs a second round trip only for a status object that is new. The round runs beside the caller's prewrite.

Only a head above the target demand does this. The callers of a quiet log would wait for a round and share nothing.

## What remains

- A waiting call keeps a handler for about 100 ms, so about 12,000 appends per second fill the owner's share for new commits.
- The first second of that database had a p99 of 2.4 s, before its first splits.
- Real processes were not measured.
