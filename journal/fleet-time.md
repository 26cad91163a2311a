# Timestamp order with bounded and measured clock offsets

**Problem.** `AsOf` and ordered feeds lost real-time order once two clocks differed by more than one PUT. [No protocol helps while offsets are
unbounded](bug-timestamp-order-without-common-clock.md), so Ledger stores a bound, and members make their offsets small.

## The stored bound

| Option | Verdict |
| --- | --- |
| An option of each instance | Not built. One instance without it breaks the order |
| An object that instances poll | Not built. It adds requests, and a paused instance misses a change |
| **A fence in every head** | Chosen. Each commit learns it from the head that it writes, without a request |
| A default of 10 ms | Not built. It would slow every commit on a faster store. The default is 0, and the PUT is the margin |

## The fleet's time

| Question | Rejected on paper | Chosen |
| --- | --- | --- |
| Whose clocks | Those that a member happens to call: with scattered clocks, each member gets another median | The same five references for all, on different hosts where possible |
| Samples | A reading in every reply | Calls to references ask for one every 250 ms. Idle pings slow down with the fleet's size |
| A step of the own clock | A correction relative to the wall clock is wrong until the next sample | The monotonic clock carries the fleet's time. A step also starts a measurement, since a suspended machine looks the same |
| A new member | `OpenDatabase` waits. This was built, and a first read took 920 ms instead of 340: the references answer only members of the roster | Reads start at once. Whatever takes a time waits, so a commit with a short timeout can get `ErrRetryable` in the first second. A first read takes 334 to 349 ms at p50 and 436 to 451 at p99, as in version 0.4 |
| Two middle clocks | The earlier one: a single backward step would move the fleet | The one nearer to the store's time, or else to the time in use |
| The median changes | Slewing at a safe rate follows a wrong first member for minutes | Members switch at once. For about 3 s they wait for the later time before a transaction, and for the earlier one before acknowledging it |

Two faults of the first version, found by `fleet_clock_test.go`:

- A new member stopped waiting for samples once most *processes* agreed, so three on one wrong machine won. It now counts machines.
- With scattered clocks, one run misordered a commit by 13 ms. The probable cause is a member that joined after all references had switched, and before the other
  members had. Readings now carry the transition, and 12 further runs passed.

The arbiter between the wall clock and the store's clock stays, because store-only instances have nothing else. It checks the fleet's time, so a slow fleet still stores the reports that delay retention.

**Not measured.** Real processes, and fleets above 8 members with wrong clocks.

## Two findings of the simulation

- **A snapshot was refused as in the future** (seed 122632 at 94799d98). The oracle's timestamp counted as reached only if it was over 2 s ahead at that moment, and the clock then stepped back. It now always counts.
- **A timestamp was acknowledged 2.8 s ahead**, once, with equal clocks and a prototype of read leases. The commit wait took every lead above 2 s for a wrong wall clock, and skipped it.
  It now skips a lead of up to 10 s only if a stored wall time is ahead too. The source of that lead is not confirmed. One candidate is a predicted timestamp, which is ahead by the duration of its call's last prewrites.

## Two clocks restarted each other's sweeps

Seed 18 of `TestRemovals` never became idle. Two instances differed by more than the delay of an erasure's first sweep. The later one set the next due time, and the earlier one took that for a postponement
and recorded the erasure as new. Neither instance ever saw all sweeps as done, so both kept polling and sweeping.
A correction now keeps the time of the erasure, unless that is in the future too (`TestEraserStopsPollingBesideClockThatIsAhead`).
