# Timestamp order and real time

With equal clocks, a client deleted one claim, got the acknowledgement, wrote another, and saw both `AsOf` its second commit. The
first head's clock was ahead of real time and the second was not.

| Source of a lead | Size | Now |
| --- | --- | --- |
| Freeze, and every read at a timestamp of an empty merged head | 1 s | Removed |
| Unlocked reads | 3 s, plus 100 ms per write | 600 ms plus 5 ms per write, with commit wait |
| `AsOf` a future time | 24 h | The reader waits up to 2 s, or is refused |
| A wrong wall clock | Any | Replaced by the store's time, where there is one |
| `Clock+1` in commits and sweeps | Microseconds | Commit wait |

## Unlocked reads

An unlocked reader must sort before the next write of the record at any clock offset, without a PUT there. That needs timestamps
reserved in advance, so this lead cannot be removed.

| Option | Verdict |
| --- | --- |
| Keep 3 s, and wait after the flip | Not built. Every commit that reads the new version sorts above it and waits too: about a quarter of the publishes in `shared-read`, for up to 3 s |
| The writer places an intent, and flips when the reservation has passed | Not built. No version is ever ahead, but readers are blocked for the whole reservation and then still have their own commit to do |
| The writer stops the renewals, and commits when the reservation has passed | Not built. It needs a new request and an expiry for dead writers, and readers still stall at the end |
| **600 ms, and wait after the flip** | Chosen. The wait overlaps the 300 ms that a publish takes anyway |

Attempts used to extend the clock with a probability that rose over one second. Over 200 ms, that gives an estimated 35 racing PUTs
per renewal at 6,000 commits/s. Now the winner of one race keeps renewing on a timer.

## What a commit waits for

| Reference | Verdict |
| --- | --- |
| Its own wall clock, up to a limit | Not built. One instance that is 1 s ahead would add up to 1 s to the commits of all others |
| The convergent clock | Not built. It extrapolates, so one fast clock would keep it ahead, and the wait disabled, for as long as any instance runs |
| The highest reading of any wall clock, unless that is over 2 s ahead | I expected instances minutes apart never to fall within the limit. The second fastest did: p99 707 ms and p99.9 2,168 ms in the last row below |
| **The highest reading of any wall clock** | Chosen. One number per head. A wrong reading disables the wait only until the real time has passed it |

An instance also commits above its own last acknowledgement. That spreads the lead of one head to every head that the instance writes
afterwards, which the order within an instance requires.

## Store time

A `Date` header has one second of resolution. Intersecting the intervals of many replies narrows that to about one request's duration.
Using that estimate always would make synchronized instances disagree by up to 1 s just after they start, so it applies only to a clock
that is more than 2 s outside the bounds. Contradicting replies widen the bounds, so that one wrong server is not followed either.

A store without a time offers no third opinion. A lone writer cannot tell its own wrong clock from an idle year, so its timestamps
stand. The convergent clock stays for those stores, and for offsets within the tolerance.

## Timestamps that are already ahead

An import keeps its timestamps, and version 0.1 could leave a head a day ahead. Any head can therefore be ahead, on any store.
`AsOf` such a commit was refused if the store reported its time and that head was not among the first 64, or if the instance's directory lacked it. The search now covers all heads,
so a timestamp that is really in the future costs a GET of each before it is refused.

Until the real time passes them, those heads order commits as an instance with a fast clock would. Strict reads do not depend on that.
Timestamp order across instances does, and these ways to restore it were rejected on paper:

| Option | Verdict |
| --- | --- |
| Commit wait | The database would not be writable for hours |
| Advance all heads to the highest clock | Each then counts its own commits, so a busy head overtakes an idle one |
| A database-wide offset that shrinks with time | Every instance must know it before such a commit is acknowledged, which takes a read per commit or a lease. One wrong clock would also shift all timestamps |

## Result

`TestVirtual`, one run each, on a store that reports no time. Each row exercises one change. Latencies are p50 / p99 / p99.9 in ms.

| Workload | Operation | Before | After |
| --- | --- | --- | --- |
| `shared-read -scale=0.1 -duration=30s` | `publish` | 280 / 682 / 889 | 283 / 719 / 920 |
| | PUTs per commit | 4.89 | 4.92 |
| | p50 of the write of the shared record | 98 | 652 |
| `shared-read -scale=1 -records=400000 -duration=20s` | `publish`, 5,997 per second | Not run | 288 / 758 / 970 |
| `churn -scale=0.001 -duration=70s`, for the merge lead | `list` | 555 / 918 / 1,088 | 543 / 975 / 1,592 |
| `fleet -scale=0.1 -records=400000`, 12 s, equal clocks | `publish` | 171 / 325 / 426 | 172 / 318 / 409 |
| Then 12 s with `skew=1s` | `publish` | 172 / 313 / 368 | 172 / 306 / 369 |
| Then 12 s with `skew=3m` | `publish` | 170 / 325 / 439 | 169 / 321 / 413 |
