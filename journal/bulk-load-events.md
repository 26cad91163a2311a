# Events in a bulk load

**Problem.** A migration could not keep its audit log: an append gets the time of its commit, and a bulk load took only records.

**Decision.** A staged event gets the key and the version that an append at its time would have had. `Since`, `After` and retention then need no special case.
Its transaction ID is a digest of its stream, followed by its rank among the stream's events of the same time.

| Option | Why not |
| --- | --- |
| The load's timestamp on each version, as in a tenant import | A `MaxAge` would keep a 399-day-old event for another 400 days |
| The count of `StageEvent` calls as the ID | It depends on how goroutines interleave, so a repeated load would have another digest and could not resume. It is only the sort key |
| Order equal times by a digest of the value | Sources with timestamps in seconds have many equal times, and their order matters |
| The rank in the 3 digits of the sequence number | It allows only 4,096 events with one time |
| Add up a repeated counter key | A row that is staged twice would go unnoticed |

These options were compared by reasoning, and not measured.
