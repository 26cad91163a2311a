# What an owner sends to a reader

An owner shares one GET among all waiting readers of a head. Each reader then needs its part of that revision. Only the last
option was built; the figures of the others are arithmetic, for about 100,000 head reads per second and $0.013 per GB between peers.

| Option | Why not |
| --- | --- |
| The whole head | At 64 KiB on average, 6.5 GB/s and $220,000 a month |
| Followers that receive each revision's changes | A second protocol with its own recovery. A strong read still needs a call to the owner |
| The owner runs the read | Intents, cuts and listings would be written twice. The owners' caches alone would hold all nodes |
| Whole nodes from the peer that caches them | An upper node has up to 512 KiB |
| **An excerpt of the head, and fragments of its trees** | Chosen |

An excerpt is a `Head` with the intents of the requested keys and two remote roots. A fragment has the entries of a key range, and
pointers to the subtrees that its sender has not read. Each subtree has a holder, by a hash of its first key, so the node caches
of all instances act as one. The code that reads is the same as in store-only mode. On real machines at a tenth of the load, a
call and its reply had 950 bytes, and an operation made 2.8 calls: about $7,800 a month at full load.

## Lower bounds

A store request takes 50 ms on average. A busy owner always has a PUT outstanding, so a request waits for half of one and then for
its own: 75 ms. A publish has two such steps in sequence, 150 ms. The measured median in virtual time is 163 ms. A strong read waits
for the next of five GETs per round trip, and the earliest answer counts: the measured median is 51 ms.

## Wrong guesses

- **Peer calls would cost less CPU than store requests.** On virtual machines an operation takes about 2.2 ms of CPU in all
  instances together. System calls are 15% of that and waking threads 10%; no function of the library stands out.
- **A caller should use the store if its owner is overloaded.** It then reads the whole head and the upper nodes itself. The first
  run on real machines, with 0.4 cores per instance, answered 10% of the publishes. A caller now waits for an overloaded owner.
- **Virtual time would show the limits.** It has no CPU and no bandwidth, so it showed neither that collapse nor the one in
  [layout by cost](layout-by-cost.md). Real machines should have run before the layout was built.
