# `GetTimestamp` blocked for eight minutes in a store outage

**Fixed, except for a clock that is far behind.** A model-run review found it on version 0.5.

**Cause.** A new member measures the fleet's clocks in eight rounds, each of which waits up to a minute for the store. `GetTimestamp` has no context, and waited for all of them. It then used its own clock anyway.

**Options.** A context and an error would let it refuse, but would break every caller for one rare state. No single timestamp is both above all acknowledged commits and below all later ones without a common clock.

**Fix.** It waits for the operation timeout, counted in 16 steps so that a pause of the process uses up one. The measurement continues, and commits still wait for it.

**Second fix.** The first returned the instance's own time at the end of that wait, and the manual called that a limit. It now returns its time at the middle of the wait. That instant is within the call by the other members' clocks too,
for any offset below half of the timeout, which is 15 s by default. The store's time corrects a clock that is further ahead.

**What remains, and why.** An instance that is further behind cannot tell that from a store whose time is ahead, and it reaches no third clock: the members' addresses are in the store. It sees the same in both cases, and no one timestamp is right in both.
Only an unbounded wait or an error would do, and the call has no error.

**Cost.** In that outage, the result is 15 s old. It is still at or above the instance's own commits.

**Tests.** `TestGetTimestampEndsAtOperationTimeoutInStoreOutage` and `TestGetTimestampKeepsOrderInStoreOutage`, whose case of a clock that is an hour behind is expected to fail. `TestNewMemberUsesFleetTimeAfterInterruption` models a pause of three minutes while the member's timers keep running, which is an outage, so it now sets a longer timeout.
