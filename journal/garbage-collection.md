# Garbage collection without DELETE

## Problem

Replaced nodes are easy: the request that replaces them lists them in the head, and they are unreachable from then on. The
hard garbage is what no head ever mentioned: the nodes of a flusher that was killed, the large values of an attempt that was
aborted by someone else, and PUTs that land late. Their writer may only be paused, and may try to install them an hour later.

## Decision

An object's name holds the head and base revision of the request that installs it. It is reclaimed when that revision is below
the head's horizon (the watermark, lowered by holds), so the request can never apply, and it is then unreachable from the head
that owns its key. A split cuts the trees, so there is exactly one such head. No clock is involved.

| Option | Cost | Verdict |
| --- | --- | --- |
| Announce each object in the head before its PUT | One more PUT and round trip per flush and large value | Rejected on arithmetic |
| Reclaim by age | None | Unsafe beside a paused writer |
| Mark and sweep a whole partition | A LIST of every name that it ever had, markers included | Kept as `gc --full` |
| List one epoch of 256 revisions, once it is below the horizon | One LIST and one head PUT per 256 head PUTs | Chosen |

Markers are recognised by their size in the listing. Installed nodes are found by walking only the inner nodes that are at least as
new as the epoch, since a parent is never older than its children. What remains costs a GET each: orphans, large values, and
nodes that a split moved. On a million loaded records in 400 partitions, `gc` takes 424 GETs and 427 LISTs, and `gc --full` 824 GETs for about
8,000 nodes.

## Traps

- **A node's bound is not one of its keys.** Bounds are truncated and can lie in the preceding partition, where the node is of course
  unreachable. The probe key is therefore raised to the start of the head that wrote the node.
- **History bounds are escaped, and may end inside an escape.** Routing them as user keys picks the wrong partition when a separator
  contains a zero byte.
- **Finding the reference to a value.** History entries drop their revision, so the search would read a key's whole history, or all
  appends of a prefix. A value now records the clock of its head, below which no version can reference it. That clock counts only if
  the head owned the key: after a split, a request can be planned from the parent and applied in a child whose clock is lower.
- **An idle head's watermark never moves**, so its orphans would stay forever, and a cold child would stall its parent's sweep. When an
  unreachable object is above the horizon, the sweep writes empty revisions until the watermark passes it (about 13), and gives up after 36.
- **A value in an intent is undecided, not live.** Treating it as live would move `SweptRevision` past it and leak it after an abort.
- **Loaded nodes** have base revision 0. Loaded heads start at revision 256, or the first sweep would list all of them.

## Wrong guesses

- The randomized test (killed writers, splits, constant collection) was expected to cover the first two traps. With either rule removed it
  still passed: the walk over installed nodes hides them unless a split has moved the node or the view is old. Both have scripted tests now.
  Of nine mutations of the sweep, eight fail a test. The ninth accepts a cached view of the owner, which is harmless as long as the cache never
  goes back in revision; the fresh GET stays so that safety does not rest on that.
- One LIST per epoch is the minimum. A flush that overlaps a running sweep repeats it: two per epoch in the test with constant flushes.
- A sweep that had waited for the horizon checked the old view's garbage list and indexed the new one's. The simulation found the panic.

## Limits

An object whose PUT lands after its epoch was swept is found only by `gc --full`. Markers are never removed.

## The stored bytes of `churn`

Runs of 20 s stored 2.11 bytes per byte of versions in store-only mode and 1.59 with peers, against a target of 1.5. Wrong guess: a leak.
Such a run commits only 0.6 MB, and the stored size swings by about 0.3 MB with the replaced nodes that await their marker or reuse. One run of 300 s per mode, in virtual time:

| Seconds | 4-24 | 24-44 | 44-64 | 64-124 | 124-184 | 184-244 | 244-300 | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Store-only | 1.29 | 1.31 | 1.08 | 0.80 | 0.75 | 0.93 | 0.72 | **0.90** |
| Peers | 1.55 | 1.43 | 0.87 | 0.93 | 1.03 | 0.57 | 1.31 | **1.00** |

The `list` median grew by a factor of 0.98 and 0.99. Nothing was changed. Measure this figure over at least a minute.
