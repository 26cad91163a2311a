# An isolated owner starves its spare for seconds

**Found by** a model-run benchmark at full load on real machines, in which a third of 600 members lost their peer network. No answer was wrong.
At the connected members, 47%, 42% and 20% of the publishes failed in the first three seconds, 1,022 with an unknown outcome. Their p99 was 3.1 s after 5 s, and under 500 ms only after 17 s.

## The loop

1. The spare takes the head after about 0.3 s. The former owner notices its isolation, opens the mailbox, and races the spare for each call there.
2. It soon wins one race, and then all, because it writes back to back. The spare posts two thirds of the head's load to one slot, for which it races with the isolated callers.
   A posting got through about once per second, so the spare's queue grew until it refused requests.
3. Only a new assignment ends that, and it took 4 s. The report does not name the coordinator, but the model has that delay only if the coordinator is in the zone.
   Each member lost one report to it, and one to each successor in the zone, 1.5 s apart. The new coordinator needs the reports of three quarters of the connected members.
4. There were 13 spares for 40 heads, and a third of them were in the zone. Half of the lost heads shared a spare, and then moved again with their backlog.

| Fix | Test |
| --- | --- |
| An isolated owner that has lost a race posts its requests, until the head has been unchanged for 1 s | `TestIsolatedOwnerStopsRacingItsSpare` |
| A member reports early when another becomes unreachable | `TestUnreachableMemberIsReportedEarly` |
| A failed report goes to the next coordinator at once. After a timeout of any member, a ping accompanies it | `TestReportPassesFailedCoordinators` |
| There are four spares per head, up to a quarter of the workers | `TestHeadsOfLostZoneSeldomShareSpare`: 3 of 69 lost heads share a spare, against 36 |

## Measurements

201 members in virtual time, with the report interval of 600 patched in, and with the coordinator and all owners in the zone. Two org heads get 300 commits per second each.

```sh
go test ./internal/lab/bench -run 'TestVirtual$' -v -args -workload=fleet -peers -api=table -tick=2ms -scale=0.1 -instances=201 -records=8000000 -read-factor=0.25 \
  -org-partitions=2 -slug-partitions=1 -set=TargetDemand=2000 -set=CacheSize=8000000 -profile=standard,object-limits -network-delay=4ms -cores=0.8 -codec-time=20ns \
  -warm-up=9s -phase=2s -phase=10s,peer-cut=33,owners
```

| Code | The assignment moves after | `publish` p99 at connected members in each second of the cut, ms |
| --- | --- | --- |
| Before | 2.9 s | 1382, 2683, 2243, 1254, 637, 499, 335, 324, 379, 346 |
| Before | 5.0 s | 3748, 4342, 4178, 3092, 2017, 1275, 809, 387, 358, 300 |
| All four fixes | Under 1 s | 1091, 1331, 1275, 748, 440, 351, 338, 340, 300, 285 |
| All four fixes. The slug head had merged with an org head, and the p99 was 850 before the cut | Under 1 s | 1229, 778, 845, 753, 520, 532, 886, 671, 563, 612 |

That `TargetDemand` lets the slug head merge, so the next runs use the default and `-slug-partitions=2`. Each row lists all its runs.

| Fixes | Highest p99 of a second at connected members, ms | p99 in the sixth second | Unknown outcomes among 4,200 to 6,100 publishes |
| --- | --- | --- | --- |
| None | 4116, 3400 | 648, 530 | 2, 2 |
| Only the yielding owner. In the second run, one spare had all four heads | 2642, over 5000 | 617, 978 | 32, 53 |
| Only the spares | 3011, 3236, 1495 | 584, 527, 527 | 0, 0, 2 |
| Spares and the yielding owner | 1475, 1966, 1495 | 369, 333, 305 | 0, 4, 19 |
| All | 1198, 978 | 296, 316 | 0, 0 |
| All, with `-cores=0.6` | 1219, 1782 | 308, 389 | 2, 0 |
| All but the yielding owner, with `-cores=0.6` | 1413, 1285 | 681, 591 | 17, 0 |
| All, with later changes to the mailbox and `-records=16000000` | 1055, 1060, 1050 | 438, 366, 476. The second run had 545 and 504 after that | 2, 0, 1 |

Yielding has a clear gain only while the assignment is late. It then moves the delay from the connected members to the isolated ones.

Without load, 600 members move the heads of such a zone after 415 and 435 ms, against 2,840 and 2,955
(`go test ./internal/delivery/peer/mesh -v -run ZoneWithCoordinator -args -mesh.members 600`).

## Options that were not built

- A spare could ask an isolated owner that has never lost a race to yield, by a mark in its postings. That takes three lost races, a posting and a stall, about 2 s in all. The assignment now arrives sooner.
- An owner could stop writing for a second when it becomes isolated. If all peer traffic is cut, that adds a second of backlog to owners that are short of CPU.

## What remains

- The traced unknown outcomes were Commits in a mailbox whose owner changed. The former owner ended their handlers without a reply, and no second posting arrived for 3 to 4 s.
- The coordinator often moves a head from its spare to a quieter member within a second, so that it starts with cold caches twice.
- A new owner still waits for the claim of a flush that the former one has not finished.
- [On real machines](full-load-of-version-0.6.md), the p99 of the other members exceeded 500 ms in some seconds of one run out of two.

## Cost

A failure causes one further report per member, and continuing failures at most triple the rate of reports. The assignment of 40 heads grows by 1.4 KB.
An isolated owner that loses a race to an owner that then stops waits 1 s before its next PUT.
