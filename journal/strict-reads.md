# Strictly serializable reads

## Problem

Listings, and read transactions after two failed second passes, read at a timestamp. That is a prefix of timestamp order, while
every other read sees commits in the order of their flips. The two orders differ, even with equal clocks.

| Fault | Cause |
| --- | --- |
| A listing had a deleted claim and its successor; two readers saw two commits in opposite orders | The two orders |
| A rerun missed an acknowledged commit across a merge | It tracked which heads its timestamp covered, and two paths replaced a view after that check |
| A consumer that paged by `Query.After` skipped an append | Only read transactions pushed pending appends |
| Write skew across `DropIndex` | A fence stopped new readers only |
| A range without a limit had 100 entries | The default size of a page, without a cursor to show it |

## Options

| Option | Verdict |
| --- | --- |
| All reads follow timestamp order | It needs a clock bound, or a PUT for every read |
| Wait for the intents in one revision, and order commits by their prewrites | Wrong: point reads do not wait, so they can see the flips in another order |
| Two-phase read locks | Not built. A paused reader's locks must expire, so it has to validate anyway |
| **Validate against revisions; lock only to make that succeed** | Chosen. A lost lock costs a retry. [Barriers](read-barriers.md) later replaced the advisory locks |

A second pass asks that nothing has changed. A **cut** asks less: everything is read after an instant, and everything that is
seen was known to have committed before it. The instant can be the GET of one head, the anchor, whose own flips are then free.
One busy head, or intents with one status object, so need no lock. The check needs no request, so a slow closure reruns on a state that is
already valid. The timestamp rerun was deleted, and the merge fault with it.

Flips on two heads have no recorded order, and a faster reader could see either. No read without a barrier can know it.

## From a cut to a cursor

A timestamp per partition would put up to 64 keys into a cursor. Validating again after the clocks have advanced would fail on busy
heads. The cursor instead has one timestamp and names the exceptions, in both directions. Naming the committed intents
also saves the PUT that a page of one head needed beside one.

## Fences

Raising a fence aborts the holders of locks, and advances the clock past those that have committed. For unlocked reads, the intent
carries the declared fences. Locking every index read instead needed no format change, but would lose unlocked reads of hot index entries.

## Measurements

`TestVirtual`, `fleet` at scale 0.02 for 15 s, one run each. GETs per `poll`, `lookup` and `list` are 1.08, 4.50 and 1.75 before and after.
Their p99 is 135, 234 and 159 ms before, and 133, 235 and 155 ms after.

The newest 10 keys of a range, 150 reads, beside 60 transactions per second that insert there and in a second partition. 16 instances on
the standard profile, in virtual time, from an empty database:

| Design | Runs | p50, ms | p99, ms | Reads that used a timestamp or locks |
| --- | --- | --- | --- | --- |
| Timestamp after two second passes | 3 | 335-353 | 515-553 | 125-136 |
| Cuts and locks | 6 | 164-193 | 684-779 | 34-50 |
| **The same, and combined heads of similar rates tie as status object** | 14 | 52-65 | 312-661 | 1-8 |
| The same tie for all heads | 8 | 55-65 | 213-645 | 1-11 |
| A tie also between a combined head and another | 8 | 57-64 | 201-626 | 0-8 |

Noise in the two heads' rates spread the flips over both, which defeats any anchor. The slow reads that remain began in the first 1.5 s
of the load, in which commits still flip on both heads. The guess that splits caused them was wrong: there were none. A fixed choice in
`selectPrimary` did not remove them either (p99 405-497 ms, 3 runs). Early commits choose their status object separately. With both fixed, the p99 was 122-155 ms in 12 runs, against
211-1,073. The head that takes the prewrites has twice the PUTs, is combined first, and so attracts the flips.

| Rule | Runs with a p99 under 400 ms |
| --- | --- |
| Unchanged | 1 of 12 |
| Contended heads of similar rates tie, also for early commits | 2 of 8 |
| Follow the status object of the intents in the transaction's heads | 17 of 18. Large rewrites beside small writers took up to 6.9 s instead of 3.6 |
| **The same, only for two heads, and unless most intents point elsewhere** | 11 of 12. Those rewrites take up to 3.1 s |

The first tie happens to favor the head that is read. With all flips on the other one, the p50 is 169-181 ms and the p99 241-675.

## Limits found

A lock is a PUT. One process that writes a head without a pause, on a store of constant latency, wins every race and never starts
combining. A read that needs a lock there gets `ErrRetryable`.
