# Large transactions made every commit in their outbox fail

**Found by** an independent model-run test, as a lead. It was reproduced in virtual time, not on real processes.

**How it showed.** One instance ran three transactions of 12 MB of inline values and two small ones on a combined head. A store with the stand-in's limit of 32 MiB per PUT
rejected the outbox of 36 MB, and all five calls returned `ErrRejected`.

**Cause.** `writeOutboxOnce` encoded all postings, whatever their size, and a rejection fails them all.

**Fix.** An outbox has its first request, and each later one that fits in 28 MiB of keys and values. The route posts an omitted request again, as after a lost outbox.
That request still counts as possibly stored, so the handling of unknown outcomes is unchanged. The bound does not count the encoding, so a million tiny writes can still exceed 32 MiB.

**Cost.** An omitted request waits 700 ms or more. These are single runs in virtual time, beside another writer, on a store without a limit:

| Callers × transactions × size | Longest call before | After | All calls before | After |
| --- | --- | --- | --- | --- |
| 100 × 1 × 0.6 MB | 18.5 s | 11.2 s | 18.5 s | 11.2 s |
| 24 × 2 × 4 MB | 12.9 s | 13.8 s | 13.2 s | 14.0 s |
| 8 × 2 × 12 MB | 6.8 s | 8.3 s | 9.9 s | 8.7 s |
| 4 × 5 × 12 MB | 13.2 s | 11.4 s | 17.7 s | 19.7 s |

In the last row, one call of 20 returned an error both before and after the fix. Five more runs with the fix took 18.6 to 22.0 s, and had one error in all: the retryable refusal of an overloaded partition.

**Test.** `TestLargeTransactionsDoNotOverflowOutbox` failed before the fix.
