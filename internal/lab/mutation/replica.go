package mutation

// replicaMutations break the rules of read replicas.
var replicaMutations = []Mutation{
	{"scan-expands-pointer-of-point-read", scenarios, "TestListingAcrossSliceOfOneKeyHasOnlyNewestVersions", []Edit{
		{peerPackage + "/trees.go", `t.linkSubtrees(f)`, ``},
	}},
	{"replica-answers-from-cache", scenarios, "TestReplicaConfirmsEachStrongReadThroughTheOwner", []Edit{
		{peerPackage + "/replica.go", `s.getFreshness(query)`, `s.getFreshness(&headQuery{})`},
	}},
	{"owner-confirms-replica-from-cache", scenarios, "TestReplicaConfirmsEachStrongReadThroughTheOwner", []Edit{
		{peerPackage + "/follow.go", `isStrong: query.isStrong`, `isStrong: false`},
	}},
	{"validator-confirms-replica-from-cache", scenarios, "TestValidatorConfirmsStrongReadsInPlaceOfOwner", []Edit{
		{peerPackage + "/follow.go", `isStrong: query.isStrong`, `isStrong: query.isStrong && query.unit == HashHead(query.start)`},
	}},
	{"replica-joins-earlier-call", scenarios, "TestReplicaAnswersNoReadFromEarlierCallToOwner", []Edit{
		{"internal/delivery/fetch.go", `freshness.AcceptsRequest(outstanding.sequence, outstanding.requestedAt)`, `true`},
	}},
	{"replica-dates-reply-on-arrival", scenarios, "TestReplicaAnswersNoReadFromEarlierCallToOwner", []Edit{
		{peerPackage + "/follower.go", `max(view.sequence, freshness.Sequence)`, `s.host.RequireFresh().Sequence`},
	}},
	{"replica-bypasses-owner-with-cached-head", scenarios, "TestReplicaReadsStoreIfOwnerIsLate", []Edit{
		{peerPackage + "/follower.go", `LoadStoredView(ctx, f.start, freshness)`, `LoadStoredView(ctx, f.start, delivery.Freshness{})`},
	}},
	{"hedge-result-is-dropped", scenarios, "TestLateReadIsHedgedToAnotherMember", []Edit{
		{peerPackage + "/hedge.go", `hedge(ctx); err == nil`, `hedge(ctx); err == nil && false`},
	}},
	{"replica-continues-in-later-revision", scenarios, "TestReadContinuesInItsRevisionAtReplicaOfNextKey", []Edit{
		{peerPackage + "/follower.go", `return view.servedRevision, nil`, `return f.latest.Load().servedRevision, nil`},
	}},
	{"replica-claims-intents-of-other-slices", scenarios, "TestReplicaHidesNoIntentOfAnotherSlice", []Edit{
		{partialViewFile, `*h, s.IntentKeys,`, `*h, keyrange.Range{},`},
	}},
	{"replica-answers-without-intents-of-extent", "internal/format/head", "TestSliceMatchesItsHeadAfterEachChange", []Edit{
		{"internal/format/head/slice.go", ` && s.HasIntentsIn(span)`, ``},
	}},
	{"replica-scans-beyond-its-slice", scenarios, "TestListingAcrossSlicesSurvivesMovesAndDeathsOfReplicas", []Edit{
		{peerPackage + "/trees.go", `options.Keys = options.Keys.IntersectRange(bounds)`, ``},
	}},
	{"replica-reuses-search-of-earlier-buffer", scenarios, "TestReplicaSearchesAgainAfterChange", []Edit{
		{"internal/format/head/slice.go", `tree.SelectEntries(other.Live, keys)`, `tree.SelectEntries(s.Live, keys)`},
	}},
	{"replica-reuses-search-of-earlier-tree", scenarios, "TestReplicaSearchesAgainAfterChange", []Edit{
		{"internal/format/head/slice.go", `s.TreeVersion == other.TreeVersion && `, ``},
	}},
	{"slice-retains-changed-entry", "internal/format/head", "TestSliceMatchesItsHeadAfterEachChange", []Edit{
		{"internal/format/head/slice.go", `base[0] != *entry`, `base[0].Key != entry.Key`},
	}},
	{"prewritten-insert-trusts-earlier-revision", scenarios, "TestInsertFindsValueThatReplicaHasNotSeen", []Edit{
		{"internal/txn/absence.go", `return err == nil && !isChanged`, `return err == nil || !isChanged`},
	}},
}
