# The simulation read its counters without their lock

**Found by** the race detector, once in `TestOutcomes`.

**Cause.** `collectAndVerify` read the counts of faults while a background request of an instance updated the same map. The library is not affected.

**Fix.** It takes the mutex. The race detector in `.ci/run` is the only test, and shows it rarely.
