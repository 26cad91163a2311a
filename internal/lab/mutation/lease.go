package mutation

// leaseMutations break the fencing and the timing of table.LeaseTable.
var leaseMutations = []Mutation{
	{"lease-check-ignores-token", "table", "TestLeasePassesOnlyAfterExpiryOrRelease", []Edit{leaseCheckIgnoresToken}},
	{"ignored-lease-check-commits", "table", "TestHolderPausedBeforeCommitPointIsFenced", []Edit{
		{"table/lease.go", `engine.UnwrapHandle(tx).GetTransaction().RecordError(err)`, ``},
	}},
	{"lease-expires-by-later-clock", "table", "TestOneWrongClockDoesNotShortenLease", []Edit{
		{"table/lease.go", `.Store.GetConfirmedTime()`, `.Store.GetLatestTime(), true`},
	}},
	{"lease-waiter-overlooks-renewal", "table", "TestRunWithLeaseCancelsDisconnectedHolderBeforeSuccessorRuns", []Edit{
		{"table/lease.go", ` || current.renewalTimestamp != a.previous.renewalTimestamp`, ``},
	}},
}
