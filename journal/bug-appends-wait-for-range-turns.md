# Appends waited for the turns of their consumers

**Fixed.** CI found it: `TestAppendsCommitBesideConsumersOfTheirRange` failed in 2 to 4% of its runs. Version 0.5 has no turns on ranges.

**How it showed.** Nearly all failed appends were refused early: "the commit needs about 2.447s, and 1.797s remain until the deadline". The longest latency of a run did not show that.

**Cause.** The consumers took [turns on their range](bug-quota-writers-collapse.md), whose queue has the prefix as its key. An append has that key too.
A combiner that also ran a consumer therefore put each posted append behind that consumer's turn. It left 20 to 45 unblocked requests unwritten for up to 7 round trips.
The sender took that for a late combiner, and refused appends that lacked three times the delay.

**Fix.** A scan that returns an appended key takes no turn (`isAppendedEntry`). Its closure queues with advisory locks, as in version 0.5.

| Rule | Failed runs | Runs with an estimated delay of at least 15 round trips | Mean append, round trips |
| --- | --- | --- | --- |
| Before | 9 of 226 | 15 of 226 | 7.8 |
| An append joins no queue of turns. Not kept | 0 of 299 | 1 of 299 | 7.5 |
| **No turn on appended entries** | 0 of 285 | 4 of the first 265 | 11.1 |

A second workload had eight consumers on three instances, and 40 appends per second for 10 s. Each cell covers five runs in virtual time, and no call failed.

| Rule | Longest consumer call, store-only / peers | Longest append, store-only / peers |
| --- | --- | --- |
| Before | 2.5-6.0 s / 9.3-10.2 s | 0.4 s / 0.2 s |
| An append joins no queue of turns | 10.5-10.9 s / 10.1-10.2 s | 0.3 s / 0.2 s |
| **No turn on appended entries** | 4.4-9.1 s / 4.7-8.4 s | 1.3 s / 1.1 s |

The rejected rule starved one consumer for as long as appends went on.

**Cost.** Appends wait for the consumers' locks again, and lose the latency that the turns had gained.

**What remains.** At the start of the test, all eight consumers can find the queue of locks empty and join it. An append then waits for eight handovers of about six round trips, close to its timeout of 60.
With turns on ranges switched off and the load cut to 180 appends, 1 of 1,137 runs timed out that way. In that form 11 of 313 runs of version 0.5 exceeded 40 round trips, and the longest took 54.

**Test.** `TestScanOfAppendedEntriesTakesNoTurn` fails without the fix.
