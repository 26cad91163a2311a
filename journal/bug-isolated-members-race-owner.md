# Members without peers starve a live owner

**Found by** a model-run benchmark at full load, in which a third of 600 members lost their peer network. The other two thirds fell to 41% of their publishes, and 18% of all had an unknown outcome.
**Fixed in virtual time.** It has not run on real machines again, so [the collapse](bug-peer-cut-collapses.md) stays listed.

## Causes and fixes

| Cause | Fix | Test |
| --- | --- | --- |
| A head lost its slots below 8 revisions per second. A large head has fewer, so senders wrote it themselves, and their races kept the rate low | Its requests count too, and a head with an open mailbox keeps its slots. Senders wait longer for a stalled head the more slots it has | `TestSenderDoesNotRaceOwnerWithSlowPuts` |
| An isolated member waited 3 s for a mailbox that a connected owner opened only after many posted requests. It then downloaded the head and its nodes | In a fleet of over 64, it asks with an empty call in the first slot | `TestConnectedOwnerOpensMailboxForIsolatedMemberOfLargeFleet` |
| One mailbox call made a connected owner count as falling back. Its flush then needed tokens for each refused request, and its polls had spent them | Only an isolated owner falls back, and a refused poll is not retried | The same |
| An isolated owner read the assignment once per report, which is 1.5 s with 600 members, and raced with its spare meanwhile | It reads that every 250 ms | `TestIsolatedOwnerNoticesFailoverWithinPlanInterval` |
| Callers used the slots of the former owner, which the new one did not read | An owner polls the slots in any reply object that it replaces | `TestNewOwnerPollsSlotsOfItsPredecessor` |
| Each replica of a late owner downloaded the head itself: 120 MB/s for one head of 1.2 MB, which delayed its PUTs further | The replicas of a head share 32 MiB/s | `TestReplicasOfLargeHeadShareItsDownloadsIfOwnerIsLate` |
| The owner loaded the leaves for the inserts of isolated callers, and left a Prewrite's search to a second call | It searches at its replicas for a Commit, and completes the reply to a Prewrite | None of its own, and not measured by itself |

## Measurements

201 instances in virtual time. One org head gets 600 commits per second, which is near the limit of its flushes before the cut.

```sh
go test ./internal/lab/bench -run 'TestVirtual$' -v -timeout 30m -args -workload=fleet -peers -api=table -tick=2ms -scale=0.1 -instances=201 -records=16000000 \
  -read-factor=0.05 -org-partitions=1 -slug-partitions=3 -set=TargetDemand=2000 -set=CacheSize=12000000 -profile=standard,object-limits -storage-nodes=7 \
  -storage-bandwidth=100e6 -storage-base-load=20e6 -network-delay=4ms -cores=1 -codec-time=20ns -warm-up=8s -phase=6s -phase=24s,peer-cut=33,owners -phase=12s
```

Each row adds to the one before it, and lists all its runs. A seed does not fix the order of goroutines.

| Code | Publishes answered at connected members, % | Unknown outcomes, % of all |
| --- | --- | --- |
| Version 0.5. Earlier runs had 85% to 99%, and 8% to 13% | 99.97 | 12.2 |
| [The larger mailbox](mailbox-capacity.md), and rows 1 to 3 and 7 above | 98.2, 83.2 | 0.9, 10.5 |
| Row 4, a short timeout for an owner that has lost races, and fewer polls | 100, 100, 99.98, 100 | 2.0, 2.0, 0.6, 1.7 |
| Row 6 | 100, 100, 100 | 0.4, 0.4, 1.3 |
| A Commit needs more time if the mailbox is late | 99.99, 100 | 0.2, 1.1 |
| Row 5 | 100, 100, 100 | 0.7, 0.4, 0.9 |
| The last two rows with three org heads and the default `TargetDemand` | 100; 100 | 0.5; 0.1 |

With three org heads, the isolated members answered 98% of their publishes, and the `publish` p99 of the others was 1.1 s over the whole cut. With one, the last run had 94% and 1.4 s.
With `flap=5,owners` instead, the flapping members answered 98.7%, against 87.5% in version 0.5, and 57% of their polls against 64% (one run each).

## Wrong guesses

- I gave every sender the longer timeout for a stalled head. The new owner, which had lost its first races and posted its queue, then waited 5 s for a winner that had left. That is the 83%.
- Any call to a closed mailbox first opened it. In a small fleet that kept a flapping member on the slower route, and `TestFlappingOwnerDelaysNoCallerForLong` failed in 9 of 60 runs.

## Cost

If the owner of a head with 64 slots dies and no member takes over, its senders wait 3 s instead of 450 ms. Each isolated owner sends up to four conditional GETs of the assignment per second.
A strong read at a replica waits for a late owner once the replica has used its share.

## What remains

- Unknown outcomes were 0.1% to 1% in those runs, and 2.4% in one run on later code, which fails the limit of 1%. [A later entry](bug-mailbox-commits-stay-in-doubt.md) has their causes.
- A new owner waits for the former one's claim on the flush to expire, which takes 2 s or more.
- On real machines, the replicas that had moved read 26,000 nodes per second throughout the cut. The model has only a constant load in place of that.
