package mutation

// standbyMutations break replication and promotion.
var standbyMutations = []Mutation{
	{"standby-reads-beyond-checkpoint", "admin", "TestPausedReplicatorWritesNothingAfterPromotion", []Edit{
		{"internal/jobs/standby/apply.go", `hasPurges := false`, `hasPurges := r.publishCheckpoint(ctx, r.pass) != nil`},
	}},
	{"standby-copies-version-twice", "internal/format/head", "TestOverlappingCopiesAddEachVersionOnce", []Edit{
		{"internal/format/head/copy.go", `h.CopiedSequences.containsRange(SequenceRange{sequence, sequence + 1})`, `sequence == 0`},
	}},
	{"promotion-omits-staged-pass", "admin", "TestPausedReplicatorWritesNothingAfterPromotion", []Edit{
		{"internal/jobs/standby/standby.go", `err = r.sealPass(ctx, primary); err == nil`, `err = r.sealPass(ctx, primary); false`},
	}},
	{"planned-promotion-leaves-primary-writable", "admin", "TestStandbyServesWholeTransactionsBesideKilledReplicators", []Edit{
		{"admin/standby.go", `options.Primary, true)`, `options.Primary, false)`},
	}},
	{"standby-ignores-purges", "admin", "TestStandbyHasVersionsAndRemovalsOfItsPrimary", []Edit{
		{"internal/format/head/purge.go", `h.PurgeClock = h.Clock`, `h.PurgeClock = 0`},
	}},
	{"standby-trusts-cached-catalog", "admin", "TestStandbyHasVersionsAndRemovalsOfItsPrimary", []Edit{
		{"internal/catalog/cache.go", `Directory.Standby != nil &&`, `Directory.Standby == nil && false &&`},
	}},
	{"forced-promotion-accepts-later-cursor", "admin", "TestFeedCursorsAfterPromotion", []Edit{
		{"internal/feed/origin.go", `promotion.IsLossless &&`, ``},
	}},
}
