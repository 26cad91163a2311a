# A wide read transaction computed for minutes

**Found by** an independent model-run test of histories, as a lead: one read stayed in `selectCut` for over a minute.

**Symptom.** Two commits during the first run of a read transaction were enough. On a loaded machine, the read then took 3 s of real time
over 200 partitions, 47 s over 300 and more than 60 s over 400. It did not look at its deadline between two replies.

**Cause.** Each reply added two candidate instants and checked all candidates again. Each check searched all samples for each head, so one round cost the fourth power of the width.

**Fix.** From 256 samples on, a candidate is first checked in the head in which the previous one failed, and replies that are already waiting share one check. Both only discard
or postpone candidates: a cut is accepted by the same full check as before. The search also ends at its deadline. The read now takes 0.6 s over 400 partitions and 4 s over 1,600.

**Test.** `TestSearchForWideCutDoesNotCheckAllHeadsForEachCandidate` compares allocations, since the search takes no virtual time. The two commits multiplied them by 88, and now by 3.

**Remaining cost.** One full check is still quadratic. Over 4,000 partitions the read had not finished after 40 s. A listing or `OpenSnapshot` is linear at that width.

Continuous commits in two partitions each add to that. On a busy machine, with three cores for the reader and the writers together, a `GetRange` over 400 partitions took 6 s beside 20 writers and 14 s beside 100, in one run each.
