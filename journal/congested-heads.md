# Loops in which lateness creates load

## Problem

At full load, the busiest orgs kept failing long after an overload, and never recovered from an empty start. The runs here are those under
"The busiest orgs at full load" in `docs/benchmarks/workloads.md`. Each figure is one run.

## Twice the load on the busiest org

| Loop | Change |
| --- | --- |
| A sender whose poll was slow posted again: 600 posts per second for 330 commits | It posts again only if a head that was read after the timeout lacks the result. The timeout doubles |
| A sender that saw no new revision for 1.2 s wrote the head itself | 10 s while the head is congested |
| The combiner's refused PUT backed off like each of thousands of GETs | It needs no token, and backs off for at most 40 ms |
| Slow commits polled faster, and commits to busy heads sent every GET twice | Removed (`heuristics.md`) |
| A full queue in the store slows the flushes, so the head grows, so its GETs keep the queue full | A slow reply lengthens the pacing interval too |

The first four were measured only together, in the second row.

| Pacing of a congested head | Failed publishes | Of which unknown | After the overload |
| --- | --- | --- | --- |
| Before: the rate halves with a refusal and rises by 2 with a reply | 80 | 12 | Normal within 3 s |
| The interval rises by 100 ms with a refusal and falls by a tenth with a reply | 13 | 0 | Normal within 6 s. `TestOverloadedHeadGetsFewRequestsAndRecovers` allows 3 s, and failed |
| It falls faster with each consecutive reply | 7 | 6 | **Still congested after 25 s**, with a `publish` median of 520 ms |
| **And a reply that took twice the lowest median adds 40 ms** | 0 | 0 | Normal within 3 s |

The third row met the recovery target, which counts answers only, and was the worst state of the four: the normal load sustained the congestion. Refusals start only when the
queue is full, so pacing by refusals holds it there. I had planned to publish results in the lease object, for the unknown outcomes. That would have added a
second source of commit outcomes, and this run does not need it.

**A harsher run misses the target for unknown outcomes.** With `-capacity=0.45`, 16 publishes fail, and the 11 unknown outcomes among them are 6.4% of all failed operations.
Refusing a commit without the time for 8 paced GETs instead of 6 leaves 4, or 2.2%, but fails 125 publishes. I kept 6. Results in the lease object would be the next thing to try.

The stall after a restart was not reproduced in virtual time. Only the operations of the killed instances fail there.

## Five orgs in an empty database

3.6% of the publishes failed for the whole run, and the pacing alone left 1.9%. The head never split. Its requests span an org and a slug, and such a head had to show
a different start key in a quarter of its samples, which five orgs cannot. A congested head now splits if no start key has two thirds of the samples,
and the cut is no deeper than the head's own boundaries. The second condition keeps one org whole. No operation fails any more.

By reading, not from a run: a head without a PUT for 10 s counted as unwritten, so its readers could split it through the middle of an org, whose appends would then be
intents. A combined head now counts as written for 2 minutes, over the spans of its sampled requests.

## One request budget for the bucket

`-scale=0.1 -records=1 -profile=standard,bucket-limit` needs over twice the GETs that the bucket gives.

| Each row adds to the one above | Publishes answered | Unknown outcomes | Polls answered | GETs sent per second at the end |
| --- | --- | --- | --- | --- |
| Before | 33% | 192 | 55% | 25,000 |
| Waiting reads and writes are admitted in turn, and the lowest limit is 3 instead of 8 | 87%, and falling | 88 | 36% | 12,800, and rising |
| The limit rises additively, and the tolerance only after 3 s of uninterrupted saturation (30 s instead of 20) | 96% | 3 | 29% | 7,200 |

An instance at the lowest limit used to conclude that the overload was not its doing, and ended its limit. That pushed the others to the lowest limit.
**The polls pay for the publishes**, and queued readers no longer share GETs. Admitting writes strictly first would stop all reads in an overload of writes.

[Later changes](overload.md#shared-reads-and-priority-for-commits-in-doubt) let queued readers share GETs again, and removed the unknown outcomes of the harsher run.

## Repeating the runs of the busiest orgs

These runs have 600 instances and take two to three CPU-minutes each. `-capacity` stands for the storage machines that hold one head.

```sh
run_busiest() {
  GOGC=400 go test ./internal/lab/bench -v -timeout 0 -run 'TestVirtual$' -args \
    -scale=1 -tick=1ms -profile=standard,object-limits -network-delay=10ms "$@"
}
run_busiest -top-orgs=3 -capacity=0.7 -warm-up=6s -phase=3s -phase=22s,restart
run_busiest -top-orgs=3 -capacity=0.7 -warm-up=6s -phase=3s -phase=12s,load=2 -phase=20s
run_busiest -top-orgs=5 -capacity=1 -empty -warm-up=0s -duration=35s
```

They omit the other orgs' load on the combiners and the storage nodes, and recover from the first two events sooner than real machines do.
