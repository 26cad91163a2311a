# Another tenant's large intent disables the owners' barriers

**Status.** Open. No fix was attempted, because time ran out for a safe one.

**Found by** an independent model-run test of the fix for [large intents](bug-large-intent-stops-reads.md), which introduced it.

**Symptom.** Four members ran read transactions of three busy keys in three partitions. Another tenant's transactions of 900 KB on other keys raised
their median from 366 to 752 ms in one run, and from 333 to 574 ms in another. No call failed.

**Cause** (from the code). The reply to a barrier's release has all intents of the head. With over 256 KiB of large intents it has no view,
so the read continues with rounds and stored barriers.

**Rejected fixes.** Whole intents in that reply would exhaust memory again. Intents trimmed to the barrier's keys could give wrong answers,
because the search for a cut may use the sample for other keys, also in the previous release.

**Test.** `TestReleaseOfBarrierReturnsViewBesideLargeIntent` is the expected failure.
