# An owner without its peer network kept its head

**Fixed.** No answer was wrong, and no call failed.

**How it showed.** With a third of 30 members cut off from their peers, the `publish` p99 at the connected ones was 0.8 to 1.2 s in 2 of 10 runs, and later in 5 of 16. In the others it was under 500 ms.

**Cause.** An isolated member never read the assignment, so it and the new owner both wrote the head. The loser of their races posts to the winner's mailbox, and that could be the connected one.

**Fix.** An isolated member that serves a unit reloads the assignment with each report, by a conditional GET. If all peer traffic is cut, a head must not go to a member that has no calls for it,
because that member opens no mailbox. Two rules prevent that:

- The isolated member ignores a version that leaves it a unit. A failover takes all units of a member, and a move for balance never takes the last.
- The coordinator assigns a new unit by the health that the reports confirm, and not by its own opinion as a caller.

| Variant | Runs with a third cut off | With all peer traffic cut |
| --- | --- | --- |
| No reload | 11 of 16 under 500 ms | 0 of 600 runs of `TestReadThroughMailboxIsStrong` failed |
| Reload, and install every version. It was never committed | 18 of 18 | `TestMailboxCallStoredAfterErasureIsRemoved` sometimes found no call in a mailbox |
| The first rule | 24 of 24 | 45 of 600 runs failed, and so did that test |
| **Both rules** | 12 of 12, with 127 to 151 ms, and 584 to 665 at the isolated members | 0 failures in 210 runs of every test with such a cut |

**Wrong guess.** I blamed a move for balance that the cut had kept from being published, and built the first rule for it. The stored versions showed another cause. In the 300 ms before it noticed its own isolation,
the coordinator reached nobody, and so assigned every head that had no entry yet to itself. Heads with an entry were protected already. The first rule stays, as the move that it covers is possible too.

**What remains.** A cut of all peer traffic can still meet the unpublished move of a slow or drained member's last head. Its callers then use the head itself until the new owner has a call of its own for it.

**Tests.** `TestIsolatedOwnerLearnsThatItsHeadHasMoved` was the expected failure. `TestIsolatedOwnerIgnoresUnpublishedMove` and `TestNewUnitIgnoresUnconfirmedFailover` cover the two rules.
