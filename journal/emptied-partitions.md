# Pages that pass emptied partitions

## Problem

`churn` inserts at one end of a table and deletes at the other. Its head splits about once per second, partitions did not merge, and so a
page from the deleted end passed ever more empty ones. A real run on a machine that lacked CPU showed the median growing by a factor of
1.83 in two minutes, against a limit of 1.25.

I blamed the faster splits of `empty-start.md`. That was wrong: the earlier code splits more, and grows as much. Its one passing run had
hidden the fault. One run each of `TestVirtual -workload=churn -scale=0.001 -duration=120s`:

| Code | Splits | `list` p50 / p99, ms | Growth of the p50 | GETs per page |
| --- | --- | --- | --- | --- |
| `55ac414` | 206 | 790 / 1,281 | 1.35 | 292 |
| With the faster splits | 132 | 793 / 1,269 | 1.26 | 279 |
| **A page loads at once as many heads as the last page of that range passed** | 121 | 575 / 894 | 1.10 | 345 |

The read-ahead used to double from one head, which took a round trip per doubling, and was limited to 64.

That flattened the latency up to 1,024 partitions, and not the cost: every empty partition was still a GET per page, and a PUT
if the page needed a timestamp.

## Options

| Option | Verdict |
| --- | --- |
| Split less | Not the cause. A log of the splits showed no cut of the moving end by itself: the 50 updates per second are spread over the whole live set, so its pieces of about 64 entries each take 1 to 3 racing requests per second, as the policy intends. The index splits the same way. Any rate above zero grows without bound. Not changed |
| Remember in a head or an instance that a range is empty | A write to that range has to invalidate the note, so every skipped head needs a lock that outlives transactions. That is a freeze with more states. Not built |
| One head takes over the live range, and the history stays in the old heads | No tree join, but history, `AsOf`, commit records and the sweep all get a second place to look, and a snapshot scan still passes every old head. Not built |
| Freeze, absorb, forward, with an undo | The undo races with a late Absorb, so both need a common decision object. Not built |
| **Freeze, absorb, forward, without an undo** | Chosen. One owner per key, as before. Anyone finishes a merge |
| Writers propose merges | A head does not know whether its tombstones have deleted all of its tree, and an emptied head has no writer. A scan knows, and is the one that pays. Not built |
| Reuse a merged head's name for a later split | "Frozen" would no longer be final, for caches, for the directory and for late PUTs. A GET per separator in merged ranges is cheaper. Not built |

## Why it is safe

The mechanism merges any two neighbours, and the simulation makes it do so. Only the policy asks for empty ones.

1. **One owner.** Freeze is final, so the upper head's state is a constant that anyone can read. Absorb is one conditional edit of the head
   that ends at its start key, checked by `treeVersion`. A start key is never reused, so no head ends there again: it applies once.
2. **Reading a frozen head.** If the lower neighbour ended at its start key at time t, the frozen state was current at t, or at the Freeze
   if that was later. The view therefore takes the neighbour's position in the instance's order of GETs, and not its own.
3. **Numbers.** Revision, watermark, clock, last commit and tree version never decrease from one owner of a key to the next. Validation,
   snapshots, status lookups and the reclaim horizon compare only numbers of one key's owners, so they do not change.
4. **Late PUTs.** A head's object is never removed, so a late creation fails. Every other PUT names an ETag.
5. **A refusal was final and no longer is.** A request that spanned a split could never apply, and its sender went on without it. After a
   merge it could, from an old outbox. So Absorb raises the watermark to its own revision and drops all holds. That needs a base revision at
   which the head owned the whole span, which the planner now checks. An early Commit extrapolates its base, so its sender now aborts it.
   Keeping a hold would also lower the horizon of the upper keys, whose large values may have been reclaimed.
6. **Two participants can become one.** A head then owns keys that the attempt writes later, and a reader of that revision would see half of the
   commit. So a read counts an attempt as observed only within the span of the intent that it saw, and the head rejects a second Prewrite with
   writes, which keeps that span complete. A head with intents does not freeze, so no intents are united.
7. **Statuses** move to the absorber, where the watermark turns them into commit records. An intent's status object can thereby become
   its own head although it is committed. Appenders assume otherwise, so the last commit timestamp covers that case.
8. **Nodes** stay reachable from the one head that owns their key. The join first cuts the bounds that reach across the separator. A frozen head
   installs nothing, so its objects can be swept at once.
9. **Routing.** A link always leads to a higher start key, and a merged head to the owner of the key before it, which ends above it. A head that
   holds an initial state does not freeze, so that state stays among the ancestors of the new head's lower neighbour.

[Merges of busy heads](busy-merges.md) have since replaced the raised watermark of item 5, and unite intents.

No step reads a clock, except to choose when to act.

## What went wrong

