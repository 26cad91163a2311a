# A consumer missed the events that a job wrote behind its position

**Found by** a model-run test on real processes.

**How it showed.** The application appended one event during an import or a restore. A `Query.After` consumer read it, and got 1,338 of 9,002 events without an error. A cancellation had the same effect.

**Cause.** Jobs write events at their old positions, and nothing recorded that a later position had been visible before.

**Fix.** A batch that gives an event a value checks whether a later event was written while it had none. It then writes a return marker above all events of the stream. A listing is refused below that, unless its position acknowledges the marker.

| Option, compared by reasoning | Why not |
| --- | --- |
| Refuse appends, or hide them, until the job ends | An abandoned job would stop the application |
| Stop the job at a later append | A busy tenant could never be restored, and a cancellation must end |
| Mark once, at the end of the job | A killed job would leave the events that it has written unannounced |
| A marker at a fixed key of the stream | Each `After` listing would read that key |
| Mark whenever the stream has a later event | Every restore of a singly deleted event would refuse all consumers |

**Wrong guesses.** That a marker may refuse every lower position: `TestRestoreUndoesImportedExpiry` has a consumer before the returned events, so the key now has the time of the first one. And that the history tree has every deletion. The [model of jobs](job-ownership.md#the-model) found in its first 300 seeds that a marker is among the head's current versions until its flush. An independent test refuted two more: that a cancellation may always revert its
marker, although a later import has kept the events, and that a marker may refuse the events of its own job, which ended the paging of a raw stream for good. `admin/import_events_test.go` has both.

**Tests.** `TestConsumerIsRefusedAfterJobWritesBehindItsPosition` and the other tests of `events_test.go`, and `TestConsumerIsRefusedAfterImportWritesBehindItsPosition`.

**Cost.** 20,000 events take 10% to 15% longer: see [the design](job-ownership.md). A listing of events that are older than an expired event of their partition reads the history tree, in one more round trip if that is cold. A raw position cannot acknowledge a marker, so raw listings must pass the appends that precede the job with `Start`.

## A consumer that passed a deleted event

The first fix marked a stream only if a later event was *written* during the absence. A consumer that passed a deleted event, and stopped at an older one, missed its return.

**Fix.** A batch marks a stream if a later event *had a value* during the absence. The marker names the first such event instead of the first returned one, and refuses only the positions from there on.
That replaces the exemption of a job's own events, which had let a consumer through once the job or a put had rewritten its position.

| Case | Rule |
| --- | --- |
| A trim may have removed that event | The stream still has one deletion. The marker then starts at the returned event |
| A copy without history lacks the deleted position | Every marker above it applies |
| An erasure has removed an event that had a value then | The marker starts at the returned event |

**Wrong guesses.** That every marker may refuse a position without a value: `TestRestoreUndoesImportedExpiry` failed. And that the deletion which a trim keeps is below its floor: a second deletion of an absent key is above it.
The model found that in 6 of 1,500 seeds, and 3,000 pass now.

An independent test then found two regressions. The first version wrote no marker if a gap lay above the absent event, to spare the consumers of a canceled import. But a consumer that starts
after that gap has passed the event, and has the same position as one that has read it. The exemption is gone. `TestCancellationReturnsEventsThatImportListsAsExpired` had required it, and so the miss; it now requires the refusal.
And the search for the visible event read an earlier state, which failed every later job once an event of that state had been erased.

**Tests.** `TestConsumerIsRefusedAfterImportReturnsEventBelowErasedRange`, `TestImportReturnsEventAgainAfterErasureOfLaterEvent`, `TestConsumerIsRefusedAfterImportReturnsDeletedAppendThatItHasPassed`, the model `TestConsumerMissesNoEventThatImportReturns`, and `TestImportOfEventsThatNoConsumerHasPassedRefusesNoPosition`.

**Cost.** A consumer that read the event before its deletion has the same position, and is refused too. So are all consumers after the return of a stream that was deleted in several transactions, as by a cancellation, or was deleted and trimmed.
A log's consumer starts again once. [Raw positions below the marker stay refused](bug-raw-append-before-import-is-refused.md), now in those cases too.
An import that returns 80,000 deleted events took 7.4 and 7.8 s of CPU time, after one deletion and after 80. Before, it took 7.3 and 9.5 s (one run each).

**What no database can know.** A copy of a state from before the deletion, or a tenant's export of one, has no trace of it. A consumer that moves there has missed an event that was deleted, which the guarantee has always excluded.

## An erasure destroyed the evidence

An erasure of a raw stream's range destroyed the deletion that a consumer had passed. If an import then returned the whole stream, that consumer continued without an error. An independent test found it.

I first tried a marker for every import over an erased range. It refuses that consumer, but also every raw position of the imported events, for good: `TestListingContinuesAfterRawAppendThatWasErasedAndImported`
and `TestImportIntoCopyMarksErasedEvents` fail. A raw position is only a key, so it cannot say whether it was read before the erasure or after the import.

**Fix.** An import already stores a gap if the head has purged a value that is later than the export. `MaxPurgedTimestamp` now also covers the end of an append that a consumer may have passed.
Only an erasure that takes all later events of the stream with it does not count, so a stream that was exported, erased and imported still refuses nothing.

The model got erasures of the stream, of parts of it and of single events, and found more:

| Rule | Seeds with a missed event |
| --- | --- |
| Only purged deletions count | 80 of 1,000 |
| An erasure of any part of the stream counts, also if earlier versions remain. A deletion of an absent key had made one | 9 of 1,000, with more kinds of ranges |
| So do an expiry, and an erasure that leaves later events. A deleted event that returns below erased ones gets a return marker | 0 of 3,000 |

**Wrong guess.** That a standby may count its own deletions. It makes one up for each erased value, and `TestImportIntoCopyMarksErasedEvents` failed. It copies the primary's timestamp.

**Cost.** [More complete streams are refused](bug-complete-stream-is-refused.md) after an import: those with an erasure since the export, in a partition where any append has ended since then and was purged.
A purge by version 0.5 counts only values, as before.

**Tests.** `TestConsumerIsRefusedAfterImportReturnsErasedRangeWithEventThatItHasPassed` was the expected failure. `TestConsumerIsRefusedAfterErasuresHideThatItHasPassedEvent` has one case for each find of the model.

## What is open

A purge by version 0.5 leaves no trace of the deletion, so the consumer still gets no error after one. The storage format does not matter: this version refuses the consumer in format 3 too.
The head then equals that of a stream that was only exported, erased and imported, whose positions must stay valid.

`TestConsumerIsRefusedAfterImportReturnsRangeThatVersion05HasErased` is the expected failure. It lowers `MaxPurgedTimestamp` to what that version stores.

## Open: a copy without history

A model-run test on real processes deleted both events of a raw stream, one before and one after a consumer had read the second. It restored a backup without history, and imported an earlier export. The consumer got neither the first event nor an error.

The copy has no version of the stream, so it probably cannot tell that import from a first one, after which consumers must be able to continue. The copy would have to carry a fact about each deleted stream. No fix was tried.
`TestConsumerIsRefusedAfterImportReturnsEventToCopyWithoutHistory` is the expected failure.
