package mutation

// clockMutations break the agreement of timestamp order with real time.
var clockMutations = []Mutation{
	{"clock-skip-commit-wait", scenarios, "TestWriteAfterUnlockedReadPrecedesLaterCommit", []Edit{
		{"internal/txn/commitwait.go", `if isAhead && `, `if isAhead && false && `},
	}},
	{"clock-replay-skips-commit-wait", scenarios, "TestReplayedCommitPrecedesLaterCommit", []Edit{
		{"internal/txn/commitwait.go", `if commit.IsReplay {`, `if false {`},
	}},
	{"clock-token-skips-commit-wait", scenarios, "TestTimeoutDuringCommitWaitGivesTokenThatPrecedesLaterCommit", []Edit{
		{"internal/txn/token.go", `waitToAcknowledge(ctx, status.Timestamp,`, `waitToAcknowledge(ctx, 0,`},
	}},
	{"clock-ignores-own-acknowledgements", scenarios, "TestInstanceOrdersItsCommitsWhenOnePartitionIsAhead", []Edit{
		{"internal/txn/commitwait.go", `d.maxAcknowledged.RaiseValue(timestamp)`, ``},
	}},
	{"clock-waits-for-other-wall-clocks", scenarios, "TestWallClockAheadDelaysNoCommit", []Edit{
		{"internal/partition/manager.go", `m.Store.ObserveStoredWallMicros(h.MaxWallTime)`, ``},
	}},
	{"clock-leads-after-freeze", scenarios, "TestMergeLeavesNoClockAheadOfRealTime", []Edit{
		{"internal/format/head/merge.go", `Timestamp: wallTime,`, `Timestamp: wallTime + 1e6,`},
	}},
	{"clock-follows-future-read", scenarios, "TestFutureReadMovesNoLaterTimestamp", []Edit{
		{"internal/partition/clock.go", `if errors.Is(err, errTimestampReached) {`, `if true {`},
	}},
	{"clock-follows-near-future-read", scenarios, "TestFutureReadMovesNoLaterTimestamp", []Edit{
		{"internal/partition/clock.go", `SleepFor(ctx, time.Duration(lead)*time.Microsecond)`, `SleepFor(ctx, 0)`},
	}},
	{"clock-refuses-commit-timestamp", scenarios, "TestReadAcceptsFutureTimestampOfCommitInAnotherPartition", []Edit{
		{"internal/partition/clock.go", `keyrange.Set{{}}`, `nil`},
	}},
	{"clock-ignores-store-time", "ledgertest", "TestStoreTimeCorrectsWrongWallClock", []Edit{
		{"internal/storeio/wallclock.go", `return reading.getTime(reading.source)`, `return reading.wallTime`},
	}},
	{"clock-ignores-step", scenarios, "TestStepOfEitherClockShiftsNoTimestamp", []Edit{
		{"internal/storeio/clockarbiter.go", `case hasWallStep == hasStoreStep:`, `case true || hasStoreStep:`},
	}},
	{"clock-ignores-stored-time", scenarios, "TestNewInstanceSelectsClockByCommitInAnotherPartition", []Edit{
		{"internal/storeio/clockarbiter.go", `if lag <= 2*clockTolerance ||`, `if true ||`},
	}},
	{"clock-counts-machine-twice", scenarios, "TestProcessesOfOneMachineDoNotOutvoteStoreClock", []Edit{
		{"internal/storeio/clockreports.go", `report.clockID != clockID`, `true`},
	}},
	{"clock-skips-uncertainty-wait", scenarios, "TestCommitAtStoreTimeFollowsAcknowledgedCommit", []Edit{
		{"internal/storeio/clockcheck.go", `first.uptime+uncertainty-`, `0*uncertainty-`},
	}},
	{"clock-reports-do-not-delay-retention", scenarios, "TestUndecidedClockExpiresNothingEarly", []Edit{
		{"internal/storeio/clockreports.go", `return slices.MinFunc(cutoffs, time.Time.Compare)`, `return cutoffs[0]`},
	}},
	{"clock-verdict-permits-early-expiry", scenarios, "TestWrongVerdictForEarlierClockExpiresNothingEarly", []Edit{
		{"internal/storeio/clocklags.go", `reading.source != earlier {`, `reading.source != earlier || true {`},
	}},
	{"present-skips-oracle", scenarios, "TestPresentHasOneClaimAtAnyClockOffset", []Edit{
		{"internal/read/present.go", `if last > timestamp {`, `if last > timestamp && false {`},
	}},
	{"present-ignores-unfenced-attempt", scenarios, "TestAttemptThatPrecedesOracleFenceIsInSnapshot", []Edit{
		{"internal/read/present.go", `s.pending[attempt] = true`, ``},
	}},
	{"oracle-ceiling-is-ignored", scenarios, "TestCommitsDuringOracleRoundAreInSnapshot", []Edit{
		{"internal/txn/oracle.go", `if !use.isBounded {`, `if true {`},
	}},
	{"oracle-floor-is-ignored", scenarios, "TestCommitsAfterOracleRoundAreAboveSnapshot", []Edit{
		{"internal/txn/oracle.go", `a.raiseMinTimestamp(floor + 1)`, `_ = floor`},
	}},
	{"oracle-floor-is-not-awaited", scenarios, "TestCommitAboveSnapshotIsInvisibleBeforeItsWallTime", []Edit{
		{"internal/txn/oracle.go", `WaitForOracleFloor(ctx, use.bounds.Floor)`, `WaitForOracleFloor(ctx, 0)`},
	}},
	{"oracle-fence-is-not-declared", scenarios, "TestFrequentSnapshotsStarveNoWriter", []Edit{
		{"internal/txn/oracle.go", `if a.call.oracle.isBounded {`, `if true {`},
	}},
	{"shared-round-changes-its-timestamp", "internal/partition/oracle", "TestTimestampOfSharedRoundIsFinal", []Edit{
		{"internal/partition/oracle/oracle.go", `; !isFinal {`, `; !isFinal || true {`},
	}},
	{"shared-round-is-found-at-any-version", "internal/partition/oracle", "TestLateParticipantDoesNotUseNextSharedRound", []Edit{
		{"internal/partition/oracle/oracle.go", `round.Version == 0 ||`, `true ||`},
	}},
	{"slow-reader-never-begins-own-round", scenarios, "TestFrequentSnapshotsStarveNoSlowReader", []Edit{
		{"internal/read/present.go", `if !options.isShared {`, `if options.isShared = true; false {`},
	}},
	{"abandoned-shared-round-stays-open", scenarios, "TestTimedOutSnapshotIsRetryableAndLeavesNoRound", []Edit{
		{"internal/read/present.go", `_, _ = r.Partitions.Oracle.ProposeTimestamp(ctx, round, 0, r.getSharedRoundEnd())`, ``},
	}},
	{"fast-reader-begins-round-early", scenarios, "TestFastReaderSeesOneClaimOfWritersWithoutOracle", []Edit{
		{"internal/read/present.go", `WaitForStoreTime(ctx, r.Settings.GetWallMicros())`, `WaitForStoreTime(ctx, 0)`},
	}},
	{"fast-reader-advances-heads-early", scenarios, "TestFastReaderSeesOneClaimOfWritersWithoutOracle", []Edit{
		{"internal/read/present.go", `WaitForStoreTime(ctx, selected)`, `WaitForStoreTime(ctx, 0)`},
	}},
	{"clock-search-skips-unlisted-head", scenarios, "TestReadAcceptsFutureTimestampOfCommitInUnlistedPartition", []Edit{
		{"internal/partition/visit.go", `if covered.End == "" {`, `if true {`},
	}},
}