- I missed one case of item 6, and the simulation found it in seed 900144 of the first 1,500. An early Commit's hint said that two keys were in
  different heads. After their merge the flip took the wrong part, so an append was both prewritten and committed. It is now dropped.
- My first answer to item 6 was the rejection alone, and it was pushed after 19,000 clean seeds. A separate review by a model showed that a split
  after the merge sends the other Prewrite to a head without the intent: a read transaction returned half of a commit. The limit on what a
  read has observed is the real fix. Its first version covered only the final key of an append, and not the range that the intent reserves, so
  `WaitForChange` returned without a change in seed 901301.
- The same review found that the takeover of a merge ran under its caller's deadline, so calls of 400 ms never finished one, and that
  cycles of splits and merges made the trees deeper without bound.
- I found items 5 and 7 by reading, not by a failure.
- A first join grafted the shallower tree into the deeper one's edge. Roots with pointers of different heights made that a concatenation.
- That concatenation made the depth linear in the count of splits and merges, which a review found. A cut leaves a node with few children at each
  height, and eight tall pointers add a level. A history tree with the default limits, cut into 32 pieces and joined 300 times, was 27 levels deep
  if joined in pairs. Joined one by one, it passed the height of 255 that the format can store, and was corrupt. The join now replaces the underfull
  nodes beside the separator by their children, and both cases keep 2 levels.

## Tuning

Every page of `churn` fails its second pass twice and ends at a timestamp, so it also advances the clock of each head that it passes. One run each:

| Step | Duration | `list` p50 / p99, ms | GETs per page | Lost edits / merges |
| --- | --- | --- | --- | --- |
| Every request that meets a frozen head absorbs it at once | 120 s | 615 / 1,176 | | 502 / 198 |
| Others wait 600 ms for the merger; Freeze puts the clock 1 s ahead | 120 s | 603 / 1,219 | 73 | 67 / 183 |
| A frozen head confirms its clock; an empty merged head's clock stays 1 s ahead | 70 s | 571 / 934 | 68 | 37 / 102 |
| And a read-ahead of 6 heads after an empty one (not kept) | 70 s | 553 / 884 | 70 | 31 / 95 |
| A merge delay of 1 s instead of 2 s (**kept**) | 70 s | 551 / 856 | 60 | 50 / 97 |

I first blamed the tail on the removed read-ahead. Timing the steps of slow pages put it in the PUTs that advance clocks.

## Result

`TestVirtual -workload=churn -scale=0.001 -duration=120s`, seeds 1 to 3, alternately at `6723aac` and `ceecb99`:

| | Before | With merges |
| --- | --- | --- |
| GETs per page | 369, 370, 396 | 65, 66, 69 |
| GETs per index page | 62, 59, 61 | 39, 40, 41 |
| `list` p50, ms | 576, 573, 581 | 576, 572, 585 |
| `list` p99, ms | 906, 892, 895 | 911, 908, 930 |
| Dollars per million commits | 69.4, 72.4, 67.6 | 45.6, 44.9, 42.6 |
| Dollars per million reads | 123, 122, 131 | 24, 24, 25 |
| Live objects per MiB of versions | 172, 175, 169 | 126, 129, 139 |
| Stored bytes per byte of versions | 0.71, 0.70, 0.70 | 0.76, 0.78, 0.83 |

One run of 20 minutes at `ceecb99` had 1,076 splits and 1,893 merges, 67 GETs per page, `list` at 571 / 904 ms and a bill of 41.0:

| Minutes | 0-2 | 2-4 | 8-10 | 14-16 | 18-20 |
| --- | --- | --- | --- | --- | --- |
| Median of each second's `list` p50, ms | 564 | 584 | 570 | 562 | 591 |
| All GETs per second | 5,497 | 5,723 | 5,764 | 5,663 | 5,828 |
| All PUTs per second | 814 | 849 | 853 | 789 | 841 |

`fleet -scale=0.02 -records=1` makes no merge. In six runs each, the `publish` p99 was 308-356 ms before and 316-340 ms after. With `-empty`, 16
seeds suggested a p50 that was 11 ms higher, with a standard error of 7. Another 26 seeds, with a variant that aborts less often, gave 252 ms before and
249 ms after, so I took it for noise. `large-transaction` made no merge in one run.

## What remains

- A page is flat but not fast: its two failed passes and the timestamp take about 9 round trips.
- Partitions that keep a few values do not merge, and nothing merges without a scan.
- A merged head stays as a small object, so the count of objects follows the versions written and not the live set.
- The simulation did not find the merge followed by a split between two participants. [It does now](sharper-simulation.md), and that work found the join still incomplete.
- One 120 s run at `705cd75` had an update with an unknown outcome during the warm-up. Eight short runs with merges and eight without did not repeat it, and its cause is not known.
