# The tail of polls at full load

**Problem.** With 600 members and 2 billion records, the `poll` p99 was 176 to 299 ms, where one round trip takes 50 / 79 at p50 / p99. The median is 85.

## Where a poll waits

The figures are from the steps, the org ranks and the counters per second of four runs on real machines.

| Part | Evidence |
| --- | --- |
| The path itself: up to 25 ms for the replica's next call, up to 10 ms for the validator's next GET, that GET, and four messages | In the two quietest windows, the 10 busiest orgs had a p99 of 130 to 150 ms, apart from one with a slow replica |
| Cold leaves. A tenth of the polls read a config after its pointer | The orgs beyond rank 100 had 167 and 168 ms there. Node GETs fell from 9,500 to 3,700 per second within 35 s, so most are first reads of a leaf |
| One head at a time, at all its replicas | One head had 26%, 12%, 65% and 49% of the slowest 1%'s time. In the first, second and fourth run no replica had over 2% |
| Callers on machines that lose most of their CPU time | Three machines of 120 had 14%, 20%, 5% and 23% of that time |

In the worst seconds of two runs, replicas bypassed a late validator 600 to 1,200 times per second, and the store failed up to 235 requests per second instead of 5.
Each bypass downloads the head, so each replica has a budget for them, and its reads wait once that is spent. Whether the validator or its storage node was late first is unknown.

## Options

Unless stated, the runs are `fleet --peers --api table` in virtual time, with `-cores=1`. Figures are `poll` p50 / p99 / p99.9 in ms, from one run each.

| Option | Result | Verdict |
| --- | --- | --- |
| **A late call goes to the validator's alternate too, which keeps the replica's calls for 2 s if it answers first** | See below | Chosen |
| A late call goes to the owner | It would load the member that the validator exists to relieve | Not built |
| Two validators in turn | By arithmetic, 2,600 more GETs per second, most of which download a head | Not built |
| A replica calls every 15 or 10 ms instead of 25 | 65 / 102 / 150 and 63 / 99 / 151 against 70 / 109 / 155, at scale 0.04. Peer calls rise by 6% and 13% | Not kept: the tail is on machines that lack CPU time |
| The owner sends each revision to the validator, whose GETs then download nothing | By arithmetic, 70 MB/s more between peers, and more work for the owner | Not built |

| Fault | Each replica downloads the head | The alternate |
| --- | --- | --- |
| The validator holds its replies for 400 ms in every 5 s, by a patch; scale 0.05, one org head | 72 / 217 / 293, with 156 downloads and 154 hedged reads | 72 / 180 / 203, with none of either |
| `-stolen-share=0.12` at scale 0.1 with four org heads: p99 for five seeds | 233, 233, 201, 142, 290 | 249, 212, 206, 140, 282 |

**Wrong guess:** that it would lower the p99 under stolen time. There, fewer than 1% of the calls to a validator are late, and the tail is at replicas and callers.

**Cost.** While replicas disagree, a head has two validators, and up to twice their GETs. A head with over 1 MiB of buffers therefore gets no alternate.
The messages are unchanged, so a member of version 0.5 can be the alternate. The gain on real machines is not measured.
