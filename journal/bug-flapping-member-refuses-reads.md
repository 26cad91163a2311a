# A member whose network flaps refuses most reads

**Found by** a model-run benchmark at full load, in which 5% of 600 members lost their peer network for every other second. They failed 17% of their polls, also for 3 s after the fault.

**Cause.** After a second isolation, a member stays on the store until its peers have been reachable for 3 s, so that it need not detect each further cut.
A member that flaps therefore never called a peer, although its network worked for half of the time. On the store it has its share of the fleet's budget for downloads, and refused the reads beyond that.

| Option | Verdict |
| --- | --- |
| Divide the budget by the isolated members, not by the roster | Not built here. A member does not know their count, and each read would still download a head |
| No extended isolation in a large fleet | Not built. A small fleet with large heads has the same fault |
| **A read beyond the budget waits for the next reply of a peer, and ends the extended isolation** | Chosen. The member still counts as degraded, and gets no work |

A read waits only in an isolation that follows another within 3 s and is younger than 3 s, and for at most half of its remaining time. A first or lasting cut refuses at once, as before.

| At the flapping members, one run each in virtual time | Before | After |
| --- | --- | --- |
| Polls answered; lookups | 27%; 24% | 100%; 100% |
| `publish` p50 / p99, ms | 1,064 / 2,156 | 535 / 1,628 |
| Failed polls after the fault | 144, for 4 s | 0 |

```sh
go test ./internal/lab/bench -run 'TestVirtual$' -v -args -workload=fleet -peers -api=table -tick=2ms -scale=0.1 -instances=200 -read-factor=0.3 \
  -profile=standard,object-limits -set=CacheSize=24000000 -warm-up=10s -phase=4s -phase=15s,flap=5,owners -phase=6s
```

**Cost.** Such a member has to detect each cut again, so its calls during one take as long as the cut. If a flap turns into a lasting cut, the reads of the first 3 s are refused late.

**Test.** `TestFlappingMemberAnswersReadsBeyondFallbackBudget` had about 470 of 700 reads refused before the fix.
