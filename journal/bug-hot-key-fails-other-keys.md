# A hot key made calls on other keys fail

**Found by** an independent model-run test of peer mode.

**Symptom.** While 1,600 calls queued for one key, 13 of 94 calls of four writers on another key of that owner failed. While 300 writers added to a key that a
store-only instance locked once per second, 9 of 1,230 writes of other keys were refused as an overload.

**Cause.** Two limits took the wait for one key as load on the whole owner.

- All keys shared 682 slots for the waiters of turns, first come, first served.
- A head refuses writes when the median age of its queue exceeds four round trips. Commits that an intent blocks stay in that queue for about as long.
  Requests behind a read barrier or behind the turns of their key had the same effect.

**Fix.** A key gets another waiter only while it has at most eight for each free slot. One key so takes 606 slots, and any count of long queues leaves some for shorter ones.
A fixed share per key was rejected, because two or three hot keys would fill the owner again.

The backlog rule ignores the age of a request that has waited for its keys. That mark stays: the released requests are still old during the PUT that applies them.

**Test.** `TestWaitersForOneKeyLeaveTurnsForOtherKeys` and `TestCommitsThatWaitForOneKeyAreNoBacklog`. The first version of the latter passed without the fix, because a retry hid
the refusal. With real processes, 0 of 715 and 0 of 1,204 calls failed after the fix.

**Cost.** The callers of one hot key wait in their own instances from 606 instead of 682.
