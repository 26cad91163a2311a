# An import of version 0.3 cannot always be resumed

**Found by** an independent model-run test of 0c3a44b0.

**How it shows.** fa7faaa was killed while it imported an export and an increment with one deletion, without history. Version 0.4 refused the same command with `ErrInvalidArgument` at 7 of 10 kill points.
Nothing is lost: repeat the command with fa7faaa, or import into an empty location.

**Cause.** fa7faaa loads the tombstone, and version 0.4 omits it. 0c3a44b0 refuses every stored head with other versions, to keep [trimmed values](bug-resumed-load-keeps-trimmed-value.md) out.

**Failed attempt.** In f5a2ec5c, the load started again under a new database ID. It copied the old record to `imports/DIGEST-ID`, so that sweeps and erasures reclaimed those objects,
and replaced `imports/DIGEST`. If the superseded attempt stored the descriptor first, its record was put back. An independent model-run test of restores found two regressions, each worse than the refusal, so it was reverted.

- Putting the record back dropped the only reference to the second attempt's ID. Its full copy then survived `erase` and `gc --full`: in 5 of 5 runs with a stall, and in 2 of 5 in which the two releases only overlapped.
- The restart replaced the record of a load that fa7faaa had already completed. After a SIGINT, fa7faaa's repetition applied the import again, and an erased key was readable: in 3 of 3 runs.

Another copy of the record would fix the first. A check for a descriptor only narrows the second: the record and the descriptor are two objects,
a paused attempt can store the descriptor after any check, and fa7faaa recognizes a finished load only by `imports/DIGEST`.

**Rejected.**
- Accepting heads that differ only in tombstones. Those can hold [index keys](bug-erasure-after-restore-leaves-index-keys.md), and the check would have to read both trees.
- Replacing the heads. A paused attempt can make the database visible between two replacements.

**End.** The record of a load is now named by its [job ID](import-jobs.md), so the repetition is another load with a database ID of its own. Neither regression applies: no record is
replaced, so an erasure finds both copies, and version 0.3 cannot open the new database. `TestImportReplacesInterruptedLoadOfVersion03` checks the load and the erasure.
