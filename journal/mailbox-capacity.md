# What a mailbox needs for 6,000 publishes per second

## Problem

With 600 instances and 2 billion records on real machines, [a cut of the peer network collapsed the commits](bug-peer-cut-collapses.md). Version 0.5 sent these per second:

| | Third to fifth second | 14th to 17th | A working route needs |
| --- | --- | --- | --- |
| Publishes answered | 3,700 | 1,200 | 6,000 |
| Calls posted | 19,000 | 26,000 | 18,000: a Prewrite, a Commit and a Resolve each |
| PUTs, and those that lose a race | 34,000; 15,000 | 44,000; 24,000 | 18,000; few |
| GETs | 112,000 | 128,000 | See below |
| Bytes from the store | 3.0 GB | 7.3 GB | |

Three limits meet.

- **Races.** A posting is a GET and a PUT, and loses if another PUT falls between them. One slot therefore takes about 12 per second, and 64 take under 800. The busiest heads get 1,200.
- **Bytes.** Every poll and every plan downloads all recent replies of the head, so the bytes grow with the square of its calls.
- **Lateness creates load.** A late call was polled every 125 ms and posted again after 2 s. An owner's refusal was repeated after 50 ms, and cost as much as a served call. Nothing refused new transactions.

## Options

Requests per second at the full load. Only the last row was built, and the others are estimates.

| Option | PUTs | GETs and LISTs | Verdict |
| --- | --- | --- | --- |
| One object per caller, and 24 relays that sort the calls by head | 16,000 | 50,000 | Two more hops, and relays need a failover |
| One slot per caller and head, found by LIST | 19,000 | 50,000, and 2,000 LISTs of 75 names | No races. But the LISTs grow with the fleet, and a second kind of slot has to run beside the first |
| More slots alone | | | Measured earlier in the model: 46% answered. The reply object is then the limit |
| Delay each Resolve for the caller's next call to that head | 4,000 fewer | | Not built. A slug head would hold 600 more intents in each PUT. An earlier experiment showed no gain by itself |
| **Up to 256 slots, a reply object for each 16, and admission by the measured call time** | 27,000 | 91,000 | Chosen. These two figures are ten times those of the model below |

The slot selects the reply object, so caller and owner agree on it while the count of slots changes. A sender keeps its calls in one group, and so polls one object.
Only the first object has the status and a heartbeat. The others are written when they have news.

The new fields follow the old lists, and only a head of format 4 gets them. Version 0.5 would take such an object for a closed mailbox.

### Who refuses

| Option | Verdict |
| --- | --- |
| The owner, as over the network | A refusal costs the store a whole call. It is not final either, because a slot may be read twice, so it leaves a Commit in doubt. An owner now treats a Commit from a mailbox as being in doubt already |
| Each caller, by the times of its own calls | It meets a head about once a second, so its estimate would be seconds old |
| The instance's limit on concurrent calls | One busy head would limit the calls to all |
| **Each caller, by the mean that the owner publishes** | Chosen. The plan reads that object anyway, before the first request |

The admitted share falls linearly from 1 to 0 between 1 and 1.75 s, so no state needs tuning. An instance draws one random number per second. With one draw per check, a transaction
would pass its reads and fail its plan. A call carries the time that it has waited for its slot, so the mean needs no common clock.

## Results

All in virtual time, on a host with a load of 60 to 160.

One mailbox with 600 callers (`go test ./internal/delivery/mailbox -v`). The first column runs this code with the encoding of format 3.

| Load | One reply object, 64 slots | Format 4 |
| --- | --- | --- |
| 450 calls/s, and 25 MB/s for all its objects | 15% answered | All, p99 0.85 to 0.95 s |
| 1,200 calls/s | p99 2.0 s, 1.78 PUTs per call | p99 0.99 s, 1.34 PUTs |
| 1.5 times the owner's capacity for 20 s | 1,355 answered, 2,645 timed out | 2,280 to 2,350 answered, none timed out, the others refused |
| An owner that takes 4 s, 6 calls | 10 handled | 6 handled |

A fleet of 600 with a tenth of the load on three heads, one run each:

```sh
go test ./internal/lab/bench -run 'TestVirtual$' -v -timeout 30m -args -workload=fleet -peers -api=table -tick=2ms -scale=0.1 -instances=600 -records=8000000 \
  -read-factor=0.001 -slug-partitions=1 -org-partitions=2 -set=TargetDemand=2000 -profile=standard,object-limits -storage-nodes=7 -storage-bandwidth=100e6 \
  -storage-base-load=30e6 -network-delay=4ms -cores=0.5 -warm-up=5s -phase=6s -phase=16s,peer-cut -phase=12s
```

| Code | Publishes answered | In the worst late 5 s | Unknown outcomes | GETs, PUTs and MB per second |
| --- | --- | --- | --- | --- |
| Version 0.5 | 33% | 11% | 23% | 7,000; 2,400; 150 |
| **Now**, before and after the last changes | 99.86%, 99.84% | 99.97%, 99.57% | 0.03%, 0.01% | 9,100; 2,700; 53 |
| Now, with `-storage-base-load=55e6`, which leaves two thirds of the bandwidth | 77% | 53% | 1.8% | 8,600; 2,300; 52 |

## Cost

The owners' polls rise with the slots. A head at 1,200 calls per second polls 1,200 times per second, and writes about 150 reply objects. At 450 calls per second, a call takes 5.5 GETs instead of 4.1.
Nothing changes while peers are reachable, or in a mailbox of up to 16 slots.

## Wrong guesses

- I started a mailbox with the slots for `Load.GetRate`. That averages eight requests, which are from one PUT in a busy head, so every mailbox began with 256 slots. It now takes `PeakDemand`.
- The slots and their polls followed the owner's slowest PUTs. Those are of its large head, so an owner that had lost its head kept polling for 10 s.
- A queue in the store raises the usual call time, and with it the limit. I capped the limit at a quarter of the caller's remaining time. One mailbox on 11 MB/s with a queue of 10 s then sent 1,100 to 1,250 calls
  instead of 2,300, of which about 290 were answered either way. But the fleet with two thirds of the bandwidth fell to 61% answered and 3.7% unknown (one run), so I removed it.
- Counting four times the caller's own GET of the status as a call time lowered those 2,300 to 400, again with 290 answered. It is not kept, because one slow GET on a healthy store would refuse a transaction. It has not run in a fleet.

## Not done

[A later entry](mailbox-owner-load.md) bounds the polls, and [another](bug-mailbox-commits-stay-in-doubt.md) adds the callers' own GETs to the admission.

- On a store that queues for seconds and refuses nothing, the published time arrives too late. `TestMailboxOnSaturatedStorageNodeRefusesCallsBeforeTheyAreSent` is the expected failure.
- A slower store gets more slots, and so more polls: a third of the GETs in the last row. A longer pause between them would bound that.
- The Resolves are a third of the calls. The owner of the Commit could send them in batches, one for each pair of heads.
