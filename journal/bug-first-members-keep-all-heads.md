# The first members of a new fleet kept all heads

**Found by** the [fourth full-size run](full-load-of-version-0.6.md#the-fourth-run). In three of five starts on a used database, one instance reached 301 to 369 MiB, against a limit of 256.

[The fifth run](full-load-of-version-0.6.md#the-fifth-run) confirmed the cause and the fix at full size.

**How it showed.** The benchmark reports each process's highest resident set, so the peak had no time. The counters of the warm-up separate the starts:

| Start | Largest instance, MiB | Publishes that failed in the first second, of 193 | Heads moved for load in the first 4 s |
| --- | --- | --- | --- |
| Two | 228, 234 | 0, 0 | 0, 0 |
| Three | 301, 369, 307 | 126, 64, 141 | 19, 16, 15 |

That second has 3% of the full load, so the heads were crowded before the load began. The three largest instances were nearly idle afterwards.

**Cause.** The stored assignment names the members of the previous fleet. The first two or three new members form a quorum, and the coordinator gave them all heads.
Without load, nothing moved when the other members joined: the removal of idle units waits for another change. Those few members then read the cold trees of all heads.

| Option | Verdict |
| --- | --- |
| Leave every idle head of an absent member to the hash | Not built. After a restart with enough members, the hash would give some of them two heads, which an earlier fix prevents |
| Store a new assignment whenever a head is idle | Not built. A moved head counts as loaded for 7 s or more, which is longer than a fleet needs to start |
| **Leave such a head to the hash only if its new member has another** | Chosen. A head of an unreachable member qualifies only if no assigned member reports, so a failover is unchanged |
| A quarter of the bytes for nodes in flight | No gain in three alternating runs: 231, 240 and 242 MiB against 241, 239 and 243. Not kept |

**Numbers.** In the planner's model, 600 members start after 4, with 40 heads. One member served 14 heads, and now serves at most 3.
On one overloaded machine, `fleet --scale 0.1 --instances 30 --phase 5s,grow,load=0.001 --phase 10s` assigned 16 and 17 heads to its first three members in two runs, and 2 in one run with the fix.
It answered 66% and 45% of the publishes, and 87% with the fix.

**On one machine,** no run exceeded 250 MiB. The largest local heaps had 113 to 126 MiB, about two thirds of it decoded nodes, beside 35 MiB of stacks.
A node in flight counts as at most 256 KiB, but needs its body, its payload and its entries. Deeper trees and 600 peers probably add the rest.

The 288 MiB after the restart of all instances under load has another cause: the dead members stay in the roster, so the quorum has hundreds of members. That instance was one cold owner and replica with 2,700 node fetches.

A fleet that shrinks to a few members and grows again, both without load, still leaves its heads on those members until the load moves them.

**Cost.** The hash moves a released head as members join, until it has 2 writes per second. That is as in a new database.

**Tests.** `TestFirstMembersOfNewFleetDoNotKeepAllHeads` failed before. `TestFailoverKeepsHeadsWithoutReportedLoadAssigned` guards the failover.
