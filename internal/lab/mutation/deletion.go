package mutation

// rangeDeletionMutations break the ordinary deletion of a range of records.
var rangeDeletionMutations = []Mutation{
	{"range-deletion-leaves-index-entries", "table", "TestDeleteRangeDeletesOnlyItsQueryAndKeepsHistory", []Edit{
		{"internal/indexing/delete_range.go", ` || table.HasManifests`, ` || table == nil`},
	}},
	{"range-deletion-covers-other-tables", "table", "TestDeleteRangeDeletesOnlyItsQueryAndKeepsHistory", []Edit{
		{"internal/indexing/delete_range.go", ` || !d.IsContiguous(scan.Keys)`, ``},
	}},
	{"put-after-range-deletion-keeps-old-fields", "table", "TestDeleteRangeFollowsProgramOrder", []Edit{
		{"internal/indexing/maintain.go", ` || s.isInDeletedRange(write.Key)`, ``},
	}},
}

// expiryMutations break the expiry of single records.
var expiryMutations = []Mutation{
	{"expiry-trusts-listing", "table", "TestExpiryKeepsRecordThatWasRenewedDuringPass", []Edit{
		{"internal/jobs/expiry/pass.go", ` && s.dueValues.ContainsKey(entries[0].Value)`, ``},
	}},
	{"expiry-uses-later-clock", "table", "TestOneWrongClockNeitherAdvancesNorDelaysExpiry", []Edit{
		{"internal/jobs/expiry/pass.go", `now, isKnown := s.engine.GetResolver().Store.GetConfirmedTime()`, `now, isKnown := s.engine.GetResolver().Store.GetLatestTime(), true`},
	}},
	{"expiry-keeps-slow-leader", "table", "TestOneWrongClockNeitherAdvancesNorDelaysExpiry", []Edit{
		{"internal/jobs/expiry/election.go", ` || now-state.heartbeatMicros > leaderTimeout.Microseconds()`, ``},
	}},
	{"expiry-followers-probe-at-fixed-interval", "table", "TestExpiryCostDoesNotGrowWithInstances", []Edit{
		{"internal/jobs/expiry/election.go", `AddJitter(c.probeInterval)`, `AddJitter(10 * fleetProbeInterval)`},
	}},
}
