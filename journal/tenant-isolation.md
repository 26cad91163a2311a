# Isolating tenants

Figures are in virtual time, with 12 peers on the standard profile, and from single runs unless a count is given.

## Problem

A head refused writes by their size alone. Beside one org with 6,000 small publishes per second, 14% of the other orgs' publishes failed, and their p50 was 2.4 s.
The [layout rule](layout-rule.md) did not help. It weighs operations by their rate, and wants an eighth of them on each side of a separator. So a few neighbors stayed with that org.

## Decision

A tenant is a key prefix: the parent in a group, a table, an index, or two path segments of a raw key. A wrong guess changes only which writes are refused first.

| Mechanism | Reason |
| --- | --- |
| A full head reserves a quarter more for light tenants | It needs no state, because a tenant's buffered entries are contiguous. It holds in both modes |
| One tenant gets three quarters of an owner's queue. A backlog refuses only a tenant that has most of it | Each PUT takes the whole queue, so serving tenants in turn would change nothing. Admission decides |
| That refusal is an outcome, with the tenant's name | Callers answer an ordinary refusal by throttling all their writes to the head. An outcome costs an Abort, so a tenant that is alone in the queue still gets the ordinary one |
| A split puts a heavy tenant between its own bounds, whatever the cost rule says | Of the rule's separators, it keeps only those inside that tenant |

## Results

| Beside | The other orgs' p99, ms | Their baseline |
| --- | --- | --- |
| 6,000 publishes/s of one org, in 3 runs of 5 to 6 s that include its split | 245 to 283, none failed | 135 to 322, over 2 s |
| A burst of 8,000 publishes in 0.2 s | 215. The burst had 484 refusals, and all its retries committed | 246 |
| The export, deletion, import and erasure of an org with 12,000 records | 309, 227, 241 and 256 | 246 |
| 4.7 MB/s in transactions of 234 KB, in 24 runs | 174 to 239, none failed. 20 runs were within 1.5 times | 124 to 203 |

## What failed

| Attempt | Result |
| --- | --- |
| Adding the tenant's bounds to all separators of the rule | The rule assumed the full head's capacity for the neighbors too, and cut them off their unique index. Their p50 was 111 to 116 ms instead of 82 in two of three runs |
| Letting a light tenant pass any backlog | Behind a stalled PUT, its outcome became unknown instead of retryable. It now passes only while the head serves writes |
| Bounds only from a rate of 1,200 | On real machines, the rule cut an org with 690 publishes/s among its idempotency records, to keep an eighth of the operations below. That rate now applies only if a bound divides the tenant's own transactions |

## What remains

**In a database of one partition, a bulk writer can raise the others' p99 by more than half.** Their baseline is a commit of one PUT, with a p99 of 123 to 200 ms.
Any split separates half of them from their unique index, and two PUTs have a p99 of about 175 ms. The split delays another 50 to 70 commits beyond 195 ms, and one lost PUT of the
large head up to 50, of the 120 that a p99 of 20 s allows. Not splitting would pass in virtual time, where bytes are free, and would send 2 MB with each PUT of the neighbors.

## A second look at the bulk writer

A log of the slow PUTs, splits and moves beside the arrivals of the slow publishes showed four causes. Each delays 20 to 90 commits beyond 190 ms.

| Cause | Change |
| --- | --- |
| The coordinator moved the other orgs' head away from two light pieces of the bulk writer | [The light ones move](slow-owners.md) |
| A PUT without a forwarded write, such as the owner's own commit, had no budget for copies. The writes that arrived meanwhile waited for its loss | It gets the head's mean budget. The bound on the bill is unchanged |
| The split itself | None |
| A lost PUT of the head of 1.3 MB, in the second before its split | None. Copies of such a PUT would be free only in virtual time |

| Version, 24 runs each | Within 1.5 times the baseline | p99 from the 8th second on, ms |
| --- | --- | --- |
| With the first change | 21 | 164 to 197, median 172 |
| With both | 21 | 156 to 180, median 165 |
| Before, 12 runs | 11 | 163 to 185, median 176 |

**The case still fails in one run of eight.** The changes lower the p99 after the split, but each failed run of the last version had 90 to 171 slow commits in its first four seconds.

## A burst of large transactions

`TestOneOrgRaisesP99OfItsNeighborsByHalfAtMost/large_transactions` failed in 9 of 310 runs, with a p99 of 152 to 154 ms against a limit of 150. Five commits above the limit fail it, and a log of the PUTs showed two sources.

| Cause | Delay | Change |
| --- | --- | --- |
| The owner took twelve large Commits that arrived together for callers in a closed loop, and waited for their return before two PUTs | 10 and 16 ms, beside uploads of 25 ms | Large writes do not count as such arrivals |
| The head split around the tenant 1.5 s after its last transaction, because the confirmation used the whole sample | Up to 200 ms for two to four commits | It needs a transaction of that tenant in the confirming window |

With both, 400 of 400 runs passed. In 91 traced runs the p99 was 140 ms. The changes were not measured apart.

Those runs all started the burst at the same time. [Other start times exceed the limit](bug-split-during-burst-delays-neighbors.md).
