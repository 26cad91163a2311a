# CPU and round trips in peer mode

## Problem

`fleet --scale 0.1 --peers` took 1.1 to 1.2 times the CPU of store-only mode, although it sends a tenth of the store requests. Its `lookup` p99 was
282 to 323 ms, and `hot-counter` made 2,000 commits per second. Figures are single runs on 32 idle cores, unless they say virtual time.

## Roofline

No function of the library had more than 5% of a profile. System calls had 24%, waking threads 10%, allocation 10% and growing stacks 6%. An instance
is idle between any two messages, so a message costs a wake-up on cold caches: up to 340 µs if all CPU is charged to messages, against 25 µs in a loop. CPU therefore follows
messages, and a call is two messages and up to two acknowledgements.

| Operation | Share | Fewest calls | Calls before | Calls now | Store round trips |
| --- | --- | --- | --- | --- | --- |
| `poll` | 74% | 1.1 to the owner, and 1 to the holder of the leaf | 2.1 | 2.1 | 1 |
| `lookup` | 9% | 2 to owners, and up to 3 to holders | 5 to owners | 2 to owners | 2, was 3 |
| `list` | 8% | 2, with 12 to 17 KB of entries: over half of all bytes | 2 | 2 | 1 |
| `publish` | 7% | 3 | 6 | 4 to 6 | 2, and the rest of 2 |
| Pings per operation | | 0.03 | 0.25 | 0.08 | |

A request meets a PUT in progress, whose remainder averages 28 ms, so a `publish` takes 156 ms plus its hops. It measures 164 ms.

## CPU

| Step | µs per operation |
| --- | --- |
| Store-only mode | 1,741 |
| Peer mode before | 1,969 |
| Fewer calls and pings, and the sender writes a small message itself. These were not timed apart | 1,716 |
| Also one early growth of each handler's stack | 1,669 |
| Instead `rawio` on peer sockets | 1,356 |
| Both | 1,314 |

- **The largest gain was not in the profile.** Go's profiler showed 2% for waking the runtime's monitor thread. Not waking it saves 21%. The S3 adapter
  gave up `rawio` for `net/http`; here it is one wrapped socket below `crypto/tls`.
- **Pings grew with the fleet.** One delay for all methods came to about 50 ms, less than a strong read. Among 60 instances other replies hid that. With 300 writers
  there were 1.3 pings per commit, of which 0.5 were the fleet's idle pings. Each method now has its own delay, and a pause takes longer to notice.
- **Not built: point reads cached at the owner.** That would remove up to a quarter of the calls, but adds work to the only instances that are short of CPU.
- **Not built: ending a PUT when a reader's GET shows it.** It would pay only because the stand-in applies a PUT in the middle of its latency.
- **Left:** a GET beside the owner's own PUT downloads the whole head. A run at scale 0.04 moved twice as many bytes to and from the store as between peers.

## A lookup without a second pass

Running the second pass beside the second read is wrong: it may be answered first. But an entry stores the revision that added it, and a caller
has seen a revision of every busy head shortly before its transaction. If each version that it read is no later than that, all were current
at the first request. A missing key, a range or a committed intent has no such revision and takes the second pass. The p50 fell from 161 to 114 ms,
and the p99 from 268 to 228.

## Many keys in one head

Each key of one call asked for its own excerpt, and then read through the first that arrived. Sharing that call alone was a mistake: an intent between
two keys made the second one wait for a strong read of its own. The traces of slow 30-key transactions showed reads of 130 ms.

| `large-transaction`, 30 keys, virtual time, seeds 1 to 3 | p50, ms | p99, ms |
| --- | --- | --- |
| Store-only mode | 244 to 245 | 545 to 726 |
| A shared call | 265 to 289 | 1,363 to 2,592 |
| The call names all keys | 201 to 218 | 920 to 952 |
| Also repair from 9 reads, instead of 8 partitions | 185 to 258 | 742 to 988 |

In `shared-read`, each excerpt of the global record had the read locks of all running publishes: 8,037 bytes per operation instead of 2,600, and quadratic in the rate.
Only a writer now gets read locks.

## Hot keys

A closed-loop writer is answered just after the owner's next PUT has left, so the writers of `hot-counter` formed two groups and each commit took two PUTs.
Halving the calls and the CPU changed nothing: 2,300 and 2,248 commits per second. The owner now waits for the writers that it has answered, if the last ones
came back early in a PUT. That gives 3,047 to 3,297, and 5,613 in virtual time.

The first rule looked only at the arrivals since the last answers. Once the groups had merged there were too few, and they split again. A wait that all writers met is now repeated.

With dedicated status a hot key is an intent, and a closure cannot read an undecided one without a dependency between status objects. The limit is one commit in
two round trips, 10 per second. The Resolve now passes the turn and the version, which gives 7.9 with 60 writers in virtual time.
**With 300 it gives 5.5, and some writers still time out after 60 s.** Waiting for the turn for 7/8 of the timeout instead of half gave 5.4, and was not kept.

## Store-only mode afterwards

Three alternating runs of ea88b77 and a079457, in order. The host withheld 14%, 1% and 15% of the CPU time from the first, and 10%, 13% and 5% from the second,
so differences in latency below about 10% mean nothing.

| Figure | ea88b77 | a079457 |
| --- | --- | --- |
| `publish` p99, ms | 626, 312, 359 | 335, 324, 329 |
| `fleet`, $ per million commits | 19.79, 18.99, 19.46 | 13.93, 13.90, 13.94 |
| `hot-counter` commits/s | 1,179, 1,342, 1,176 | 1,375, 1,271, 1,292 |
| Its p99 and bill | 522, 412, 463; 8.84, 8.42, 8.25 | 384, 498, 501; 8.02, 8.35, 8.07 |
| `hot-index` commits/s | 955, 1,042, 1,045 | 987, 737, 981 |
| Its p99 and bill | 635, 470, 479; 30.61, 30.04, 29.90 | 500, 714, 494; 26.23, 26.48, 26.20 |
| `hot-closure` commits/s | 22.0, 21.4, 22.1 | 20.8, 20.3, 21.3 |
| Its bill | 38.45, 39.34, 37.24 | 37.69, 40.43, 40.15 |
