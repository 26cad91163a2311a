package mutation

// turnMutations break the turns of hot closures, and the slots and subscriptions of owned heads.
var turnMutations = []Mutation{
	{"reused-read-skips-validation", scenarios, "TestChainedClosureRerunsIfItsPredecessorFails", []Edit{
		{"internal/txn/transaction.go", `append(t.session.GetReads(), t.reusedReads...)`, `t.session.GetReads()`},
	}},
	{"condition-precedes-chained-read", scenarios, "TestConditionIsEvaluatedAfterChainedReadIsStored", []Edit{
		{"internal/txn/run.go", `t.isSpeculative && t.wasValidated`, `t.isSpeculative && isCondition`},
	}},
	{"library-error-uses-up-key", scenarios, "TestOnlyConditionOrApplicationErrorUsesUpKey", []Edit{
		{"internal/txn/idempotency.go", ` && usesUpKey(outcome)`, ``},
	}},
	{"final-refusal-is-replaced", scenarios, "TestFinalFailureRefusesDelayedFirstRequest", []Edit{
		{"internal/txn/record.go", ` && r.result != finalRefusalResult`, ``},
	}},
	{"queued-add-is-predicted", scenarios, "TestClosureNeverReadsPredictedSum", []Edit{
		{"internal/delivery/turn/prediction.go", ` && write.Operation != head.OperationDelete`, ` && false`},
		{"internal/format/head/chained.go", `if isPredicted {`, `if false {`},
	}},
	{"reused-range-skips-validation", scenarios, "TestRangeThatIsReusedInTurnIsValidated", []Edit{
		{"internal/txn/speculation.go", `append(result.reads, covering)`, `nil`},
	}},
	{"predicted-range-entry-skips-validation", scenarios, "TestScanInTurnRerunsIfItsPredecessorFails", []Edit{
		{"internal/txn/range_turn.go", `append(t.reusedReads, head.NewChainedRead(version, true))`, `t.reusedReads[:]`},
	}},
	{"range-in-turn-skips-validation", scenarios, "TestScanInTurnIsValidated", []Edit{
		{"internal/txn/range_turn.go", `append(t.reusedReads, passed)`, `t.reusedReads[:]`},
	}},
	{"digest-omits-value", heads, "TestChainedReadNamesEveryPredictedField", []Edit{
		{"internal/format/head/chained.go", `e.PutString(version.Value)`, ``},
	}},
	{"digest-omits-timestamp", scenarios, "TestClosureRerunsIfPredictedTimestampIsWrong", []Edit{
		{"internal/format/head/chained.go", `e.PutUint(timestamp)`, ``},
	}},
	{"retained-intent-differs-from-last-run", scenarios, "TestRewriteDropsIntentThatDependsOnLostRead", []Edit{
		{"internal/txn/repair.go", `!isRepairable || !slices.Equal(a.call.fences, a.retained.fences)`, `!isRepairable && false`},
	}},
	{"anchored-run-trusts-reused-reads", scenarios, "TestAnchoredRunRechecksReusedReads", []Edit{
		{"internal/txn/run.go", `if isValid && !t.isSpeculative {`, `if false {`},
	}},
	{"append-ignores-status-clock", scenarios, "TestPrewrittenAppendReadsEachStatusObjectOnce", []Edit{
		{"internal/conflict/bound.go", `bound.RaiseValue(view.Clock)`, ``},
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
	{"retry-reads-superseded-revision", scenarios, "TestOwnerReplyEvictsSupersededRevision", []Edit{
		{"internal/partition/partial_views.go", `h.heads.EvictEarlierView(view)`, ``},
	}},
	{"slot-copy-is-forgotten", scenarios, "TestSenderRecordsRejectionOfRequestInSlot", []Edit{
		{"internal/delivery/outbox/owner_route.go", `p.AddCopy()`, ``},
	}},
	{"combiner-forwards-to-owner", scenarios, "TestMemberThatCombinesReturnsHeadAfterPartitionHeals", []Edit{
		{peerPackage + "/route.go", `case p.IsUnattended:`, `case false:`},
	}},
	{"combiner-keeps-owned-head", scenarios, "TestCombinerReturnsHeadToItsOwner", []Edit{
		{"internal/format/head/apply.go", `if r.IsFromOwner {`, `if false {`},
	}},
}
