# An unsigned page cursor worked just after finalization

**Found by** a model's reading of the code, and reproduced by the test below.

**How it showed.** `FinalizeUpgrade` had returned, and an instance from before it still continued a listing from an unsigned cursor, and issued another.

**Cause.** Such an instance learns of the cursor key from a rewritten head. A continuation accepts a cached head for `ReclaimDelay`, which is 2 s. An instance that has been idle for longer reads the head again, so it was never affected.

**Fix.** The finalization of format 4 waits for that delay, as an erasure does.

**Cost.** 2 s per finalization, also in a standby.

**Test.** `TestCachedHeadAdmitsNoUnsignedPageCursorAfterFinalization` fails without the fix.
