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

**Cost.** 20,000 events take 10% to 15% longer: see [the design](job-ownership.md). A listing of events that are older than an expired event of their partition reads the history tree, in one more round trip if that is cold. A raw position cannot acknowledge a marker, so raw listings must pass the appends that precede the job with `Start`. A consumer that passes a deleted event still misses its return if no later event was written in between.

**Still open.** That consumer, and one that read the event before its deletion, have the same position, and a raw position is only a key. A marker refuses both or neither, and refusing both would [end the paging of that stream for good](bug-raw-append-before-import-is-refused.md).
`TestConsumerIsRefusedAfterImportReturnsDeletedAppendThatItHasPassed` is expected to fail.
