# Leases with fencing

**Problem.** A leader or a queue's worker wrote its own lease record: an owner, a deadline and a generation. The usual mistakes are a check of the deadline instead of the generation, and
a generation that starts again when the record is deleted or restored.

**Decision.** A lease is two records of an ordinary table. The fencing token is the commit timestamp of the first, which only an acquisition writes. `CheckLease` reads that record in the caller's
transaction and compares timestamps, so its safety is that of any validated read. Renewals write only the second record.

| Option | Why not |
| --- | --- |
| A counter in the record as the token | It needs a record per key for good. A tenant's restore or erasure sets it back, and a paused holder's token is valid again. A key's timestamps rise with its head's clock through all of those |
| A random ID as the token | It is never reused, but another system cannot order two of them |
| One record | Each renewal would abort the holder's running transactions, and one that takes longer than a third of the duration would have to win a race with the renewals |
| Acquisition inside the caller's transaction | The token is not known before the commit |
| `CheckLease` fails after the deadline | The result would depend on a clock, and would protect nothing: the commit comes later than the check |
| The same holder name may acquire again | Two processes with one host name would take the lease from each other |

These were compared by reasoning. `TestRestoreAndErasureOfTenantReviveNoLease` and `TestRenewalDoesNotRepeatCheckingTransaction` are the cases that decided.

## When a lease passes on

The holder computes the deadline from the later of its clock and the store's, and a contender compares it with the earlier of its own two. One wrong clock can so lengthen a lease, but not shorten it.
That alone would let a holder whose clock is an hour ahead block the key for an hour after its death. A waiting instance therefore also takes a lease whose renewal record it has seen unchanged
for one duration on its monotonic clock. The holder cancels its work one duration after it *began* its last successful renewal, which is earlier.

## Late renewals

A renewal was a blind write of a time that its closure had computed. An independent check paused one instance before its PUT while another went on renewing. The late commit moved `ExpiresAt` back,
and a new holder got the key 9.7 s before the end of an acknowledged renewal of 10 s. Fencing held. A renewal now reads the record that it replaces, so a late one repeats with a new time.
Keeping the maximum of both times was the other option, but one renewal from a clock that is ahead would then outlast all correct ones.

## Cost

`BenchmarkLease`: means of 30 calls on a warm instance under the standard profile, in real time at a load average of 165 on 32 cores. Each call is a GET and a PUT.

| Records in the tenant | Acquire | Renew | A write with a check | Release |
| --- | --- | --- | --- | --- |
| 200 | 111 ms | 110 ms | 95 ms | 109 ms |
| 200,000 | 105 ms | 103 ms | 107 ms | 100 ms |

On a local store cluster, the example's standby webhook posted its first event 11.6 s after the holder of a 15 s lease was killed, and 11.7 s in peer mode.
