# The first read of a new member

**Problem.** While 60 members start, the time from a process's start to its first answer had a p99 of 436 to 451 ms, against a target of 400. With 60 samples that is the slowest start.

A trace of the store requests at 8 million records shows seven sequential steps. A GET takes 20 to 80 ms, so the first of two takes 40 on average, and the first of four 32.

| Step | Mean with two copies, ms |
| --- | --- |
| The process starts | 10 to 15 |
| The descriptor and the format marker | 48 |
| The directory page, and the two PUTs of the probe | 62 |
| The head, and four levels of a coarse tree | 200 |

| Option | Verdict |
| --- | --- |
| **Four copies of the first 16 GETs, in peer mode** | Chosen. It costs at most 32 further GETs per process, and stops in an overload |
| The same in store-only mode | Not needed: its trees are shallower, and short-lived processes would pay for each call |
| `OpenDatabase` does not wait for the probe | It would save about 20 ms, but no longer refuse an unsafe store |
| The member asks an owner | It is in no roster yet, and joining takes longer than the read |
| A lazy start of the Zstandard encoder | It takes 12 ms with 32 processors, but 0.1 ms with an instance's two |

`fleet --peers --api table --scale 0.1 --warm-up 1s --duration 1s` alternated three times on 32 idle cores:

| Copies | p50, ms | p99, ms |
| --- | --- | --- |
| Two | 340, 330, 335 | 437, 451, 450 |
| Four | 287, 294, 292 | 385, 356, 366 |

The gain follows from the stand-in's uniform latency. A store with a narrower distribution gains less, and each copy may need a TLS handshake there.

## At full size

Five starts of 600 members on 2 billion records had a p50 of 391 to 446 ms, and a p99 of 714 to 1,050 ms. The required p99 is 600. **No change below reaches that, and none was made.**

| Finding | Evidence |
| --- | --- |
| The tree has five levels, so the read has eight sequential steps | The builder gives 70,000 to 1 million leaves five levels, and a head has about 400,000 |
| The hosts add about 15 ms to each step | An empty database on the same machines took 189 / 296 ms for three steps, where the table above predicts 155 |
| The count of members adds nothing | 600 members with half a core and handshakes of 1 ms took 286 ms at the median and 376 at most, in virtual time with 3 million records |
| The start is not short of CPU | A process uses 33 to 59 ms until its first answer. About 10 of those initialize packages, none for more than 1 ms. The one client machine examined was over 80% idle |
| The catalog's check of key types adds no step if the record exists | A trace has the same requests as for version 0.5. If the record is absent, an instance without a cached catalog now reads that afterwards |

Three machines are 2.5% of the starts, and the worst lose half of their CPU time. That they make the p99 is an inference. Each machine of a benchmark now prints how its first and its last start divide.

**A report's figure includes restarts.** The p99 of 1,253 and 1,368 ms in two runs of version 0.6 looked like a regression, but half of their samples were the restart of all instances under load. The first phase has the initial starts alone:

| Initial starts, p50 / p99 in ms | Version 0.5 | Version 0.6 |
| --- | --- | --- |
| A freshly loaded database | | 388 / 642, 394 / 567, 446 / 805 |
| One that earlier runs have written | 441 / 875, 447 / 808, 448 / 874 | 492 / 919, 488 / 845, 466 / 858, 454 / 915 |
| With a restart | 596 / 1,050 | 537 / 1,368, 569 / 1,253 |

The read takes six round trips after the load, and seven once a run has written. The p99 shows no regression. The two runs that alternated with version 0.5 had a median that was 42 ms higher, which is not explained.

**Wrong guesses:** that the tree had seven levels, that the handshakes of earlier members starve a start, and that the budget for reads without an owner delays it.

| Option | Verdict, by arithmetic |
| --- | --- |
| The probe starts beside the descriptor also with `WithoutCreate` | 28 ms. It would write to a location that has no database. Without that option it does so already |
| Two copies of each PUT of the probe | 11 ms, for 1,200 more PUTs of one object |
| A root of 16 pointers | One step. Each flush would rewrite up to 16 upper nodes instead of two |
| A bulk load builds wider upper nodes | One step, until the first flushes divide them |
| The catalog is read beside the record | One step for an absent record, and further requests for every other first read |
