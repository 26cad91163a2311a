package mutation

// Both a scripted test and a script of the simulation must detect these edits.
var (
	expiryTrustsListing         = Edit{"internal/jobs/expiry/pass.go", ` && s.dueValues.ContainsKey(entries[0].Value)`, ``}
	expiryUsesLaterClock        = Edit{"internal/jobs/expiry/pass.go", `now, isKnown := s.engine.GetResolver().Store.GetConfirmedTime()`, `now, isKnown := s.engine.GetResolver().Store.GetLatestTime(), true`}
	rangeDeletionIgnoresIndexes = Edit{"internal/indexing/delete_range.go", ` || table.HasManifests`, ` || table == nil`}
	leaseCheckIgnoresToken      = Edit{"table/lease.go", `records[0].Timestamp != lease.Token`, `!records[0].Exists`}
)

// rangeDeletionMutations break the ordinary deletion of a range of records.
var rangeDeletionMutations = []Mutation{
	{"range-deletion-leaves-index-entries", "table", "TestDeleteRangeDeletesOnlyItsQueryAndKeepsHistory", []Edit{rangeDeletionIgnoresIndexes}},
	{"range-deletion-covers-other-tables", "table", "TestDeleteRangeDeletesOnlyItsQueryAndKeepsHistory", []Edit{
		{"internal/indexing/delete_range.go", ` || !d.IsContiguous(scan.Keys)`, ``},
	}},
	{"cancellation-reverts-range-deletion", "internal/jobs", "TestCancellationKeepsRangeDeletionAtAnyTime", []Edit{
		{"internal/jobs/range_deletion.go", `!held.Current.IsTombstone() ||`, `held.Current.IsTombstone() ||`},
	}},
	{"put-after-range-deletion-keeps-old-fields", "table", "TestDeleteRangeFollowsProgramOrder", []Edit{
		{"internal/indexing/maintain.go", `s.isInDeletedRange(write.Key)`, `false`},
	}},
}

// expiryMutations break the expiry of single records.
var expiryMutations = []Mutation{
	{"expiry-trusts-listing", "table", "TestExpiryKeepsRecordThatWasRenewedDuringPass", []Edit{expiryTrustsListing}},
	{"expiry-overtakes-restore", "table", "TestExpiryDoesNotStopRestore", []Edit{
		{"internal/jobs/batch_log.go", `record.Timestamp <= job.Cutoff || `, ``},
	}},
	{"expiry-in-flight-overtakes-restore", "table", "TestExpiryInFlightDoesNotStopRestore", []Edit{
		{"internal/jobs/expiry/pass.go", `jobs.LogExpiry(run, due)`, `jobs.LogExpiry(run, nil)`},
	}},
	{"expiry-hides-revertible-version", "table", "TestCancellationRevertsVersionThatHasExpired", []Edit{
		{"internal/jobs/batch_log.go", ` || log.getOrigin(&record) != originForeign`, ``},
	}},
	{"expiry-uses-later-clock", "table", "TestOneWrongClockNeitherAdvancesNorDelaysExpiry", []Edit{expiryUsesLaterClock}},
	{"expiry-keeps-slow-leader", "table", "TestOneWrongClockNeitherAdvancesNorDelaysExpiry", []Edit{
		{"internal/jobs/expiry/election.go", ` || now-state.heartbeatMicros > leaderTimeout.Microseconds()`, ``},
	}},
	{"expiry-followers-probe-at-fixed-interval", "table", "TestExpiryCostDoesNotGrowWithInstances", []Edit{
		{"internal/jobs/expiry/election.go", `AddJitter(c.probeInterval)`, `AddJitter(10 * fleetProbeInterval)`},
	}},
}

// simulatedDeletionMutations show that the clients of the simulation check expiry, range deletion and leases.
var simulatedDeletionMutations = []Mutation{
	{"simulated-expiry-trusts-listing", "internal/lab/sim", "TestScriptedRenewalDuringExpiryPass", []Edit{expiryTrustsListing}},
	{"simulated-expiry-uses-later-clock", "internal/lab/sim", "TestScriptedExpiryWithStoreClockAhead", []Edit{expiryUsesLaterClock}},
	{"simulated-range-deletion-leaves-index-entries", "internal/lab/sim", "TestScriptedDeletionOfIndexedRange", []Edit{rangeDeletionIgnoresIndexes}},
	{"simulated-lease-check-ignores-token", "internal/lab/sim", "TestScriptedWriteWithSupersededLease", []Edit{leaseCheckIgnoresToken}},
}
