# Peer mode on real machines

Version 0.2 missed its target, a `publish` p99 of 400 ms for 10 minutes at full load. Its first five runs collapsed, and the last had a p99 of 2.6 s.
[With placement and replicas](#with-placement-and-replicas) the p99 is 313 ms.
The machines are virtual machines on shared hosts, which withheld up to 58% of a machine's CPU time.

## A tenth of the load

| Symptom | Cause, from timelines and heap profiles | Change |
| --- | --- | --- |
| No recovery after one merge | Every waiting instance took it over | [Only the owner finishes it](layout-by-cost.md) |
| 1.5 GiB in one instance, and no recovery after a restart or a cut | A combiner forwarded each copy of a posted request, and each reply was the whole head | It forwards none. The peak became 220 MiB |

The first guess for the second row was the cleanup of intents, which also got whole heads. Changing that alone did not help.

## The runs that collapsed

All runs had 80 storage nodes of 3 cores.

| Clients | Records | Result | Change after it |
| --- | --- | --- | --- |
| 60 | 2 billion | The load did not finish. The stand-in keeps a partition's nodes in one shard, so five disks of 22 GB filled while others stayed empty | Fewer records |
| 60 | 400 million | p50 about 300 ms, with tunnels at up to a whole core. It collapsed after 105 s, while machines were being added | More clients |
| 150 | 80 million | p50 about 200 ms, and a collapse after 260 s. Owners ran 8,000 handlers and spent their CPU on garbage collection. Each excerpt of a splitting head held the new heads | Excerpts omit those; 2,048 handlers; a memory limit of 400 MiB instead of 200 |
| 150 | 80 million | Under half of the publishes after 190 s | None |
| 150 | 80 million | 98.7%, 90% and 66% answered in three phases of 50 s, by the reports of 53 clients. They sent 10,000 PUTs per second instead of 700, and nearly all failed. The final check timed out | An edit has at most 1 MiB in outstanding PUTs |
| 150 | 80 million | p50 200 to 280 ms, and a collapse after 220 s. Its cause is not known | |

In the seconds without a merge or split, the fifth run had a p99 of about 300 ms. Its first phase cost $51,000 a month.

## 2 billion records

Before this run, [callers stopped falling back to the store](losing-an-owner.md), merges and splits stopped stalling writes, a partition's nodes were
spread over 256 directories, and an operation's CPU time fell by a third. A rehearsal at a tenth of the load, with 200 million records, had 192 / 307 ms.
30 machines loaded the 2 billion records in under 10 minutes, into about 15 GB on each of 62 storage nodes.

The run had 277 / 2,606 ms and no collapse in 265 s.

| From 200 million to 2 billion records | A tenth | Full load |
| --- | --- | --- |
| PUTs per commit | 0.27 | 0.29 |
| Monthly bill | $45,000 | $43,600 |
| CPU per operation in the instances | 1,140 µs, over all phases | 1,300 µs |
| Pings per second and instance | 16 | 47 |

The slowest calls were not traced. The counters, per second, point to three causes.

| Evidence | Cause | Change, not run at full load |
| --- | --- | --- |
| 3,400 refused peer calls, no split, and 3% of the lookups timed out | A read counted as 0.08 of a write, its price. Heads of the index merged until their owners lacked CPU. Refused calls did not count | A read counts 0.2. An overloaded owner splits its busiest head |
| 960 calls refused by admission, and a `poll` p99 of 2.3 s, near the longest wait for admission | An instance whose timers were 8 ms late limited itself to 24 calls, although the cause was its machine or its heads | In peer mode that starts at 32 ms, after the instance has given up its heads |
| 3.6 members gave up ownership, and the clients were 72% busy | The clients were too few | |

## Wrong guesses

- I sized the clients from the rehearsal, for about 55% use. With ten times the peers, a connection carries a tenth of the messages. Each then probably
  needs its own TCP acknowledgement, and a tunnel's cost is per packet.
- I ended the run to repeat it on 150 clients. Two of those did not start, the others waited for them, and that run did not happen.
- The progress lines showed no failure in the whole run. They were printed 1 s after each second, before any timeout. They now wait for those.

## With placement and replicas

All runs use `--api table`, and each row is one run on a cluster of its own. [The earlier runs](earlier-full-load-runs.md) have the last two.

| Scale | Commit, target demand | `publish` p50 / p99 | p99 at 2x | What the attribution showed | Change after it |
| --- | --- | --- | --- | --- | --- |
| 0.1 | `7d44e8a`, 200 | 183 / 300 | 348 | At 3x one owner wrote heads of 430 KB, 4 times a second: its flushes fell behind | More heads. With 130, 3x had a p99 of 429 |
| 1 | `aad2c91`, 140 | 196 / 356 | 1,048 | A quarter of the tail was one owner on a machine with 38% stolen time. Owners used twice the median CPU, partly to validate reads | Heads leave slow machines. A validator does the GETs. Reused encoding buffers |
| 1 | `d9d319c`, 130 | 191 / 317 | 492 | 14 merges under a steady load, with a p99 of 410 in those seconds | A short first window no longer understates the peak |
| 1 | `12862b3`, 120 | 189 / 307 | 487 | | |

The changes of one row went in together, so the rows do not separate their gains.

### CPU

The profile is flat: the scheduler and its wake-ups take 17%, socket calls 8%, stack growth 8%, compression 7%, and no other function of the
library 3%. An operation makes 1.9 calls, and a publish about 8. The same code takes 1,650 µs per operation at full load, 1,150 at twice and 900 at three
times that, so probably most of the cost is waking an idle process.

Four variants alternated three times on 15 clients at scale 0.1, with phases of 8 s:

| Variant | µs per operation | Per month | `publish` p99 | The same at 3x |
| --- | --- | --- | --- | --- |
| `6a0a89f`, with 3 million records instead of 8 | 1,617 to 1,691 | $65,400 to $65,700 | 297 to 351 | 1,294 to infinite |
| `d78c419` | 1,608 to 1,683 | $54,500 to $55,200 | 301 to 314 | 424 to 762 |
| With S2 instead of Zstandard for large replies. **Chosen** | 1,473 to 1,585 | $55,300 to $56,300 | 291 to 312 | 428 to 578 |
| With `GOMAXPROCS=1` | 1,268 to 1,349 | $54,400 to $55,000 | 285 to 294 | 464 to 1,170 |

One processor saves a fifth, but is the application's choice and costs headroom, so the benchmark keeps two. No variant reaches 1,200 µs.

### What failed at `12862b3`

| Miss | Evidence | What to try next |
| --- | --- | --- |
| A peer cut stops the commits, and instances reach 680 MiB | The store sent 12.5 GB/s against a budget of 64 MiB/s. Four fifths of the downloads were nodes, 54,000 per second. Owners received 2,300 of 8,100 posted requests | Count the nodes in the byte budget before they are fetched, those of a commit's absence checks included, and bound their bytes in flight. Leave those checks to the owner |
| Store-only mode answers 76% of the publishes. **`ab1da0b` answered 96%** on the same cluster | Per second, against `ab1da0b`: 25,000 store errors against 7,300, and 30,000 hedges against 13,000. Combiners sent 157 LISTs against 428, received 1,554 of 4,196 posted requests, and passed on 1.3 heads against 16 | Probably the combiners' polls now compete with reads for the one budget, and a group that receives little never divides. Reproduce with `-top-orgs` and `object-limits` |
| Agents of `watch` never get a first answer | An instance used 121% of a core at 234 MiB, which suggests constant garbage collection. Waits have the lowest priority | Reserve a share for waits. Shrink the caches as connections and waits take memory |
| Twice the load has a p99 of 487 to 716 | The machines are 67 to 71% busy, half of that outside the instances. Pings rise from 2,000 to 9,000 per second, and hedges to 2,000 | Fewer calls per publish: the first read of the idempotency record, the plan's call and the absence check go to one head |
| `poll` p99 is 161 with 2 billion records | 6,000 node GETs per second against 3,700 with 80 million | A shorter interval between validations gained 16 ms on one machine, for 0.1 to 0.2 more calls per operation |
| A throttled instance fails its own calls | It has a quarter of the CPU that it needs, and its own calls take more than that | Only the load balancer can move those |

### The run at `3920ae6`

One cluster, with 80 million records. The changes went in together, so only their own entries separate the gains.

| Event | Before | After | Change |
| --- | --- | --- | --- |
| Peer cut: publishes; memory | 0%; 680 MiB | 100%; 234 MiB | [Mailboxes](peer-cut.md) |
| Twice the load: p99 | 487 | 366 | [Less CPU time](cpu-per-operation.md), [fewer pings](fleet-transitions.md) |
| Four times the load: publishes; recovery | 49%; over 22 s | 93%; 3 s | [Callers throttle](stuck-owners.md) |
| Restart | 14 to 18 s | 7 s | [One connection per pair](fleet-transitions.md) |
| Throttled members: p99 elsewhere | 810 | 334 | The same entry |
| Store-only: publishes | 76% | 98.3% | [Groups](combiner-groups.md) |
| `watch`: `notify` p99; violations | 6,339; 5,527 | 423; 1,762 | [Memory and batches](subscriptions.md) |

The earlier rows for four times the load and throttling had 2 billion records, and the earlier agents connected to a cold fleet.

### What still fails

| Miss | Evidence | What to try next |
| --- | --- | --- |
| Store-only mode does not recover from a restart or an overload in 15 s | Failures fall by only a tenth per second. At plain full load the store returns 5,600 errors per second, and instances send 11,400 hedges. The model predicted a recovery in 4 s | The model has only the busiest orgs. Add the load of the others to its storage nodes, then bound the hedges to a saturated node |
| CPU: 1,423 µs | The saving was 25% on one machine and 14% here. The forecast was 1,240 to 1,330 | Fewer messages: the call that locates heads, and separate Resolves |
| Paused owners: p99 1,200 | It stayed there for all 8 s and fell at once afterwards. The phase followed a step of the clocks | Run it alone. Probably a member that answers every other second keeps its heads |
| `poll` p99 151 to 161; first read 746 | Three machines lost over 40% of their CPU time | Move replicas from such machines, as heads are |
| `watch`: `publish` p99 403 | 148,000 notifications per second, and machines 66% busy | One notification per pair of members, for all slices |
| A throttled instance fails its own calls | Its own calls take 27% of the CPU time that it needs, and it has 25% | Only the load balancer can move those |

### Wrong guesses of these runs

- A peer cut, three times the load and store-only mode all passed at scale 0.1, and I took that as evidence for the full load. An instance there
  meets 13 heads, whose upper nodes fit its cache, instead of 135. I ran them at full load only at the end.
- I first blamed the store-only collapse on storage nodes of 2 cores, one of which was lost. It recurred on the next cluster.

## One machine: `ceaf1d9` against `6a0a89f`

The two commits alternated on one machine, with the `fleet` and `hot-counter` commands of the first table and three runs each. No run had a violation,
and every call was answered. The host withheld 4.5% of the CPU time from one peer-mode `fleet` run of `6a0a89f` (the one with 1,608 µs), and under 0.4% from the others.

| Figure | Peer mode: target | `6a0a89f` | `ceaf1d9` | Store-only: target | `6a0a89f` | `ceaf1d9` |
| --- | --- | --- | --- | --- | --- | --- |
| `publish` p50 | ≤ 165 | 164 to **166** | **169 to 170** | ≤ 190 | 181 to 182 | 181 to 182 |
| `publish` p99 | ≤ 280 | 263 to 268 | 277 to **284** | ≤ 400 | 329 to 330 | 327 to 336 |
| `publish` p99.9 | ≤ 400 | 313 to 359 | 325 to 338 | ≤ 700 | 399 to 448 | 407 to 417 |
| `poll` p50 | | 50 to 51 | 65 | ≤ 70 | 55 | 54 to 55 |
| `poll` p99 | ≤ 140 | 107 to 109 | 119 to 122 | ≤ 200 | 138 to 139 | 137 to 139 |
| `lookup` p99 | ≤ 250 | 154 to 157 | 153 to 156 | ≤ 350 | 212 to 214 | 211 to 213 |
| `list` p99 | ≤ 170 | 134 to 139 | 104 to 106 | ≤ 250 | 158 to 160 | 158 to 159 |
| Its second page, p99 | ≤ 170 | 80 to 81 | 90 to 134 | ≤ 250 | 187 to 201 | 161 to 171 |
| `history` p99 | ≤ 240 | 158 to 166 | 109 to 121 | ≤ 250 | 157 to 160 | 157 to 160 |
| First read, p99 | ≤ 400 | **479 to 536** | **449 to 480** | ≤ 400 | 310 to 379 | 257 to 284 |
| Instance memory, MiB | ≤ 256 | 158 to 160 | 178 to 183 | ≤ 256 | 175 to 176 | 181 |
| CPU per operation, µs | ≤ 1,200 at full load | **1,363 to 1,608** | **1,233 to 1,288** | | 1,495 to 1,611 | 1,492 to 1,527 |
| Per month at full load | ≤ $80,000 | $66,500 to $67,000 | $55,200 to $55,400 | | $342,700 to $343,300 | $343,600 to $344,000 |
| `hot-counter` commits/s | ≥ 2,500 | **2,353 to 2,470** | **2,043 to 2,286** | | | |
| `hot-counter` p99 | ≤ 250 | 238 to **489** | **295 to 312** | | | |

One further run of each commit, with `ledger bench ARGUMENTS --scale 0.1 --peers`. `6a0a89f` has no `hot-closure --api table`.

| Arguments | Figure | Target | `6a0a89f` | `bfb7df8` |
| --- | --- | --- | --- | --- |
| `hot-counter --warm-up 8s --duration 12s` | Commits/s; p99 | ≥ 2,500; ≤ 250 | 2,721; 227 | **2,478; 300** |
| `hot-closure --warm-up 4s --duration 8s` | Commits/s; p99 | ≥ 100 | 1,418; 461 | 1,200; 532 |

`ledger bench shared-read --scale 0.1 --peers --warm-up 8s --duration 18s`, two runs of each commit, without a violation:

| Figure | Target | `6a0a89f` | `caeaccf` |
| --- | --- | --- | --- |
| `publish` p99 | ≤ 900 | 593 to 627 | 358 to 468 |
| Writes of the global record answered within 5 s | | 4 of 4, in 843 to 1,836 ms | **1 of 4**, in 2,207 ms; 3 unknown outcomes |
