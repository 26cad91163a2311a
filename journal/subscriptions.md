# Waits in peer mode

## Problem

Each wait validated its reads four times a second. In peer mode that is one call each: 12 million per second for 3 million agents.
A wait also retained every revision that it had read.

## Options

Counts are calculated for 600 instances, 60 heads and 6,000 commits per second. Only the last option was built.

| Option | Cost |
| --- | --- |
| One long call per wait | Calls end after 5 s: 600,000 per second, and 50,000 running handlers per owner |
| Each instance follows the changed keys of each head | About 430 MB/s between peers, and the owner keeps no state |
| The owner keeps the reads, and calls the instances | 18,000 renewals per second, and a few calls per wake-up |

## Design

- An instance sends only additions and removals, with a version number. An owner that has another version asks for everything, which covers
  lost calls, restarts and changes of owner with one rule.
- A subscription stays at the owner after its notification, and the reply to each renewal lists it. Notifications need no retry.
- The owner keeps its subscriptions by their keys, and asks each new revision for its changed keys. After a range deletion, a removal, a split or
  a new fence it checks all of them, so it repeats nothing that validation knows.
- An intent notifies, because its commit changes only another head. The wait then polls with a growing pause until the intent is gone.
- A notified `WaitForChange` validates, so a false hint does not end it. `WaitUntil` runs its closure at once, unless it has read beside an intent.

## With real processes

The first version had run only in virtual time, where computation is free. The harness also refused more than 4,096 requests per process.
Without that limit, 60,000 agents on a busy machine got no publish through.

| Finding | Change | Gain by itself |
| --- | --- | --- |
| A wake-up validated and then read, and each wait made its own calls | `WaitUntil` trusts the hint. Equal reads of an instance share a call | 60,000 agents in virtual time: 4,370 to 2,010 reads per second at owners; `notify` p50 195 to 145 ms |
| A woken agent waits again, which read its pointer once more | A first run may use the excerpt that woke it. A true result is read again | 2,010 to 1,050 reads per second, where `fleet` has 1,810 |
| The owner sorted and bisected all subscriptions every 50 ms. I had rejected an index | An index by key | From 25% of all CPU time with 30,000 agents to 1.6% with 300,000. With 30,000, `notify` p50 264 to 152 ms |
| The reads of waits bypassed admission, and after a lost renewal each called the owner | A third class in admission; one GET per head and instance | Not measured alone |
| A wait on a range polled for ever once the range had split | Validation cuts the reads at the new bounds | 12 reads per second for two waits, to none |
| A wait retained its session and two contexts | They exist only during a read | 2.1 to 1.3 KB of heap, and 1.4 after the later changes |
| An idle wait used just over a quarter of its 16 KiB stack, so the runtime never shrank it. Near the memory limit, collections took 22% of the CPU time | The attributes of a span left the frame | 79 to 41 MiB of stacks per instance. With 300,000 agents, `notify` p99 went from 2,413 to 277 ms, but that run also had half an hour of other commits and no CPU profiling |

Running each read on another goroutine would keep stacks small under deeper callers too. It was not built: a blocked read would hold two stacks,
and a closure's panic would lose its trace.

## At the replicas

The design above made one read and one new subscription per instance and changed key: a calculated 300,000 of each per second at full load.
A subscription now outlasts its notification, which carries the versions. Its version number is random, because a returning owner
could have the same count of other updates, and then never learned a wait.

A version may end a wait only if it was current during that call. So each message of an instance has its sequence, and a notification returns the last
one that preceded the store request. The instance delays its reply by 40 ms, so that this sequence follows the woken callers' next calls.
A long poll per slice would give the same proof. I did not build it: each replica would hold 600 handlers.

| Finding | Change | Gain by itself |
| --- | --- | --- |
| The next notification of a busy slice used a view from before the reply | It waits for one more view | The busiest org on 60 instances in virtual time, 16,000 wake-ups per second: 2,308 to 38 reads per second; `notify` p99 331 to 309 ms |
| Notifications repeat key prefixes | S2 | In that run, 4.0 to 2.7 MB/s between peers |
| A merge made all waits of a head read again: `notify` p99 3.4 s for 7 s | Subscriptions move to the new head | No closure runs again. The latency was not measured again |
| 480 slices, renewed every 2 s, would take 144,000 calls per second | An instance renews 20 slices per second at most | Calculated: 12,000 |
| At one call per 10 ms, a feed of 1,800 heads needed 18 s to subscribe, and did not poll meanwhile | Only groups with a wait have that rate limit | The longest lag of `TestMeasureIdlePartitions` fell from 2.9 and 9.4 s in two runs to 0.6 s |
| On real machines an agent made about 2.3 reads. Its first wait ends at once, and the second queued behind thousands | A wait's own read serves the next wait, and the queue is mostly newest first | In a scenario, under 1.1 reads per agent |
| Idle waits kept 16 KiB of stack, which left the heap 10 MB below its goal. The collector took a third of the CPU time | Each read runs in another goroutine, which I had rejected above | The collector takes 13%. While agents connect, `publish` p99 1,338 to 301 ms and `notify` p99 1,699 to 388 ms, on a machine whose other load varied |

