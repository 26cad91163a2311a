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

Members on one machine share a clock, so a call between them, or of a member to itself, proves nothing. Such a caller measures the interval on the clock of a **witness** on another machine, which costs one more call.

| Option for a fleet without another machine | Result |
| --- | --- |
| No lease | Safe, but the option would silently do nothing in a small deployment |
| The store's clock | It needs the request that the lease saves |
| Infer it from the five references of the fleet's time | Not built. They prefer different addresses, and the pods of one node have those too |
| **One clock, once every member of the roster has reported this machine** | Chosen, and stated in the guarantees. A member that does not answer counts as remote, so losing the witness costs the lease, not the check |

## Measurements

`ledger bench fleet --peers --api table --scale 0.1 --warm-up 45s --duration 15s --read-leases` at 159a5e63, in three runs on 32 otherwise idle cores. Times are p50 / p99 in ms. No run had a violation.

| `poll` | `lookup` | `list` | `history` | `publish` | $ per month | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 / 4.9; 1 / 5.2; 1 / 5.0 | 2 / 80; 2 / 81; 2 / 81 | 2 / 49; 2 / 49; 2 / 53 | 2 / 82; 3 / 82; 2 / 83 | 123 / 195; 127 / 196; 125 / 193 | 54,100; 53,800; 54,100 | 202; 204; 207 |

Strong reads without leases took 61 to 65 ms at the median in the alternating runs, and `publish` 115 to 125 / 202 to 205. Each change's own gain, from single runs of that command in virtual time, where a call takes 2 ms:

| Change | Gain |
| --- | --- |
| Leases | `poll` 65 / 107 to 3 / 18. The first figure is at half the scale |
| `ScanHistory` accepts a lease | `history` p50 59 to 15 |
| [Replicas get parts of upper nodes](read-tail.md) | `poll` p99 18 to 5, `history` p50 15 to 3, $56,800 to $55,300 |

Both of the last figures are near a step. About 0.8% of the polls and 45% of the histories fetch a leaf, so a larger dataset returns them to a store round trip. With a warm-up of only 25 s, the `poll` p99 was 24 to 28 ms.
The p99 of the other reads is a leaf, or a PUT of their keys. On 120 instances on separate machines at five times the load per instance, before the last two changes, `poll` took 4 / 75 ms, and `publish` 165 / 291 against 157 / 257.

### What failures cost

Virtual time at `--scale 0.025`. Each figure is one seed.

| Fault | Figure | Without leases | With leases |
| --- | --- | --- | --- |
| An owner is killed every 8 s | `publish` p99, ms | 285; 306 | 548; 447 |
| `peer-cut=14,owners` for 20 s | `publish` p99 at the other members | 722; 722 | 895; 841 |
| The same | Failed publishes at the members without peers | 0; 0 | 0; 0 |
| `throttle=14` for 20 s, with `-cores=2` | `publish` p99 at the other members: median and range of 12 seeds | 305 (216-1,599) | 287 (235-369) |
| The same, before members short of CPU gave up their sub-leases; 8 seeds | | 254 (208-1,934) | 344 (298-460) |
| The same, 12 seeds | Seconds until the throttled members have recovered: mean and range | 1.9 (0-4) | 2.9 (0-8) |
| The same | Their answered publishes during the fault: mean | 36% | 13% |

The last two rows come from the fault and from its model, and not from the leases' protocol. The quota is a quarter of a member's earlier CPU time. In four more seeds, the lowest quotas were 6.7 to 7.3 ms per second with leases,
and 9.7 to 10.1 without. Only members with such a quota fell behind by seconds: by 10 to 16 s with leases, and by 4 to 8 s without. From 18 ms on, no backlog exceeded 0.6 s in either mode.
Work that has queued for the virtual CPU sleeps until its computed end even after the quota is lifted, so the recovery follows that backlog: 2, 0, 7 and 1 s against 1, 0, 4 and 0 s.
A real process works its backlog off at full speed. [The table of faults](partial-failures.md#all-faults-at-peak-load) has those figures. I had dismissed the quota because leases lower the *mean* CPU time by only 5%.

A replica that closed used to delay the next PUT of its slice by a lease. `Close` now waits for its sub-leases to expire instead. One that resigns still costs that PUT one lease.

## Checks

Seeds with leases, without a failure: 2,000 of `TestSimulation`, 600 each of `TestRemovals` and `TestOutcomes`, 200 of `TestTenants`, and 100 each of `TestDeletions` and `TestLifecycle`.
No simulation stops a clock. The kinds of faults that other systems have reported have directed tests in `internal/lab/scenario`:

| Kind | Test, or case of `TestNoLeasedReadIsStaleAfterFault` |
| --- | --- |
| A pause that the clock misses; drift | "holder's clock stops", `TestStoppedClockOfSharedMachineGivesNoStaleRead`; `TestWriterWaitsForLeaseOnSlowClock` |
| A transfer bypasses the timeout; a transfer times out | "holder resigns", "holder closes"; `TestLateReleaseRevivesNoLease` |
| Expiry or a split between the check and the read | `TestLeasedTransactionIsAtomicWhenLeaseEndsBetweenItsReads` |
| A merge is visible before the invalidation; a lease begins during a merge | `TestMergeWaitsForLeaseOfUpperHead`; `TestFrozenHeadGetsNoLease` |
| A new holder answers from an earlier state | `TestNewLeaseServesNoEarlierRevision` |
| A partitioned holder answers; its successor does not wait | "holder misses its revocation", "successor is cut off from the holder" |
| A restart loses state; a clock steps back | `TestRestartedHolderWaitsForItsEarlierSubLeases`; `TestStepOfWallClockExtendsNoLease` |
| A change of the lease moves its expiry back | "successor has a shorter duration" |

## Wrong guesses

- The first simulation with leases passed 120 seeds, and proved little: its clients read so seldom that 277 reads used a lease, beside 33 invalidations. With a poller in each member,
  60 seeds have 13,000 and 450. Each poll is compared with the versions in the store at its start.
- The first benchmark had no violation although some lookups never returned: their second pass locked the session twice. The simulation stopped in its first seeds.
- Leases were withdrawn once, for a listing that repeated a key. It used no lease: the pollers had only created [a slice of one key](bug-single-key-slice-repeats-keys.md). I suspected the bounds of joined trees, because both
  failures followed a merge. Replays of a seed diverge within seconds, so 200 had passed. With an assertion of the order in the scanner, the seed failed in a remote tree within a minute, and passed 600 times with the fix.
- `history` gained nothing, and I blamed its intents and the search for a cut. `ScanHistory` simply did not ask for a lease.
- I took only workers as witnesses, because clients are short-lived. With all workers on one machine and clients on two others, an independent model-run test then got stale reads after each hidden pause. Any member is a witness now.
- The same test found that only a read started the next search for a witness, and used the last result meanwhile. A member that had been alone, and had not read since, trusted its own clock once more. That result now ends with its roster.

## Left open

- Each renewal carries one sampled key, so the plans of slices have fewer samples than without leases.
- A PUT waits for the slowest replica of its keys. One that is late by half a lease gets no sub-lease for 10 s, which costs its readers a store round trip each.
