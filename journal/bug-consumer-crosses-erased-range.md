# A consumer crossed an erased part of its stream

**Found by** an independent model-run test on real processes.

**How it showed.** `EraseRange` started inside a raw stream. A listing after an earlier event skipped the erased ones without an error. So did a listing after an erased event, in a restore without history.

**Cause.** The earlier events vouched for the stream, and the only evidence was a floor. Floors are joined, and a backup without history has none.

**Fix.** The erasure commits a [marker](stream-positions.md) at the last erased event, with its deletion. It commits the last gap of the range again before its purge. Every copy carries markers already.
For the erasures of version 0.5, a listing also refuses a position below a floor that starts inside its stream.

**Cost.** Only for a range that starts inside a stream: two reads, a scan of that part, and one more commit. The marker keeps the timestamp and transaction ID of one erased event.

**A fault of the first fix.** An independent model-run test erased the prefix `config/app@0042/`, which lies among the keys of a possible stream. The search for the last event read each ordinary key, and the job
could not start above 32,768 of them. The search now skips such groups, and stops after 64. `TestErasureOfOrdinaryKeysInsideStreamReadsFewOfThem` shows it.

**Tests.** The first four in `divided_stream_test.go` failed before the fix.
