# The store stand-in: replication, storage and its own latency

## Problem

Every fault test and benchmark runs on the stand-in. It must have S3's guarantees when a machine or a disk is lost, and add
under 5 ms at p99 to the injected latency at 16,600 requests/s on one machine and 165,000 across machines. Most PUTs
overwrite small hot objects, and a machine has 8 GiB of disk. Options marked "not built" were rejected by reasoning only.

## Storage: where a body is written

| Option | Writes per body and replica | Verdict |
| --- | --- | --- |
| Raft log and objects as separate Pebble keys | Twice to the WAL, and one or two flushes | Not built |
| A log file of our own, and Pebble without a WAL | 2 | Not built: framing, recycling and recovery would be ours |
| The log entry *is* the body, and a 29-byte record per object points at it | 2 (WAL, blob file) | Chosen |

An entry is deleted when its object is overwritten, so the disk needs no separate log compaction. A node wrote
3.0 GB to its device for about 1.5 GB of replicated bodies. With 145 MB of live objects overwritten at 45 MB/s, its
directory levelled off after 40 s at 1.1 GB, of which 423 MB were recycled WAL files.

There is no DELETE, so a snapshot can be incremental: the objects whose entry index is above the follower's applied
index. It needs no consistent cut either. A follower may hold a version from its future, if it then skips earlier entries
for that object. `TestCatchUpEqualsLogReplay` checks this. An empty node received 4.1 GB in 29 s.

## A node that forgot

| Option | Verdict |
| --- | --- |
| Keep the Raft ID and stay silent until caught up | Not built: the leader still counts the old acknowledgements, and a forgotten vote can be cast twice |
| A new ID at every start | Not built: after a power loss on all nodes no majority is left to admit the new IDs |
| A new ID when the directory is empty, or older than a neighbor remembers | Chosen |

A boot counter would miss a copy taken while the node ran, so every Raft message carries the sender's count of syncs. A
restored copy cannot be recognized while all its witnesses are unreachable; waiting for them would turn one dead machine
plus one restart into an outage.

Mutations: with a constant ID and no sync-count check, both cases of `TestNodeThatLostWritesDoesNotVote` answer "not found"
for an acknowledged object. Without the read barrier, Porcupine rejects the default run's history.

Found by reading, before any run: the leader of a one-replica group answers ReadIndex at once, before it has recommitted
its log, and the commit index is saved lazily. A barrier therefore also waits for an entry of the current term. A proposal
whose entry was skipped or covered by a snapshot must be reported as unknown, never as discarded, or it would be sent again.

## Sharding and LIST

Hashing the directory makes a poll of the outboxes a one-shard read. A prefix also matches subdirectories, which live in
other shards. So the first PUT below a directory writes a hidden marker into that directory's shard, and only a LIST that
finds the marker asks all shards. There is one shard per node, because more would only add ReadIndex rounds.

## Overlapping the injected latency

A request is forwarded on arrival with its remaining delay. A read confirms the leader right away, in a round that collects
reads for up to 4 ms, and reads local state at its effect time. A PUT that starts at the very end of its interval must be
late, so no request starts in the last 10 ms. Reads and writes have the same reserve: a reserve for writes alone would
shorten the window between a GET and the PUT that depends on it, and make contention easier.

## CPU and added latency

`BenchmarkLoad`, 3 nodes and the client on one machine of 32 cores that other work shared, 16,600 requests/s, one run each:

| Change | Requests/s per core | Added p99 |
| --- | --- | --- |
| First version: two Pebble reads per GET (18% of CPU time) | 1,440 and 1,480 | 10 ms; 45 ms with 20% of requests timed out |
| That with 4 threads per node and GOGC=400 | 1,700 | 3 ms |
| Write-through object cache, 32 threads, 0.5 ms pause after each peer write | 1,820 | 3 ms |
| That with 4 threads | 2,320 | 4 ms |
| That without the pause | 2,290 | 7 ms |
| 6 threads with the pause, 90 s, load average 30 | 2,340 | 12 ms, 5% timed out |

Idle Go threads that spin and wake each other cost about a fifth of the CPU time, so the launcher limits a node to 8. I expected
Raft and gob to dominate. They do not: system calls are 37% of the time, with file writes at 14% and socket writes at 11%.

On 6 machines of 8 cores, with 5 client machines:

