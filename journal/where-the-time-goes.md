# Where the time goes at full load

## Version 0.6, at `b61b9776`

`fleet --scale 1 --peers --api table` with 2 billion records, on 120 clients of 4 cores and 72 storage nodes of 3, in three windows of 25 s. [The runs](full-load-of-version-0.6.md) have their own entry.
Machines' shares are means of `/proc/stat`, sampled every second in the second and third windows. Requests' shares are the `typical` and `slowest` steps of the reports.

| Phase | Limit, and how it is counted | Measured | Up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- |
| Load 2 billion records | About 290 s: a loader's CPU time on its 4 cores | Half after 341 s, 90% after 436, the last after 812 | Loaders: 68% computing, 17% kernel, 5% stolen, 10% idle, sending 52 MB/s. Storage nodes: 21%, 37%, 7%, 32%; 2% waiting for the disk | A slower machine: the last had lost over a third of its CPU time |
| `publish` | 100 / 152 ms at p50 / p99: two round trips of 20 to 80 ms | p50 162, 158, 160. **p99 362, 308, 317.** p99.9 797, 441, 564 | 67 to 71 ms prewrite, 74 to 77 commit, 5 to 6 other peer calls, 5 in the client. In each of the two steps, 26 ms wait for the PUT in flight and 44 for the next | **Slow callers:** eight of 120 machines have 47, 39 and 50% of the slowest 1%'s time. In two windows, one owner whose host stalled has 34 and 22%. The two overlap |
| `poll` | 50 / 79 ms: one round trip | p50 81 to 84; p99 208, 170, 175 | 76 to 78 ms waiting for a validated head | 153 to 231 ms for the same, 27 to 42 for a second call, and 16 to 34 in the client |
| First read | 224 ms for the read alone: seven sequential GETs, each the first of four copies at 32 ms | p50 388 to 492; p99 642, 919, 845 | 154 ms to open and 282 to read | Not separated. The read's p99 is 570 ms, with the same seven round trips |
| Machines | | | Clients: 20% computing, 24% kernel, 13% stolen, 43% idle, sending 5 to 7 MB/s. Storage nodes: 8%, 17%, 11% and 64%; 1% waiting for the disk | A tenth of the clients lost over 38% of their CPU time, and the worst 59 to 69% |

The median is 1.6 times its limit, and the p99 2.0 to 2.4 times. **The requirement of 300 ms is missed in all three windows.** Two windows at `d717700d`, on other machines with 15 and 17% stolen, had 338 and 347 ms, without version 0.5 beside them.

### Each change's gain

