# Snapshot reads beside a large transaction failed other calls

**Found by** a model's reading of the fix for [large intents](bug-large-intent-stops-reads.md), and then measured.

**Symptom.** Four member processes ran transactions of 8 MB, while 300 callers read their keys at a timestamp. All runs were on one busy machine.

| Reads | Failed reads before, after | Failed calls of other tenants before, after | Largest member in MiB before, after |
| --- | --- | --- | --- |
| `AsOf`, transaction in two partitions | 282 and 525; 0 and 0 | 18 and 9; 0 and 0 | 997; 340 |
| `AsOf`, transaction in one partition | 418; 0 | 26; 0 | 1,869; 487 |
| `ListPage` of both partitions | 458 and 774; 62, 2 and 0 | 28 and 10; 4, 0 and 0 | 1,018; 372 |

The 62 listings were retryable refusals for overload, of 17,939.

**Cause.** Each read advances the head's clock, and the owner's reply had all intents, or the complete head if the caller had one. In a scenario, 30 reads of an
unrelated key beside an intent of 16 MB received 493 MB. One reply is bounded, by the largest intent plus 1 MiB of intents. Above 24 MiB the caller already used the store, so no single call failed.

**Fix.** The reply to a clock advance or a fence has no view if that has over 256 KiB of large intents, or is a complete head with over 1 MiB of entries.
The caller loads the head, with a GET that its reads share, and checks that it satisfies the request. A caller of version 0.3 takes the short reply for a lost one, and uses the store.

**Not changed.** The replies to an owner's barriers were already bounded. Those to a stored barrier still have all intents. No run showed a failure from that, but none isolated it.

**Cost.** One GET after such a request, while the head is that large.

**Test.** `TestSnapshotReadsBesideLargeIntentShareGets` failed before the fix, with 30 MB of peer traffic.
