# Store-only closures starve on a hot record beside peers

**Fixed.** **Found by** an independent model-run test with real processes. It is a regression of `00768a1a`, and was never released.

**How it showed.** Two peers rewrote one key 300 times per second, and a store-only process did so with 24 clients. Of its 53 calls, 35 failed after 30 s. Version 0.5 failed none.

**Cause.** [That change](bug-hot-record-collapses.md#three-more-ways-into-the-locks) keeps a closure that has lost to an add out of the locks while its instance has other closures on the key.
It took every loss that was no race on equal terms for one to an add. But a loss to the turns of an owner is no such race either, and only a lock stops those.
A closure whose predicted version failed also counted no unfair loss, so only the first of each chain ever reached the locks.

**Fix.** A loss is unfair if the call reaches its head through the owner's mailbox and the winner has no ticket, which store-only racers have (`hasLostToOwner`). After nine such losses, a call takes locks.

Three runs each in virtual time. Two peers keep the head busy, and the store-only clients call for 12 s, or once in the burst. The cells are commits and, after a semicolon, failed calls.

| Rule at a busy owner | Same key as the peers: 24 clients | Other key: a burst of 300 on 3 instances | Other key: 60 clients on 3 instances | 80 on 8 |
| --- | --- | --- | --- | --- |
| Before | 5 to 7; **17 to 19** | 300 in 1.3 s; 0 | 721 to 779; 0 | 426 to 475; 0 |
| Locks after the first loss, as in version 0.5 | 86 to 171; 0 | 206 to 209; **91 to 94** | 118 to 142; 0 | 127 to 136; 1 to 4 |
| Locks after the fourth | 86 to 225; 0 | 300 in 1.4 s; 0 | 141 to 195; 0 | 148 to 193; 0 |
| Every loss is unfair | 56 to 69; 0 | 300 in 1.2 s; 0 | 407 to 726; 0 | 315 to 354; 0 |
| **Only one to a winner without a ticket** | 70 to 157; 0 | 300 in 1.2 s; 0 | 742 to 773; 0 | 333 to 437; 0 |

**Wrong guess.** The second row was the first fix, `65852d9a`. It overlooked that store-only instances also lose to each other in a head that peers keep busy with other keys.

**Cost.** The peers wait for those locks, as they did in version 0.5. In 200 runs of the test, 24 closures took 6.3 to 7.7 s, and the slowest call of a peer 4.4 to 10.3 s. Without the fix, that took 0.5 s.

**What remains.** Locks serve under ten calls per second, so [hundreds of store-only closures](bug-hot-record-collapses.md) still fail on a key that peers keep writing.
`TestBurstOfStoreOnlyClosuresCommitsOnKeyThatPeersKeepWriting` is the expected failure. In 110 runs, 48 to 63 of its 120 closures committed within their timeout of 10 s. With 600 closures and the default timeout, it took minutes of CPU time.

**Test.** `TestStoreOnlyClosuresCommitBesideBusyOwner` has the first two columns.
