# A member sends a Commit that cannot be answered in time

**Fixed.** No answer was wrong.

**Found by** the start of an empty database at the full load on real machines: 852 of 23,477 failed publishes had an unknown outcome, against a limit of 1%. The report's sample was a call that began 168 ms before its deadline.

**Cause.** A call sends no Commit with less time than a write needs: one round trip, or six in an overload. That estimate was the lower of the medians of the instance's PUTs and GETs, and each was 0 until its 16th sample.
A member that owns no head sends hardly any PUT, so the check was off in most of a fleet, and in every short-lived process. The application's retries of refused calls arrive with ever less time, and got through once an owner had room.

In the model below, 125 of 199, 4 of 66 and 256 of 334 unknown outcomes were Commits that had under 300 ms and an estimate of 0.

```sh
go test ./internal/lab/bench -run 'TestVirtual$' -v -args -workload=fleet -peers -api=table -tick=2ms -empty -warm-up=0s -phase=10s \
  -scale=0.4 -instances=100 -cores=0.5 -read-factor=0.1 -codec-time=20ns -profile=standard,object-limits -seed=3
```

**Fix.** In an overload, a median counts from its third sample, and the GETs stand in for PUTs that have none.
The first version did so always. That refused calls of new instances which two tests interrupt by a deadline during a PUT, and all but one of the traced Commits had met an overload. The table is of that version.

| One run each | Unknown outcomes before | After |
| --- | --- | --- |
| The command above | 334, or 3.5% of the failures | 18, or 0.34% |
| `-scale=0.2 -instances=60 -cores=0.3 -seed=1` | 199 | 4, or 0.06% |

With slower owners, [splits still leave up to 6%](bug-split-leaves-commits-in-doubt.md). On real machines, with that fix too, the empty start then had 93 unknown outcomes among 18,010 failures, or **0.52%**, in one run.

**Cost.** In an overload, a commit with less than six round trips to its deadline gets `ErrRetryable` in these instances too, although its PUT might have been fast enough.

**Test.** `TestOverloadedInstanceWithFewRequestsHasWriteEstimate`.
