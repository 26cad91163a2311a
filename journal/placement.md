# Placing heads and replicas on members

## Problem

Rendezvous hashing gave 143 heads to about 125 of 600 members, and two or more to some. It gave a member that had stalled its heads
back when it recovered, and it took a head from its owner whenever a member with a higher rank joined.

## Options

`go test ./internal/placement -v -run MovesLess -args -placement.members N` replaces all members in 60 batches. It is a model with
140 heads, 450 replicas and no network. One seed, measured with the first version of the planner. A head has a load of 30 to 230.

| Option | Moves per head, 600 / 3,000 members | Highest load of a member | Cost of one deployment at 600 / 3,000 |
| --- | --- | --- | --- |
| Hash | 2.01 / 2.05 | 668 / 408 | None |
| Every member computes a hash with a bound on units per member | 2.29 / 2.12 | 229 / 230 | None, but see below |
| **A stored assignment** | 1.08 / 1.03 | 229 / 230 | 180 / 131 PUTs of 16 KB. Copies between peers: $0.02 / $0.08 |

The computed option needs the same list of units in every member. Polling one object for it every second would cost $620 a month at 600 members and
$3,100 at 3,000 (computed). It cannot remember anything, so it cannot keep a head off a member that has recovered, or off a slow machine.
`comparison_test.go` keeps it. Replicas move 2.2 and 1.6 times with the stored assignment, because they fail over by the hash first.

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| Who writes | One coordinator, from reports | Each owner: 140 writers of one object, and no common view of spare capacity |
| How it spreads | A caller fetches it from a peer whose reply has a later version | A GET by each member: twice the price, and a member without the store would keep its heads |
| Keys | None. A replica is a random ID | Slice boundaries: a read of an erased key could put it back into the store |
| Failover | A list of spares, the youngest members first | Asking the coordinator, which waits for the store |

## Scale

`TestRestartedFleetReplacesAssignment` runs the real mesh in virtual time, without calls. One run each.

| Members | Start until all have a balanced assignment | The same after all are killed | Idle messages per member and second | Peers contacted |
| --- | --- | --- | --- | --- |
| 450 | 5.2 s | 5.1 s | 6.0, in the first 18 s | 449 |
| 1,100 | 4.9 s | 12.6 s | 3.5 | 928 |
| 3,000, before new members reported more often | 17.4 s | Not finished in 10 minutes of real time | 2.3 | 730 |
| 3,000 | 9.5 s | 11.7 s | 2.3 | 219 |

Calls use the hash until then. The last row is from after [the changes for restarts](fleet-transitions.md).

## Health

Three loops gave up ownership: for a silent store, a rejected PUT and a lag. None noticed PUTs that hang or a slow link, and the first
made every member resign in an outage of the store. Now late work only starts a comparison. The member and three peers send a conditional PUT of the same small object.

60 instances in virtual time, `-api=table -scale=0.06 -read-factor=0.15`, with a fifth of them faulty. `publish` p99 in ms at the healthy ones, one run:

| Fault | First 5 s | Next 5 to 8 s |
| --- | --- | --- |
| Paused every other second | 364 | 259 |
| No PUT succeeds | 288 | 270 |
| The store answers 500 ms late | 687 | 271 |

A rolling deployment in 30 s had 282, and 25 s without a third of the machines had 283.

At full load on real machines, one owner whose host took 38% of its CPU time caused a third of the slowest publishes. It was far from
any threshold for giving up its work. Heads therefore leave an owner that lags twice as much as the other owners. The same run needed about 15 s to
move replicas off the owners, at one move per 32 members and second. That is now one per 8.

With those changes, and others to reads and the layout, the next run at full load had a `publish` p99 of 317 ms instead of 356, and 492 instead of 1,048 at
twice the load. The slowest member's part of the slowest 1% fell from 102 to 13 ms. The changes were not measured one at a time.

## Access after a revocation

| Option | Cost a month at 600 members (computed) |
| --- | --- |
| Mark all members as suspects once a minute | $490, and a burst of 1,400 PUTs |
| Each member stores its predecessor's nonce every 25 s | $360 |
| **The same once a minute, and a member that the store rejects stops by itself** | $150 |

## Wrong guesses

- A member that lost its network every other second learned a ping timeout of 1 s from the replies that each cut held back, and then noticed no cut.
  A rise now counts only if the next ping confirms it. Together with staying on the store between cuts, the p99 of a fleet of six fell from 1,010 to 350 ms.
- When that member was the coordinator too, it kept its head in about one run of 50: no cut lasted long enough for a successor to plan. It now declares itself degraded.
- The result of one comparison was remembered for a minute. With a fifth of the members slow, some had asked two slow peers, and kept their replicas: `poll` p99 527 ms instead of 130.
- A unit was assigned and moved in one version. Its new member was then not told first, and two owners raced for 500 ms.
- A ping timeout of 200 ms for a first contact seemed ample. But a new owner gets 600 handshakes at once, which probably explains the 5,400 relays per second after a restart at full load.
