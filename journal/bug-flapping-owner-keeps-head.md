# An owner whose network flaps keeps its head

**Found by** a model-run benchmark at full load, in which 30 owners lost their peer network for every other second. The `publish` p99 of the other members was 1 to 2.8 s throughout.
One of those owners handled all requests of its head during the whole 14 s, with a third of its usual revisions.

**Probable cause.** A member counts as degraded from its second isolation within 3 s. An isolation begins 300 ms or more after its first timeout, and that timeout follows a late call and a ping.
All three grow with the latency, and on real machines add up to about the length of the cut. A reply then ended the outage without a trace. The coordinator needs about as long to confirm one.
The report has no times of isolations, so this is inferred. It fits the reads that bypassed their owners, which rose only gradually, from 1,000 to 4,500 per second.

**Fix.** A [delayed](bug-first-reply-counts-as-outage.md) reply that follows three timeouts and 500 ms without any reply ends an isolation, even if that had not begun. The member forgets those timeouts, and is degraded if that recurs.

**Measurements.** Virtual time, with 200 members of which 20 owners flap, and `-cores=1 -stolen-share=0.08 -network-delay=40ms`. With 2 ms between peers and no added delay, the fault did not appear.
The figure is the count of seconds, of the last nine, with a `publish` p99 above 800 ms at the other members. It is about 500 ms otherwise. These are all runs.

| Delay between peers | Before | After |
| --- | --- | --- |
| 12 ms, three seeds | 2, 2, 0 | 0, 0, 0 |
| 25 ms, one seed | 7 | 8; 1 together with the quicker failover of a lost zone |

So the gain is small beside the noise. At full size, together with that failover, the p99 of the others was 292 to 348 ms from 5 s on. A member whose first timeouts take longer than the cut still does not notice it.

**Rejected.** Counting late calls instead of timeouts would notice that too. But a sudden overload would then degrade members, which cancels the calls to them.

**Test.** `TestRepeatedOutagesThatEndBeforeIsolationCountAsFlapping`.