| Change | Gain | Where it was measured |
| --- | --- | --- |
| [No merges while the load rises](owner-work.md) | About 40 busy heads stay, instead of 34, and no head has 600 commits per second. The p50 falls by about 5 ms | Two clusters, so the hosts differ. Version 0.5 then ran on that layout too, and its p50 was 161 to 168 instead of 175 to 177 |
| [The next flush's nodes are loaded in advance](owner-work.md) | At 570 commits per second, a head has 291 KB instead of 459; 146 / 254 ms instead of 160 / 269 | Virtual time. At full size and 300 commits per second: 85 to 86 KB instead of 90 to 103 |
| [Copies of PUTs up to 512 KiB](owner-work.md) | 131 / 215 ms instead of 146 / 254 for that head | Virtual time. The busiest owners of the first window had heads of under 150 KB |
| [Heads stay on quiet machines](slow-hosts.md) | 3 to 14% of the p99 | Virtual time. At full size, beside owners that pause, the p99 is under 500 ms after 1 s instead of 7 |
| A second validator | The `poll` p99 is 180 ms instead of 217 beside stalls of 400 ms | Virtual time. At full size, 0.2 reads per second bypassed their owner in the first window, against 16 |
| Rewrites of uncontended keys merge no heads | `publish-checked` has a p99 of 219 to 225 ms instead of 263 to 366. Its p50 rises from 93 to 128, and its bill from $25,000 to $58,000 | One machine, three alternating runs |

**On one layout, the versions cannot be told apart at full size:** version 0.5 had 300, 436 and 324 ms in the windows between. Most of the earlier 334 to 450 ms came from heads that merged during the warm-up, and from the hosts.

### What stands in the way

| Obstacle | Measurement |
| --- | --- |
| Calls arrive at stalling machines, and no placement moves those | One client has 0.83% of the calls, so two slow ones fill the slowest 1%. A tenth lose over 38% of their time. With quiet hosts, one machine has a p99 of about 205 ms, and the model of this network 255 |
| A publish passes through its caller four times: at its arrival, and after the calls for base revisions, the Prewrite and the Commit | The calls before the Prewrite take 5 to 6 ms in a typical publish, and 49 to 120 in the slowest 1%. A base revision may be 250 ms old, and an instance hears from a slug head every 2 s. [Both ways to omit the call](put-in-flight.md#the-call-before-the-prewrite) are unsafe |
| A request waits for the PUT in flight | 26 ms, twice. That is 52 of the median's 60 ms above its limit. [The options](put-copies.md#what-else-could-remove-the-wait) cost more than the $3,000 a month that are left, or move the commit point |
| A host starts to stall after it has got a head | In the first window, a slug head moved to a member with a lag of 0.5 ms. That rose to 8 ms, and the head left after 5 s. Those seconds had a p99 of 886 and 640 ms |
| At twice the load, the clients' CPU gives way first | They were 21% idle, and the storage nodes 51%. All calls were answered, with a `publish` p99 of 807 ms and a `poll` p99 of 723 |

## Version 0.5

### Questions for real machines

One machine holds a tenth of the full load and a hundredth of its records. Version 0.5 has run on real machines only with 58 million records.

1. Does the loader fill a partition of 96 million entries in minutes, and how much disk does that take? Version 0.5 has a third of the partitions of 0.4, and one process loads each.
   The smallest cluster for that has three storage nodes and one client, with a twentieth of the dataset.
2. What are the latency and the bill of 600 instances with 2 billion records, with and without read leases, and where does a publish spend its time?
3. Does the table of faults hold at that size, and do 3 million waiting agents stay current?

### The loader, at a twentieth

100 million records took 304 s and 16.4 GB on each of three storage nodes. The client was only 12% idle, so its CPU is the limit, and the full dataset needs one client per org partition.
The loader now generates records on a goroutine of their own. That gain was not measured separately.

### The run, at `a71eaea4`

`fleet --scale 1 --peers --api table` with 2 billion records, on 120 clients of 4 cores and 66 storage nodes of 3. Twenty of the clients loaded the data. This is the full size, and each figure is one run.
Machines' shares are means of `/proc/stat`, `/proc/diskstats` and `/proc/net/dev`, sampled every 2 s. "Kernel" includes the tunnels that carry the network, which take 6 to 12% of a machine.
"Stolen" is time in which the host ran others. Requests' shares are the `typical` and `slowest` steps of the report. The phases' times have a resolution of 1 s.

| Phase | Limit, and how it is counted | Half; 90%; last | Up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- |
| Load 2 billion records | 330 s: a loader's measured CPU time on its 4 cores | 380; 462; 500 s | Loaders: 55% computing, 14% kernel, 7% stolen, 24% idle, sending 41 MB/s. Storage nodes: 18% computing, 32% kernel, 2% waiting for the disk, 13% stolen | A slower machine. All had equal work, and the last lost 22% of its CPU time |
| Start 600 instances | Not counted | 2; 2; 3 s | Too short to sample | Not examined |
| `publish`, steady | 100 / 152 ms at p50 / p99: two round trips of 20 to 80 ms | Typical 174 ms; slowest 1% from 335 ms | The fastest 90%: 71 ms prewrite, 85 commit, 5 other peer calls, 5 in the client. Clients: 19% computing, 23% kernel, 15% stolen, 44% idle, sending 4 MB/s, no disk. Storage nodes: 64% idle, 13% stolen, disks 6% busy | Waiting for owners: 212 ms commit, 113 prewrite, 26 other peer calls. Eight of 600 members have 47% of that time, and one client with 62% stolen has 8% |
| `poll`, steady | 50 / 79 ms: one round trip | 84 ms; from 176 ms | 78 ms waiting for a validated head | 163 ms for the same, and 27 for a second call |
| `publish`, leased | The same | 219 ms; from 575 ms | 78 ms prewrite, 124 commit. 19% stolen | Three heads have 45% of the time. One client with 64% stolen has 12% |
| `poll`, leased | 2 ms: the network's round trip | 6 ms; from 181 ms | 6 ms calling a replica | 241 ms for that call. One client with 64% stolen has 13% |
| Check 2.4 million transactions | 10 s: the storage nodes' measured CPU time | 18; 21; 28 s | Clients: 61% idle, receiving 51 MB/s each. Storage nodes: 45% busy | Not examined |

A typical publish is 1.7 times its limit, and the p99 2.2 times. The machines mostly waited, so the next gain is in coordination and not in less work.

### What stands in the way

| Obstacle | Measurement |
| --- | --- |
| A request waits for the PUT in flight | A head's PUT took 46 ms, and a request waited 28 ms before it. Twice that is about 56 of the 74 ms above the limit. [The options](put-in-flight.md) have their own entry |
| Every step passes through machines that stall | A tenth of the clients lost over 32% of their CPU time, and a tenth of the storage nodes over 38%. One machine has a p99 of about 205 ms. No run with quiet hosts exists at this size, so their share is not isolated |
| A leased commit waits for its slowest lease holder | The wait before a PUT rose from 28 to 44 ms. That run also had more stolen time, and began on cold storage nodes |
| The limit under overload is the clients' CPU | They were 28% idle at twice the load, and 6% at four times, where 22% of the publishes were answered |

### Hard cases that the run found

| Case | Measurement | State |
| --- | --- | --- |
| Members without peers | With all peer traffic cut, answered publishes fell from 4,200 to 500 per second. The store had 30,000 PUTs per second, half of them conflicts, and sent 6.8 GB/s. Version 0.4 answered all, with 135 heads instead of 40 and on 150 clients | [Partly fixed](bug-peer-cut-collapses.md), and not run again |
| Owners that pause every other second | The p99 stayed above 1 s for 11 s. In the leased run, it was under 500 ms after 4 s | Not examined |
| New members under random 503s | For 7 s, calls failed on the two machines with the last replacements of a deployment. They spent their time outside any request. The [wait for a first measurement of the clocks](fleet-time.md) lasts up to 8 s | A guess. A deployment of 60 instances beside 503s had no failure in virtual time |
| 3 million waits | No agent was stale, against 1,762 with version 0.4. The clients were 21% idle, and `notify` had a p99 of 852 ms | The question is answered, and the latency is missed |

**Wrong guess.** Peer cuts passed on one machine, and I took that as evidence for the full load, although [the same mistake](peer-full-load.md#wrong-guesses-of-these-runs) is on record.
The run at five times the load had no faults, so fewer and busier heads met a peer cut only here.
