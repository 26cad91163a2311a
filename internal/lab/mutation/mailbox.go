package mutation

// mailboxMutations break the rules of calls through the store.
var mailboxMutations = []Mutation{
	{"mailbox-accepts-reply-to-other-call", scenarios, "TestIsolatedCallerCommitsWithoutHeadsOrNodes", []Edit{
		{"internal/delivery/mailbox/sender.go", `return r.id == c.id`, `return true`},
	}},
	{"mailbox-is-outside-erasure", scenarios, "TestMailboxesCloseAfterCutAndErasureEmptiesThem", []Edit{
		{"internal/delivery/mailbox/service.go", `s.names.GetAllOutboxesPrefix()`, `s.names.GetDatabasePrefix()`},
	}},
}
