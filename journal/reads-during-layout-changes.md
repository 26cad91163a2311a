# Reads during a split or a merge

**Problem.** At [five times the load](five-times-the-load.md), 0.8 merges per second raised the `publish` p99 from 332 to 1,861 ms, with 3,800 refused peer calls per second.
The earlier tests of [busy merges](busy-merges.md) had few reads and free CPU time, and showed a delay of three round trips.

All figures here are in virtual time with the CPU model, and from one run per seed. No run had a violation.

## Cause

A count of the calls per member, method and 100 ms showed it. A caller sends a read to a replica only if its slice map of that head has the keys, and otherwise to the owner.

| Change | Which head's map lacks the keys | For how long |
| --- | --- | --- |
| Merge | The lower one. Each read of a frozen head also checks that its lower neighbour still ends there | From the Freeze until the caller has the next map |
| Split | The parent, once the caller has its next map, and then the new head | Until the caller has the new head's first map |

One owner then got 2,000 to 4,000 reads per second beside its writes. That delayed the Absorb by up to 0.7 s, which prolonged the reads. A refused call carries no map, so its caller came back.
Callers also found the owner unreachable, and failed over.

**Wrong guesses.** The entry on the run blamed the count of concurrent merges and the owners' queues. One merge suffices, and its owner had no queue before.
I expected splits to cost each caller one call. A caller sends several before its first reply, and a test with 30 members cannot show that.

## Options

| Option | Verdict |
| --- | --- |
| Merge no head with many reads | Not built. Every org head of `fleet` has them, so the heads of a burst would stay, and splits would still hurt |
| Limit the merges that run at once | Not built. It needs state across the fleet, and one merge is enough to overload an owner |
| Check the lower neighbour at a random replica of it | Not built. It covers only the time until the Absorb |
| **Send such a read to the replica that had its keys before** | Chosen. Any member can answer for any bounds, that one has the nodes, and the next map inherits it |

Such a read takes no lease, because the head may not own the keys yet. A new head borrows its parent's slices for two plan intervals only, since one with few reads never gets a map.
A head without slices now also inherits those of the head that it absorbs, and an overloaded owner declines to absorb. Those two were not measured apart.

## Results

```sh
go test ./internal/lab/bench -v -run 'TestVirtual$' -args -workload=fleet -peers -api=table -records=1 -load-factor=2.5 -scale=0.03 -instances=30 \
  -org-partitions=4 -slug-partitions=4 -set=LayoutWindow=3s -warm-up=8s -duration=20s -cores=0.5 -seed=S
```

Eight heads go through 5 to 7 merges in 20 s, so the p99 is that of writes that meet one. Times are in ms, for seeds 1 to 3.

| | `publish` p99 | p99.9 | `poll` p99.9 | Refused peer calls |
| --- | --- | --- | --- | --- |
| Before | 895; 452; 808 | 1,207; 782; 1,247 | 760; 437; 2,292 | 332; 1; 741 |
| **After** | 446; 394; 379 | 605; 535; 510 | 171; 211; 216 | 0; 0; 0 |
| After, with 240 members; with read leases | 404; 332 | 519; 436 | 190; 248 | 0; 0 |

The second and third rows also have the [changes to placement](slow-owners.md) and to [the budget of copies](tenant-isolation.md#a-second-look-at-the-bulk-writer).

Splits used `-load-factor=1 -scale=0.1 -instances=500 -org-partitions=2 -slug-partitions=2 -set=LayoutWindow=1s,MergeDelay=0 -cores=0.7`, and a phase with `load=2.3`. Each run had four or five splits.

| | Worst second: `publish` p99 | `poll` p99 | Refused peer calls |
| --- | --- | --- | --- |
| Before | 1,392 | 2,846 | 10,100 |
| **After** | 445 | 236 | 0 |

## What remains

- Each member that meets a link before its head exists asks the parent's owner to create it: 430 calls in 0.3 s with 500 members. In one of four splits, 313 callers then [took that owner for unreachable](bug-overload-causes-failover.md), for under a second.
- A merge still delays the writes of the upper head by about three round trips.
- The gain on real machines is not measured at five times the load.
