# The snapshot handle

## Problem

A closure's earlier runs can read a state that never existed, so an adapter for an interactive transaction interface could not return its
reads to its caller. `AsOf` had the right semantics, but nothing gave a caller a timestamp for the present, and tables accepted it only in
their `Load` methods.

## Choosing the timestamp

| Option | Verdict |
| --- | --- |
| The wall clock, raised to the instance's last commit | Free. It misses the commits of an instance whose clock is ahead, and all recent commits in heads that an import has left ahead. It is the explicit choice, `DB.GetTimestamp` |
| That, and an error when a read meets a later version | Not built. A read cannot tell such a version from one that was committed after the snapshot |
| The highest commit of all heads, and a PUT to each whose clock is behind, as in an export | A PUT costs 12.5 GETs, mostly in heads that are never read. It only keeps out later commits of slow clocks, which timestamp order does not promise |
| **The highest commit of all heads, with GETs only** | Chosen for `OpenSnapshot`. It then waits as that commit's acknowledgement does, so later commits sort above it |

## One run per read

A handle could keep one session, whose pinned heads would save cache lookups. But a session grows with every read, fails for good after one
error, and would keep erased values in memory. Each read is therefore a transaction of its own at the timestamp.
`Snapshot.RunReadTransaction` groups reads that should share heads.
