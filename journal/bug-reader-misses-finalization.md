# An instance that only read never learned of a finalization

**Fixed.** A model-run review found it on version 0.5: such a member never used read leases.

**Cause.** Only a refused commit, or a call that requires a format, read the creation marker again. Every other use of the cached format stayed outdated.

**Fix.** A head whose format is above the instance's active one makes it reload the marker in the background. That serves every caller of `HasFormat`.

**Cost.** One GET per instance every 5 s while a finalization runs, or is interrupted.

**Test.** `TestReaderLearnsOfFinalization`.
