# Taking work off the owner of a mailbox

## Problem

With [the larger mailbox](mailbox-capacity.md), a cut of all peer traffic on real machines answered 65% of 6,000 publishes per second, and 10% had an unknown outcome.
The store was not the limit. The owners of the org heads used 110% to 124% of a core at their memory limit, while the other 560 members used 25%.

| Per second at one such owner | Steady | In the cut |
| --- | --- | --- |
| GETs, at about 0.3 ms of CPU time each | 204 | 1,100 to 1,800. Most are polls of slots, and a tenth are hedges |
| Nodes loaded | 5 | 250 to 520, two for each commit. Replicas do those absence searches while the network works |
| Revisions; flushes | 22; 4.9 | 3 to 8; 0.5 to 1.6 |

## Who searches for absent keys

| Option | Verdict |
| --- | --- |
| The owner, without decoding or caching the nodes | Not built. The GETs and their bytes remain, and it would miss more often |
| The caller alone | Not built. It meets a head every 2 s, and each flush replaces the upper nodes, so it would load all seven levels |
| The replicas, through mailboxes of their own | Not built. That takes 600 further mailboxes |
| The owner refuses a Commit and names the missing nodes | Not built. Nearly every commit would take a third call in sequence |
| The owner descends through its cache, the caller loads the rest, and the owner loads a sample of the missing nodes, two at a time | Worse than no change: a cut third answered 42% instead of over 90%. Until the sample met a popular node, every caller downloaded it: 84 MB/s of nodes |
| **The same, but the owner loads a node that two reads lack within 250 ms** | Chosen |

The search for a Commit is a further call, beside the Prewrite. An owner asks for it only while it is isolated and has had over 120 requests per second.
Without that condition, a small fleet paid 5.6 PUTs per publish instead of 4.2. The reply to a Prewrite needs no further call.

## Polls

The pause between the polls of a slot grows with the count of slots and with the owner's lag, up to 410 ms. Polls beyond the first 16 slots are hedged late.
A fixed 410 ms also delayed the calls of an owner that had CPU time to spare, which brought the published call time to the threshold of refusals.
A connected owner starts with at most about 32 slots. It had polled up to 256 because one member had resumed from a pause.

## Results

All in virtual time, one run each. This command has owners that are short of CPU time, as on real machines, but half as many node misses:

```sh
go test ./internal/lab/bench -run 'TestVirtual$' -v -timeout 30m -args -workload=fleet -peers -api=table -tick=2ms -scale=0.1 -instances=600 -records=16000000 \
  -read-factor=0.001 -slug-partitions=1 -org-partitions=2 -set=TargetDemand=2000 -set=CacheSize=12000000 -profile=standard,object-limits -storage-nodes=7 \
  -storage-bandwidth=100e6 -storage-base-load=20e6 -network-delay=4ms -cores=0.55 -codec-time=20ns -warm-up=5s -phase=6s -phase=16s,peer-cut -phase=12s
```

| Code | Answered | From 10 s on | Unknown | An org owner: CPU, of 55%; GETs; nodes; queue |
| --- | --- | --- | --- | --- |
| Before | 89.1% | 79.5% | 0.08% | 52%; 1,200; 195; 510 ms |
| A fixed pause, and [the other fixes](bug-mailbox-commits-stay-in-doubt.md) | 97.0% | 92.9% | 0.16% | 48%; 790; 228; 330 ms |
| With the callers' searches | 99.6%, 99.2% | 99.6%, 98.7% | 0.01%, 0.05% | 42%; 715; 155; 75 ms |
| **With a pause that follows the lag** | 99.7% | 99.5% | 0.05% | 46%; 856; 174; 100 ms |
| The same, in a run that merged the slug head with an org head | 51.7% | 51.1% | 3.0% | |

The `TargetDemand` of that command lets 1,500 requests per second fit one head. Such a merge occurred in 3 of 13 runs, always as the cut began, and on the earlier code too.
The merged head then has twice the load that its owner can take, and the admission oscillates as it did on real machines. So an overload of an owner is not harmless yet.

The command of [the earlier entry](mailbox-capacity.md#results) has owners with CPU time to spare. It answered 99.85% before, 99.05% with a fixed pause of 410 ms, 99.81% with 320 ms, and 99.43% with the pause that follows the lag.

## Cost

A commit to a busy, large head takes four calls instead of three while its owner is isolated: 3,500 PUTs per second instead of 2,600 in the model, and 84 MB/s instead of 62.

## Not done

- The Resolves are still a call each.
- An isolated member answers few reads. Its budget is still the fleet's divided by the roster, and [one head's share is now bounded too](bug-cut-overloads-one-server.md).
- The admission still lags behind an overloaded owner, and I did not trace why heads merge as a cut begins.
- An isolated owner may still split its head, and the new heads then have no mailbox until their owners meet them.
