# The store stand-in: the chosen design and its measurements

[The options](store-stand-in.md) led to these rules. [The manual](../docs/benchmarks/store-stand-in.md) says how to run the stand-in.

## Overload

A node measures the queues of its link and CPU as the round trip of the [probes](#slow-nodes) to its fastest neighbor, less the lowest so
far. As that delay grows from 50 to 200 ms, the share of reads that get 503 `SlowDown` at once grows from none to all. For PUTs the range
is 150 to 300 ms. This covers forwarded requests and every profile, but not a cluster of one node.

A request that would exceed one of these limits gets the same answer. A refused request has no effect.

| Queue | Limit |
| --- | --- |
| Bodies of clients' PUTs in progress on a node | 1 GiB |
| Those of one shard | 32 MiB divided by the number of nodes, at least 1 MiB. Four PUTs of any size fit. A PUT that a replica refused counts for 2 s more |
| Requests for one shard that a node tries a third time or more | 64 on a replica. On another node, 64 divided by the number of nodes, at least 2 |
| Requests in progress on a node's replicas | 256 MiB, each counted as its body plus 8 KiB |
| A leader's unapplied log entries | 32 MiB per shard. A follower stops appending at 128 MiB |
| Forwarded PUTs and read results waiting to be sent | 32 MiB per connection, 128 MiB per node |

An admitted request can still time out with 500 if the network cannot carry these queues in 5 s. Replies that clients have
not yet read are limited only by the 14,000 connections of a node.

Unless `GOMEMLIMIT` is set, a node sets Go's soft memory limit to 4 GiB.

## Slow nodes

Each node probes its neighbors, the nodes that share a shard with it, 20 times per second. A probe's delay is its round trip
plus the neighbor's log sync time. A neighbor's excess delay is the delay that 7 of the last 20 probes reach, less three
times that of the fastest neighbor. A cluster that is slow everywhere therefore has no slow node.

| Condition | Penalty |
| --- | --- |
| Two neighbors measure an excess of 20 ms or more; 40 ms if a neighbor has a penalty | That excess, up to 250 ms. It halves every 7 s and ends below 10 ms, after 7-32 s, or when the profile is set. The node logs a warning |
| One neighbor measures 50 ms or more | That excess, in this neighbor's view, while it lasts |
| A probe is unanswered for 300 ms | 1 s, until the node answers |
| The node has lost its state | 1 s, until all its replicas vote again |

A shard's leader is its first replica with the lowest penalty. A slow leader hands the shard over. If it cannot, the successor
starts an election, provided that the third replica agrees. Responses list the penalties in `Ledger-Slow-Nodes`, and the
[router](#design) then avoids the slowest replica of each shard. The slow node still receives the log. Its neighbors take
its reads, so they need capacity for a third more.

## Hot objects

A GET counts as the object's mean response size plus 8 KiB. When the GETs of one object exceed a quarter of
`--object-bandwidth` per replica, responses ask the router, in `Ledger-Spread`, to use up to 32 consecutive nodes. The
additional nodes cache the body, and ask a replica at each GET whether it is current.

A GET gets 503 `SlowDown` at once, in every profile, if the object exceeds `--object-bandwidth` on that node, or 10,000
GETs/s on the nodes that it is spread over. A burst of 200 ms is admitted. PUTs and other objects are not affected.

## Design

| Package under `internal/lab/storenode` | Job |
| --- | --- |
| `.` | HTTP/1.1, S3 requests, SigV4, profiles, counters |
| `shard` | One [etcd Raft](https://github.com/etcd-io/raft) group per shard; routing, membership, catch-up, slow nodes and hot objects |
| `disk` | Logs and objects of all shards in one [Pebble](https://github.com/cockroachdb/pebble) database |
| `peer` | Connections between nodes |
| `control` | Types of the control interface |

- N nodes have N shards. Shard *s* is on nodes *s*, *s*+1 and *s*+2. Any node accepts any request and forwards it at most
  one hop.
- `ledger bench` puts a router (`internal/lab/storerouter`) under the S3 adapter; other clients use the nodes in turn.
  The router computes a directory's shard too. If the URL lists all nodes in order, it sends PUTs to node *s*, the preferred
  leader, and reads to the three replicas in turn. Requests are then forwarded only if a node is busy or unavailable.
- A node forwards its first GET of an object to the leader, and caches the body. It sends each repeated GET to a random replica
  other than the slowest, which leaves the body out if it is unchanged.
- A LIST reads one shard, unless its directory has subdirectories. Then it merges all shards.
- Reads share Raft ReadIndex rounds, and any replica that is not behind serves them. There are no leases. A follower's round takes one
  round trip, because it and the leader are a majority.
- Neighbors have separate connections for log entries, for other Raft messages and for forwarded requests. An idle
  connection has no traffic.
- A body is stored once per replica, in its log entry, and all shards of a node share each fsync.
- A follower that is new, or more than 32-64 MiB behind, receives the objects written since its last applied entry, up to 1 MiB at a time.
  While the sender's queueing delay exceeds 17 ms, the pages shrink to 64 KiB and are 100 ms apart.
- A node that has lost state takes a new Raft member ID, and joins each of its shards as a learner.

## Measurements

```sh
go test ./internal/lab/storenode -run '^$' -bench Load   # -load-scale F -load-duration D -load-store URL
```

The load is open loop: 84% GET, 15% PUT and 0.6% LIST on hot objects of 2-64 KiB (mean 18 KiB), with the standard
profile. The target is under 5 ms of added latency at p99. All machines are AMD EPYC virtual machines. Traffic between
machines goes through user-space tunnels, and varies between runs.

| Cluster | Requests/s | Added p99 at the node | GET p99 at the clients (profile: 79.4 ms) | Requests/s per core |
| --- | --- | --- | --- | --- |
| 3 nodes and the client on one shared machine of 32 cores | 16,600 | 3-7 ms; 12 ms at a load average of 30 | Not measured | 2,300 |
| 6 machines of 8 cores | 25,000 | 2, 3 and 6 ms in three runs | 83-94 ms | 1,870 |
| The same | 33,000 | 16 ms | 89 ms | 2,140 |
| The same | 41,500 | 44 ms, and over 100 ms | 108-711 ms | 2,270 |

Above about 4,000 requests/s (75 MB/s of bodies) per machine the added latency rises while the CPUs are 40% idle, also
with the data on tmpfs. Size a cluster for that rate.

| Other figure | Value |
| --- | --- |
| Bulk load of 4.1 GB in objects of 16-128 KiB, 3 nodes on one machine | 210 MB/s; 4.4 GB of files and 1.9 GB of memory per node |
| Bulk load of 30 million records, 6 nodes on one machine, one of them slow | 2.5-2.7 GB of files and at most 1.9 GiB of memory per node |
| Catch-up of an empty node with those objects | 29 s; at most 2.3 GB of memory per node |
| Memory of a leader under a flood of PUTs, or of GETs, to one directory | At most 1.8 GiB, or 2.4 GiB, in 45 s |
| Files per node while 145 MB of objects are overwritten at 45 MB/s | Level at 1.1 GB |

### Slow nodes, hot objects and CPU

```sh
go test ./internal/lab/storenode -run '^$' -bench Degraded -benchtime 1x -degraded-duration 5s
```

Nodes with `GOMAXPROCS=2` and 20 clients share 8 cores of one AMD EPYC virtual machine. Operations are open loop, hedged after
90 ms and 10% PUTs, with bodies of 2-20 KB. The measurement starts 2 s after the fault. The hot object has 40 KB, and is
overwritten 15 times per second. Ranges cover three runs. No operation on another object failed, and no PUT.

| Scenario | Nodes; other operations/s | GET / PUT p99 of those | Result |
| --- | --- | --- | --- |
| `healthy` | 8; 4,000 | 81-82 / 81 ms | |
| `slow-cpu`: a node is stopped for 70 of every 100 ms | 8; 4,000 | 81-82 / 81-82 ms | |
| `slow-link`: a node's link carries 5 MB/s | 8; 4,000 | 81 / 81-82 ms | |
| `hot`: 3,000 GETs/s of one object | 8; 1,000 | 83-84 / 85-87 ms | No 503. The leader's link carries 25-26 MB/s |
| `flood`: 6,500 GETs/s, and a link of 75 MB/s | 4; 500 | 80-85 / 80-87 ms | 2,370-3,150 GETs/s and 15 PUTs/s succeed |
| `flood-2x`, `flood-20x` of a limit of 250 GETs/s | 4; 500 | 81 / 81-82 ms | 228-231 GETs/s and 15 PUTs/s succeed in both |
| `cpu` | 3; 6,300 | 81-89 / 81-91 ms | 435-453 µs of CPU per request |
| `cpu` with `GOGC=400` | 3; 6,300 | 82-85 / 82-89 ms | 417-454 µs |
| `cpu` with `GOMAXPROCS=3` | 3; 6,300 | 81-82 / 81-82 ms | 497-509 µs |

Do not run a node with `GOMAXPROCS=1`: it halves the CPU time, but the p99 at that rate is 2 s.

[The full-load runs](earlier-full-load-runs.md#overload-and-faults) have the figures for an overload.

## Fault tests

In `go test ./internal/lab/storenode -run Linearizability -v -fault-rounds 25 -fault-nodes 5`, Porcupine checks the clients' history while nodes are killed, paused, slowed, partitioned, wiped and restored from a copy.

| Test | Result |
| --- | --- |
| 168 faults on 3 and 5 nodes, 145,000 operations | Linearizable. Every object was written 5 more times within 1.73 s of each fault |
| Version 0.1's `fleet --scale 0.1 --records 1` for 85 s on 6 storage machines, with power loss on one machine, then a wiped one, then power loss on all six | 0 violations in 55,710 checked transactions. No operation failed in the single-machine faults, and `publish` p99 was above 1 s for 2 s in each |
