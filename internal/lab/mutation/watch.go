package mutation

// watchMutations break snapshot handles and waits.
var watchMutations = []Mutation{
	{"snapshot-handle-ignores-intents", scenarios, "TestSnapshotHandleHasAcknowledgedCommitsAtAnyClockOffset", []Edit{
		{"internal/engine/snapshot.go", `last.RaiseValue(timestamp)`, `last.RaiseValue(min(timestamp, segments[0].View.MaxCommitTimestamp))`},
	}},
	{"snapshot-handle-includes-later-commit", scenarios, "TestSnapshotHandleHasAcknowledgedCommitsAtAnyClockOffset", []Edit{
		{"internal/engine/snapshot.go", `e.runner.PassTimestamp(ctx, last.GetValue())`, `nil`},
	}},
	{"current-timestamp-ignores-own-commits", scenarios, "TestCurrentTimestampSeparatesCommitsWithoutRequest", []Edit{
		{"internal/txn/timestamp.go", `return r.maxAcknowledged.GetValue()`, `return r.Settings.GetWallMicros() - 1`},
	}},
}
