# A table accepted the page cursor of another table of its group

**Found by** a tester who read the code. A test then reproduced it.

**How it showed.** The cursor of a listing across parents continued the same query on any other collection of the group, without an error.
That listing skipped the records before the cursor's key, and read the cursor's snapshot, which may have records that were deleted since.

**Cause.** The digest in a cursor covered the database, the key range and the direction. Without a complete parent, the range is that of the whole group. The collection's infix is only a filter.

**Fix.** The digest of a [signed cursor](signed-cursors.md) also covers the infix, so a sibling returns `ErrInvalidArgument`.
An unsigned cursor keeps its digest, because version 0.5 must continue it. So the fix takes effect at finalization, as the signature does, before which a client can compute any digest.

**Cost.** A continuation decodes the cursor's envelope twice. The cursor's size is unchanged.

**Test.** `TestSignedPageCursorIsBoundToItsTable`. It failed before.
