# Every repetition of a tenant import or restore was refused as superseded

**Found by** seeds 31 and 1028 of `TestTenants`, and 1005 of `TestLifecycle`.

**How it showed.** The store reported no time. After one import, restore or deletion of a tenant, each later import or restore got `ErrParentChanged`, on any instance.

**Cause.** Without a store time, a call whose [first read takes over 500 ms](bug-slow-store-clock-refuses-removal.md) takes any claim for its repetition.
That read scanned the history of the claim key, which loads the nodes of two trees in series. With slow requests it never ended in time.

**Fix.** The timed read loads only the head of the claim key, as that of a deletion does. The call reads the claim afterwards, and stops if that is above the head's last commit.
A repetition writes its claim more than 500 ms after the start of the call, so after that read, and therefore above that commit. A head's last commit is also at or above its history floors, which replace an erased claim.

**Cost.** One more GET of a head. A claim that another call writes between the two reads now refuses this call, which used to supersede it.

**Tests.** `TestRestoreFollowsFlushedClaimWithoutStoreTime` failed before the fix. `TestRestoreStalledInReadOfClaimKeepsLaterCommit` stalls the call around both reads.
