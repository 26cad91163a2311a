# Keeping an overloaded mailbox at its goodput

## Problem

In a cut of the peer network, a saturated store made the admission oscillate between all and nothing, with a period of 9 s, and 4% of the publishes had an unknown outcome. Traces of the model showed four causes.

| Cause | Fix | Test |
| --- | --- | --- |
| The threshold for refusals followed the store's round trip, which a queue raises. Refusals began at calls of 2.2 s, when no transaction could finish in 5 s | The admitted share follows the ratio of a transaction's remaining time to the time that its calls need. That replaces two rules. A retry has less time, and so gives way to a new transaction | `TestOverloadedMailboxKeepsItsGoodput` |
| An admitted transaction causes load for 3 s. Once the queue had drained, callers admitted everything, including the retries | The published time has a floor that rises within 3 s of an overload, to at most 1.5 s, and falls within 20 s | `TestPublishedCallTimeFallsSlowlyOnlyAfterLastingOverload` |
| In 11 of 14 traced unknown outcomes, the Commit had spent 0.8 to 1.7 s on its way into a slot. It counted as sent from the start, and was posted however late | A call ends as unsent if it is in no slot in time. A sender leaves a slot whose GET the store refuses | `TestCallThatLosesEveryRaceIsUnsent`, `TestCallIsUnsentWhileGetOfSlotHasNoReply`, `TestCallLeavesSlotThatStoreRefuses` |
| A Commit went by the status that its plan had read, up to 3 s earlier. At the start of a cut that time was 0 | It reads the status again if its deadline is near, and counts its instance's last call to any head | None of its own |

An owner that noticed the cut after its first caller also opened a mailbox of 1,200 calls per second with 38 slots, and had 256 only 3 s later. It now adds them once it is isolated (`TestMailboxAddsSlotsOnceItsOwnerExpectsMoreCalls`).

An owner also kept sending copies of its PUTs and polls for them, which save a few milliseconds. One such owner downloaded 12 MB/s of its own head. It now sends neither while it serves a cut (`TestOwnerOfMailboxSendsOnePutAndNoPoll`).

## When a lost race proves that a call is unsent

| Option | Verdict |
| --- | --- |
| Trust HTTP 412 | No. A proxy may have repeated a PUT that was applied |
| The entry is missing, and younger than a slot's memory | No. That depends on the other senders' clocks |
| Each entry names the body that its PUT has replaced | Not built. It needs another field |
| **Entries leave a slot in order of arrival, and an earlier one is still there** | Chosen. The last expired entry stays without its payload, so that there is an earlier one |

The first PUT of a slot, and any in a mailbox of format 3, stays in doubt. `TestAppliedPutWhoseEntryHasExpiredIsNotUnapplied` and `TestEntriesLeaveSlotInOrderOfArrival` cover the rule.

## Results

All in virtual time. This store takes about 60% of the load: with `-load-factor=0.7`, it answered 85%.

```sh
go test ./internal/lab/bench -run 'TestVirtual$' -v -args -workload=fleet -peers -api=table -tick=2ms -scale=0.05 -instances=200 -records=2000000 -read-factor=0.001 \
  -slug-partitions=1 -org-partitions=1 -set=TargetDemand=2000 -set=CacheSize=16000000 -set=MergeDelay=0s -profile=standard,object-limits -storage-nodes=4 \
  -storage-bandwidth=100e6 -storage-base-load=60e6 -network-delay=4ms -cores=0.6 -warm-up=3s -phase=6s -phase=22s,peer-cut -phase=2s
```

Each row adds to the one before it. The constants varied between the runs of a row, and one seed's runs differ by ten points.

