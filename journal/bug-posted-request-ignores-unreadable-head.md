# A posted request waited until its deadline for a head that it could not read

**Found by** the rollout test, three times in about 55 runs. A fenced instance of an earlier release waited 60 s "for other writers", instead of getting `ErrNewerFormat`.

**Cause.** An instance that posts a request to an owner learns the result from background reloads of the head. Their failures were only logged. It writes the head itself once a fresh revision shows a stall,
and no reload gave it one. A damaged head had the same effect.

**Wrong guesses.** That the writer waited for an intent in its cached revision: that wait polls the status, and ends with the intent's expiry. And that a combiner's senders hang too: they take over after 1.7 s, and fail then.

**Fix.** A reload that gets `ErrCorrupt` or `ErrNewerFormat` makes the head's writer load the head itself, which passes the error to its requests. Other failures of a reload are transient, and change nothing.

**Cost.** One more GET after such a reload.

**Test.** `TestSenderOfPostedRequestReportsDamagedHead` waits for five minutes without the fix.

**Versions 0.4 and 0.5 keep the bug.** They commit nothing, but a call can end by its deadline. In the rollout test, their processes now cancel the call when they log the format of a head,
and count as fenced. The test still requires that they commit nothing afterwards, and resolves each unknown outcome.

The new code cannot prevent that. The sender reads nothing but the head while it waits, and the fence is that it cannot decode the head. Finalization could first end all posting, but a paused sender posts whenever it resumes.
`TestPostedCallOfVersion05GetsErrNewerFormat` runs that release in virtual time, and is expected to fail: in 200 of 200 runs the call ended after 30 s with an unknown outcome. This version's call ends after 0.3 s.
