package mutation

// conflictMutations break the lock queue and the sharing of uploads between attempts.
var conflictMutations = []Mutation{
	{"expired-value-is-installed", scenarios, "TestValueThatLostItsHoldIsUploadedAgain", []Edit{
		{"internal/format/head/apply.go", `if h.hasExpiredValue(r) {`, `if false {`},
	}},
	{"held-value-in-doubt-is-reclaimed", scenarios, "TestHeldValueOfAttemptInDoubtIsKept", []Edit{
		{"internal/txn/uploads.go", `!user.state.mayHaveCommitted()`, `user.state != stateCommitted`},
	}},
	{"racer-resolves-pending-rival", scenarios, "TestPrewriteOfRacerResolvesOnlyEndedRivals", []Edit{
		{"internal/txn/ticket.go", `conflict.Blocker{Owner: owner}`, `conflict.Blocker{Owner: owner, Status: head.Status{Attempt: owner.Attempt, State: head.StateAborted}}`},
	}},
	{"late-lock-raises-intent-timestamp", heads, "TestLateAdvisoryLockKeepsMinTimestampOfIntent", []Edit{
		{"internal/format/head/intent.go", `locks); len(in.Writes) == 0 {`, `locks); true {`},
	}},
}
