# Five times the load

The target is 1,200 instances with 30,000 commits and 400,000 reads per second, for 3 minutes: 99.9% answered in every group of org ranks, and a `publish` p99 of 320 ms.

## Questions for real machines

One machine of 32 cores holds about a fifth of the full load, and its instances share one clock and a loopback network. It cannot answer these:

1. Do the busier owners, the copies of PUTs and read leases keep their gains on slow shared cores, with a real network and separate clocks?
   The smallest cluster for that runs a tenth of five times the load: 120 instances, 3,000 commits and 40,000 reads per second.
   It also gives the CPU time of clients and storage nodes, which sizes the next run.
2. What fails first with 1,200 members and the whole rate? [The earlier runs](peer-full-load.md#wrong-guesses-of-these-runs) showed that a tenth is no evidence for that:
   an instance meets ten times the heads and the peers.
