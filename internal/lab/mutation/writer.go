package mutation

const writerMachine = "internal/partition/writer/machine"

// writerMutations break a writer's accounting of the copies of a request, and its order of requests.
var writerMutations = []Mutation{
	{"timed-out-put-leaves-no-copy", writerMachine, "TestTimedOutPutThatAppliesLateCommitsOnce", []Edit{
		{writerMachine + "/put.go", `p.AddCopy()`, ``},
	}},
	{"unapplied-put-leaves-copy", writerMachine, "TestFailedPutLeavesCopyUnlessItIsUnapplied", []Edit{
		{writerMachine + "/put.go", `!result.IsUnapplied`, `true`},
	}},
	{"deadline-refuses-write-despite-copy", writerMachine, "TestLostRaceNearDeadlineRefusesOnlyWriteWithoutCopy", []Edit{
		{writerMachine + "/put.go", `if p.MayApply() || `, `if `},
	}},
	{"release-trusts-body-that-is-read-back", writerMachine, "TestBodyThatIsReadBackConfirmsNothing", []Edit{
		{writerMachine + "/put.go", `m.endBatch(result.IsAccepted)`, `m.endBatch(result.IsOwn)`},
	}},
	{"digest-omits-large-value", "internal/format/head", "TestPredictedLargeValueNamesOnlyItsOwnReference", []Edit{
		{"internal/format/head/chained.go", `e.PutFixed(valueDigest[:])`, `_ = valueDigest`},
	}},
	{"idle-writer-drops-deferred-resolves", writerMachine, "TestDeferredResolveIsWrittenAfterMaxResolveDelay", []Edit{
		{writerMachine + "/machine.go", `kind == waitForWork && len(m.deferred.requests) == 0`, `kind == waitForWork`},
	}},
	{"withdrawal-ignores-running-put", writerMachine, "TestOnlyRequestWithoutCopyIsWithdrawn", []Edit{
		{writerMachine + "/withdrawal.go", `m.batch != nil && slices.Contains(m.batch.Plan.Requests, p)`, `false`},
	}},
	{"withdrawal-ignores-copy", writerMachine, "TestOnlyRequestWithoutCopyIsWithdrawn", []Edit{
		{writerMachine + "/withdrawal.go", `p.HasLeftInstance()`, `false`},
	}},
	{"withdrawal-ignores-running-action", writerMachine, "TestRequestIsNotWithdrawnFromRunningForward", []Edit{
		{writerMachine + "/withdrawal.go", `m.isActionUsingQueue ||`, ``},
	}},
}
