# Rare simulation failures without a known cause

A seed does not replay exactly under a plain `go test`, so each of these shows in only some runs of its seed. None has a scripted test or a fix.

| Seed | Failure | What was tried |
| --- | --- | --- |
| `TestLifecycle` 1043, peers | After an erasure had returned, a head of the unique index held an erased value. It showed in one of about 1,000 runs, which had no trace | A [late intent or aborted status](bug-late-upload.md) would explain it. A temporary check of every head PUT for values whose erasure had returned found none |
| `TestTenants` 31 | `EraseRecord` returned `ErrInvalidArgument`, for a timestamp that was 4 s in the future | The guess was a backward step of the wall clock while `Deletion.FinishCall` advances the clocks. Scripted steps of 3 to 60 s in each phase of an erasure did not reproduce it |
| `TestTenants` 1028, peers | A restore was refused with "this call would replace only commits that have followed its start" | Nothing. `loadCheckTimestamp` dates the start by the instance's clock once 500 ms have passed, even if the first read was timely, so a clock that is behind may [refuse it](bug-slow-store-clock-refuses-removal.md) |
