# A member without a measurement used its own clock

**Problem.** In seed 910105 of `TestSimulation`, a commit sorted 45 minutes before an acknowledged one. The first guess was a wrong choice between two middle clocks.
A log of each selection showed that no choice took place. One ping of a new member took over 100 ms, so it marked the only other member as down, ended its first
measurement, and had no estimate. Without an estimate, every step of the wall clock was taken as it came. A fleet of any size can reach that state.

There were three ways to a wrong time. Each has a scripted test that failed for all six offsets before the fix.

| Way | Fix | Test |
| --- | --- | --- |
| The clock steps while the member has no estimate. That includes a first member that others have measured, but that cannot call them | Once the roster lists another member, or one has read its clock, the member holds its present time with the monotonic clock | `TestClockStepOfIsolatedMemberShiftsNoTimestamp` |
| The clock is wrong from the start, and one timeout ends the measurement | It pings the members that may be running for two more rounds of 1 s. It does not wait for those that refuse connections | `TestNewMemberUsesFleetTimeAfterInterruption` |
| The 8 s for the measurement pass during a pause or a store outage | The limit is 8 rounds of 1 s, each followed by a reply of the store. A pause takes one round, and an outage one per minute | The same |

| Rejected on paper | Why |
| --- | --- |
| Every member holds its time, even the only one | It would ignore a correction by NTP, and hide the step from the arbiter, which needs it to choose the store's time |
| Refuse commits until a member has been measured | A member behind a firewall, or the first one after a crash of all machines, could not commit until it had evicted the others |
| A longer deadline | Some pause is longer |

**Cost.** If no member of the roster answers, and none refuses the connection, a new member's first commit waits about 2 s, where it waited about 1 s for its first ping.
A member that has not selected its time sends one GET per second. `GetTimestamp` of a new member blocks during a store outage, for up to 8 minutes.

**What remains.** A member whose clock is wrong at its start, and that reaches no other one in those rounds, has only the store's time, as a store-only instance has.

**Runs.** A temporary change gave each peer seed one stepping clock, with a `clockJumpRate` of 0.1 (the usual maximum is 0.02), more link cuts, and mostly two or three members.
Before the fix, 3 of 1,000 seeds from 2000000 broke timestamp order. After it, none of the same seeds did.

## The end of the holdover

In seed 2022498, cuts, pauses and steps kept a member from completing any measurement for 10 minutes, although the roster listed another member. It then dropped its estimate, and took a wall clock
that was 21 minutes ahead. That was a stated assumption, but an avoidable one. The 10 minutes now begin once the roster lists no other member (`TestMemberKeepsFleetTimeWhileOthersAreUnreachable`).

## A misorder of 22 µs

Of 4,000 further seeds, 2003422 failed once, and passed 50 replays, which all differed. The stepping member had acknowledged a timestamp 0.56 ms before its time, and the other member's next commit took 1.9 ms in all.
Calls had a jitter of 100 ms, so the assumption that a call is much shorter than a PUT did not hold. Two branches give this symptom:

- A member with a corrected time subtracted 2 ms from the waits that cover its uncertainty. It no longer does (`TestWaitsOfCorrectedMemberCoverItsUncertainty`).
- A wrong wall clock inside the measured bounds is accepted. To cover that, every correct clock would have to wait too, so it stays an assumption.

The cause of that run is inferred: 1,500 seeds with the fastest store and that jitter passed both before and after the change.