`ledger bench watch --peers --scale 0.025 --records 2000000 --set MergeDelay=0 --warm-up 5s --phase 20s --phase 12s` starts 5,000 agents per instance in 4 s. Every
publish was answered, wake-ups were prompt after 10 s, and the second phase had a `notify` p99 of 259 ms. An instance peaked at 235 MiB.

## What remained before the replicas

- Wake-ups grow faster than the load: calculated, 430 per second at a hundredth, 13,400 at a tenth and 464,000 in full. At that rate the busiest
  org's owner cannot serve a read for each. A notification would have to carry the version, from a revision that the store has confirmed.
- A start of 8,000 agents per second in 12 instances overloaded the owners for some seconds, and the following 25 s had twice the bill.
- The stack halves only while the frames above the wait are small. A deep HTTP handler keeps 16 KiB.

## Three million agents

At `c8ae5f1`, 600 real instances left 5,527 agents without a current answer, with a `notify` p99 of 6 s. I looked for a lost wake-up first, and found none.
The slowest calls came from three machines, and had expired before an instance read them. That suggests a few instances that were over 5 s behind.

No machine holds 3 million agents, so two reproductions each keep one side at its full size:

| Side | Command | What it keeps |
| --- | --- | --- |
| An instance | `ledger bench watch --peers --scale 0.025 --instances 8 --zipf 1.1 --records 3000000 --org-partitions 16 --slug-partitions 2 --set MergeDelay=0`, with a temporary patch that opens 1,200 TLS connection ends in each process | 5,000 agents, 530 wake-ups per second, full caches, the memory limit |
| A hot slice | `TestVirtual` with `-workload=watch -peers -scale=1 -top-orgs=2 -records=80000000 -cores=0.5 -warm-up=8s -connect-at=8s`, patched to 30% of the agents | 600 subscribers, and the publishes and reads of the two busiest orgs |

### Messages at full load

Calculated, per instance: its agents watch 4,770 keys of 3,380 orgs. 470 of those keys change per second, 345 of them in the ten busiest orgs.

| Calls per second in the fleet | Grows with | Count |
| --- | --- | --- |
| Notifications of the other orgs | Changes. Each has one key | 77,000, calculated |
| Notifications of the ten busiest | Instances times slices with their pointers, at about 6 per second | 36,000 if each org is in one slice, and up to 200,000 if not |
| Renewals | Instances | 12,000 at most |
| First reads | Agents, before this change | 2.9 million in all. The run made up to 180,000 replica reads per second |

`TestVirtual` at `-scale=1`, patched to give only six of the 600 instances their 5,000 agents, confirms the sum after the changes below. Each received
195 notifications per second, which makes 117,000 in the fleet, beside 70,000 other calls. `notify` p99 was 241 ms, and the slowest agent connected in 0.8 s. Four feed consumers beside them
had a lag p99 of 630 ms, and `publish` a p99 of 261 ms. That run has no CPU limit.

### Changes

The machine ran other work, so latencies are only indications. Each figure is one run.

