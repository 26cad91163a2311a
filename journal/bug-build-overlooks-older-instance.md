# BuildIndex overlooks an older instance

**Fixed for every instance that makes calls. For idle ones it is open.** `TestBuildWaitsForIdleOlderInstance` is an expected failure again, after a time in which it required the refusal.

**Found by** an independent model-run test of the tables.

**How it showed.** An instance without a new index polled with `ScanRecords`. A canary's `BuildIndex` did not wait, and the instance's next write got `ErrSchemaMismatch`. Nothing was lost.

**Cause.** An instance announced its declarations only after a bounded call that had succeeded.

**Fix.** Every call counts, whatever its result. While a scan, wait or feed is running, a timer renews the announcement every 5 s.

**What remains, and why.** An idle instance sends no request, as the manual promises. In the store, it then looks exactly like one that was killed. A build that waited
for it would wait for ever after any crash, and a heartbeat would break that promise. A process that has made fewer than nine short calls does not announce either.
An announcement at its first write would add two requests to every short-lived process, and would expire after 20 s all the same.

**Failed attempts.** Both were built and run.

| Attempt | Result |
| --- | --- |
| Renew the announcement every 5 s from the first write on | The build waited for the idle instance. That instance sent 12 GETs and 12 PUTs a minute, against the promise of no request |
| Announce at the first call, and let nothing expire | A build never ended once the older release had stopped: `TestBuildWaitsUntilOlderReleaseHasStopped` hung. A withdrawal in `Close` would not cover a crash |

Neither helps with the instances of earlier releases. Accepting the older instance's write instead would leave its record out of the index.

**A third attempt** let the older instance compute the entries of a declared index from its stored fields, as the command line does. It was built and run.
With a plain string, its writes succeeded, a duplicate was refused, and `VerifyIndexes` found no fault. With a newer type that decodes itself to lower case, it admitted `b` beside `B` in a unique index, and `VerifyIndexes` found no fault there either.
The command line's check of decoders could refuse that. It was discarded because it cannot help an index with a key function, so that the expected failure stayed, nor any instance of an earlier version.

**Tests.** `TestBuildWaitsForOlderInstanceWithAnyKindOfCall`, which also requires that the instance sends nothing once it is idle. `TestIdleOlderInstanceIsRefusedAfterBuild` tests the limit: the build proceeds, and the older instance's write is refused.

**Cost.** An instance that has written a table, and then only scans, waits or follows a feed, sends one GET every 5 s. Instances with equal declarations share the PUTs.
