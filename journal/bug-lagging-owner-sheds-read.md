# An idle instance refused a read as overloaded, with 59 s left

**Fixed.** A run of `.ci/run` on a fresh clone found it, in the rollout test. With 12 copies of that test on a busy machine, its processes were refused 15 times within five minutes.

**How it showed.** A read transaction with a deadline of a minute got "the database is overloaded" after 0.7 s. Its instance ran one call at a time.

**Cause.** The read placed barriers at the owners, in a step with a timeout of 1 s. That timeout was the deadline of the step's context, so the owners took it for the call's. An owner that waits
50 ms for a CPU refuses calls with under 1 s left. The caller's backoff gives up after half of the remaining time, which was the step's too, and its refusal ended the whole read.

**Wrong guess.** I first suspected the budget of reads that bypass their owner, which refuses at once. The 0.7 s pointed to half of a short timeout instead.

**Fix.** The step ends by cancellation, so owners and the backoff see the call's deadline. A step that times out leads to the next one, as before.
The other short timeouts that I found are those of background work and prefetches, whose refusal ends no call.

**Cost.** In a real overload, such a read is refused after half of its own time, like any other, and no longer after 0.5 s.

**Test.** `TestReadWithDistantDeadlineIsNotShedByLaggingOwners`. The released binaries in the rollout test cannot be fixed, so they now repeat a read that was shed. The current one may not.
