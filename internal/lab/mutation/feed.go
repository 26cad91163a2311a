package mutation

const feeds = "internal/feed"

// feedMutations make a change feed lose, repeat or invent changes.
var feedMutations = []Mutation{
	{"feed-skips-advance-clock", scenarios, "TestCheckpointPrecedesCommitOfSlowClockInIdlePartition", []Edit{
		{"internal/feed/worker.go", `s.keys.Start, s.timestamp); err`, `s.keys.Start, 0); err`},
	}},
	{"feed-skips-push", scenarios, "TestCheckpointPushesPendingWriter", []Edit{
		{"internal/read/changes.go", `p.view.HistoryFloors = nil`, `p.view.HistoryFloors, p.view.Intents = nil, nil`},
	}},
	{"feed-omits-committed-intents", scenarios, "TestFeedReadsCommittedIntentBelowClock", []Edit{
		{"internal/read/changes.go", `sources.addEntries(tree.SelectEntries(committed, keys))`, ``},
	}},
	{"feed-skips-subtrees-of-range-deletion", scenarios, "TestFeedDeliversCommitThatStaysAnIntent", []Edit{
		{"internal/read/changes.go", `if isDeleted {`, `if isDeleted && false {`},
	}},
	{"feed-starts-without-advance-clock", scenarios, "TestFeedThatStartsNowHasExactlyTheLaterCommits", []Edit{
		{"internal/feed/feed.go", `part[0].Start, timestamp)`, `part[0].Start, 0)`},
	}},
	{"feed-ignores-floors", scenarios, "TestFeedReportsRemovedChanges", []Edit{
		{"internal/feed/worker.go", `range view.HistoryFloors {`, `range view.HistoryFloors[:0] {`},
	}},
	{"feed-accepts-stubs", scenarios, "TestFeedReportsRemovedChanges", []Edit{
		{"internal/read/changes.go", `if acceptsStubs {`, `if true {`},
	}},
	{"feed-repeats-changes-after-reclaimed-node", scenarios, "TestFeedContinuesAfterItsNodesAreReclaimed", []Edit{
		{"internal/feed/worker.go", `w.rest.raiseRange(passed)`, `w.rest`},
	}},
	{"feed-passes-unfinished-key", feeds, "TestFeedsEqualModel", []Edit{
		{"internal/feed/worker.go", `keyrange.ForKey(last.Key), last.Timestamp}`, `keyrange.ForKey(last.Key), until}`},
	}},
	{"feed-passes-dropped-changes", feeds, "TestFeedsEqualModel", []Edit{
		{"internal/feed/delivery.go", `f.scanned.clampTimestamps(0, ceiling)`, `f.scanned`},
	}},
	{"feed-passes-ceiling", feeds, "TestFeedsEqualModel", []Edit{
		{"internal/feed/delivery.go", `min(p.timestamp, ceiling)`, `p.timestamp`},
	}},
	{"feed-accepts-foreign-cursor", "table", "TestFeedRefusesCursorOfAnotherCollection", []Edit{
		{"internal/feed/feed.go", `e.PutString(f.selection.Name)`, ``},
	}},
}