| Code | Answered, % | Unknown, % | Lowest second from 10 s on, % |
| --- | --- | --- | --- |
| Before | 35 | 4.4 | 0 |
| The share by remaining time, and unsent calls | 51, 56, 48 | 1.8, 0.9, 2.7 | 14, 9, 20 |
| The slow floor, and no copies of PUTs | 57, 59, 54, 57, 55, 69 | 1.1 to 1.6 | 36, 40, 22, 38, 32, 56 |
| A recent status for late Commits | 54, 51, 47 | 0.7, 1.0, 0.4 | 25, 12, 5 |
| Leaving refused slots | 45, 66, 57 | 0.9, 0.35, 0.24 | 12, 54, 42 |
| **Later refusals unless the store refuses requests, and a bounded floor** | 53, 73 | 0.55, 0.11 | 17, 59 |

| Other flags, one run each | Answered before, and from 10 s on | Unknown before | Answered now | Unknown now |
| --- | --- | --- | --- | --- |
| An owner short of CPU time even before the cut: `-storage-base-load=10e6 -cores=0.5 -codec-time=100ns` | 42%, 54%; oscillating | 4.4% | 52%, 81%; 57%, 88% | 5.8%; 3.8% |
| No limit, but a round trip of 50 to 170 ms | 96%, 98.9% | 0.32% | 93%, 98.4% | 0.02% |
| The same with 70 to 230 ms. The later run has a higher floor than now | 66%, 74% | 1.3% | 51%, 67% | 0.38% |

With a base load of 30e6 and 0.5 cores, nothing is saturated. The median publish took 1,713 ms before, and 1,473 and 1,598 ms without the copies of PUTs.

[The model of 600 members](mailbox-capacity.md#results) still misses 99%:

| Code | Answered, % | Unknown, % |
| --- | --- | --- |
| Before | 98.5, 98.1, 99.8 | 0.04, 0.20, 0 |
| Now | 97.5, 98.3, 97.8, and 84.1 in a run that merged two heads | 0, 0, 0.02, and 0.30 |

Its median publish takes 2.2 s in those runs, so its store is close to saturation. Intermediate versions answered 98.0 to 99.7% without a merge.

## Wrong guesses

- Holding a refusal for half of the remaining time, so that no retry is admitted, did not end the oscillation (54% against 51%). It would turn each short stall of a head into failures.
- A share that falls from calls of 0.9 s on oscillated as much without the slow floor.
- A mean of the caller's own calls, and two thirds of the time that its GETs suggest, refused 0.5% on a store with capacity to spare.
- The first constants refused from calls of 1.2 s on. On a store that was only slow, that lowered the answers from 66% to 45%.
- The floor was first bounded by the owner's own round trip, which includes its lag. An overloaded owner then refused everything for 10 s after its queue had drained.
- I counted each owner's requests, because I took a missing `PeakDemand` for the cause of the 38 slots. That changed nothing.
- The run with 55% did not recur: the same code answered 98.1%, 98.5% and 99.8%. One run of the new code merged two heads as the cut began. It answered 93%, and 99.9% from 10 s on; earlier ones had 52%.
  Such a merge also occurs 10 s after a cut, so it probably follows the timer of the check. The model's `TargetDemand` allows it.

## Cost

On a slow store, fewer transactions are answered, as the last table shows: some that would have had an unknown outcome, or just have committed, are refused.
After an overload of 5 s, a head refuses some transactions for up to 10 s longer than it must. A slot has one more entry of about 25 bytes. A Commit with under 3 s left costs one more GET.

## What remains

- The first 9 s of a saturation overshoot: the backlog of the cut's first seconds is admitted before any call has been slow, and the answers fall to 0 to 30% for 3 s. Most unknown outcomes are from then.
- An owner whose queue grows by a second within a second still leaves the Commits in that queue in doubt. Its Aborts wait there too.
- At full load, four machines whose hosts withheld 42 to 57% of their time had two fifths of the failures. Refused reads and their retries take about half of such a member's CPU time.
  Pausing two of ten real processes for 70 of every 78 ms reproduces that. Delaying those refusals and raising the limit on calls showed no gain that exceeded the noise of the host, so neither is built.
- A reply object on a saturated node hides the replies of its group for seconds. A call is not posted again in another group in time.
- When the network returns, a retry with 100 to 400 ms left may send its Commit to an owner that still has a queue.
