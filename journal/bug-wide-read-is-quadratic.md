# A read of thousands of partitions took quadratic CPU time

**Found by** an independent model-run test of the fixes to reads. It profiled a read of 10,000 partitions.

**Cause.** `countPins`, which came with the fix for [large intents](bug-large-intent-stops-reads.md), examined every pin of the session before each load of a head.

**Fix.** It uses the session's index of pins, as `findPin` does. That costs nothing.

**Test.** `TestCountPinsExaminesNoOtherHead`.
