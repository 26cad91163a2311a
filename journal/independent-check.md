# Independent check of the promises

## Problem

The simulation, `ledger chaos` and the benchmarks were written with the library, so they can share its blind spots. This check
was written by a model that had written none of the code, from the requirements and the documents. Its client and checker are
a separate Go module of about 1,400 lines, which is not in this repository. They use only the public packages and the command
line, and nothing of `internal/lab/checker`.

**Result at 51ef673: no violation in 261,930 calls and 404 faults.** [That check](#results-at-51ef673) used `ledger audit` and `ledger chaos`.
Its review found two faults in the library, which are fixed. The sections after it are about earlier commits.

At 8809aaa there was no violation in 184,561 calls, 464 faults and 845 merges. The review before those runs found
[four faults in the library](#review-of-merges-trees-and-overload-control), which are fixed.

At 6fabe8f there was no violation in 136,556 calls and 561 faults. That check found one fault in the stand-in, which
[put availability at risk](#a-healthy-node-could-give-up-its-membership), and one guard in the library that no test covered.
Two runs were repeated at 7840205, without a violation in 66,925 calls and 233 faults.

An earlier check, at d66aa76, had no violation in 91,299 calls and 361 faults. It led to one fault in the library, the order of
appends. The model that found it wrote the fix. Another model extended the client and made the runs below.

## Results at 51ef673

A model that had written none of the library extended `ledger audit`. [audit.md](audit.md#promises-and-rules) lists the promises and their rules.
Waits are new: the result of one must fit the serial order like a read transaction, and none may outlast a change of its key by 90 s.

The audit printed no counters of the library. With them, its default load shows no replica read, no notification and no split. `--hot` adds contended
closures with prewrites, readers and waits, and lowers the thresholds. Its first version still reached no validator: a head gets three replicas only if
its reads far exceed those that its owner starts, so most now start in one process. The new faults are a measured CPU lag of 200 ms and a wrong store clock.

| 8 cores for three runs at a time | `--peers --hot`, 180 s | `--peers`, 100 s | `--hot`, 60 s | `--peers --hot` beside ab1da0b, 80 s |
| --- | --- | --- | --- | --- |
| Calls / commits | 129,320 / 9,869 | 17,390 / 4,001 | 42,420 / 2,405 | 64,023 / 4,194 |
| Faults / of those, steps of the store's clock | 145 / 2 | 86 / 0 | 54 / 1 | 60 / 1 |
| Transactions with a retryable error / an unknown outcome | 2,566 / 503 | 999 / 171 | 1,007 / 74 | 1,014 / 189 |
| Replica reads / validations / hedges | 48,549 / 9,224 / 315 | 0 | 0 | 1,639 / 451 / 22 |
| Placement moves | 578 | 391 | 0 | 85 |
| Barriers at owners / reads that stored barriers | 3,688 / 12 | 7,015 / 12 | 0 / 13 | 373 / 15 |
| Runs in a turn | 4,762 | 466 | 1,063 | 1,308 |
| Calls refused by peers / by admission | 1,995 / 200 | 600 / 44 | 0 / 76 | 126 / 56 |
| Notifications / finished waits | 2,799 / 1,048 | 0 | 0 / 79 | 1,118 / 1,152 |
| Splits / merges | 21 / 108 | 0 / 75 | 8 / 6 | 8 / 46 |
| Violations | 0 | 0 | 0 | 0 |

For the last column, a temporary patch started 9 of the processes from a binary of ab1da0b. Those report no counters and get neither of the new faults.
They answer a wait at once and without a value, which the count of finished waits includes.

On the same commit, `ledger chaos --fleet mixed` had no violation in 8,777 calls, 2,573 commits and 59 faults, and none of 1,000 simulation seeds from 3300000 failed.
At 8b603e7, `--peers --hot` had none in 64,080 calls and 55 faults. At a5a31f0, a build with the race detector reported no race in 30,195 calls.

`--peers --hot` caught each of four planted bugs in one run of 30 s: a replica's read that the owner answers from its cache, a chained read
that is not validated, a wait that ends on the view of an earlier notification, and a cut that accepts samples from before its instant.

### Review of the changes since ab1da0b

The review read the commit path, the search for a cut, replicas, notifications and the changes to heads. No run above found these faults.
Each has a test that failed before its fix.

| Fault | Fix |
| --- | --- |
| **An applied commit could be reported as not applied.** A relay that lost the owner's reply served the call itself, and its backlog could refuse that as unhandled. A caller whose retries were refused too would roll back its intents | The relay reports an overload with an unknown effect. `TestRelayReportsRefusalOnlyIfOwnerHasNotHandledCall` |
| **A transaction with 7 reads failed with `ErrTooLarge`.** A rerun reused each range with all reads that overlap it, so six overlapping ranges became 46,656 reads | Reused reads are distinct. `TestRerunsWithOverlappingReadsStayWithinReadLimit` |

The simulation now refuses 30% or 90% of the forwarded writes in half of its seeds. With a caller that forgets its earlier copies,
10 of 149 seeds of a peer fleet fail. The relay's fault needs more coincidences: 600 such seeds missed it.

### Not checked at 51ef673

- The two fixes, which the model that found the faults wrote, and no other has read.
- Which clock the instances selected, for which there is no counter. The rule `timestamp-order` held across the steps of the store's clock.
- Replicas of deep trees on real processes: the hot partitions are small, and replicas prefetched 3 nodes in all.
- Unlocked reads, removals and backups in the audit. The simulation has them.

## Method

Each run starts `ledger store cluster` with 3 nodes and the standard profile on loopback, and 8 instance processes that race to
create an empty database. All settings are the defaults, except the status placement. 128 closed-loop clients send each call
to a random instance. One parent process records every request, reply and time.

- 35% of the calls go to one of 40 orgs. A publish also inserts a random slug; one in six reuses a recent one.
- One transaction in eight has a timeout of 40-440 ms. A third of most kinds have an idempotency key, and are repeated on
  other instances, also concurrently and after success.
- Instances are killed, or paused for up to 6 s, with a preference for combiners. Storage nodes are killed, paused for up to
  4 s, restarted with an empty directory, or killed all at once. Full garbage collections run meanwhile.
- 8 more clients run overlapping wide transactions, which read and rewrite one key in each of 10-30 orgs. In a quarter of them,
  each value depends on a read in another org. 6 more rewrite or read those keys.
- An instance is starved of CPU by 4-15 busy goroutines on 2 CPUs, while it gets bursts of calls. Some closures call the `DB`.
  A storage node is stopped for 70 of every 100 ms, for 5-9 s.
- After 240 s of these faults, the only fault for 58 s is starved combiners. One resigns only after 15 s in its role, and
  a trial with kills and pauses throughout reached no resignation.
- In the mixed run, two thirds of the instances have a wall clock that is up to 3 s or up to 5 minutes off. The client is built
  with an offset in `time.Now`, and with statement counters for the paths that have no metric.
- At the end every process is killed. New ones resolve all tokens, scan the database and read each key's history.

A value names its call and carries what that run of the closure read, so the reads of a killed caller's commit are checked too.

## Promises

| Promise | Check |
| --- | --- |
| 1. A successful commit is durable and entire | Each write has exactly one version, with the returned timestamp and ID |
| 1. It is visible to every later read | No read returns a version that an acknowledged commit had replaced |
| 1. Any other commit is entire or absent | Killed and unknown calls have all versions or none. After any other error there is none |
| 2. A unique key has one owner | No insert follows a value. A replay of the table's histories never has one email twice |
| 3. No tentative write is read | Every value that was read is in the final history |
| 3. Transactions, reads and index lookups are strictly serializable | No cycle of write-write, write-read, read-write and real-time edges. Unlisted keys of a range or index count as reads |
| 3. A timestamp snapshot is one state, and not stale | One timestamp explains all of it, and it has every commit that was acknowledged before |
| 3. A cursor keeps its snapshot on any instance | Each page goes to a random instance, and all pages are checked as one read |
| 3. `AsOf`, `WithMaxStaleness`, `WaitUntil` | Exactly the versions at the timestamp; a read that began earlier; a read transaction |
| 4. A history is complete and ordered | Timestamps increase, each version follows from the previous one, and every page is a contiguous part of the final history |
| 5. No commit is silently lost | As 1. After the faults, every instance commits within 90 s |
| Adds, merges and bounds apply exactly once | Each version is the previous one plus its delta, within the bounds |
| An idempotency key commits once | One commit per key. A replay has its result, and a retry never fails on its own slug |
| A token's answer is final | Every answer, at once or at the end, agrees with the final state |
| Appends are in commit order, and a consumer misses none | None sorts before one that was acknowledged before it began. Every page is contiguous. `GetAppendKey` is the stored key |
| A condition fails only if it was false | A version that was current during the call makes it false |
| Timestamps follow dependencies | No edge between two commits leads to a lower timestamp |
| Errors have their documented class | Any other class is a violation |
| A refused call changes nothing | A closure's error, an empty key, and a key, value or key count just above its limit |
| Only the last run of a closure counts, also after a repair | The reads that each stored value carries are those of the last run, and enter the dependency graph |
| A call that admission refuses gets `ErrRetryable` and changes nothing | As 1, and the error's class |
| A read never shares a GET that was sent before it began | As 1, with bursts of 60-150 calls to one instance, most of them reads of two keys |
| No promise depends on the hint clock or a wall clock | All rules, in the mixed run |
| Large values, indexes and trees stay intact | A checksum in each value; `VerifyIndexes` during and after the run; `ledger verify` |
| The stand-in keeps what it acknowledged | All of the above, across the storage faults and the final kill of all nodes |

25 corruptions of a clean record show that the rules can fail, for example a lost write, a doubled add, a second owner, an
inverted token, a stale read, half of a commit, a missed append and a repair that keeps an earlier run's value. The expected rule reported each, on two records.

## Results at 8809aaa

A model that had written none of the library extended the client. Each run has 64 of the general clients instead of 128, on 6 cores, and these:

- Three ranges of 1,600 keys are filled for 16 s, emptied, and scanned for the rest of 42 s, so that they split, merge and split again. One client keeps
  writing to them. A queue takes writes in a moving window and is deleted behind it. Two thirds of the deletions have a timeout of 100-300 ms.
- Pages, read transactions, histories and `AsOf` reads at earlier timestamps cover those ranges. A cursor's pages are up to 4 s apart.
- One log grows past 32 leaves. One range takes small unique keys, and inserts of keys that it already has.
- Every eighth storage fault stops all nodes for 450 of every 520 ms, for 7 s, while each instance gets a burst of 100 calls.

A run fails if it has no merge, no split, no call that admission refuses or no transaction that is refused as overloaded.

| | Colocated | Dedicated | Half of each, with clock offsets |
| --- | --- | --- | --- |
| Calls / commits | 73,931 / 31,721 | 51,946 / 20,951 | 58,684 / 24,440 |
| Faults | 153 | 163 | 148 |
| Unknown outcomes, applied / absent | 961 / 391 | 145 / 54 | 472 / 282 |
| Retryable errors of transactions, all absent | 2,824 | 4,354 | 3,362 |
| Of those: refused by admission / for lack of time to commit | 590 / 950 | 503 / 889 | 473 / 917 |
| Merges / splits / separators that had been used | 318 / 385 / 133 | 253 / 398 / 109 | 274 / 353 / 124 |
| Reads of a frozen head / of a forwarding record | 4,513 / 3,833 | 3,350 / 2,883 | 1,810 / 3,558 |
| Lookups that a filter answered / leaves retained in a root | 27,589 / 32 | 20,453 / 40 | 26,859 / 23 |
| Seconds until every instance had committed again | 1.2 | 2.4 | 1.2 |
| Violations | 0 | 0 | 0 |

On the same commit, `ledger chaos --duration 5m --seed 1` had no violation in 26,332 calls, 7,310 commits and 237 faults, and none of 28,000
simulation seeds from 1100000 failed. The rules still report all 25 corruptions of a record.

**The check caught one of four planted bugs in merging**, in runs of 90 s with 64 to 72 merges. It found an Absorb that drops the upper head's history
buffer, by seven rules. It missed one that drops the statuses (two runs), one that keeps the lower clock, and a read that takes a frozen head as current.
My explanation, not tested: the policy merges only idle heads that scans have just written, so their statuses are pruned and their clocks agree, and a
forwarding record soon replaces the frozen head. For those steps the evidence is the simulation, which merges any neighbours, and `internal/lab/mutation`, which has all four.

One rule changed. "A retry never fails on its own slug" assumed that an inserted key is never deleted, and reported a call that had correctly
failed on an earlier owner. It now applies if the call that committed was the key's first writer, as it is for every slug. A second model read that change, and found it as strict as before for keys that are never deleted. It also read the review's two fixes.

## Review of merges, trees and overload control

The review read the library's changes from 964da21 to 8809aaa. The client above found none of these faults.

| Fault | Found by | Fix |
| --- | --- | --- |
| **A read saw half of a commit.** It pinned a merged head with one of an attempt's two intents. After a split, the other was placed in another head, and validation ignored it as observed | Reading, then a scripted test | 705cd75: an observed attempt covers only the span of its intent |
| **A tree gained a level with every few splits and merges**, and was corrupt from a height of 256 | A test of eight key shapes with cuts and joins | f65cea3; see [emptied-partitions.md](emptied-partitions.md) |
| Calls with a deadline of 400 ms never got past a head whose merger had died, because each began the takeover delay again | Reading, then a scripted test | 705cd75: a background task finishes the merge |
| The validation of unlocked reads looped without I/O. The head's queue confirmed a clock that the cached revision lacked, probably after an eviction | Simulation seed 1114158, one of 28,000 | 8809aaa: the third try sends a GET. Only that seed tests it |

The first fix made `WaitForChange` return without a commit beside an unresolved append, in 7 of 12,000 seeds. 5362fbf corrected that.
The filters of 50,000 entries of 14 bytes added 52 KB to a head, so a leaf of more than 1,024 entries now has none.
Reading found no error that wrongly claims that nothing was committed.

## Results at 6fabe8f

Four runs and the chaos run shared 32 cores, with a load average of up to 110. The fourth run is for the limit on calls while
the store is overloaded. It is colocated, lasts 180 s, starves no instance, and stops all nodes for 450 of every 520 ms, 10 s at a time.

| | Colocated | Dedicated | Half of each | Slow store |
| --- | --- | --- | --- | --- |
| Calls | 56,428 | 26,740 | 28,636 | 24,752 |
| Commits | 17,860 | 6,877 | 7,917 | 6,077 |
| Unknown outcomes, applied / absent | 409 / 502 | 93 / 42 | 123 / 210 | 130 / 336 |
| Transactions of killed instances, applied / absent | 94 / 731 | 23 / 973 | 44 / 881 | 68 / 704 |
| Replays / retryable errors of transactions | 1,667 / 2,017 | 558 / 2,834 | 673 / 2,492 | 490 / 1,170 |
| Instances killed / paused / starved | 48 / 47 / 42 | 39 / 48 / 36 | 43 / 49 / 23 | 40 / 32 / 0 |
| Nodes killed / paused / slowed / wiped | 11 / 11 / 9 / 1 | 8 / 10 / 7 / 3 | 11 / 7 / 10 / 1 | 1 / 2 / 1 / 1 |
| All nodes killed / slowed | 1 / 0 | 4 / 0 | 4 / 0 | 1 / 10 |
| Seconds until every instance had committed again | 1.1 | 3.0 | 1.7 | 1.5 |
| Violations | 0 | 0 | 0 | 0 |

The runs reached these paths. The counts lack up to the last half second of each killed instance.

| | Colocated | Dedicated | Half of each | Slow store |
| --- | --- | --- | --- | --- |
| Splits / partitions at the end / flushes | 223 / 721 / 466 | 172 / 561 / 109 | 158 / 525 / 151 | 108 / 447 / 107 |
| Shared / paced GETs | 165,959 / 343 | 196,099 / 241 | 186,314 / 240 | 49,679 / 335 |
| Advances of the hint clock | 0 | 0 | 417 | 0 |
| Early commits / with an outdated hint | 4,612 / 20 | 0 / 0 | 561 / 9 | 1,709 / 9 |
| Doubled PUTs / unlocked reads | 2,810 / 16 | 637 / 378 | 657 / 485 | 912 / 3 |
| Holds of waiting attempts / repairs | 1,159 / 284 | 388 / 85 | 438 / 107 | 262 / 26 |
| Prewrites rejected without a PUT / delayed resolves | 1,292 / 14,548 | 424 / 6,544 | 515 / 7,471 | 271 / 2,719 |
| Prewrites sent again below the watermark | 564 | 17,613 | 13,278 | 547 |
| Calls refused by admission | 1,084 | 904 | 795 | 1,218 |
| Combiner takeovers / resignations | 106 / 12 | 91 / 9 | 98 / 7 | 54 / 1 |
| Warnings of a slow node that sheds its load | 12 | 7 | 18 | 11 |

No counter tells a refusal for a slow store from one for lack of CPU, and the machine was busy.

`ledger chaos --duration 10m --json` (seed 1) ran on the same commit: **0 violations** in 56,507 calls, 16,635 commits and 462
faults. Those were 82 kills and 81 pauses of instances, 80 clock offsets, 80 cut connections, 82 delays and 57 storage faults.

## Findings

### A healthy node could give up its membership

Eight times, a storage node that had only been killed logged that its directory was older than what it had acknowledged, and
rejoined as a new member. No rule reported it, because nothing was lost. It showed in the nodes' logs.

1. Each Raft message carries its sender's count of log syncs, and the receiver credits that to the message's `From`.
2. A node that is no longer the leader forwards a `MsgReadIndex` with the original `From`, but with its own count.
3. If that count is still above the origin's when the origin restarts, the origin takes its directory for a restored copy.

A build that logs those counts reproduced it in 3 of 4 runs of 55 s with paused nodes. In one, a forwarded message carried 11,591,
and its origin restarted with 6,104 on disk and was told 11,591. The first guess was that only a wiped node is behind, but another
run had a node that was never wiped, with 12,161 against 12,297. Two such nodes in one restart would leave their shards without a
majority. That did not occur. With a count of 0 on forwarded messages, none of 6 such runs had a rejoin. 964da21 makes that change.

### A prewrite that is sent again (8af9f68)

Reading found no schedule that doubles or loses a write.

| Schedule | Why it is safe |
| --- | --- |
| A late PUT or outbox has the first request | The decision uses a stored revision whose watermark has passed it. Later revisions and split pieces inherit that watermark |
| The first request was applied | Its writes are in that revision, and the attempt starts over. If it had only locks, they are repeated |
| It was applied and rolled back | The attempt is aborted for good, so the new intent never commits |
| It was applied and committed by an early Commit | That Prewrite takes another path, and is never sent again |
| It was applied, and a split moved its writes | The head no longer contains the span, and the attempt starts over |
| A repair | A repaired part shares no head with an accepted one, and the new request validates its reads again |

No test covered the split. Without `ContainsRange(p.span)`, the tests of `internal/lab/scenario`, `internal/lab/sim` (60 seeds), `internal/format/head`
and the root package passed. A scripted schedule then placed a write twice, and the head read as `ErrCorrupt`. That schedule and
seven others are now in `internal/lab/scenario/resend_test.go`.

52947d3, 73a0aae and 0ea8901 change only when a GET or a call starts. 0ea8901 never forgets the lowest median, so by its code, a store
that stays four times slower, and above 250 ms, keeps an instance near 24 concurrent calls until it restarts.

### An append could sort before an earlier one

The first version of the checker treated a log as one register, and reported a cycle in its first complete run. That cycle was
between overlapping calls, whose order is not promised, so the rule was too strict. But its cause also applied to calls that do not
overlap, which a scripted test confirmed:

1. A commits and is acknowledged. Its append is still an intent, so the head's clock is below A's timestamp.
2. B begins. Appends do not conflict, so B ignores the intent and takes the later of its wall clock and the head's clock.
3. If A's timestamp is ahead of B's wall clock, the log is B, A. A fast clock causes that, and so does the lead of a shared head.

No entry was lost, and consumers missed none. `internal/lab/checker` had no rule for this order. With one, 4 of 300 seeds failed
before the fix in 9315637, and none of 1,200 after it.

| Option | Result |
| --- | --- |
| A waits for its Resolve | Not built. It adds a round trip to every dedicated append, and does not cover a commit that B learns of by a read or a replay |
| Appends conflict | Not built. One abandoned intent would block a log for a second |
| A prewritten append looks up such intents beside its prewrite. A flip beside one is rejected, and retried with a prewrite | Chosen at first, without a run of `listing`. There, an abandoned append is nearly always pending, and the newest page's p99 rose from 154 to 341-354 ms |
| The same, but the sender of a flip does the lookups itself, and says so in its Commit | Chosen. The p99 is 154-157 ms again, and an append takes 267 ms instead of 583 |

| Virtual time, scale 0.05, 30 s, one run each | `publish` p50 / p99 ms before | After | $ per million before | After |
| --- | --- | --- | --- | --- |
| `fleet` | 180 / 359 | 180 / 353 | 19.89 | 19.93 |
| `shared-read` | 285 / 626 | 284 / 639 | 29.80 | 29.84 |
| `fleet` on an empty database | 338 / 577 | 353 / 612 | 42.43 | 41.04 |

### Timestamp order is not real-time order, even with equal clocks

The checker first required one serial order for all calls. It reported an `AsOf` read and a read transaction that saw two
unrelated commits in opposite orders. One of them wrote a shared key, and its timestamp was about 1 s ahead. Both reads kept their
promises, so the rule now checks a timestamp snapshot for one timestamp and for staleness, which is what is promised. The
documents named clock skew as the only cause of such an order. They now name the lead of a shared head too.

### Documents

All 29 tests that `docs/guarantees.md` names exist. The first check compared the limits, defaults and timing constants with the
code, and corrected three statements: the one above, the order of overlapping appends, and the split of a head whose transactions
straddle every separator. At 6fabe8f, these were imprecise:

| Page | Statement | Code |
| --- | --- | --- |
| `guarantees.md` | A dead writer's intents expire after about 1 s | 2 s if the attempt is repairable or spans more than 32 partitions |
| `architecture.md` | At most 8 GETs of one head are outstanding, or 1 while it is congested | The limit counts fetches. Their duplicates and hedges, and the GETs of a PUT, are additional |
| `architecture.md` | A combined commit that is 240 ms old gets faster polls and a second PUT | Only until it is 450 ms old |

### One unexplained exit

In the first trial run of the first check, an instance process ended without output, and that version of the client did not print its exit status.
A Go panic would have printed. The client now reports any such exit with its status; none has occurred since.

## Review of the corrections to `internal/lab/checker`

[simulation.md](simulation.md) describes the first three; the fourth is 27da89e. After each, the checker is still as strict as the promises.

| Correction | Verdict |
| --- | --- |
| A cursor may be a strictly serializable read instead of a timestamp | Accepted. All pages are still one transaction with the first call's interval. Without a common timestamp it enters the dependency graph, and staleness is checked either way |
| An observation keeps the run of equivalent versions | Accepted. The version at the commit timestamp must still fit, and the run has only adjacent versions with the same result. A value that names its writer still has one candidate |
| A unique index may repeat a value after an own write | Accepted. It applies after any own write, even to another table, which is wider than needed. Each entry must still be a version or an own write, and `checkUniqueIndexes` checks the committed states |
| A later write that changes no result may lie below a snapshot's timestamp | Accepted. Only versions that match the response and directly follow a valid candidate qualify, so the response is still the state at one timestamp. The staleness bound is unchanged |

## Not checked at 8809aaa

- Commits after 8809aaa. The model that found the faults of f65cea3 and 8809aaa wrote those fixes, and no other has read them.
- Merges with read-only credentials, and repeated splits and merges of an empty range whose reads the store refuses.
- Cut connections, network partitions, clock jumps and offsets above 5 minutes. Only the chaos run has them.
- HTTP 503 for a hot object and the splits that it causes, and `Ledger-Spread`. No counter shows whether the runs reached them.
- The waiting times and the minimum of admission, except by reading the code.
- Loss of unsynced disk writes, and a node that is restored from a copy. A killed process keeps the page cache.
- Amazon S3, other stores, and `ErrUnsafeStore`, `ErrCorrupt`, `ErrNewerFormat` and `ErrClosed`.
- Adding and dropping indexes, export and import, `WaitForChange`, and reads of a transaction's own writes.
- The limits on transaction bytes, reads, merges and page size, except by comparing constants. Deep trees and full heads.
- Latency and cost targets, and the measured figures in the documents.

The dependency graph uses only the edges that all matching versions imply, so it can miss an anomaly among absent keys or equal
counter values.

## The last checks of version 0.5

Two models that had not written the code recorded calls on separate processes, with all features together, under kills, pauses, network cuts and failures of storage nodes.

| Commits | Recorded | Finds, all fixed |
| --- | --- | --- |
| `4b59af8b` | 28,000 commits, 480,000 reads, 520 faults | [The expiry deleted records that a cancellation had to return](record-expiry.md), which lost data. [A late renewal shortened a lease](leases.md#late-renewals). Reads after a refused write missed the transaction's own writes. A [standby](standby.md) showed versions before a gap. A cancellation did not say that its count omitted trimmed deletions |
| `a71eaea4` to `b175194d` | 70,000 commits, 1.4 million reads, 450 faults | [Consumers skipped removed events](stream-positions.md), in copies made during an erasure and beside an unresolved removal. An expiry in flight stopped a restore |

No run had a stale read, a wrong total or a lost commit. Nearly every find needed two features at once, and most came from reading the code and not from the random faults.
The second check found three bugs in 25 minutes, so more of that kind are likely among removals, copies and jobs.
