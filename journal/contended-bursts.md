# Timeouts in a burst of contended rewrites

All figures are from `generated` in store-only mode, in virtual time.

## Problem

Seed 1010 missed `recovery_s` in 5 of 17 runs, with 17 to 31 s. It rewrites 27 Zipf-distributed keys of one combined head, on a store of 25-180 ms, with a timeout of 5.1 s.

Wrong guess: that the overload leaves a backlog. The failures stop within 3 s. Later, a burst of arrivals at 1.7 rewrites per second makes one call time out, and one failure restarts the recovery.
Traces of the calls showed three causes:

1. A retry sends its own PUT beside the combiner, but a first Commit only posted. It lost to the retries, and learned that after up to 1.1 s.
2. Advisory locks only posted too, and took 0.3 to 0.7 s.
3. The backoff outside the queue was twice the call's age. A call that had lost two races slept for 1.6 to 2 s behind two turns, and then lacked the time to commit.

## Options

Single runs of that application at 6 transactions per second, 1.5 times the recovery load. Each has 670 to 970 rewrites. Failures come in bursts, so small differences mean nothing.

| Rule | Failed | p50 / p90 / p99, s |
| --- | --- | --- |
| Before | 3.1% | 0.96 / 2.6 / 5.1 |
| 1: a first Commit with over 16 reads races if it rewrites a recently rewritten key | 0.8% | 0.48 / 1.9 / 4.4 |
| 2: advisory locks race | 1.6% | 0.80 / 2.3 / 4.8 |
| 3: the backoff grows from the first backoff, and ignores the age of the queue | 1.7% | 0.92 / 2.4 / 4.9 |
| 1 and 3 | 0.6% | 0.47 / 1.8 / 3.8 |
| 2 and 3 | 0.1% | 0.73 / 1.8 / 2.8 |
| **All three** | 0.4% | 0.53 / 1.7 / 3.5 |

In the seed itself, a late call still failed in 2 of 4 runs without rule 1, and in 4 of 6 without rule 3.
Locking after one failure was worse: at the recovery load it raised the p99 from 2.3 s to 4.2.
Rule 1 excludes small transactions. Most pointers of a busy org were recently rewritten, so all its publishers would race with the combiner.

## Results

| Seed | Runs that met every property, before | After |
| --- | --- | --- |
| 1009 | [10 of 10](generated-capacity.md) | 4 of 4 |
| 1010 | 12 of 17 | 24 of 24. Two still had a late timeout, with `recovery_s` of 13 and 15 |
| 1011 | 6 of 6 | 8 of 8 |
| 1012 | 0 of 4 | 0 of 2 |
| 1013 | 2 of 2, with 5-6% of a kind answered | 2 of 2, with 10-13% |

Seeds 1-3 of `large-transaction` had a p99 of 778-1,614 ms for 30 keys before, and 628-947 after.

## Not fixed

[Later changes](generated-seeds.md) have newer figures.

| Seed | Mechanism |
| --- | --- |
| 1010 | Advisory locks do not block an older attempt. It can commit after a younger lock holder has read, which then queues again. Some calls queued three times |
| 1011 | A step has about 55 commits, and `goodput_ratio` divides the lowest by the highest. It was 0.70-0.92 before and 0.70-0.89 after, so some runs will fall below 0.7 |
| 1012 | Two kinds rewrite 30 or 51 of 83 keys, so they commit one at a time, about 0.8 per second. The ramp usually stops at 3.6 per second, and the recovery load then has 0.64 of them per second. With under 64 reads they lock only after two or three failures. Each takes 2-3 s of a timeout of 11 s, so calls keep timing out |
| 1013 | The kind that rewrites both tables needs both sets of keys free. In the overload, calls back off before a read, lose validation, and back off again until too little time remains to join a queue. That kind is probably starved because it meets two queues, where the others meet one. The traces did not name the kinds |
