# Another tenant's large intent disables the owners' barriers

**Status.** Fixed.

**Found by** an independent model-run test of the fix for [large intents](bug-large-intent-stops-reads.md), which introduced it.

**Symptom.** Four members ran read transactions of three busy keys in three partitions. Another tenant's transactions of 900 KB on other keys raised
their median from 366 to 752 ms in one run, and from 333 to 574 ms in another. No call failed.

**Cause** (from the code). The reply to a barrier's release had all intents of the head. With over 256 KiB of large intents it had no view,
so the read continued with rounds and stored barriers.

**Fix.** Both replies of a barrier have all statuses and all small intents, as before, but of a large intent only the part in the span of the
barrier's keys. The owner takes those keys from the placed barrier, so no message changes.

**Wrong guess.** That fix was first rejected, because the search for a cut might use the sample for other keys. It cannot: trimming an intent shrinks
`PartialView.IntentKeys`, and `canPin` refuses a view for keys outside that range, in version 0.4 too.

**Rejected fixes.** Whole intents in the reply would exhaust memory again. Keys in the release message would make an owner of version 0.4 refuse it.

**Second fix.** A view had one range of complete intents, so over 256 KiB of a large intent between two keys of one read still disabled the barrier. In that case the reply now has only the writes in the barrier's ranges,
and lists those ranges after the view. Version 0.4 cannot read the list, so this starts with format 3.

**Third fix.** With over 256 KiB of large intents on the read's own keys, no reply can have the view, although the barrier is in place. The reader now takes both samples of
that head from the store, where an instance's reads share their GETs, and releases that barrier after the second. No message changes.

| Ten reads of a range with an intent of 1 MB, beside 200 commits, in virtual time | Before, 11 runs | After, 145 runs |
| --- | --- | --- |
| Round trips of the slowest read | 15 to 19 | 7 to 11 |
| Reads that stored barriers | 3 to 6 | 0 |
| Round trips of the median commit | 4 | 4 or 5 |

**Cost.** The writers of those keys wait for two GETs more, within the barrier's timeout. A download that outlasts it leaves the read to the rounds, as before.

**Tests.** `TestReleaseOfBarrierReturnsViewBesideLargeIntent` and `TestOwnerBarriersEndReadsOfRangeWithLargeIntent`. The medians of the symptom were not measured again.
