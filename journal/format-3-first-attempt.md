# Format 3 and stored jobs: the first attempt

Commit 2770e966 has format 3, removals as jobs, measured clock offsets, stream positions, erasable start keys and the split of `table`,
with the journal entries written so far. Commit 628e754e has further changes as patches. Commit 924fb054 reverts all of it.

| Option | Result |
| --- | --- |
| Keep it all | Five tests and three simulation seeds fail. An erasure or a drop supersedes a tenant import, which is then neither undone nor cancellable |
| Keep a part | No subset had passed the full checks |
| Revert, and continue from the history (chosen) | The code is that of 94799d98 |

- Removals and imports must become jobs in one step. Superseding an import is safe only once cancelling it reverts its writes.
- Moving the catalog to its own package exported three fields, which JSON then stored. Index reads after a drop or a restore were wrong. The first guess, the new clock code, was wrong.
- Aliases of internal types hide their fields from the API reference, so the shared types went to a public package.
- Counted with those of `context` and TLS, a publish at 94799d98 takes 675 to 740 locks and starts 13.5 to 15.0 goroutines (two runs). One run after the first reduction had 606 and 13.4.
