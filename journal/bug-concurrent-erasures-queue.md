# Concurrent erasures and drops took minutes

**Found by** an independent model-run test on real processes.

**How it showed.** None of 200 concurrent `EraseRecord` calls ended in 200 s, and none of 32 drops in 119 s.

**Cause.** A flush worked on one purge, an erasure has about five, and they take turns. Each drop ran all started drops, one after another.

| Option | Verdict |
| --- | --- |
| Merge the purges of concurrent calls in the instance | Rejected on paper. Their cutoffs differ, so a merged purge would erase later values |
| **Up to 64 purges in one flush** | Chosen. It also helps calls from different instances. It needs format 4 |

**Fix.** A flush adds further purges for up to 600 ms. A drop runs only its own table, and an instance shares a running drop among its calls.

| Virtual time, one run each | Before | After |
| --- | --- | --- |
| 1 erasure | 7.6 s | 7.5 s |
| 100 erasures | 68 s, 2,836 PUTs | 10 s, 386 PUTs |
| 200 erasures | 133 s | 11 s |
| 16 drops | 169 s, 18,073 GETs | 12 s, 1,156 GETs |
| 32 drops | 244 s | 12 s |

**Tests.** Both in `concurrent_jobs_test.go` failed before the fix.

| Real processes on a busy machine, after the fix, one run each | The last call returned after |
| --- | --- |
| 200 erasures from one instance, and 50 from each of 4 | 12 s, 14 s |
| 32 drops from one instance, and 8 from each of 4 | 14 s, 25 s |
| 1,500 erasures from one instance | 35 s |
