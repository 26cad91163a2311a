package mutation

// clockMutations break the agreement of timestamp order with real time.
var clockMutations = []Mutation{
	{"clock-skip-commit-wait", scenarios, "TestWriteAfterUnlockedReadPrecedesLaterCommit", []Edit{
		{"internal/txn/commitwait.go", `WaitUntilPassed(ctx, timestamp,`, `WaitUntilPassed(ctx, 0,`},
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
		{"internal/clock/clock.go", `return r.getTime(r.source)`, `return r.wallTime`},
	}},
	{"clock-ignores-step", scenarios, "TestStepOfEitherClockShiftsNoTimestamp", []Edit{
		{"internal/clock/arbiter.go", `case hasWallStep == hasStoreStep:`, `case true || hasStoreStep:`},
	}},
	{"clock-ignores-stored-time", scenarios, "TestNewInstanceSelectsClockByCommitInAnotherPartition", []Edit{
		{"internal/clock/arbiter.go", `if lag <= 2*clockTolerance ||`, `if true ||`},
	}},
	{"clock-counts-machine-twice", scenarios, "TestProcessesOfOneMachineDoNotOutvoteStoreClock", []Edit{
		{"internal/clock/reports.go", `report.clockID != clockID`, `true`},
	}},
	{"clock-skips-uncertainty-wait", scenarios, "TestCommitAtStoreTimeFollowsAcknowledgedCommit", []Edit{
		{"internal/clock/check.go", `first.uptime+uncertainty-`, `0*uncertainty-`},
	}},
	{"clock-reports-do-not-delay-retention", scenarios, "TestUndecidedClockExpiresNothingEarly", []Edit{
		{"internal/clock/reports.go", `return slices.MinFunc(cutoffs, time.Time.Compare)`, `return cutoffs[0]`},
	}},
	{"clock-verdict-permits-early-expiry", scenarios, "TestWrongVerdictForEarlierClockExpiresNothingEarly", []Edit{
		{"internal/clock/lags.go", `if lag <= reading.getLagAllowance() {`, `if true {`},
	}},
	{"clock-small-lag-is-not-reported", scenarios, "TestSlightlySlowClockExpiresNothingEarly", []Edit{
		{"internal/clock/check.go", `return c.storeClockLags(ctx, names, first)`, `return nil`},
		{"internal/clock/lags.go", `, c.storeClockLags(ctx, names, reading)`, `, nil`},
	}},
	{"clock-retention-ignores-unreported-lag", scenarios, "TestSlightlySlowClockExpiresNothingEarly", []Edit{
		{"internal/clock/reports.go", `cutoff.Add(-r.sample.getLagAllowance())`, `cutoff`},
	}},
	{"expiry-time-follows-verdict", scenarios, "TestWrongVerdictForEarlierClockExpiresNothingEarly", []Edit{
		{"internal/clock/clock.go", `return sample.getLatestTime()`, `return sample.getTime(c.readClocks().source)`},
	}},
	{"clock-ignores-max-offset", scenarios, "TestFeedsAndAsOfHaveOneClaimAtClockOffset", []Edit{
		{"internal/clock/order.go", `c.maxOffsetVersion.RaiseValue(version)`, `_ = version`},
	}},
	{"member-commits-before-measuring", scenarios, "TestNewMemberUsesFleetTimeForItsFirstCommit", []Edit{
		{"internal/clock/check.go", `c.waitForFirstEstimate(ctx, names)`, ``},
	}},
	{"isolated-member-follows-clock-step", scenarios, "TestClockStepOfIsolatedMemberShiftsNoTimestamp", []Edit{
		{"internal/clock/fleet.go", `if f.estimate.Load() == nil {`, `if false {`},
	}},
	{"new-member-stops-at-first-timeout", scenarios, "TestNewMemberUsesFleetTimeAfterInterruption", []Edit{
		{"internal/clock/fleet.go", `if isComplete && !f.isInUse.Load() &&`, `if false &&`},
	}},
	{"new-member-counts-store-outage", scenarios, "TestNewMemberUsesFleetTimeAfterInterruption", []Edit{
		{"internal/clock/first_estimate.go", `_, _ = c.loadClockVotes(ctx, names)`, `_ = ctx`},
	}},
	{"member-takes-time-during-selection", scenarios, "TestNewMemberTakesNoTimeBeforeMeasuring", []Edit{
		{"internal/partition/clock.go", `m.observed.selected.Store(&selected)`, ``},
	}},
	{"member-follows-own-clock-step", scenarios, "TestStepOfOneMemberClockShiftsNoTimestamp", []Edit{
		{"internal/clock/estimate.go", `if !e.acceptsWallClock(local) {`, `if false {`},
	}},
	{"fleet-time-changes-without-transition", scenarios, "TestMembersKeepOrderWhileTheirMedianChanges", []Edit{
		{"internal/clock/estimate.go", `if t := e.transition; t.endsAt != 0 {`, `if t := e.transition; false {`},
	}},
	{"transition-wait-ignores-floor", "internal/clock", "TestWaitInTransitionOutlastsFloor", []Edit{
		{"internal/clock/estimate.go", `if lead > 0 {`, `if false {`},
	}},
	{"fleet-counts-machine-twice", scenarios, "TestMembersOfOneMachineHaveOneVote", []Edit{
		{"internal/clock/median.go", `votes = selectVotePerMachine(votes)`, ``},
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
		{"internal/txn/oracle.go", `a.minTimestamp.RaiseValue(floor + 1)`, `_ = floor`},
	}},
	{"oracle-floor-is-not-awaited", scenarios, "TestCommitAboveSnapshotIsInvisibleBeforeItsWallTime", []Edit{
		{"internal/txn/oracle.go", `WaitForOracleFloor(ctx, use.bounds.Floor)`, `WaitForOracleFloor(ctx, 0)`},
	}},
	{"oracle-fence-is-not-declared", scenarios, "TestFrequentSnapshotsStarveNoWriter", []Edit{
		{"internal/txn/oracle.go", `if c.oracle.isBounded {`, `if true {`},
	}},
	{"shared-round-changes-its-timestamp", "internal/partition/oracle", "TestTimestampOfSharedRoundIsFinal", []Edit{
		{"internal/partition/oracle/rounds.go", `if s.findRound(selectedRoundID) < 0 ||`, `if true ||`},
	}},
	{"shared-round-is-found-at-any-version", "internal/partition/oracle", "TestLateParticipantDoesNotUseNextSharedRound", []Edit{
		{"internal/partition/oracle/rounds.go", ` && s.rounds[0].Version <= version`, ``},
	}},
	{"snapshot-reuses-unfenced-pass", scenarios, "TestCommitsDuringOracleRoundAreInSnapshot", []Edit{
		{"internal/read/present.go", ` || r.scan.minOracleVersion < round.Version`, ``},
	}},
	{"abandoned-round-stays-open", scenarios, "TestTimedOutSnapshotIsRetryableAndLeavesNoRound", []Edit{
		{"internal/read/present.go", `_ = r.Partitions.Oracle.EndRound(ctx, round)`, ``},
	}},
	{"clock-search-skips-unlisted-head", scenarios, "TestReadAcceptsFutureTimestampOfCommitInUnlistedPartition", []Edit{
		{"internal/partition/visit.go", `if covered.End == "" {`, `if true {`},
	}},
}
