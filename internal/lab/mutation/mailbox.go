package mutation

// mailboxMutations break the rules of calls through the store.
var mailboxMutations = []Mutation{
	{"mailbox-accepts-reply-to-other-call", scenarios, "TestIsolatedCallerCommitsWithoutHeadsOrNodes", []Edit{
		{"internal/delivery/mailbox/sender.go", `return r.id == c.id`, `return true`},
	}},
	{"mailbox-trusts-every-lost-race", "internal/delivery/mailbox", "TestAppliedPutWhoseEntryHasExpiredIsNotUnapplied", []Edit{
		{"internal/delivery/mailbox/slot.go", `case isPutUnapplied(previous, currentEntries):`, `case len(previous) > 0:`},
	}},
	{"mailbox-is-outside-erasure", scenarios, "TestMailboxesCloseAfterCutAndErasureEmptiesThem", []Edit{
		{"internal/delivery/mailbox/service.go", `s.names.GetAllOutboxesPrefix()`, `s.names.GetDatabasePrefix()`},
	}},
}
