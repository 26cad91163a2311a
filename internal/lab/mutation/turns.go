package mutation

// turnMutations break the turns of hot closures, and the inboxes and subscriptions of owned heads.
var turnMutations = []Mutation{
	{"stalled-holder-skips-validation", scenarios, "TestStalledHolderLosesItsTurnWithinMilliseconds", []Edit{
		{"internal/txn/transaction.go", `reads = append(reads, *t.chainedRead)`, `_ = reads`},
	}},
	{"condition-precedes-chained-read", scenarios, "TestConditionIsEvaluatedAfterChainedReadIsStored", []Edit{
		{"internal/txn/commit.go", `a.conditionFreshness = a.partitions.RequireFresh()`, ``},
	}},
	{"final-refusal-is-replaced", scenarios, "TestFinalFailureRefusesDelayedFirstRequest", []Edit{
		{"internal/txn/record.go", ` && r.result != finalRefusalResult`, ``},
	}},
	{"queued-add-is-predicted", scenarios, "TestClosureNeverReadsPredictedSum", []Edit{
		{"internal/delivery/turn/queued.go", `!isReplacement || `, `!isReplacement && false || `},
	}},
	{"renewal-omits-notifications", scenarios, "TestSubscribedWaitEndsAfterBoundedDelay", []Edit{
		{peerPackage + "/notify.go", `time.Since(member.firedAt) >= policy.NotificationTimeout`, `false`},
	}},
	{"subscription-ignores-intents", scenarios, "TestSubscribedWaitEndsAfterBoundedDelay", []Edit{
		{"internal/format/head/watch.go", `in.HasSelectedWriteIn(read.Keys, IsVisibleKey)`, `false`},
	}},
	{"subscription-ignores-split", scenarios, "TestSubscribedWaitEndsAfterBoundedDelay", []Edit{
		{peerPackage + "/watch_slice.go", ` || !view.Keys.ContainsRange(w.read.Keys)`, ``},
	}},
	{"retry-reads-superseded-revision", scenarios, "TestRetryIgnoresCachedRevisionThatOwnerHasReplaced", []Edit{
		{"internal/partition/excerpts.go", `h.heads.EvictEarlierView(view)`, ``},
	}},
	{"inbox-copy-is-forgotten", scenarios, "TestSenderRecordsRejectionOfRequestInInbox", []Edit{
		{"internal/delivery/outbox/inbox_route.go", `p.MayApply, p.WasSent = true, true`, `p.WasSent = true`},
	}},
	{"combiner-forwards-to-owner", scenarios, "TestMemberThatCombinesReturnsHeadAfterPartitionHeals", []Edit{
		{peerPackage + "/route.go", `case p.IsUnattended:`, `case false:`},
	}},
	{"combiner-keeps-owned-head", scenarios, "TestCombinerReturnsHeadToItsOwner", []Edit{
		{"internal/format/head/apply.go", `if r.IsFromOwner {`, `if false {`},
	}},
}
