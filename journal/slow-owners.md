# A slow owner that kept its head

**Problem.** At [five times the load](five-times-the-load.md), one head on one member was the largest part of the tail for two minutes, while 6 to 10 other units moved per second.
That run recorded neither the member's lag nor the head's moves, so **its cause is not established**. Reading the rule and running its model gave these faults.

| Fault | Fix | Test |
| --- | --- | --- |
| A head stays with a slow owner for 8, 32, 128 and 512 s after its successive moves, because it may be the cause. Moves that only evened out the load counted too, and a ramp has many | Only a move from a slow member counts | `TestMovesThatEvenOutLoadKeepNoHeadWithSlowOwner` |
| That stay ended early only if all members of the machine lagged. With one member per address that is never known | It also ends after 8 s if the owner lags twice as long as the previous one did | `TestHeadThatSlowsEachOwnerLeavesMuchSlowerOne` |
| A member with one busy head and two light ones lost the busy one, because that gave the lowest peak after one move | A head with most of its owner's load stays, and the others move | `TestHeadWithMostOfItsOwnersLoadStaysWhileOthersMove` |

In the model, the head now leaves within 15 s in the first two cases. A head that slows each owner equally still moves at most four times in ten minutes.
A stay remembers the lag of the previous owner, and not the lowest so far: under a rising load the latter would move the head every 8 s.

Two other causes fit that run, and no move helps either:

- The busiest of 80,000 orgs has 2.3% of the publishes, or 690 per second (computed), in one head. It may be the largest part of the slowest percent on any owner.
- The head's object may have been on a slow storage node.

Nothing here ran with `steal` on real processes. The machine's load was 60 to 180 on 32 cores, so every member lagged.
