# The race detector of Go 1.26 crashed in tests with many timers

**Found by** a run of `.ci/run`.

**How it showed.** A test binary crashed inside the race detector, without a report of a race. The test of a burst of waits crashed in 16 of 16 runs alone.

**Cause.** In Go 1.26, the timers of a `synctest` bubble share one race context (golang/go#78156). Ledger's code is not involved, and programs that use no bubble are not affected.

**Fix.** `.ci/run` runs the race tests with Go 1.27.3, where the same test crashed in 0 of 16 runs. The other tests still run with both toolchains.

**Cost.** No race test runs with Go 1.26.
