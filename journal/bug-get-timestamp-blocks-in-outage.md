# `GetTimestamp` blocked for eight minutes in a store outage

**Fixed.** A model-run review found it on version 0.5.

**Cause.** A new member measures the fleet's clocks in eight rounds, each of which waits up to a minute for the store. `GetTimestamp` has no context, and waited for all of them. It then used its own clock anyway.

**Options.** A context and an error would let it refuse, but would break every caller for one rare state. No single timestamp is both above all acknowledged commits and below all later ones without a common clock.

**Fix.** It waits for the operation timeout, counted in 16 steps so that a pause of the process uses up one. The measurement continues, and commits still wait for it.

**Cost.** After that timeout, the result has the guarantee of a store-only instance. It had the same before, after eight minutes.

**Tests.** `TestGetTimestampEndsAtOperationTimeoutInStoreOutage`. `TestNewMemberUsesFleetTimeAfterInterruption` models a pause of three minutes while the member's timers keep running, which is an outage, so it now sets a longer timeout.
