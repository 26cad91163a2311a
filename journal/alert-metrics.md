# Metrics to alert on

**Problem.** The metrics counted requests and calls. Nothing showed work that had silently stopped: a feed's consumer, backups, retention or a job. `ErrTooLarge`, `ErrSchemaMismatch` and an application's own refusals were all the outcome `other`.

**Decision.** Each gauge is an age that is computed at collection from a stored or remembered instant, so it keeps growing when the code that would update it hangs.

| Gauge | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Feed lag | The oldest change in the consumer's hands or the feed's buffer, or the oldest unanswered read | The age of the checkpoint. It grows in an idle feed, unless each idle partition gets a PUT per interval |
| Backup age | A backup stores its start time in the source, and `ReportHealth` reads that | A gauge of the backup's own process, which is a command that exits, or never starts. The list of exports, which has passes that never completed |
| Retention | A field in the schedule object, which every declaring instance already reads | One object for all policies, which thousands of them would write |
| Jobs | `ReportHealth` lists the unfinished ones once a minute | Reporting from every instance by default. An idle instance would send requests, and the cost would grow with the fleet |

A database without a backup reports the time since 1970. An absent series fires no threshold, and some exporters cannot encode infinity.

**Outcomes.** An error of no class is `application` only if the closure's last run has failed. Calling every unclassified error of a transaction that would hide Ledger's own faults among expected ones.
The mark is removed before the call returns, because callers compare their errors with `==`.