| Experiment | Added p99 | Conclusion |
| --- | --- | --- |
| 25,000 requests/s | 2 ms | |
| 41,500 requests/s, with the pause and without, alternating | 49, 31 against 75, 10 ms; 2,700 requests/s per core in both | The pause gains nothing. Removed |
| 41,500 requests/s on tmpfs, the root disk, a loop device | 17, 27, 67 ms | The disk adds to the tail, and does not cause it |
| 33,000 requests/s with timers around sync and apply | 23 ms | Two syncs above 20 ms in 25 s on six nodes; GC pauses under 1 ms. Peer round trips were 5-8 ms, from 2 ms idle |
| The forwarding node keeps bodies and revalidates them, 41,500 requests/s | 66 and over 100 ms | No gain under uniform load. Kept for skewed load, where it takes a hot head's bytes off its leader; that gain is not measured |
| BBR against Reno, alternating, 25,000 requests/s | over 100, 8, 2 against 6, 2, 3 ms | Reno kept, on weak evidence |

I guessed that BBR's periodic window of 4 packets caused the whole tail. With Reno, 41,500 requests/s still gave 44 ms and
more. What remains is the network: its single-threaded tunnel process ran at 65-70% of a core while the node's CPUs were 40%
idle. That is an inference, not a measurement of the tunnel's queue. At 50,000 requests/s, 6-35% of requests timed out.
The full load of 165,000 requests/s at this body size would need about 40 such machines; it was not run. The next step is to
cut bytes: a client that knew the shard of a name would save the forwarded copy of every body.

## Power loss

Six machines, `fleet --scale 0.1`: power loss on one, a wiped disk on another, then power loss on all for 2 s. There were 0
violations in 55,710 checked transactions. Operations failed only around the total outage, and p99 was back under 1 s
8 s after it began. The same faults, with a second total power loss, lost no acknowledged PUT of `BenchmarkLoad` at 20,750
requests/s.

## The realistic profile

One run of `fleet --scale 0.1` per profile: `publish` p99 went from 448 to 495 ms, hedged requests from 5,743 to 12,349,
and the bill from $21.05 to $22.37. The library saw 551 more errors, and no operation failed. The second run reused the
first one's database and flushed more often (2,456 against 1,633), which explains part of the bill.

## Memory under overload

A bulk load of 2 billion records on 100 nodes of 16 GiB lost four nodes to the kernel's out-of-memory killer, two replicas
of one shard each time. There was no heap profile. To reproduce it, 6-11 nodes ran on loopback behind proxies that limit
each node's peer bandwidth, and thousands of clients sent hedged and retried requests for objects of 16-128 KiB in one
directory. One run each, on a shared machine with a load average of 30-60. Memory is the leader's anonymous RSS.

| Flood | Before | After |
| --- | --- | --- |
| 12,000 clients GET 2 GB of objects, 40 MB/s | 9.0 GiB at 48 s, rising by 190 MiB/s | Level at 2.4 GiB |
| 3,000 clients PUT, 100 MB/s, a follower paused for 6 s | 3.0 GiB; 27,036 PUTs acknowledged in 45 s | 1.8 GiB; 33,724 |
| 7,000 clients PUT and GET, 100 MB/s | 3.2 GiB; 989 in 45 s, and none from 12 s to 99 s | 1.5 GiB; 13,523 |
| 4,000 clients PUT, 1 MB/s between replicas | 1.3 GiB; 48 in 60 s | 0.3 GiB; 150 |

Only the first flood grew without bound: send queues were limited to 16,384 frames per connection, not in bytes, and kept
responses whose callers had timed out. The bulk load sends PUTs, and no flood of PUTs passed 3.3 GiB, so **the cause of the
four failures is not established**. A slow disk was not simulated. Reading found three more queues without a byte limit, any
of which could explain it, and all now have one:

- Forwarded PUTs on a replica, each a goroutine with a body, while they wait for a Pebble read. 99 nodes could forward 1 GiB each.
- A follower's unapplied entries. It acknowledges before it applies, so Raft's flow control does not count them.
- A leader's uncommitted entries. `MaxUncommittedEntriesSize` restarts from zero in each term. This was my first guess, and
  no flood showed it.

The floods also showed congestion collapse. 256 MiB of uncommitted entries take 5 s at 50 MB/s, which is the proposal
timeout, so PUTs were applied after their callers had left. The limit is now 32 MiB. Two changes come from reading, and
were not measured separately: 4 MiB instead of 32 MiB in flight per follower, so that a heartbeat arrives before its read
barrier expires, and one copy of a probe per 200 ms instead of one per heartbeat response.

A refusal at the leader comes after the body has crossed the network. A first version let the nodes together forward 128 MiB
to a shard and retry at once. With 6,000 clients at 40 MB/s it bounded memory, but acknowledged only 1,870 PUTs in 60 s
(1,631 before any change). The nodes now share 32 MiB, and a refused PUT keeps its part for 2 s. That flood was not repeated.

## A slow node

In a full-load run on 100 nodes, two or three shards answered 500 for six minutes, near a machine that had lost a third of its CPU.
`BenchmarkDegraded` reproduces such a collapse on loopback, when all packets of one node pass through one FIFO queue that is too
slow. I infer that the cause on the machines was the same. The sequence, from per-node counters:

