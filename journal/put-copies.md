# Copies of a busy head's PUT

**Problem.** A publish is a Prewrite and then a Commit. Each waits for the rest of its head's PUT in flight, and then for its own: 165 / 268 ms at p50 / p99, where two
round trips take 100 / 152. [More heads do not shorten those waits](put-in-flight.md), because a head with 50 writes per second is already written back to back.

**Decision.** Heads take 400 writes per second instead of 120, which by itself saves 41% of the bill. An owner spends that on concurrent **copies** of each PUT, with the same body and
condition, of which the first to arrive applies. On a store that answers a PUT long after its effect, it also **polls** the head with GETs. The protocol and the format are unchanged.

## The budget

| Rule | Reason |
| --- | --- |
| A head spends at most one PUT for each 3.6 Prewrites and Commits that peers forward to it. A GET counts as 0.08 | The bill per write has a bound, whatever the layout. A slower store makes batches larger, but does not raise the requests per second |
| The budget follows the mean of 16 batches | In the model, a budget from each batch alone added 2 to 12 ms to the p99 |
| At most four copies, or three and ten polls. Polls come before a third copy | See below |
| A poll's condition is the MD5 of the new body, unless the store has shown other ETags | Most polls arrive after the PUT. With the old ETag as their condition, eight of ten downloaded the head |
| None for 2 s after any 503, in an overload of the CPU or the store, after a lost race, or for a head above 256 KiB | They only save time. A large head has a backlog of flushes. Deep trees [later raised the size to 512 KiB](owner-work.md) |
| None for a PUT that confirms a barrier's release | Only the store's acceptance is evidence, and a GET could end the swap first |
| Polls stop while they win under an eighth of the swaps. One swap in 16 then probes | With late PUTs they gain nothing |
| A 409 is ignored while another copy has no reply | It otherwise caused a retry after 10 ms, and took a token of the overload budget |

Store-only mode forwards nothing, so its requests are unchanged.

## Measurements

`ledger bench fleet --peers --api table --scale 0.1 --warm-up 25s --duration 15s` on 32 idle cores, one run per row, with a budget of one PUT per 3.2 writes. No run had a violation.

| Writes per second and head: target; actual | Copies and polls | Profile | `publish` p50 / p99 | `poll` p99 | $ per month | Busiest instance, % of a core |
| --- | --- | --- | --- | --- | --- | --- |
| 120; 100 | No | Standard | 167 / 271 | 114 | 54,000 | 20 |
| 400; 300 | No | Standard | 172 / 293 | 117 | 31,800 | 26 |
| 240; 200 | Yes | Standard | 146 / 254 | 124 | 60,200 | 22 |
| 400; 300 | Yes | Standard | 139 / 232 | 128 | 65,500 | 26 |
| 240; 200 | Yes | `realistic,late-puts` | 139 / 232 | 124 | 58,200 | 22 |
| 400; 300 | Yes | `realistic,late-puts` | 126 / 219 | 129 | 62,400 | 26 |

Wrong guess: that 8 swaps suffice to judge the polls. They win about 45% of the swaps, so that mean often fell below its threshold by chance, and the next probe came 32 swaps later.
The rows below have a mean of 32 swaps, and decode the owner's revision during its PUT, which shortened the gap between two PUTs from 1.9 to 1.5 ms. The warm-up was 16 s, and the window 18 s.

| Copies | Polls, and their span in median round trips | `publish` p50 / p99 | $ per month | Peak MiB |
| --- | --- | --- | --- | --- |
| 2 or 3, by the budget | 3 to 8 in 0.6 | 128 / 206 | 63,000 | 198 |
| 2 | 8 in 0.6 | 128 / 201 | 56,800 | 199 |
| 2 | 12 in 1.0 | 129 / 203 | 55,600 | 197 |
| 2 | 16 in 0.7 | 122 / 191 | 65,200 | 205 |
| 3 | 8 in 0.6 | 123 / 197 | 71,700 | 208 |
| 3 | 16 in 0.7 | 116 / 188 | 81,200 | 225 |

So the budget buys ten polls before a third copy. **No row reaches the goal of 110 / 180 ms.**

**Against version 0.4,** at commit `a277e1b4` with `--warm-up 45s --duration 20s`, in alternating runs without a violation. That commit also has the faster reads.

| Run | Version 0.4: `publish` p50 / p99, $ per month, MiB | Version 0.5 |
| --- | --- | --- |
| 1 | 167 / 274, 54,400, 184 | 124 / 207, 58,200, 205 |
| 2 | 165 / 264, 54,700, 189 | 125 / 204, 57,500, 200 |
| 3, in which the host withheld a quarter and over 40% of the CPU time | The slowest percent took over 5 s | 136 / 274, 51,200, 211 |

At `135f26b9`, with a window of 15 s:

| Mode and profile | Version 0.4: `publish` p50 / p99 | Version 0.5 | Its bill |
| --- | --- | --- | --- |
| Peers, standard | | 113 / 209 | $53,900 per month |
| Peers, `realistic,late-puts` | | 128 / 212, 128 / 211 | $58,400, $57,600 |
| Store-only, alternating, warm-up of 12 s | 184 / 347, 181 / 342, 181 / 340 | 181 / 342, 181 / 335, 181 / 340 | $15.37 to $15.39 per million commits, against $15.41 to $15.47 |

## What it costs

| Cost | Measured |
| --- | --- |
| Bytes from the store | 71 MB/s before, and 144 MB/s with eight polls, at a tenth of the load. S3 does not bill those within a region |
| The busiest owner | 31% of a core instead of 20% |
| Strong reads | The `poll` p99 rose from 114 to about 130 ms, and to 117 with fewer heads alone. The cause was not examined. At `a277e1b4`, with a longer warm-up, it was 106 |
| An owner's death | It affects three times as many writes. In virtual time, one run each, no publish failed. The p99 of that second was 251 ms, against 314 before. The median was 141 ms, and back at 118 after 3 s |
| Four times the load for 6 s | No failure in virtual time. The worst second had a p99 of 443 ms, against 268 before |
| Small databases | A database of a few hundred publishes per second may now have one head, and commit with one PUT: 64 / 180 ms at 300 per second in virtual time. The merge that leads there has a p99 of about 450 ms for a second |

No real S3 endpoint was measured. A store that serializes the writes to one object, or that refuses both of two concurrent copies with 409, would make copies useless or harmful. `WritesPerPut=0` turns them off.

## What else could remove the wait

A queueing model had 400,000 publishes per row, the profiles' latencies and faults, and 2 ms between PUTs. It is `journal/prototypes/put-model.go.txt` in commit `09301000`.
The cost is in PUTs per second and head, on the standard profile.

| Option | Cost | Standard: p50 / p99, ms | `realistic,late-puts` |
| --- | --- | --- | --- |
| One PUT | 19 | 162 / 261 | 164 / 279 |
| A GET every 5 ms beside it | 38 | 138 / 226 | 164 / 276 |
| A create-only log slot every 25 ms; every 15 ms | 40; 67 | 134 / 203; 130 / 202 | 136 / 229; 133 / 225 |
| The next PUT after 35 ms, with a predicted ETag; after 15 ms | 31; 71 | 146 / 244; 146 / 238 | 149 / 242; 151 / 236 |
| Two copies | 43 | 147 / 236 | 130 / 211 |
| Two copies, a GET every 10 ms | 58 | 125 / 197 | 130 / 209 |
| Two copies of a log slot every 35 ms; every 25 ms | 58; 81 | 131 / 196; 123 / 182 | 119 / 182; 111 / 169 |
| Two copies, the next after 35 ms with a predicted ETag | 61 | 128 / 196 | 121 / 185 |
| Three copies | 66 | 142 / 229 | 114 / 186 |
| **Three copies, a GET every 10 ms** | 87 | 118 / 186 | 114 / 183 |
| Four copies on the index's heads and two on the orgs', a GET every 10 ms | 115 and 58 | 120 / 189 | 117 / 187 |
| Four copies, a GET every 3 ms | 144 | 104 / 154 | 104 / 165 |

- **Log slots** cannot beat two whole round trips, and a slot counts only once all earlier ones exist. At equal cost they match copies on the standard profile, and gain about 14 ms at p99 with late PUTs.
  They need a new format, a second GET for each strong read, and the reclamation of 30 objects per second and head without DELETE. Not built.
- **A predicted ETag** is safe, because a wrong one only fails the condition. But a PUT that overtakes its predecessor fails, and so do all behind it, so a shorter interval gains nothing.
  With two copies it equals the log slots. It needs ETags that are MD5s, and several revisions in flight beside barriers and leases. Not built.
- **More copies on the index's heads** gain no more than the same count spread over both: the two waits are alike.

## Parallel commit

The prototype is `journal/prototypes/parallel-commit.patch` in commit `09301000`, and applies to `94799d98`. It sends a staged Commit beside the Prewrites, and answers the caller
once all intents exist. The flip follows in the background. Its figures are from version 0.4 with that patch, at `--scale 0.1` on 32 cores, in three runs each:

| Variant, with heads of 240 writes per second and prototype read leases | `publish` p50 | p99 | Violations |
| --- | --- | --- | --- |
| Two copies and polls | 135 to 138 | 214 to 219 | 0 |
| Parallel commit and two copies | 91 to 92 | 150 to 155 | **32 to 35** |

It is not shipped, although it would gain about 60 ms at p99:

- It acknowledges a commit before the flip, which must be the commit point.
- A read that meets a staged intent has to ask the status object's owner, or wait. Today no read waits for a writer.
- Beside read leases, reads missed acknowledged commits. The cause was not examined. The instant of a read of several keys is only approximated, and the simulation did not detect the removal of that rule.
- It needs a new format, and four more peer calls per commit. In store-only mode it improved only the median, for a 31% higher bill.