| Finding | Change | Gain |
| --- | --- | --- |
| The heap goal equalled the live heap: 112 MiB, beside 51 of stacks and 32 of fragmentation. The collector ran 8 times per second | The [caches shrink](instance-memory.md#caches-under-a-memory-limit) | 12 MiB of live heap |
| A wait subscribed on its caller's stack, which grew to 8 KiB | The step that has read also subscribes | Stacks 51 to 28 MiB. With the row above: 0.8 collections per second, the median instance from 105% of a core to 35%, `notify` p99 731 to 317 ms |
| The attributes of the duration metric grew each stack as its wait ended | They are built once | 2.5% of the CPU time, by the profile |
| Each first read was a call | One call reads up to 32 keys of a slice | 2,400 agents connect with 83 calls, where each had made one |
| A burst of first reads cut the pointers of the busiest org into many slices, and each slice then notified every instance. The cuts stayed, because the notifications kept each piece busy | Reads of waits count as notifications, which add replicas and never cut | Two orgs: 42,700 to 11,000 notifications per second; `connect` p99 2,382 to 887 ms |
| Subscribers learned of new replicas only from reads. One owner still sent 1,390 notifications per second after it had replicas | Notifications carry the slice map | Six orgs: the busiest instance from 29% of a core to 19%, and it is no owner any more |
| 48 waits on a stalled head took all slots of an instance, for as long as it stalled | A slow step is cancelled while the slots are full, and gets twice the time in its next try | A scenario test: from never to under 4 s |
| Calls for waits had the lowest priority and no deadline | They have that of reads. Their count is bounded now | Not measured alone |
| Without a member, waits polled whole heads outside the fallback budget | One budgeted poll per head | Not measured. Calculated: 160,000 GETs per second in a peer cut |

A batch needs thousands of pending reads, and a closure that blocks in a read holds 32 KiB of stack. So beyond 16 blocked closures the read fails, and the closure runs again.
The batches replace the newest-first queue and the rate limit of subscriptions.

Alternating runs of the first reproduction, from 15 to 27 s after the start, on a machine that was 95 to 100% busy:

| Version | CPU per operation, µs | `notify` p99 | `publish` p99 |
| --- | --- | --- | --- |
| `c8ae5f1` | 1,054; 1,011 | 6,692; 2,465 | 1,495; 1,304 |
| All changes, with the first rule for the caches | 468; 544; 496 | 437; 296; 386 | 510; 297; 457 |
| With the final rule, one later run on a machine that was 81% busy | 580 | 263 | 261 |

### Options that were not built

| Option | Why not |
| --- | --- |
| A subscription that returns the first value | As many calls as a batched read and a batched subscription, and a second way to prove freshness |
| Relays that join the notifications of many slices | Calculated: half of the calls, for one more hop, a batching delay and another kind of failure |
| Smaller TLS records, whose buffers take 10 MiB | About 5 MiB, for more system calls per large reply |

### What remains

- A hot slice gets its replicas one plan after the agents connect. In that second, `publish` p99 of its org was 1.5 s in virtual time. No publish failed.
- The connect burst leaves 25 to 30 MiB of fragmentation, probably because waits and garbage share size classes.
- The benchmark gives each agent a new goroutine. An HTTP handler has a larger stack and its own buffers.

## A queue of waits that stayed long

At `6c47cfe`, 600 real instances left 1,762 of 3 million agents without a current answer, 1,458 of them without any. I suspected a lost wake-up or a leaked
slot, and found none. `connect` had a continuous tail up to the end of the run (p99 12 s, p99.9 29 s, maximum 34.5 s), so waits were still ending, slowly.

A deferred wait queues for a slot again, and the result of its batch expired after 2 s. Behind a longer queue, each wait therefore read again, and this time
occupied its slot until the reply. The instance then ran about 32 steps per round trip, a calculated 300 per second, which kept the queue long after its cause had ended.
An agent's second wait joins the same queue, which explains the missed commits.

`TestVirtual` reproduces the violations and that tail when one of six instances is throttled during the 5 s in which the agents connect:

```
-workload=watch -peers -scale=0.2 -instances=6 -load-factor=0.05 -records=2000000 -org-partitions=300 -slug-partitions=2 -set MergeDelay=0
-warm-up=6s -connect-at=6s -peer-delay=40ms -cores=0.3 -phase=5s,throttle=17 -phase=22s
```

Each figure is one run. A second figure is that of `-seed=2`.

| Version | Violations among 30,000 agents | `connect` p99, s | Maximum, s |
| --- | --- | --- | --- |
| `6c47cfe` | 1,806; 335 | 30.7; 26.5 | 34.6; 33.5, cut off by the end of the run |
| A deferred wait retains its result | 0 | 21.1 | 25.7 |
| It is also deferred again after a refusal or a timeout | 0; 0 | 12.8; 10.2 | 16.2; 12.9 |
| Also, no closure blocks while over 16 reads are pending. Not kept | 0 | 14.0 | 18.5 |

With `-cores=0.15` and no throttling, violations fell from 3,932 to 0, and the slowest agent connected in 14.5 s.

The real report did not name instances, so this cause is inferred for that run, and the changes have not run on real machines. `c8ae5f1` had no deferred reads, so its 5,527 violations had another cause.
A closure that reads several keys still occupies a slot during each read after the deferred one.

## The bill of waits in version 0.5

`watch --peers --scale 0.1 --warm-up 25s --duration 15s` costs more than the polls that it replaces, and more than in version 0.4. Each row is one run on 32 cores. **It is not fixed.**

| Run | $ per month | GETs | Of those, for peers' reads | Misses of the node cache | MB between peers |
| --- | --- | --- | --- | --- | --- |
| `94799d98` | 60,300 | 28,500 | 25,100 | | 284 |
| Version 0.5 | 79,500 | 52,200 | 35,400 | 32,400 | 490 |
| With `--instance-memory 400` | 80,500 | 53,600 | 36,600 | 33,900 | 492 |
| With 60 s of warm-up | 82,200 | 53,000 | 36,100 | 33,400 | 489 |
| Version 0.5, `fleet` | 56,300 | 23,400 | 6,800 | 3,500 | 321 |

The excess over `fleet` is misses of the node cache, and neither the memory limit nor the warm-up causes it. A guess that was not tested: the plan gives most replicas to
the keys with many notifications, and the slices of the other orgs then exceed their replicas' caches.
