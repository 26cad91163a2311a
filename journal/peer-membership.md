# Membership and failure detection

## Problem

Instances must find each other through a store that has no DELETE and takes about 15 PUTs per second on one object. 600 that start at
once should converge in two seconds, and the requests should cost under $500 a month. Only a writer of the store may become a member.

## Options

The first three rows are computed, and were not built.

| Option | 600 instances |
| --- | --- |
| A record per member with a heartbeat, and a LIST by each, every 10 s | $1,555 a month; 360,000 GETs at the start |
| One roster, which each joiner rewrites | At least 40 s to converge |
| Gossip alone | A key needs proof of write access, which only the store gives |
| **One roster; the losers of a race post join records, and the winner admits them in one PUT** | 1.2-1.3 s, 9,400-10,200 GETs and 1,450-1,470 PUTs or LISTs; $158 a month |

3,000 instances take 2.8-2.9 s, as they share 1,000 join slots. Every message carries the sender's roster version, so a change costs one
GET per member. With 2% killed per minute the bill is $378-406; that part grows with the square of the fleet.

## Eviction

Routing does not wait for eviction, which only keeps the roster short. Evicting whoever is unreachable would let one isolated instance
remove the fleet. Requiring a majority would never remove a fleet that was killed as a whole. So a peer marks a suspect, which can
object through the store. After all 20 members of a fleet are killed and replaced, the roster is clean in 11-12 s.

## Failure detection

Pinging all pairs every 50 ms would be 7 million pings per second. A member is pinged when a call to it is late instead, and each
instance sends four pings per second in the background. The price is that a pause takes one usual call duration longer to notice.

Ten processes on loopback, 1,000 calls per second of 20-80 ms, three runs of 4 s per row, on a loaded machine:

| Fault in one process | Failed calls | Longest failed call | p99 of the others |
| --- | --- | --- | --- |
| None | 0 | | 81 ms |
| SIGKILL | 5-7 | 60-82 ms | 81 ms |
| SIGSTOP | 14-18 | 139-145 ms | 81 ms |
| Stopped for 75 ms of every 100, first 4 s | 0-26 | 173 ms | 145-153 ms |
| The same, next 4 s | 0 | | 81 ms |

Pings alone missed the throttled process in two runs of three. It therefore measures its own scheduling delay, and compares it with the
median of seven peers. It stays an owner of last resort, because a partition that starves each owner in turn would otherwise have none.

## Wrong guesses

- The delay was first published once per round of six samples. When all members slowed down together, one occasionally compared itself
  with values from before that, and gave up ownership. It is now a moving average.
- Replies were first ordered by the time of their requests. A resignation in the reply to a long call was then ignored, if a later ping
  had already been answered. Now any reply sets a flag, and only the reply to a later request clears it.