1. The queue grows to seconds, but loses nothing. Every heartbeat arrives, so the node stays the leader.
2. The reads of both followers wait for its ReadIndex answers. After 400 ms they are forwarded to it, and retried every 25 ms.
3. Those reads fill the clients' connections to the followers, so their other shards suffer too.
4. Clients then send to any node, which forwards to the same leader.

| Option | Verdict |
| --- | --- |
| A node measures its own lateness | Not built. A stopped process sends probes only while it runs, and its late replies may be its leader's fault |
| Neighbors measure it, and the slow leader hands over | Enough for a throttled CPU. With the slow link **6,810 of 54,000 GETs still failed**: Raft abandons a handover after 500 ms, and the node's penalty had to cross its own queue |
| That, and neighbors act on their own measurement, and the successor starts an election | Chosen. No failure, and the queue was empty 2.5 s after the fault |
| Quorum reads without the leader | Not built. They wait for uncommitted entries, so under steady writes they depend on the leader too |
| An absolute threshold | Not built. An overloaded cluster would mark every node |

The same change separated Raft's control messages from bodies, kept read barriers across a change of leader, and lengthened the
retry interval to 200 ms. Those were not measured separately. Old and new ran alternately, three times each:

| Scenario | Old | New |
| --- | --- | --- |
| `slow-cpu`, GET p99 | 163, 162, 159 ms | 81, 82, 81 ms |
| `slow-link`, failed operations of 20,000 | 2,491, 2,440, 2,515 | 0, 0, 0; GET p99 81 ms |
| `hot`, MB/s on the leader's link | 45, 44, 45 | 26, 25, 25 |
| `flood`, successful GETs/s; PUTs/s | 0, 24, 0; 0.6 | 2,372, 3,146, 2,372; 15 |
| `cpu`, µs per request | 595, 591, 584 | 435, 453, 443 |
| `cpu`, GET p99 | 82, 83, 82 ms | 81, 89, 89 ms. Not explained |

`fleet --scale 0.02` on 6 nodes, one run each. Without a fault the `publish` p99 was 346 ms.

| Fault of one node | Old `publish` p50 / p99 | New |
| --- | --- | --- |
| Stopped for 70 of every 100 ms | 229 / 500 ms | 182 / 347 ms |
| 100 ms per `fdatasync`, injected by `strace` | 281 / 932 ms | 182 / 349 ms |

Those runs used a threshold of 12 ms over twice the fastest neighbor. It was too eager: on 10 machines at 75% CPU, two or three
nodes always had a penalty, with an excess of 14-36 ms, and a bulk load left penalties for 50 s. The threshold is now 20 ms over
three times the fastest neighbor, and doubles next to a node with a penalty. Setting the profile clears a penalty. Requiring twice
the neighbor's penalty instead failed: the stale penalty of a paused node kept a throttled one unmarked for 18 s.

With the final thresholds, alternating, the GET p99 was 84, 85 and 81 ms in `healthy`, and 87, 81 and 81 ms in `slow-cpu`. While the
host took 12-18% of the CPU, it was 94 and 123 ms in `slow-cpu`, and 91-119 ms in `slow-link`, with no `healthy` run for comparison.
No operation failed. The final thresholds have not run on separate machines.

Long runs of the fault test timed out in the `slow` fault, because the throttled node took no penalty. A probe had no timeout, so one
that a short partition dropped was awaited for ever.

Known costs. A node that stays slow gets its load back after 7-32 s, and is marked again. When the benchmark's host
took away more than half of its cores, old and new both failed operations: nothing sheds the load of a whole cluster.

## A hot object

The limit is a fixed rate, because a node cannot see its tunnel's queue: its writes to the socket succeed at once. A node sees only
its share of an object's GETs, so a client states over how many nodes it spreads them, and each GET counts that many times.
The node then computes the right spread in one step. Two mistakes in the first version:

- A client without a spread counted once, although it uses three replicas. An object at 80 MB/s would not have been spread. Found by reading.
- A replica's own clients used up the object's bandwidth, so it refused bodies to the forwarding nodes. On 8 nodes, 431 of a
  possible 660 GETs/s succeeded. Those bodies now take precedence; on 4 nodes 229 of 250 succeed.

A forwarded GET carries the body if the object changed during its 10 ms lead, about a fifth of the time at 16 changes per second.
Sharing one revalidation among a node's concurrent GETs was not built: at 200 GETs/s per node few would share.

## CPU per request at 2,100 requests/s per node

I expected fewer peer messages and one write per response to halve the CPU time. They gained 2-7%. The profile is flat, and its
largest entries are context switches (15%), the log sync (12%) and the runtime's monitor thread (12%).

