# Read leases

**Problem.** Reads are 93% of all calls, and a strong one waits for a store request that starts after it: 64 / 110 ms at p50 / p99. No protocol avoids that
without a clock while every instance stays able to write, because a writer cannot tell a dead holder of a cached state from a partitioned one.

**Decision.** `WithReadLeases`, off by default, because it adds an assumption about clocks and makes a failed replica delay writes.
[The architecture](../docs/internals/architecture.md#read-leases) has the protocol. The PUT remains the commit point.

## Options

The figures in this table are from a prototype on version 0.4, in single runs.

| Option | Result |
| --- | --- |
| Invalidate before the PUT | Chosen. It adds one call between peers to a PUT |
| Invalidate beside the PUT, and delay only its acknowledgement | Saves about 1 ms, and is wrong: a store-only reader sees the new version before a replica returns the old one. The benchmark's checks missed that |
| No invalidations | 460 violations |
| `WithMaxStaleness(1s)` | The same median, with 693 stale answers |
| 250 ms or 500 ms | The same reads. With an owner killed every 8 s, the `publish` p99 was 523 and 797 ms, against 315 without leases |
| Replicas fetch each invalidated revision at once | `history` p99 83 instead of 138 ms, for 3% more calls. Not built |
| Three witnesses, of which reads and PUTs each contact two | One failure blocks nothing, but a read costs two more calls, and a restart of all still needs a timeout. Not built |

## Details that safety depends on

- **Each proposal has a new random ID.** Writers remember which ID has ended. If a holder could store one twice, as after a PUT with an unknown outcome, they would skip the second wait.
- **An invalidation names its base revision,** not the next one, which a merge can raise by any amount. It stays until a later revision is known, so it also covers copies and late PUTs.
- **A replica keeps invalidations whatever the state of its sub-lease,** and counts the ends. Both can overtake a grant.
- **A leased view has no `Sequence`.** The search for a cut merges the samples of one revision, and treats that as current for all keys. A lease shows it only for some.
- **The changed keys are a difference of two revisions,** not a list by kind of request. A test fails for a new field of the head until someone classifies it.

## Clocks

An age is the larger of the monotonic and the wall clock's difference. That counts a suspension without `CLOCK_BOOTTIME`, works on every system and in virtual time, and a step only shortens a lease.

A paused virtual machine can hide the pause from both. So each caller takes a reading of the callee's clock every 5 s, from a reply under the lease if it can, and sends the earlier of its last two readings with the time that has passed on its own clock.
The callee adds what its clock has missed to the lease's age. The reading must precede the lease's last renewal: a first one that is taken after the pause shows nothing.
A member that calls itself has no second clock. It measures the interval on another member's, which costs the one call that any other read has.

Members on one machine share a clock, so for a call between them the check proves nothing. A witness on another machine would cost such reads a second call. Not built.

## Measurements

`ledger bench fleet --peers --api table --scale 0.05 --warm-up 18s --duration 12s`, in two alternating pairs of runs, on 32 cores with a load average of 14 to 20. Times are p50 / p99 in ms.

| Leases | `poll` | `lookup` | `list` | `history` | CPU µs per operation |
| --- | --- | --- | --- | --- | --- |
| None | 65 / 111; 65 / 113 | 65 / 106; 66 / 104 | 65 / 104; 65 / 101 | 68 / 105; 67 / 126 | 866; 998 |
| 250 ms | 0.8 / 39; 0.8 / 40 | 1.4 / 70; 1.4 / 73 | 1.3 / 74; 1.3 / 74 | 58 / 92; 59 / 89 | 855; 815 |

No measured read missed its lease, and 0.8% waited for a PUT of their keys. The rest of the tail was not examined. `publish` and the bill are not comparable, because only the runs without leases merged
two heads during the measurement. At `--scale 0.02` and a load average of 100, the `poll` p50 / p99 with leases was 18 / 531 ms.

One run of each with faults, side by side at `--scale 0.02`, had no failed `publish` or `poll`. The `publish` p99 in ms:

| Leases | `kill-owner` | `peer-cut=14` | `throttle=14` | The 10 s after that |
| --- | --- | --- | --- | --- |
| None | 442 | 273 | 652 | 188 |
| 250 ms | 389 | 244 | 1,126 | 207 |

No run had a violation, and neither had these: 1,830 seeds of the simulation, `ledger chaos --fleet mixed` for 60 s, and `ledger audit --peers --hot` for 90 s.

## Wrong guesses

- The first simulation with leases passed 120 seeds, and proved little: its clients read so seldom that 277 reads used a lease, beside 33 invalidations. With a poller in each member,
  60 seeds have 13,000 and 450. Each poll is compared with the versions in the store at its start.
- The first benchmark had no violation although some lookups never returned: their second pass locked the session twice. The simulation stopped in its first seeds.

## Left open

- `history` gains little. Its range usually has a committed intent, and the search for a cut uses no lease.
- A replica that closes or resigns refuses invalidations, so the next PUT of its slice waits for the expiry.
- In the prototype, throttled members recovered more slowly, and members without peers failed 5% of their publishes. A holder now ends its leases when it is short of CPU or isolated,
  a late replica gets none for 10 s, and a lease that another writer has ended returns with exponential backoff. Neither failure recurred in the one small run above. Larger fleets are not measured.
