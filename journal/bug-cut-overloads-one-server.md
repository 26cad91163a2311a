# A cut of the peer network overloads the servers of single objects

**Found by** model-run benchmarks in virtual time with a third of the members cut off, in which the store refused requests although its total load was low. One storage node sends about 75 MB/s.

| Object | Cause | Fix | Before, and after | Test |
| --- | --- | --- | --- | --- |
| The roster | The isolated members are suspected and clear that, about ten times per second for the whole cut. Each change made every member download it | After a change of suspicions alone, a member ignores reports of a later roster for 3 ms per member. One that notices an outage late does not repeat a recent suspicion | 600 members: 2,500 GETs of 31 KB per second, not measured again. 201 members: 470, and 190 | `TestMemberOfLargeFleetDownloadsFewRostersWhileSuspicionsChange`, `TestMemberThatNoticesOutageLateDoesNotRepeatClearedSuspicion` |
| A busy head | Its validator sends a GET every 10 ms, and each downloads the head. A head that grew therefore slowed its own PUTs | Overlapping GETs of a busy head take at most 32 MiB/s of its decoded size | 42 to 62 MB/s for a head of 1.2 MB, and 27 | `TestMemberSpacesOverlappingGetsOfLargeBusyHead` |
| The same | The isolated members' budget for reads doubles every 8 s, and most of it went to one head | In a fleet of over 64, each also keeps to its share of 32 MiB/s for each busy head | 43 to 66 MB/s before. [Unknown outcomes](bug-mailbox-commits-stay-in-doubt.md) fell from 0.22% to 0.01% | `TestIsolatedMemberOfLargeFleetDownloadsBusyHeadAtItsShare` |

An isolated member also tried 50 members per second as references for its clock, and pinged them all when the network returned. In a fleet of over 64 it now tries five.
With 600 members, the pings late in a cut fell from 46,000 to 10,000 per second, and those in the second after it from 430,000 to 110,000. `TestIsolatedMemberOfLargeFleetRarelyReplacesClockReferences` covers that.

**Wrong guess.** The first budget for a head used the age of the cached revision. Each reply from the mailbox evicts that, so the budget had no effect.

**Cost.** The cut third answers 15% of its polls instead of 35% in that model, whose budget is ten times too large for its store. It answered 4% on real machines before the change.
A strong read of a busy head waits up to 31 ms per MiB of that for its GET. A member may learn of a new member up to 2 s later if a suspicion has just changed.
