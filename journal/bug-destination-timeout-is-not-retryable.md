# The timeout of an unreachable destination was not retryable

**Fixed.** `TestDeletions` found it, with seed 8, once a change had shifted that seed's faults.

**Cause.** An import, a backup, a restore and a standby first check whether their destination holds a database, within one operation timeout. The engine marks a timeout
as `ErrRetryable` only if the call's own context has ended, so this one matched no error class.

**Fix.** `CheckDatabaseExists` classifies its own timeout. It costs nothing.

**Test.** `TestTimeoutOfUnreachableDestinationIsRetryable`.
