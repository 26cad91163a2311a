# The writers of one quota collapsed

**Fixed in peer mode. In store-only mode the rate is fixed, but an instance can still starve.** A model-run test found it on version 0.5: 300 writers of the manual's quota recipe made 5 commits per second in both modes, and half of the calls failed.

**Cause.** `GetTotal` scans a total's stripes, and the write adds to one of them. Turns existed only for keys that a closure reads singly and
rewrites with a put. These calls therefore took advisory locks, whose handover takes three round trips.

**Fix.** A scanned range in which the closure writes has a queue, as a key has (`txn/range_turn.go`, `turn/ranges.go`).

- The grant has the predicted versions of all earlier members, and a view from which the closure scans the stored entries.
- The Commit has a chained read of each predicted key, and plain reads of the gaps between them. Heads validate both already, so no stored format changes.
- A closure that has read a key announces the result of its add, merge or insert. The Commit still has the operation, and the digest of the next read checks the announcement.
- The request for a turn has the ranges as a last field. An owner of version 0.5 would refuse that, so peer mode sends it from format 4 on.

| Rejected on paper | Why |
| --- | --- |
| Readers of a total put stripe 0, which makes it a hot key | It serves no other scan, and no record that has another stripe. Later deletions of those records would all collide |
| One read of the range, with the predecessors in `Observed` | It would ignore any write of those transactions. An attempt that retains its intents sends a second Commit with other writes |
| A chained read of the last predecessor only | Nothing says that it has read the same range |

**Numbers.** 300 writers on three instances, standard store profile. Virtual time has no CPU cost and 50 µs per message, and its rows are single runs of 10 or 20 s unless they have a range.

| Run | Before | After |
| --- | --- | --- |
| The finder's script: real processes in peer mode, on a loaded machine, 45 s | 5 per second, half fail | 19,241 commits, none fails |
| The same in store-only mode | 5 per second, half fail | 19,142 commits, 142 fail |
| Virtual time, peer mode | | 871 per second |
| The same beside six writers that do not read the total | | 448 |
| Virtual time, store-only, three runs | | 334 to 404 |
| For comparison, a plain hot record with an insert in another partition, three runs | | 271 to 368 |

**A wrong guess.** At first, store-only mode made 25 to 43 commits per second, and most Commits fell below the watermark. Ending the wait of an attempt
with retained intents before that gave 57 to 159, and was dropped. A timeline showed the cause: such an attempt did not announce its sum, so each waited for the PUT of the last.

**Cost.** In peer mode, a run that scans a range and writes in it makes one more call to the owner, to learn whether others take turns there.

**What remains.** The first of those 142 calls had 53 attempts in 29 s, so its instance probably lost every race for that long. No run in virtual time showed it.
A guess: a racer for a range also loads the nodes that the winner has flushed, and so misses [the winner's pause](bug-hot-record-starves-instances.md).
With a pause of twice the length, one run had 10,343 commits and no failure, but a call still took 24 s. Another run shared the machine, so that shows little, and the change was not kept.
The failures belong to [the hot record's known issue](bug-hot-record-collapses.md).

A range across partitions has no queue. A split cannot divide the total of a string or a large number, but it can divide one without a field.

**Tests.** `TestWritersOfOneQuotaAllCommit` had 135 to 189 failures in 300 calls. `range_turns_test.go` checks counts, pops from both ends, and both kinds of read.
