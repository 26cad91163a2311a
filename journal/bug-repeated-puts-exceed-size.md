# Repeated puts after a conditional write exceeded a transaction's size

**Found by** a model's reading of the code, and reproduced by a test that version 0.5 passes.

**Symptom.** An insert and 300,000 small puts and deletions of one key got `ErrTooLarge`.

**Cause.** A put replaced the earlier writes of its key only if none of them was conditional. Otherwise all were kept, and a recent fix made each kept write count 128 bytes more.

**Fix.** A put or deletion replaces one that directly precedes it, whatever came before. Those 128 bytes are never subtracted, which is right: no write that has been charged them leaves its list.

**Cost.** None. The test took 13 s with version 0.5, and takes under 0.4 s.

**Test.** `TestRepeatedPutsAfterConditionalWriteCountOnce` fails without the fix.
