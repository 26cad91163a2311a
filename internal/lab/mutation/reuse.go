package mutation

const (
	reclaimFile = "internal/partition/objects/reclaim.go"
	installFile = "internal/partition/maintenance/edit.go"
)

// reuseMutations break the rules for writing a node over a replaced one.
var reuseMutations = []Mutation{
	{"reuse-reads-any-node-in-slot", scenarios, "TestStaleViewDoesNotReadNodeInReusedObject", []Edit{
		{"internal/format/tree/node.go", `if err == nil && n.ID != id {`, `if false {`},
	}},
	{"reuse-reclaims-any-node-in-slot", scenarios, "TestGarbageCollectionKeepsReusedObjectOfFlushInProgress", []Edit{
		{reclaimFile, `node.ID.BaseRevision >= horizon:`, `false:`},
	}},
	{"reuse-leaves-garbage-entry", scenarios, "TestLateReclamationKeepsNodeInReusedObject", []Edit{
		{installFile, `edit.Reclaimed = append(edit.Reclaimed, spares[node.ID.ReusedSlot].ID)`, ``},
	}},
	{"reuse-ignores-lost-spare", scenarios, "TestFlushSucceedsAfterItsSpareWasReclaimed", []Edit{
		{"internal/partition/objects/objects.go", `if err != nil || !isOwn {`, `if err != nil && !isOwn {`},
	}},
	{"reuse-forgets-undecided-node", scenarios, "TestNodeOfKilledFlushInReusedObjectIsReclaimed", []Edit{
		{reclaimFile, `return false, 0, nil // An unreadable`, `return true, 0, nil // An unreadable`},
	}},
	{"reuse-sweep-ignores-replaced-content", scenarios, "TestErasureReclaimsNodeThatReplacesSpareDuringSweep", []Edit{
		{"internal/partition/sweep/reachability.go", `return p.checkObject(ctx, id, freshness)`, `return nil, nil`},
	}},
	{"reuse-reclaims-dropped-entry", scenarios, "TestGarbageCollectionKeepsReusedObjectOfFlushInProgress", []Edit{
		{"internal/partition/sweep/sweep.go", `slices.DeleteFunc(listGarbageIDs(p.view),`, `slices.DeleteFunc(slices.Clone(undecided),`},
	}},
	{"reuse-sweeps-entry-of-other-head", scenarios, "TestStaleSweepOfMergedHeadKeepsObjectThatAbsorberReuses", []Edit{
		{"internal/partition/sweep/sweep.go", `ids[index].Head == head.GetID(p.view.Keys.Start)`, `true`},
	}},
	{"created-spare-is-not-listed-as-garbage", scenarios, "TestFlushAfterBacklogReservesNoNames", []Edit{
		{installFile, `slices.Concat(replaced, created)`, `replaced`},
	}},
}
