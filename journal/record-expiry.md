# Expiry per record

**Problem.** Retention has one age per table, and passes at a sixteenth of it. Tokens and invitations each have their own time, and applications wrote their own sweeper, in every instance.

**Decision.** The time is an ordinary index. One instance lists its due entries every second, and deletes their records in ordinary transactions, each of which computes the time again from the version that it deletes.
No commit or read has a new step, so a program that declares no expiry pays nothing.

| Option | Why not |
| --- | --- |
| Reads hide a record after its time | A result would depend on the reader's clock. Two reads could disagree without a commit between them, and an insert would fail on a value that no lookup finds |
| A time in each version, applied by flushes | A new path in the head, and no index maintenance, history or feed |
| Scan the table | The cost follows the records that stay |
| The tombstone of retention, shown as `expired` | A tenant's restore leaves such a record deleted, even if its time was shortened by mistake afterwards. After an ordinary deletion it returns, and expires again only if its restored time has passed |
| List the entries inside the transaction | It would conflict with every write of a due entry, and the transactions of one round with each other |

## One worker among 600 instances

Retention lets every instance read its schedule once per pass. At one pass per second that would be 600 GETs/s, or $620 a month. A lease in a table would add a version to history and feeds every few seconds.

| Design | Fault |
| --- | --- |
| Followers poll at a fixed, long interval | A small fleet fails over slowly, and a large one still pays per instance |
| Each instance reserves the next free second in a shared timetable | After a rolling deployment, the next 600 seconds belong to dead instances |
| The newest instances poll most often | Short-lived processes push the stable ones to long intervals |
| **Each probe increments a counter, from which the follower derives the fleet's rate, and scales its own interval toward one probe per 2 s in all** | With a constant total rate, the loss of all but one in N instances takes N probes to detect. Any design has that |

The first three were rejected by reasoning. The fourth, in virtual time with 50 ms requests, one run each:

| Instances | 1 | 2 | 20 | 200 | 600 | 3,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Requests per second of all, without due records | 2.08 | 2.92 | 3.12 | 3.17 | 3.16 | 3.10 |
| Requests per instance in the minute after all start at once | 127 | 96 | 25 | 20 | 21 | 22 |
| Delay after the first instance is cut off, s | | | 4.3 | 5.8 | 1.0 | |
| Longest delay in a rolling deployment of 5 minutes, s | | | 3.0 | 5.3 | 1.5 | |
| Delay after 90% are cut off, s | | | 8.3 | 8.0 | 11.0 | |

The first instance need not have been the leader any more, which explains the 1.0 s. The expected delays are about 7 s, and 25 s for the last row. Five sixths of a request per second are PUTs, so an expiry costs about $13 a month.

The heartbeat is the leader's confirmed time, the earlier of its clock and the store's. A leader whose clock is behind would delay every expiry by that offset, but its heartbeat looks old, and the next probe replaces it.
Heartbeats follow only rounds that succeed, so an older release that cannot write the table does not keep the role.

**Wrong guess.** `Clock.GetLatestTime` was documented as a time that one clock cannot lower. An instance that had not yet decided between its clock and a store that was behind returned the earlier one. A lease test found it.

The postponements below have since been [replaced](bug-unfinished-job-stops-expiry.md).

**The simulation showed that a live writer stops a tenant's restore**: the holders of a lease overtook 20 jobs in a row. An operator can stop those or exclude their table, but cannot stop the expiry, which has the same effect
whenever a record that the job would replace becomes due. A round therefore leaves out the keys of running imports and restores, for an hour at most, because a job can be abandoned. That check was first outside the transaction.
A deletion in flight then stopped 9 of 24 restores of a tenant in which 10 records expired per second, so the deleting transaction now repeats it.

**Wrong guess: that postponement also protects the job's own versions.** An independent check killed a restore that had written 354 records with passed times, and canceled it. The expiry resumed when the job left
the state `running`, and deleted all of them. The cancellation kept those deletions as later commits, so their renewed values did not return.

| Option | Result |
| --- | --- |
| Postpone in every unfinished state, without a time limit | An abandoned job would stop the expiry of a whole tenant. |
| Let the cancellation revert the expiry's deletions | Needs a stored mark on each deletion, and the record is absent meanwhile |
| **Chosen:** the deleting transaction keeps each version that is in the batch log of an unfinished job | Depends on no clock. Other records of the tenant expire. A batch also reads the list of unfinished jobs |

A kept record is skipped for a minute, so that the passes do not read it three times a second. `TestExpiryKeepsVersionThatCancellationReverts` has the case.

[The journal of range deletion](range-deletion.md#cost) has the times for 200 and 200,000 due records. The effect of such a backlog on other writers was not measured.
