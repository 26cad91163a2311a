# Busy holders lost their leases without a fault

**Found by** an independent model-run test on real processes: two store-only instances with 1,000 leases once lost 859.

**Reproduction.** Two processes hold 500 leases of 2 s each in a new table, which is 1,500 renewals per second. They lost 316 in one of three runs on an idle machine,
and 721 to 949 in each of four runs on a busy one. With 1,000 leases each, three runs at 3 s and one at 5 s lost none. Virtual time, where computing is free, lost none at 2 s.

**Cause.** A renewal had the end of its lease as its deadline. A call refuses to commit if its estimate of that exceeds the remaining time, in order to avoid an unknown outcome.
After the first splits, the estimate was 0.6 to 2.1 s, while most renewals took about 0.3 s. Each retry had less time still. In one run, 5,165 of about 6,200 failed renewals were such refusals.

**Wrong guess.** That the renewals themselves took longer than the lease.

**Fix.** The context of a renewal still ends with the lease, and reports no deadline. An unknown outcome only lets the stored lease outlast the holder's work, until its release.

**Result.** Two runs on the busy machine lost no lease. A run without the fix between them lost 721.

**Cost.** An overloaded instance no longer sheds renewals by their deadlines. A renewal of a long lease is repeated after the operation timeout.

**[What stays](bug-first-splits-lose-short-leases.md).** A renewal that takes over two thirds of the duration loses the lease. During the first splits of that table, some take 0.7 to 1.3 s in virtual time.
Leases of 1 s at 3,000 renewals per second lost 94 to 310 of 960 there before the fix, and 158 and 214 after it. Leases of 1.5 s lost 0 twice, and 0 and 10.

**Test.** `TestRenewalsOfRunWithLeaseHaveNoNearDeadline` failed before. It injects the refusal: a period of slow requests did not leave a high estimate.
