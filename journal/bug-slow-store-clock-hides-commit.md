# `GetTimestamp` was below an acknowledged commit on a store with a slow clock

**Found by** a model-run test on real processes. Version 0.5 has it too.

**Symptom.** Store-only processes shared one correct clock, and the store's was 10 s slow. `AsOf(GetTimestamp())` of a new process missed an acknowledged commit in 12 of 20 reads.

**Cause.** Processes of one machine have [no third clock](wrong-clocks.md), and take the lower bound of the store's time. That of a new process is up to 1 s low. A commit waited out the width of its bounds, and `GetTimestamp` did not.

**Fix.** Both use the same wait. **Cost.** None while the clocks agree. Otherwise the call takes up to 1 s on S3, and about a round trip once the bounds are narrow.

**Still open.** In that state, `AsOf` the real time is refused as in the future. The instance sees the same as one whose own clock is ahead, and accepting that time would move the timestamps of later commits into the future.

**Tests.** `TestGetTimestampKeepsOrderOnSlowStoreClock` fails without the fix. `TestReadAsOfRealTimeOnSlowStoreClock` is expected to fail.
