# The benchmark harness

The harness has to generate open-loop load for hundreds of processes, check every answer, survive killed instances, and
run both on many machines and in virtual time.

## Where the arrivals are generated

| Option | For | Against |
| --- | --- | --- |
| Each instance draws its own arrivals (considered, not built) | No hop between processes | A killed instance takes its schedule, histograms and acknowledgements with it, so its lost operations vanish from the figures. Second pages and freshness checks need a channel between instances |
| One driver per machine sends operations over pipes (chosen) | The driver sees every request and answer, so a lost operation is a failure, and a read on one instance is checked against a commit on another. In virtual time the pipe is a function call | About 1.1 cores in the driver at 8,600 operations/s, about 5% of the instances' CPU, and about 1 ms of lag at the median |

## Wrong guesses

- **A warm-up can start at the full rate.** With 60 idle instances and a step to `--scale 0.1`, no publish succeeded in
  25 s. Slow replies caused hedges, each hedge opened a connection, and 56% of the instances' CPU went into `connect`. The
  warm-up now ramps up, and the same build then answered about 6,400 polls/s. The collapse was a fault of the library,
  which has since got a hedge budget; a phase with `restart` still produces a cold step.
- **The smallest dataset needs one version per pointer.** A record that was never rewritten is not kept in its head, so a
  poll took 1.8 GETs. I blamed cold directory caches. With two versions it takes 1.1, the tenth being the config read.
- **`hot-index` should use a table.** A new table has its records and its index in one partition, so each commit is one
  PUT: about 1,600 commits/s in virtual time, against 917 with each record in its org's partition. `hot-index` keeps the
  harder layout, and `hot-index-table` has the other.
- **A read's GETs can be billed at its end.** A 16 s scan that ended after the window left all its GETs on the commit
  bill: 32 GETs per commit. A read now counts in proportion to its time in the window.
- **The demo can kill its instance inside the window.** With 370 publishes in the window, four in flight on the killed
  instance make the p99 infinite; the first runs lost two and three. The kill is now in the warm-up, where the live
  progress shows it and the final check covers it.

## The size of the default dataset

Twenty versions for each of 256,000 pointers are 5.1 million records at scale 0.1. With a config for each version they
would be over 5 GB. The loader therefore gives the 20 versions first and keeps only the active configs, which no operation
can tell apart, and spends further records on whole publishes. The default 8 million records load in under 10 s on 32 cores.

## What the targets leave open

The rates of `large-transaction` and `churn`, and the meaning of "flat" (at most 25% growth from the first to the last
third of the window), are this harness's choices. They were fixed before the first run. At those rates the first library
build missed the `large-transaction` targets by far (p99 12 s for 30 keys), and came close at 0.4 times the rates (1.4 s).

## Phases instead of runs

Each fault and each load used to be a run, with its own warm-up of 15-40 s and its own final check. One run now has phases.
`--phase` replaced `--kill-percent-per-minute P` (`kill=P`), `--clock-skew D` (`skew=D`) and `--restart-all-at` (`restart`).

- **A restart at the boundary** made the p99 of the *previous* phase infinite, because an operation belongs to the phase of its
  arrival. The restart is now 1 s into its phase.
- **Recovery has two limits.** With the target alone, a system whose steady p99 is a little above it would never recover.

## The time outside the window

The logs of the full-load runs show 2-4 s from the command to the warm-up once the data is loaded, so the barriers and the 600
cold starts were not worth changing. The 10-minute run took 64 s from the end of its window to its report. Reading the code gave
three causes; their shares are estimates.

| Cause | Change |
| --- | --- |
| The most popular org had about 100,000 publishes, whose slugs one machine read 32 at a time | Each machine reads one key range of all slugs, 128 adjacent ones in a transaction. Only a slug that its publish does not own is read again by itself |
| Every slug cost its own GETs, several million in all | The same: adjacent slugs share a head and its nodes |
| Machine 0 decoded a dense histogram of 20 KB for each machine, second and operation: about 5 GB | Sparse histograms. A synthetic result of 900 s is 0.8 MB. Merging 60 took 10 s on one busy core, and they are now decoded in parallel |

On one machine, the check of 9,379 publishes took 1.57, 1.49 and 1.44 s before, and 0.96, 0.87 and 0.86 s after. That run has no
network, and a fifth of the slugs per partition. The gain on many machines is not measured.

## A lost machine

The others used to wait an hour for it, and then failed without a report. Now every exchange after the window has a deadline, and
the first machine that is still present merges the results. The check of the remaining transactions has to accept writes that no
known client requested, so it is reported as incomplete. With three driver processes, of which number 0 was stopped with `SIGSTOP`
in the last phase, the other two printed their report 12 s after the window, with `--machine-timeout 10s`.