| Change, on the `cpu` scenario; one run each unless stated | µs per request |
| --- | --- |
| Old | 510, 538 |
| Own HTTP loop, one-trip follower reads, barriers of 8 ms | 498, 499 |
| That with a timer slack of 0.5 ms | 486. Not kept |
| That with `GOMAXPROCS=1` | 214, with a p99 of 1.9 s. With the data on tmpfs 288 and 273 ms, so the sync holds the only thread |
| Socket calls through `RawSyscall`, at another time | 482 and 492, against 615 for the old code |
| The same with `GOMAXPROCS=3`, or `GOGC=400`, three runs | 497-509, or 417-454, against 435-453 |

Pings matter only in a large cluster. Each node sent 10 per second to every other. Now only a connection that waits for an answer
does. An idle node of 40 took 111 ms of CPU per second, and now takes 52; one of 100 takes 43.

## A collapse of single shards

After an overload and the loss of a node, 3 of 80 shards stayed unavailable (`full-load.md`). The clients' reports show 9,000 errors per
second, and 71 of 81 sampled store errors were "this node cannot reach a majority". To reproduce it, every node got a link limit:

```sh
ledger bench fleet --scale 0.03 --records 1 --instances 54 --nodes 32 --node-bandwidth 7e6 --warm-up 6s --json \
  --phase 5s,name=base --phase 10s,name=over,load=2 --phase 10s,name=after --phase 15s,name=loss,node-loss --phase 10s,name=replaced
```

The data was on tmpfs, and all processes shared 16 cores. With 18 instances the failures ended by themselves: a link's queue is at most one
packet per connection, so **the collapse needs many clients**. That may be why a tenth of the scale never showed it. With 54 it persisted,
with the same error text. The same load and node loss without an overload before failed no operation (one run), so the state is metastable.
That the machines' queue was their tunnel remains an inference.

A queue above 400 ms fails every read barrier. A node then tried each such read again for 3 s, and the clients hedged, retried and
sent through other nodes, so the queue stayed full of requests that could not succeed.

Percent of publishes answered, three runs each, alternating, apart from the last row. The database ID is random, so the busiest orgs land on other
nodes in each run, and that dominates the differences between similar variants.

| Variant | `over` | `after` | `loss` | `replaced` |
| --- | --- | --- | --- | --- |
| Old (`f4b9701`) | 81, 87, 89 | 76, 87, 84 | 82, 95, 87 | 82, 97, 97 |
| The library's changes alone (`overload.md`) | 81, 81, 76 | 87, 76, 75 | 95, 78, 90 | 98, 79, 92 |
| The store's alone: 503 from 30 ms of queueing, few retries per shard, `SlowDown` is a response | 98, 99.7, 90 | 100, 100, 99.3 | 99.9, 100, 100 | 95.5, 100, 100 |
| Both (`3dab1fc`) | 97, 98.5, 99.9 | 99.9, 99.7, 100 | 100 | 96, 99.9, 99.8 |
| **Both, from 50 ms, with a paced catch-up** | 98, 99.9, 99.97 | 99.95, 100, 100 | 100 | 99.6, 100, 99.5 |

[Three alternating runs](version-0.1-runs.md#overload-and-the-loss-of-a-storage-node) of the old and the final code confirmed the first and last rows.

I expected the clients' hedges to be the main cause. **Limiting them cures nothing**: a store that queues without bound has no goodput
to recover with. The three store changes were not measured apart.

| Option | Verdict |
| --- | --- |
| A limit on requests in progress | Not built. A write to a socket succeeds at once, so the node does not see the requests that wait in its link |
| **The fastest neighbor's probe** | Chosen. It crosses the link and the run queue, and one slow neighbor does not affect it |
| Refuse PUTs as early as reads | Not built. The body has crossed the link already, and a refused PUT wastes the reads before it |
| A penalty halves in 0.3 s beside a neighbor that refuses requests | Removed. Link counters showed a penalized node at 5% beside two saturated ones for 20 s, but two runs without it answered 99.7% and 100% in `after`, as with it |
| Skip requests whose client has left | Not built. The queues are now too short to hold many |

### The catch-up of an empty node

The replacement was the worst phase left: 3 of 9 runs with the store's changes failed 3.5-4.5% of its publishes. A new member received the whole log, with
4 MiB in flight per shard, which is 0.6 s of such a link. Sending a snapshot instead did not help by itself (90% answered, one run).
Nor did a penalty for the joining node (80-99.9% on 12 nodes that lacked CPU). Pages that shrink and pause while the sender has a queue
gave the last row above, together with those two. The p99 is still over 1 s for 2-7 s after the replacement starts. The time of a large
catch-up was not measured again.

`BenchmarkDegraded` now uses the same link limit instead of its own proxy. In one run of every scenario no other operation failed, the GET and PUT
p99 were 80-82 ms, `hot` used 24 MB/s of the link, and `flood` answered 3,189 GETs/s.
