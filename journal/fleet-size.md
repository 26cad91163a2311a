# What grows with the fleet

**Problem.** The target is 1,200 instances, and the design should hold at 3,000 members and 1,500 partitions. No run has had that many, so each part was measured alone.
Figures are single runs on a loaded machine.

## Found and fixed

| Part | Growth | Before | After |
| --- | --- | --- | --- |
| A caller asked each replica for its clock every 5 s, for [read leases](read-leases.md) | Members squared | About 230,000 of 2,860,000 calls among 120 instances on real machines. Computed: 200,000 per second among 1,200 | A reply under a lease has the reading. Only the first one takes a call |
| The coordinator searched all workers for each unit (`BenchmarkPlanningRound`) | Members times units | 5, 20 and 147 ms per round for 600, 1,200 and 3,000 members | 4, 10 and 79 ms. It skips a unit that even the least loaded worker would not relieve |
| After each change of the roster, each caller's first message searched all members for its key | Members squared, per member | Not timed | One map per version |

The least load was a weak bound, because the choice also weights the load of a worker's machine. The coordinator now sorts the workers by their cost, and ends a search once no later one can be cheaper.
That took a round from 6, 18 and 175 ms to 5, 7 and 22 ms on a busier machine, with assignments of the same sizes. Half of the time had been the slowdown cost, which is now computed once per worker.
Each move still sorts the workers again, and each unit of a failed member searches all of them, so a round with many of those stays quadratic.

## Measured and left

| Part | 600 members | 1,200 | 3,000 |
| --- | --- | --- | --- |
| Roster, which each member downloads after each change (`BenchmarkInstallRoster`) | 29 KB; 0.3 ms | 57 KB; 0.3 ms | 142 KB; 0.9 ms |
| Assignment, which each member fetches from a peer after each change; its units | 23 KB; 840 | 40 KB; 1,540 | 134 KB; 5,000 |
| Connections to all members, at 18 KiB, or 34 KiB after large messages (`BenchmarkSendRequest`) | 11 to 20 MiB | 21 to 40 MiB | 53 to 100 MiB |

The first two cost the fleet bytes in proportion to the square of its size: 430 MB from the store for one change among 3,000 members. Passing changes between peers would remove that, but only
the store proves that a key belongs to a writer. A limit on connections would put a handshake before most calls.

A new store-only instance, in virtual time with round trips of 50 ms and one key per partition:

| Operation | 375 partitions | 1,500 partitions |
| --- | --- | --- |
| `OpenSnapshot` | 0.25 s; 1,141 requests | 0.7 s; 4,773 |
| First page of a listing of all partitions | 0.4 s; 1,636 | 1.05 s; 6,751 |
| Backup | 2.4 s; 2,672 | 7.2 s; 10,550 |
| Incremental backup | 1.1 s; 1,540 | 2.0 s; 6,043 |

Their allocations are linear too. A backup allocates 0.9 MB per partition.

**Wrong guess.** The first measurement showed 40 times the allocations for four times the partitions. Its setup had split the last head again and again, and each new head inherited the results of all earlier splits.

## The benchmark's own exchanges

After its window, each machine of a run sends each other one a message, four times. With 400 machines that was 159,600 objects per exchange, each polled every 100 ms. One exchange took over 30 s, so the final check timed out.
The machines now form a grid, and a message takes two hops: 15,200 objects. A lost machine also loses the messages that it would pass on, but the check is incomplete without it anyway.
A message from each machine to a single one would take fewer objects, and would pass 3 million transactions through it.
