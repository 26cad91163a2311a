# A large transaction exhausted the members' memory and failed other tenants' calls

**Found by** an independent model-run test of peer mode.

**Symptom.** A transaction of 8 MB rewrote 4,000 keys in two partitions, while 300 callers read single ones of them. 318 to 709 of those reads failed, and so did
25 to 65 calls of other tenants. Members grew from 30 MiB to as much as 834 MiB.

**Cause.** A partial view had the whole of each intent that touched its keys, so every read encoded, sent and decoded 4 MB. So did status lookups, notifications,
blocked writers, and commits whose first and last keys enclosed the intent.

**Fix.**

- Of an intent above 32 KiB, a partial view has the writes and locks of its own keys. `IntentKeys` excludes the others, as it does for an omitted intent, so callers of version 0.3 read it correctly.
- A range can still cover the intent. From 256 KiB the reply has no view, and the caller loads the head from the store, where its reads share one GET.
- With the first rule alone, a closure that read 500 keys of the intent took 505 round trips. It now loads the whole head after 16 partial views of it.
- Replies with over 32 KiB of entries are refused while such replies fill 16 MiB.

**Failed attempt.** Large replies first waited for their budget. That was dropped, because waiting handlers keep their slots. I had expected such replies to exhaust an owner's memory,
and they did not. With 850 callers that read 500 KB each from one owner, its sampled live heap was at most 81 MB without any budget, half of it in the transport's send budget.
Its peak was 224 to 343 MiB before, and 271 MiB in one run after. The new budget only bounds the worst case. That overloaded owner refused 8 to 63 calls of another tenant in every variant, on a busy machine.

**Test.** `TestReadOfOneKeyDoesNotReceiveLargeIntent`, `TestRangeReadsBesideLargeIntentShareGets`, `TestWritersDoNotReceiveLargeIntent` and `TestOwnerBoundsBytesOfLargeReplies`.
With real processes, no call failed in two runs after the fix, and the largest member had 185 and 225 MiB.

**Cost.** While a large intent lasts, each of a closure's first 16 keys in it takes a round trip, and each instance that reads a range over it downloads the head.
A caller of version 0.3 takes that round trip for every key, and its downloads count against the budget for reads without an owner.
