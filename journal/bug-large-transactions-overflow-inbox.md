# Large transactions make every commit in their PUT of an inbox fail

**Found by** an independent model-run test of outboxes, on real processes.

**Symptom.** Without a fault, a store-only instance sends over 32 MiB at once to a busy head that a peer-mode member owns. The stand-in refuses the PUT with `EntityTooLarge`.
The calls get `ErrRejected` or an unknown outcome within seconds, and so do small commits beside them. The test saw no loss and no double commit.

| Transactions | Rounds with failures | Failed large calls |
| --- | --- | --- |
| 100 × 0.6 MB | 3 of 3 | 68 to 99 |
| 24 × 2 MB | 1 of 4 | 20 |
| 100 × 0.6 MB, five at a time | 0 of 2 | 0 |

With all instances in peer mode, 12 or 14 transactions of 12 MB showed it in 1 of 5 rounds. It also shows before the [fix for outboxes](bug-large-transactions-overflow-outbox.md).

**Cause.** `writeInbox` encodes all senders' entries of the last second and all new requests, whatever their size. That fix bounded only `writeOutboxOnce`.

**Fix.** [One function](one-store-route.md) now writes every slot, and the inbox of format 2. It adds a request only while the object stays within 28 MiB. The others wait for a later round.

**Test.** `TestLargeTransactionsDoNotOverflowSlot` was the expected failure, and runs in both formats. It starts 80 transactions of 0.6 MB and a small one beside a suspended call.
