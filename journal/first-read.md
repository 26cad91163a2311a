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
With 2 billion records the tree has three more levels, so the target is out of reach.
