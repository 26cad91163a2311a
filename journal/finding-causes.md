# Finding the cause of slow calls

## Problem

"Publishes of one org are slow" could not be diagnosed. `ledger inspect` reads heads, which show write rates but no waits. Spans had only an
outcome. Contention and a slow store both ended with "context deadline exceeded".

## Errors and spans

Every bounded call keeps the step log that the benchmark used for its attribution. Only a failure, a recording span or a running `ledger top` evaluates it.
The cause is the one with most time on the critical path. Waits, scans and feeds have no log, so a parked wait is as large as before.

A step is its own `context.Context`, and the first six are listed inside the log. A transaction with one read and two partitions then
spends 1.2 µs and 5 allocations of 672 bytes in all (`go test ./internal/base/telemetry -bench StepLog -cpu 1`, AMD EPYC).

| Ambiguity | Rule |
| --- | --- |
| A member is slow, or the store is slow for all | The member is blamed only if it takes over four of the caller's own store round trips. The caller's last sample may be 5 s old |
| A throttled process sees every reply late | A step of at most eight times the wait for a CPU counts as that wait. Store-only instances seldom sample it, so the time by which a step outlasts the deadline is a second source |
| A write is slow, or loses races | The routes mark a request that lost a race or went to a combiner |

Wrong guess: an aborted attempt is a conflict. A store-only instance with 350 ms round trips, beside two with 50 ms, loses races for the head until its Commit falls
below the watermark. It then reported 10 s of contention on a key that nobody else wrote. Only stale reads and blockers count now.

## How `ledger top` gets its data

The costs are computed from list prices, for 600 instances. Only the last option was built.

| Option | Cost while nobody watches | Drawback |
| --- | --- | --- |
| Read the heads | None | No latency, no instance, and a rejected read leaves no key |
| Join the roster and call each member | None | Peer mode only. The operator needs a route to every peer port, and members of version 0.2 would hash partitions to the command |
| Every instance stores a report every 3 s | $2,600 a month | The reports have keys, so every erasure would have to find them, late PUTs included |
| **Reports on request, encrypted for the viewer** | One GET per busy instance in 5 s: $124 a month | The first result takes 10 s, or 22 s in store-only mode. An instance without the store cannot report |

While it runs, the command costs about $4 an hour. Its private key exists only in its memory, so no stored report can be read after it has ended.
Asking takes write access to the store, and there is no new peer method.

Wrong guess: a store-only instance can poll when a call ends, once its calls have together taken 5 s (commit "Add ledger top, and locate tenants and records").
The instance with a 600 ms link was then often missing from the first result, even after 22 s, because its calls ended so seldom. It now polls while a call is in progress.
Members first polled by a timer, which broke the simulation's rule that an idle database sends only membership requests.

## Injected faults

Five processes in peer mode on one machine, the store stand-in with the standard profile, and about 100 calls per second. Each row is one run, and had exactly one finding.

| Fault | Finding | Time to the result |
| --- | --- | --- |
| 25 writers rewrite one record, with closures of 40 ms | That key: 24 conflicts per second, 903 ms each | 10.5 s |
| One instance's store requests take 500 to 900 ms more | That instance: 696 ms, against 56 ms | 13.8 s |
| One instance is stopped for 190 of every 200 ms | That instance: it waits 152 ms for a CPU, and uses 0.01 cores | 10.5 s |

The throttled instance measured a store latency of 207 ms. A rule on store latency alone would have blamed its link.
