# Removing data

## Problem

Nothing could be removed. A leaked secret needed an export without history and an import into a new prefix, with all writes stopped.
Deleting a tenant of 100,000 indexed records was reported to take 98 s and 136,000 PUTs and LISTs, and freed nothing.

## One mechanism

Transactions delete what is current. A **purge** removes only what has ended, so it changes no current value and needs no place in
the serial order. Erasure, expiry and drops are a deletion followed by a purge.

| Who rewrites the trees | Verdict |
| --- | --- |
| The caller, optimistically | Not built. An edit applies only to the tree version that it read, so a rewrite of a second never beats a flush every second |
| The caller, with flushes suspended | Not built. The head fills, and a paused caller stalls it |
| **The flush, from a task list in the head** | Chosen. A step is a flush plus about 128 leaves of work. The tasks move with splits and merges, and survive their sender |

A range deletion is a task too. Reads apply it until compaction has stored one tombstone per key. Keeping it in the head for good would
need no compaction, but a queue that deletes a range every second would fill its head.

## Saying what is missing

A floor per erased key would grow a head without bound, so a single key keeps a **stub** per version instead. Only a read of exactly that
version fails. A stub keeps the key, so ranges and index entries get a floor. That of an index covers the whole index, since a narrower one
would keep part of the value. It rises only to the end of the last removed version: erasing a record that was deleted last month breaks no cursor.

A floor alone would fail every feed whose last event has expired, also one that has missed nothing. Trimming keeps the last expiry of each stream, which makes the check exact.

## Copies outside the versions

| Copy | Removal |
| --- | --- |
| Commit records, whose key is the transaction's primary key and so can be an index entry | Purged. Retention needs that too, or bytes never level off |
| Statuses, results and samples in the head | A request raises the watermark first |
| Intents in other heads, which name participants | Resolved by a walk of all heads |
| Pointer bounds, which outlive the key that they were cut from | Tightened to the remaining keys |
| Outboxes, which keep their last requests | Whatever is still there after 2 s is dropped, without a look at its keys |
| Replaced and never installed objects, frozen heads, initial states in links | A full sweep of every head that has owned the keys |
| Cached heads, which a read at a timestamp accepted at any age | Now 2 s at most, and an erasure outlasts that |

Removing commit records was the dangerous part. A missing record meant "aborted", so a paused writer would have run its closure again and
written the erased value back. The walk gives an invariant: a record goes only after all intents of its attempt. So the abort is right for an intent that
still exists, and everybody else gets an error. Moving the records under harmless keys would keep every token valid, but costs a write per commit and does not level off.

## Expiry

Hiding expired values at read time would make results depend on the reader's clock, and a unique value would be free for one instance and
taken for another. Expiry is an ordinary transaction instead, late by up to one pass. Policies are declared in code: a stored one would have to
be polled by instances that have none.

## Figures

