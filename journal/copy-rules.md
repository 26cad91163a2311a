# What a copy of a database has

**Problem.** [Six faults](bug-copy-lacks-state-outside-keys.md) had one cause: a backup, an export and a standby each chose what to carry, and nothing noticed a new stored kind.

**Decision.** `inherit.Kinds` has a row for every object name, head field and fence, with its rule for a load, a standby and an erasure. The inherited rows have a carrier,
which reads a field of `inherit.State` and stores it in the copy. Tests fail for a method of `storeio.Names`, a documented object, a head field or a fence without a row, and the simulation checks every object that it sees.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does a standby keep the state? | A new object, written before the pass | In the pass: version 0.5 refuses trailing bytes, and must run beside this one |
| Where does an export? | In `value` beside its header, which earlier releases ignore | A new member, which they refuse |
| How are loads inherited? | A list under the copy's ID | Their own records with the copy's ID: before the database exists, a repeated import would join the restore |
| And clock reports? | All as lags | As they are: a vote about one store's clock says nothing about another's |
| And protections of feeds? | With a new expiry | With their own: a consumer cannot renew it during a failover |
| Which format has a standby? | That of its primary. It begins an upgrade before the first pass with the later format, and completes it after the primary | The newest: instances of version 0.5 could not fail over. Completing at once: a forced promotion would skip the primary's later steps |

**A wrong guess.** The first version read the descriptor to list the loads. That call has its own timeout, whose error failed a backup in `TestDeletions`.

## Simulation

`TestCopies` runs tenants, streams, erasures and drops beside one or two standbys and a backup, under the usual faults and with as few as one floor per head.
It ends with racing planned promotions, forced ones and `read-only off`, and with restores. On version 0.5, with `copy_calls.go` adapted, 49 of 60 seeds fail, and each of its three rules does.

## Cost

`go test ./admin -v -run TestMeasureStandby -args -admin.measure-standby`, in virtual time with the standard profile: one minute of 10 commits per second, with three erased ranges. Each cell is the range of three seeds.

| Keys in a range | Version | Lag p50, s | Lag p99, s | Pending removals in all, s | Requests of the replicator | Planned promotion, s |
| --- | --- | --- | --- | --- | --- | --- |
| No erasure | 0.5 | 0.83-0.90 | 1.33-1.40 | 0 | 1,043-1,051 | 1.82-1.85 |
| | 0.6 | 0.89-0.95 | 1.39-1.45 | 0 | 1,282-1,291 | 2.09-2.18 |
| 1 | 0.5 | 0.86-0.93 | 1.43-1.47 | 14.4-16.5 | 1,251-1,257 | 1.78-1.93 |
| | 0.6 | 0.96-0.99 | 1.81-1.96 | 22.4-22.5 | 1,613-1,624 | 2.18-2.70 |
| 20,000 | 0.5 | 0.86-0.95 | 1.46-1.55 | 15.1-17.3 | 3,215-3,225 | 1.79-1.84 |
| | 0.6 | 0.93-0.97 | 1.77-1.79 | 22.4-23.6 | 3,543-3,835 | 2.46-2.64 |

An erasure thus ends about 2 s later in the standby. A large one that a stopped replicator catches up with delays the checkpoint until the trees are purged; that was not measured.

## Seeds

The first 300 seeds found [two faults with wrong clocks](bug-wrong-clock-stops-standby.md) and [one of the purge log](bug-purge-log-keeps-erased-value.md).
Seeds 1 to 750 then passed, in three batches on successive commits. A seed takes about 5 s on a busy machine, and no longer run was made.
