# Splitting on bytes

Figures are single runs in virtual time, with 12 peers on the standard profile, unless stated.

## Problem

A head refuses writes once they outpace [its flushes](partition-ceiling.md), near 5 MB/s. The [layout rule](layout-rule.md) could not see that limit.

| Load | Cause |
| --- | --- |
| Every publish also writes a time-ordered index or a global log | The cost of a transaction was the delay of its slowest head. The last head keeps all requests in any layout, so no boundary gained |
| One tenant sends 20 transactions of 234 KB per second | Those were 20 requests, far below the threshold. Candidates divided requests, so none was near the tenant |

## Decision

- **Demand.** In an owned head, a request counts once per 3 KiB of writes. Credit, peak demand and merges follow from that count, and no stored field is new. A publish still counts once.
- **Cost.** Each head of a plan pays for its bytes above a target of 1.2 MB/s, which is lower on a slow store. This term is a sum over heads, so it has a gain beside a head that every transaction writes.
- **Candidates** also divide the sampled bytes evenly, and enclose the keys of the large transactions.
- **Credit** is at most 2 s while large transactions dominate a head.
- **Flush time.** A head that has no space for large requests is saturated, whatever its measured demand, and splits into about four pieces or more.
- **The sample** has up to 1,024 transactions of 2 s instead of 256, if one of them is large.
- **Intents.** A coarse head has four times the space for those of up to 128 KiB.

## Results

| Load | Before | After |
| --- | --- | --- |
| 1,200 publishes/s of 3.5 KB with a time-ordered index, seconds 8 to 16 of a new database | 23% failed, 1 partition | None failed, p50 / p99 126 / 208 ms, 5 partitions |
| The same with a global log | 21% failed, 1 partition | None failed, 210 / 364 ms, 6 partitions |
| 4,000 publishes/s of 1 KiB with a time-ordered index, in the fifth second | Not run | None failed, 135 / 253 ms, 17 partitions |
| 600 publishes/s of other orgs beside 4.7 MB/s of one org: p99 over 20 s, from a baseline of 195 ms | 3,085 ms, and 26 failed | 227 ms, and none failed |
| Failed transactions of that org, of about 400 | 284 | 133, and 38 with the space for intents |

The first two rows had a `backlogCost` of 8. So did the first figure of the last two, with credit spent eight times as fast instead of its limit. The 38 had the quadratic cost below.
The final rule gave a p99 of 226 and 348 ms in the first two rows. `fleet` at a tenth of the load, with 2% of the reads, had a `publish` p50 / p99 of 117 / 192 ms before and 115 / 181 after, at a 4% lower bill.

The bulk writer's first results were partly luck. In later runs the head split late, and in one not at all.
These runs include the owner's refusal of large writes for a full head:

| Rule | Runs | Failed bulk transactions, of about 400 | Other orgs' p99, ms | Their baseline |
| --- | --- | --- | --- | --- |
| Demand in bytes | 3 | 34 to 179 | 237 to 370 | 138 to 189 |
| With a credit of 1 s instead of 2 s | 3 | 234 to 301 | 226 to 282 | 130 to 137 |
| A full head is saturated | 4 | 6 to 300 | 250 to 279 | 129 to 166 |
| **And a longer sample, without the halved request capacities** | 7 | 0 or 1 | 191 to 249, in the five that recorded it | 134 to 175 |

A head takes 1 MiB of large requests per two flushes, or about 1.2 MB/s, so its measured demand stayed near the threshold. And it takes them together
after a flush. At the next decision they were 0.5 s old, and 256 transactions of the other orgs had displaced them from the sample.

## What failed

| Option | Result |
| --- | --- |
| A delay from the higher of requests and bytes, alone | By calculation it gains 0.7 round trips on the time-ordered index, and dividing the transactions loses 2.4. It remains, because it separates a bulk writer's neighbors |
| The sum of the heads' delays instead of the maximum | By calculation, any plan that keeps one busy head is worse than no split |
| Spending credit eight times as fast for large transactions | One burst of 12 times 400 KB split a new head, and the split raised the neighbors' p99 from 146 to 178 ms |
| A quadratic cost, which divides one tenant near the ceiling | At 4,000 publishes/s it separated the tenant's time-ordered configs from its log. The configs' head still had 3 MB, now with 1,400 intents and 5,000 results, and the run was stopped for its CPU time. A tenant whose bytes go to one ascending range gains nothing from a split |
| Dividing a bulk writer without more space for intents | Its transactions blocked each other at 512 KiB per head, while they held intents in the others. Their median was 3.2 s, and is 338 ms with the space |

## What remains

- Neighbors with few requests stayed in a bulk writer's first or last head, and their p99 exceeded 1.5 times their baseline in two of seven runs. [Tenant bounds](tenant-isolation.md) followed.
- A writer just above what one head takes can be merged again for latency once its pieces are below the byte target, and then splits again. This was not measured.
- A lone writer in store-only mode has no byte target. It splits for a flush backlog, as before.
