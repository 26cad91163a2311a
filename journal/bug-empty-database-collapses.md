# An empty database collapses under the full load

**Found by** a run of 600 instances on real machines, with 6,000 publishes per second from the first second.

**Symptom.** 6% of the publishes were answered in the first 15 s, 1% in the next 15 s, and 68% in the 40th second. 10,000 had an unknown outcome,
and an instance reached 284 MiB. Heads of 2.4 to 3 MB made 0.4 revisions per second, and only about four splits took place.

## Causes

A trace of each revision and CPU profiles, with 40 real processes on one machine, showed four.

| Cause | Evidence | Change |
| --- | --- | --- |
| A queued write returns its handler, so the limit on handlers, which falls with the lag, did not bound the queue. An owner with one core took 4,096 writes and 8 MiB, the limits for [one tenant on several cores](partition-ceiling.md) | Batches of 2,800 writes. Garbage collection took 41% of an owner's CPU time, about half of that for stacks. A revision took up to 3 s, and a flush 3 to 5 s | A head's limits fall with the square of the owner's lag, or of the time to build its last revision, to 256 writes and a revision of 2 MiB in memory. Above that size, 64 writes may queue |
| Only applied writes were demand | A demand of 6,000 per second gave five pieces, and left the slugs with a quarter of the orgs | The writes that those limits refuse count too. The first split gave 22 and 27 pieces |
| Each step toward a split waited for the end of a flush | The first split took 7 s, and the second 15 s more | Above three times the target, the steps run beside the flush. The first split took about 2 s |
| Credit was spent quickly only from 2.4 MiB of buffers, which the new limits seldom permit | Heads refused writes for 5 s before they proposed a split | It is also spent quickly above three times the target, if the owner is overloaded |

The lag alone is too weak a signal: two owners on the real machines had 6 and 10 ms while a revision took over 2 s.

## Results

```sh
ledger bench fleet --peers --api table --empty --warm-up 0s --scale 1 --instances 30 --read-factor 0.02 --instance-cpus 1 --duration 20s
```

The machine had 32 cores and a load average of 70 to 130, so all instances were short of CPU, and the shares of answers are noisy.
The runs had debug output, and only the first completed its final check. None reported a violation.

| Code | Publishes answered | Lowest second | Unknown outcomes | Peak memory, MiB |
| --- | --- | --- | --- | --- |
| Before, 40 instances | 9% | 3 | 1,833 | 257 |
| Before, alternating with "All" | 65%, 23% | 0, 1 | 107, 4,534 | 248, 255 |
| Only the limits | 41% | 201 | 72 | 232 |
| All but the credit | 62% | 756 | 56 | 248 |
| **All** | 64%, 79% | 1,929, 2,090 | 22, 17 | 236, 239 |
| All, beside seven more busy processes | 39% | Not recorded | 38 | 238 |

Apart from the last, the runs with a change reached 5,700 to 6,100 publishes in the 20th second. [At full size](full-load-of-version-0.6.md#the-third-run) the fleet recovered in 10 s, with a complete final check.

**A wrong guess.** Each commit moves most entries of the head to insert its own, so I expected that to be the owner's time. Merging the
insertions of a batch made 1,000 commits on 20,000 entries take 22 ms instead of 100. But applying requests was 5% of the profile, so I did not keep it.

**Cost.** An owner with a lag of 32 ms queues 256 writes for a head, so a stall of the store reaches its callers as refusals sooner. Retries
of refused writes count as demand, so an overload leaves more heads until they merge. A burst that overloads an owner can split its head after 4 s instead of 16.

**Tests.** `TestOwnerWithoutSpareCPUQueuesFewerWrites`, `TestWritesRefusedForLackOfCPUCountAsDemandOnce`, `TestSaturatedOwnerDecidesSplitDuringItsFlush`
and `TestOverloadedOwnerSpendsCreditOfSaturatedHeadWithinSeconds`.
