# A slow store delayed evictions more than necessary

**Found by** an independent model-run check of recorded requests.

**Symptom.** A killed member became a suspect within 5 s, but was still in the roster after 22 s on a busy machine, and after 35 s on a store that took up to 400 ms.

**Cause.** A suspect gets 6 s to poll the roster and 3 s to clear its mark. All 9 s grew with the store's round trip, although the poll interval does not.

**Fix.** Only the 3 s grow. With a round trip of 400 ms, the delay is 21 s instead of 45 s, and the whole eviction takes 24 to 26 s in virtual time.
That still exceeds 12 s, because a live suspect needs its round trips. The runs on real processes were not repeated.

**Test.** `TestSlowStoreEvictsKilledMemberInTimeAndRetainsIsolatedMember` failed 10 of 10 runs before the fix, and passed 30 of 30 after it.

**Cost.** On a slow store, a shorter pause evicts a member, which then joins again.

**Second fix.** A member that has replied before, and whose connections now fail without a timeout, has exited. It gets 9 s on any store, which `TestKilledMemberIsEvictedInAboutTwelveSecondsOnSlowStore` tests.
A lost machine looks like a live member behind a cut, so it keeps a longer delay. Callers fail over without waiting for the eviction, and no answer depends on it.

**Failed attempt.** The suspect got 8 round trips after its poll, and at least 3 s. Each run had ten members on a store that took up to 400 ms, in virtual time. It killed one, and then cut four off from their peers for 3 minutes.

| Time to clear the mark | Eviction of the killed member | Runs that evicted a live member |
|---|---|---|
| 15 s, as now | 24 to 26 s | 0 of 30 |
| 8 round trips | 13 to 15 s | 1 of 30 |

The probable reason is that suspects race for the one roster object, and a loser waits for `RosterChangeTimeout`, here 5 s, before its next PUT. The attempt was dropped, since it trades a late eviction for a wrong one.
No fixed time suits every store, because a live suspect needs a GET and a PUT to object.

**Third fix.** A suspect can have lost a race only if the roster has changed since its mark. While it has not, the suspect gets its poll and one `RosterChangeTimeout`, and at least 9 s. An isolated member keeps the full delay for its suspects.
On the same store a lost machine is evicted after 13.9 to 16.1 s in 100 runs of `TestLostMachineIsEvictedWithoutTimeForRacesOnSlowStore`. In 133 runs with ten members, of which one to four were cut off for 3 minutes, no live member was evicted.

**Cost.** On such a store, a pause or a store fault of about 11 s after the mark evicts a member, instead of 21 s. If the roster changes meanwhile, an eviction takes as long as before.
