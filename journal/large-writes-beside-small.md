# One tenant's bulk writes beside other tenants

**Problem.** One org inserted 4.7 MB/s in transactions of 234 KB, beside 600 publishes per second of other orgs, on 12 peers in virtual time. The publishes had a p99 of 5 s, and 1% failed.
A coarse head already keeps three quarters of its space for small requests. But the large ones waited in the owner's queue for a flush, and their calls used up the memory of its handlers.

| Option | Result |
| --- | --- |
| Refuse a write above 32 KiB with `ErrBacklog` while 1 MiB of such writes is queued | One run: p99 2 s, and 0.15% failed. The bulk writer's callers repeat a refused call, and probably throttled all calls to that owner |
| **Answer it with `CodeOverloaded`, and only if the head is also too full for it** | In two of three runs the p99 stayed within 1.5 times its usual value. The third had 244 ms against 138, and no failure. A burst of large writes to a head with room is not refused |
| A queue per tenant, served in turn | Not built. A request does not name its tenant, and a head does not know where a tenant's prefix ends |

The bulk writer gets `ErrRetryable` for about three quarters of its calls, as it did before: a partition does not take that rate.
The rule tells writes apart by size only. One tenant with very many small writes still delays the other tenants of its head.
