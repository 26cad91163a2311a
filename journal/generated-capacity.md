# The capacity estimate of `generated`

## Problem

One step decided whether a rate was past capacity. A step also lags by its running transactions and by a stall during a split, so the ramp could stop early.
A rare kind needs several steps to lack 10 answers, so it could also stop late. To make up for that, the load after the overload followed the saturated
kind's best step. A system that answered less then got an easier load.

## Decision

A rate at which a kind lags is repeated, and only the repetitions decide. The load after the overload is again a quarter of that rate. Goodput and
requests are judged from the first step at that rate, so the repetitions add judged steps. Deriving the load from the highest rate without a failure was
rejected on paper: it rewards failures.

## Results

Store-only mode, in virtual time. The rates double, so a capacity near one of them still gives two estimates.

| Seed | Saturating rate before (2 runs) | Now | Runs that met every property |
| --- | --- | --- | --- |
| 1007 | | 50 | 1 of 1 |
| 1008 | 47 | 47, once 24 | 6 of 6 |
| 1009 | 3.6 | 7.2 | 10 of 10 |
| 1010 | 15.6 | 15.6 | 9 of 10; one recovered in 16 s |
| 1011 | 107 | 107 | 10 of 10 |
| 1012 | 1.8 or 3.6 | 1.8 or 3.6 | 1 of 2; one did not recover |
| 1013 | | 4.0 | 0 of 1; a kind had 4% answered |

The old estimate of 1010 was stable too, in six runs after the changes of [hot records](hot-records.md). So these runs do not show that the repetitions narrow its spread.
Seed 1006 did not finish in 130 s. With peers, 1009 and 1010 passed twice each, 1011 once of twice (`goodput_ratio` 0.68), and 1008 did not finish in 130 s.

## Steps with few commits

Seed 1011 missed `goodput_ratio` in 3 of 20 runs. Its goodput is flat: each step of 2 s has 52 commits, with a standard deviation of 6, at the
capacity and at twice that. The lowest of eight such counts, divided by the highest, is sometimes below 0.7 by chance.

The CI script therefore runs its seeds with `--min-step 8s`. The limits are the same, and the overload lasts 16 s instead of 12. In 24 runs the ratio
was 0.81 to 1. That alone would miss a stall of under 2 s, and its ramp is four times slower. So seed 1011 also runs with its steps of 2 s, where every
other property applies unchanged and no step may fall below half of the peak. Sweeps keep the short steps and the limit of 0.7.
