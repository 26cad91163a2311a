# Checking change feeds

## Problem

A feed can be wrong only over its whole life: a change that no part delivers, or one that follows a checkpoint which was issued on another
instance. The parts of a divided feed do not say which keys they have. The check was written from the public API, separately from the feed.

## Design

A consumer group is a chain of short requests to random instances. Each takes a few batches and returns its cursor. A killed instance loses
its answer, so the group repeats the earlier cursor. Between requests, the group divides or joins random cursors. At the end, a cold instance
follows every part up to the last commit.

| Check | Finds |
| --- | --- |
| Each change is the next undelivered version of its key | Gaps, duplicates, wrong values, keys outside the query |
| Each change is above the checkpoint of the cursor that it follows. A join has the lowest of its parts | False checkpoints, without knowing a part's keys |
| Nothing is undelivered at or below the lowest final checkpoint | A lost last change |
| `StartsNow` and `OpenSnapshot` are at or above every commit that was known before the call | A start in the past |
| After the faults, a feed without an end delivers a given write | Lost wake-ups |

Only two profiles in five have a feed. A feed pushes intents and advances clocks, which would hide the faults of other reads.
The workload has no erasure and no range deletion, so gaps are covered by the feed's own tests only.

## Results

| Mutation | First failed seed at `b6ff7c6` | At `64df7c0` |
| --- | --- | --- |
| `feed-omits-committed-intents` | 1 | 8 |
| `feed-skips-push` | 5 | 8 |
| `feed-skips-advance-clock` | 44 | 11 |
| `feed-passes-ceiling` | 8 | 26 |
| `feed-passes-dropped-changes` | 34 | 34 |
| `feed-passes-unfinished-key` | 17 | 50 |
| `feed-repeats-changes-after-reclaimed-node` | 26 | 168 |
| `snapshot-handle-ignores-intents` | 42 | 34 |

`snapshot-handle-includes-later-commit` passed 2,000 seeds: the checker has no upper bound for a snapshot, and a scripted test covers it.

At `b6ff7c6`, 1,000 seeds delivered 43,682 changes, with 1,009 divisions and 1,439 joins. `ledger chaos --duration 60s --seed 1` delivered 22,078 in
the three fleets together, under 138 faults. No run of the unmutated feed had a gap, a duplicate or a false checkpoint. The simulation did find three
faults of progress, all since fixed:

| Fault | Frequency |
| --- | --- |
| A feed whose `Until` was a commit of a fast clock, in another partition, waited for its own clock | 4 of 300 seeds |
| A wall clock that stepped back made a feed fail on its own checkpoint | About 1 of 2,000 |
| A cursor of many separate ranges made a feed loop without I/O | Some runs of seed 1 |

## Feeds after two minutes of chaos

At `65bda63`, `ledger chaos --fleet mixed --duration 2m` had five progress violations in one run: after the faults had ended, each of five `follow_feed`
operations timed out after 30 s. No answer was wrong. The default duration passed on the same build. Two earlier runs of 2 minutes, with seed 43,
were stopped about 105 s into the same final phase. Other tests used the machine during parts of all these runs.

The slow seeds drew a small cache, [which made the batches tiny](bug-feed-slow-with-small-cache.md).
