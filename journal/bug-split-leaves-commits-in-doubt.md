# A split leaves commits in doubt beside overloaded owners

**Fixed for a Commit that spans the split. Open for one whose status object has moved.** No answer is wrong.

**Found by** tracing the unknown outcomes that remained in [the model of an empty database](bug-member-sends-late-commit.md), with `-scale=0.2 -instances=40 -cores=0.2`. Its owners are slower than real ones: they answer a fifth of the publishes in the first 10 s, against 60%.

**Cause.** An owner answers a Commit that has missed a split with `CodeWrongRange`. A message may be repeated, so the caller then counted it as in doubt.

| The Commit | What followed |
| --- | --- |
| Spans the new boundary | An Abort, which the overloaded owners answered too late. A quarter to three quarters of these unknown outcomes |
| Belongs to a new head | The caller finds that head and sends it again, which took up to 4 s. An owner can refuse no Commit in doubt with certainty, so it waits until the deadline |

**Fix of the first case.** The reply already proves the outcome, however many copies exist:

1. The head owns the attempt's status, and reports that or the watermark before it checks the span. So no copy has applied.
2. The head lacks a part of the span, which only a merge can return. That merge has a higher revision than the reply, and so than the Commit's base revision, and [refuses every such request](emptied-partitions.md).

The attempt therefore starts again without an Abort. A Commit with an extrapolated base revision, or whose span does not include its status key, stays in doubt.

| Variant | Unknown among the failures, one run each |
| --- | --- |
| Before | 2.4, 0.4, 1.0, 3.4, 2.3, 2.8, 3.1% |
| **The fix** | 0.8, 2.4, 0.8, 1.6, 2.6, 6.1, 0.5%. None is of the first case, but **the total has not measurably changed** |
| Also: the caller follows a split that its instance knows of before it sends the Commit | 1.1, 4.0, 3.2, 0.5%. Not kept |
| The caller trusts an owner that reports `CodeWrongRange` and no PUT with the Commit | 0.2, 0.3, 0.6%. **Not kept** |

**Why the last row is not kept.** It holds only if the request had one copy. An earlier copy may have applied before the split, and a later one may apply after a merge. A relay makes a second copy when its call fails,
and the transport promises single delivery only for a refusal. A wrong `ErrRetryable` would commit a call twice. A safe form needs a refusal that carries the new range, which is a change of the peer protocol.

On real machines, all unknown outcomes of an empty start together were 0.52% of its failures, which is within the limit.

**Gain and cost.** A Commit that spans a split saves one PUT and one round trip. No cost is known.

**Tests.** `TestCommitThatSpansSplitIsNotInDoubt`, which also repeats the Commit after a merge, and `TestOnlyCommitThatSpansBoundaryOfItsStatusObjectIsRefusedForGood`. `TestCommitThatSplitHasMovedIsNotInDoubt` is the expected failure.
