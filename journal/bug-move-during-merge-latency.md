# A merge or split dropped deferred Resolves

**Found by** one run of CI, with `-race` and Go 1.27.3.

**How it showed.** `TestMoveDuringMergeDelaysNoWriteFurther/movedStart="",moveDelay=0s` failed with "the highest latency is 380.3ms, expected at most 375ms", in virtual time. No transaction failed. [An earlier bug](bug-move-during-merge.md) had the same symptom.

**Reproduction.** About 5,000 reruns were clean, with and without delays of the load and the move, but fewer than 400 of them had `-race`. So were 1,100 with random offsets of up to 0.8 ms on requests.
`-race` also randomizes the order of goroutines. A build overlay that sets the runtime's `randomizeScheduler` does that at full speed. With it, a traced copy of the subtest exceeded the limit in 3 of 852 runs.

**Cause.** The slow write came 4 s after the move, when the load wrote a key for the first time since the merge. The previous write of that key had committed while the Freeze was in flight. The owner deferred its Resolve, and reported that as done. The frozen head then refused it, and nobody was waiting for that outcome. The intent stayed in the merged head, so the next write waited for it and looked up its status. A split dropped Resolves in the same way.

**Wrong guesses.**

- A new owner sometimes sends two consecutive GETs of its head. That is still so, but a scan of the handover's time in steps of 10 ms found no write above 331 ms.
- A write might be queued behind the Freeze. The queue already applies a Freeze last.

**Fix.** An owner sends a deferred Resolve on to the head that now has its routing key, when the old head refuses it or is found to be frozen. It takes the path of a Resolve that arrives after the change. If a split divides the intent, only the part with the routing key is resolved, and whoever finds another part looks up the status as before.

**Test.** `TestDeferredResolveFollowsItsKeyToAnotherHead` failed 10 of 10 runs in each of its three cases before the fix. After it, the traced copy took at most 350 ms in 2,354 runs with the overlay. The limit is unchanged.

**Cost.** Each Resolve that is deferred at the time of a merge or split takes a few more calls between peers.
