package mutation

// standbyMutations break replication and promotion.
var standbyMutations = []Mutation{
	{"standby-reads-beyond-checkpoint", "admin", "TestPausedReplicatorWritesNothingAfterPromotion", []Edit{
		{"internal/jobs/standby/apply.go", `purgeSize := 0`, `purgeSize := 0; _ = r.publishCheckpoint(ctx, r.pass, false)`},
	}},
	{"standby-copies-version-twice", "internal/format/head", "TestOverlappingCopiesAddEachVersionOnce", []Edit{
		{"internal/format/head/copy.go", `h.CopiedSequences.containsRange(SequenceRange{sequence, sequence + 1})`, `sequence == 0`},
	}},
	{"promotion-omits-staged-pass", "admin", "TestPausedReplicatorWritesNothingAfterPromotion", []Edit{
		{"internal/jobs/standby/standby.go", `err = r.sealPass(ctx, primary); err == nil`, `err = r.sealPass(ctx, primary); false`},
	}},
	{"planned-promotion-leaves-primary-writable", "admin", "TestStandbyServesWholeTransactionsBesideKilledReplicators", []Edit{
		{"admin/standby_promotion.go", `options.Primary, true)`, `options.Primary, false)`},
	}},
	{"second-standby-is-promoted", "admin", "TestPrimaryHasOneSuccessor", []Edit{
		{"internal/jobs/standby/successor.go", `stored.fenceVersion < fenceVersion:`, `stored.fenceVersion < fenceVersion || stored.id != id:`},
	}},
	{"primary-is-released-beside-paused-promotion", "admin", "TestPausedPromotionAndReturnToPrimaryLeaveOneWriter", []Edit{
		{"internal/jobs/standby/successor.go", `&& !c.isRevocable &&`, `&& false &&`},
	}},
	{"standby-publishes-history-with-gap", "admin", "TestStandbyShowsNoVersionBeforeMissingOne", []Edit{
		{"internal/jobs/standby/purges.go", `if floor.Timestamp > checkpoint.Timestamp {`, `if floor.Timestamp > checkpoint.Timestamp && false {`},
	}},
	{"standby-ignores-purges", "admin", "TestStandbyHasVersionsAndRemovalsOfItsPrimary", []Edit{
		{"internal/format/head/purge_clocks.go", `PurgeClock{id, h.Clock}`, `PurgeClock{id, 0}`},
	}},
	{"standby-misses-purge-during-capture", "admin", "TestErasureDuringCaptureLeavesNoDeletedValue", []Edit{
		{"internal/jobs/standby/capture.go", `return !slices.Contains(knownIDs, purge.ID)`, `return false`},
	}},
	{"standby-drops-unfinished-purge", "admin", "TestStandbyFollowsCommitsDuringItsErasure", []Edit{
		{"internal/jobs/standby/capture.go", `, LastBlock: c.listUnfinishedPurges()`, ``},
	}},
	{"purge-log-keeps-erased-keys", "admin", "TestRemovalsMakeReplicatorReadOnlyTheirKeys", []Edit{
		{"internal/jobs/removal/erase.go", `r.unlogErasures(ctx, logged, `, `r.unlogErasures(ctx, logged[:0], `},
	}},
	{"planned-promotion-finishes-forced-one", "admin", "TestPlannedPromotionRefusesToFinishForcedOne", []Edit{
		{"internal/jobs/standby/standby.go", `primary != nil && r.pass.PrimaryFence == 0`, `false`},
	}},
	{"standby-trusts-cached-catalog", "admin", "TestStandbyHasVersionsAndRemovalsOfItsPrimary", []Edit{
		{"internal/catalog/cache.go", `Directory.Standby != nil &&`, `Directory.Standby == nil && false &&`},
	}},
	{"forced-promotion-accepts-later-cursor", "admin", "TestFeedCursorsAfterPromotion", []Edit{
		{"internal/partition/directory/standby.go", `if c.IsLossless {`, `if true {`},
	}},
}
