# A timestamp from a slow clock was stored without a report, and its value expired early

**Fixed.** Model-run tests found two cases on version 0.5.

| Case | Result |
| --- | --- |
| The clock steps back by 2.8 s during a closure | The value expired 0.6 s early |
| A bulk load, or an import into an empty location, runs on a clock that is 2 h slow | With `MaxAge` of 1 h, retention deleted every loaded record within seconds |

**Cause.** Retention allows for a slow clock only if a stored report covers the timestamp. `PrepareCommitClock` stored that for its own reading, at the start of a call.
The timestamp came from a later reading, and a load never called it.

**Options.** Carrying the first reading forward on the monotonic clock needs no request, but leaves timestamps ahead of a clock that has rightly been corrected, and reservations would have to follow it.
A second check before the commit only narrows the window.

**Fix.** `Clock.ReadReportedMicros` returns a reading only once a report covers that reading. Commits, conditional commits and both kinds of load take their timestamps from it.
It also covers a closure that outlasts its first report.

**A remainder.** An independent test then lost the records of a `LoadPlan` all the same. It read the clock before the store's first reply, so it knew of no lag. The test's store had the time without a request.
`RegisterLoad` now reads its record first, and that store knows the time only after a reply.

**Cost.** With correct clocks, no request and no further reading of a clock. Otherwise one GET and one PUT per five minutes, as before, now possibly while the attempt has intents.

**Tests.** `TestClockStepDuringClosureExpiresNothingEarly` and `TestSlowClockOfLoadExpiresNothingEarly`.