[The manual](../docs/benchmarks/task-costs.md#removals-and-tenant-operations) has the method and the current figures. For a parent of 100,000 records:

| Variant | `DeleteParent` | `EraseParent` | Beside 8 writers |
| --- | --- | --- | --- |
| Three batches of 128 KiB of entries at once; purges of 128 KiB of keys | 17.8 s, 25,498 PUTs and LISTs | 56.8 s, 37,683 | 38.6 s, no refusal |
| Batches of 256 KiB; purges of 256 KiB | Failed: overloaded | | 32.6 s, 40 commits refused |
| **Batches of 128 KiB that wait for the flush; purges of 256 KiB** | 23.8 s, 26,205 | 53.5 s, 36,530 | 36.1 s, no refusal |

I guessed that three batches of a quarter of a head would fit. But nothing tied their rate to the flushes, so the first row had only been lucky.

That missed the goal of a tenth of the time and cost. [Filtered range deletions](tenant-operations.md#deleting-a-parent) reach it for `DeleteParent`.

## What the checks found

The simulation found an erased value in a node of a head that had never owned its key. That head had begun to absorb the owner, and its
instance had died. My argument for "every head that has owned the keys" had missed that, so the sweep now includes the lower neighbours of merged heads.

It also found that a history scan failed when a large value was erased under it. It now yields a stub.
In one of 1,000 seeds `VerifyIndexes` failed because a `DropIndex` reclaimed what its snapshot needed. It now starts again.
The checker also rejected every `ErrHistoryUnavailable` from a history, which was wrong: a scan that a purge overtakes must get that error.
It now requires a removal above the last version that the scan returned.

One seed in 2,000 never ended. A simulated pause blocks store calls but not timers, so the retries of a removal without a deadline accumulated,
and one of them always drew the next pause. A deadline of 10 minutes for simulated removals hid that, and would have hidden a real stall too.
A process now cannot pause again until all its goroutines have resumed, and removals have no deadline.

## What stricter checks found

| Gap | Now |
| --- | --- |
| The requested splits and merges had a timeout of 0, so only those of faults and of the library ran | They run: 6 merges and 9 splits per seed |
| The store was searched only at the end, mostly after `gc --full` | Also when each erasure returns |
| A current read was checked key by key, so half a range deletion passed | It must be one state, with all or nothing of each commit |
| Nothing required a pass to expire or trim anything, or to keep a young value | Both are required |
| `ErrKeyExists`, and `ErrHistoryUnavailable` beside any stub, were always accepted | Each needs a cause in the model |
| No table, index or public call | `TestTenants` |

| Finding | Found by | Fix |
| --- | --- | --- |
| A pass skipped a committed value that was still an intent | 3 of 500 removal seeds | It resolves old intents first |
| The purge of a killed erasure, which lists the entry keys, stayed in the head | 1 of 500 tenant seeds | An erasure waits for overlapping purges, and `gc` finishes them |
| A split copies rejections, with their keys, to every piece | Review | The walk of all heads drops them |
| The frozen or initial state of an unrelated head had an intent that names an entry as its participant | Tenant seeds; review | The walk finishes those merges and splits |
| The load samples kept the entry of an aborted write, which no manifest lists | Tenant seeds | The abort drops them |
| Retention had trimmed a manifest, and a killed process left the replaced index node | Tenant seeds | The erasure covers whole indexes of such a table |
| A split copied a compaction cursor, which is a key, to an idle head above it | Tenant seeds | A cursor below its range is dropped |
| A killed writer's intent had entries of the record, which no manifest lists | Tenant seeds | The walk rolls back every failed attempt that names a key of the index. Collecting only the record's entries would miss the attempt's other intents |
| After two kills, a purge listed entries whose manifests were gone | Tenant seeds | The walk finishes the purges in the index |
| A transaction that queued for its keys kept the primary key of its failed run, an entry that it no longer wrote | 1 of 800 tenant seeds | It takes the prefix of the index instead |
| Backfill checkpoints kept record keys of an erased parent, in base64 | Review | They are erased too |

Most are keys that were copied to a head that never owned them. The search finds only plain text, so it could not have found the last one.

## Nodes that are stored after the sweep

One of 4,000 removal seeds ended with erased values in a node, and passed 300 repeats. I suspected the sweep's end revision and its list of former owners.
But only the final search had failed, so the node was written after the erasure began. That search follows a `gc --full` in every run with a random kill, a pause
or a late request. With those three faults off no collection runs, and the failure recurred: in 2 of about 400 runs of that seed, and in one other seed.
The message now names the object's writer, the time of its PUT and that of its kill. Two traces had a node PUT about 70 ms after the sweep's LIST:

| Cause | Fix |
| --- | --- |
| A merge timed out after it had stored its nodes. Its instance lived on, but an edit that returned an error reclaimed nothing | Every failed edit reclaims its nodes, and retries in a task with a new timeout |
| A merge stored nodes from before the purge, sent its Freeze, and was killed before it noticed that they were stale | It reads both heads after its node PUTs. Unchanged trees mean that any sweep comes later; otherwise it reclaims the nodes and does not freeze. That costs two GETs, for which no writer waits |

Which of them the first failure had is unknown. With the same faults off, 2,237 runs of that seed and 4,000 store-only seeds then had no violation.

Open: a process that dies between a late PUT and its reclamation still leaves the node until `gc --full`, as the manual says. A second LIST would only move that window.
Closing it needs the names of nodes in the head before their PUTs, so that an erasure can store markers first: one more head PUT per flush. Not built.
The simulation runs no collection for a kill after a Freeze or an Absorb, so it still fails if such a kill interrupts another late edit of that process.

## Start keys

Version 0.5 [built the first option](erasing-start-keys.md) as well.

Eight writers of one index value made a split between two of its entries, and the value stayed in the descriptor after its erasure.

| Option | Verdict |
| --- | --- |
| Merge the head away, and rewrite every mention | Not built. The key is in parents, links, forwarding records, pages and the descriptor, and any instance may publish it again. Its hash would stay in object names, which cannot be deleted |
| At most a few bytes of a value | Not built. An index of URLs or of prefixed IDs could never split |
| **Never a whole value** | Chosen. The entries of one value stay in one partition, as the events of one stream do |

I expected that to cost `hot-index-table` its rate. In virtual time, one run each, it ran at 756-796 commits/s from its 7th to its 18th second, and at 619-735 with
such splits. Booleans and small integers identify nobody, and stay divisible.

## Stored bytes

Over 60 retention ages the store grew from 41 KB to 92 KB, about 10 bytes per commit. The cause was the 9-byte reclaim markers: with empty ones, 30 ages
stay between 31 and 41 KB. The count of names still grows. Writing nodes over markers would end that, but a pass frees a sixteenth of a partition at once,
so the free list does not fit in a head, and the epoch sweep would miss a killed flush's node in an old name. Not built.

## Uploads that arrive after an erasure

A node PUT that was 3 s late left an erased value in an idle head for good. A PUT has no expiry, and its name is not known in advance, so it cannot be fenced.

| Option | Verdict |
| --- | --- |
| The erasure waits before it sweeps | Not built. A useful wait takes minutes |
| A timer in the erasing process | Not built. The command line exits at once |
| Every instance polls a schedule | Not built. Idle and read-only instances would send requests |
| **A stored schedule, read by the eraser and beside commits** | Chosen. One GET per committing instance in 5 minutes. Erasures of one head share their sweeps |
