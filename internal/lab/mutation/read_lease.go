package mutation

const (
	leaseHolderFile   = peerPackage + "/readlease/holder.go"
	leaseClockFile    = peerPackage + "/readlease/clock.go"
	leaseWitnessFile  = peerPackage + "/readlease/witness.go"
	leaseMachineTest  = "TestStoppedClockOfSharedMachineGivesNoStaleRead"
	leaseScriptTest   = "TestScriptedWriteBesideIsolatedLeaseHolders"
	leaseFaultsTest   = "TestNoLeasedReadIsStaleAfterFault"
	leaseOrderingTest = "TestPutIsNotSentBeforeInvalidationIsAcknowledged"
)

var (
	missedInvalidation    = Edit{leaseHolderFile, `Invalidation{base.Revision, changedKeys}, false)`, `Invalidation{}, false)`}
	invalidationBesidePut = Edit{leaseHolderFile, `return s.waitForAcknowledgements(ctx, awaited)`, `return s.waitForAcknowledgements(ctx, awaited[:0])`}
	skippedExpiryWait     = Edit{"internal/partition/writer/read_lease.go", `readlease.AddDriftMargin(revoked.Duration)`, `readlease.AddDriftMargin(0)`}
)

// readLeaseMutations break the rules of read leases.
var readLeaseMutations = []Mutation{
	{"lease-misses-invalidation", scenarios, "TestLeasedReadWaitsForNoStoreRequestAtAnyMember", []Edit{missedInvalidation}},
	{"lease-invalidates-beside-put", scenarios, leaseOrderingTest, []Edit{invalidationBesidePut}},
	{"lease-revocation-skips-wait", scenarios, leaseFaultsTest, []Edit{skippedExpiryWait}},
	{"simulated-lease-misses-invalidation", "internal/lab/sim", leaseScriptTest, []Edit{missedInvalidation}},
	{"simulated-lease-invalidates-beside-put", "internal/lab/sim", leaseScriptTest, []Edit{invalidationBesidePut}},
	{"simulated-lease-revocation-skips-wait", "internal/lab/sim", leaseScriptTest, []Edit{skippedExpiryWait}},
	{"lease-ends-without-its-sub-leases", scenarios, leaseFaultsTest, []Edit{
		{leaseHolderFile, `sendInvalidationsLocked(Invalidation{}, true)`, `sendInvalidationsLocked(Invalidation{}, false)`},
	}},
	{"lease-trusts-one-clock", scenarios, leaseFaultsTest, []Edit{{leaseClockFile, `max(check.Elapsed-readingAge, 0)`, `time.Duration(0)`}}},
	{"lease-trusts-clock-of-same-machine", scenarios, leaseMachineTest, []Edit{{leaseClockFile, `first.machineID == s.machineID`, `member == s.mesh.GetSelf()`}}},
	{"lease-witness-shares-machine", scenarios, leaseMachineTest, []Edit{{leaseWitnessFile, `result.machineID != s.machineID`, `result.machineID != 0`}}},
	{"lease-ignores-unreachable-machine", scenarios, leaseMachineTest, []Edit{{leaseWitnessFile, `witness = 0`, `_ = witness`}}},
	{"lease-has-no-drift-margin", scenarios, "TestWriterWaitsForLeaseOnSlowClock", []Edit{{peerPackage + "/readlease/service.go", `duration + duration/10`, `duration`}}},
	{"lease-of-frozen-head-skips-wait", scenarios, "TestMergeWaitsForLeaseOfUpperHead", []Edit{skippedExpiryWait}},
	{"lease-ignores-suspension", "internal/base/config", "TestElapsedTimeCountsSuspensionAndIgnoresBackwardStep", []Edit{
		{"internal/base/config/config.go", `max(now.Sub(since), now.Round(0).Sub(since.Round(0)))`, `now.Sub(since)`},
	}},
	{"node-part-serves-other-slice", scenarios, "TestReplicaReadsPartsOfUpperNodesOnlyInTheirSlice", []Edit{
		{peerPackage + "/node_parts.go", `partKey{part.ID, bounds}`, `partKey{id: part.ID}`},
		{peerPackage + "/node_parts.go", `Get(partKey{id, n.bounds})`, `Get(partKey{id: id})`},
	}},
	{"lease-witness-is-no-client", scenarios, "TestFleetOnOneMachineUsesLeasesUntilAnotherMachineJoins", []Edit{
		{leaseWitnessFile, `if !known[member] {`, `if !known[member] && member.IsWorker() {`},
	}},
	{"lease-witness-outlasts-roster", scenarios, "TestFirstReadAfterAnotherMachineHasJoinedNeedsWitness", []Edit{
		{leaseWitnessFile, `w.rosterETag != rosterETag {`, `w.rosterETag == "" {`},
	}},
	{"lease-accepts-later-clock-reading", scenarios, "TestLeaseIsNotUsedWithClockReadingAfterItsRenewal", []Edit{{leaseClockFile, ` || readingAge < age`, ``}}},
	{"lease-holder-ignores-put-in-flight", scenarios, "TestLeasedReadSeesPutThatAppliesWithoutReply", []Edit{
		{leaseHolderFile, `[]Invalidation{{revision, l.pendingKeys}}`, `nil`},
	}},
	{"leased-view-serves-invalidated-keys", scenarios, "TestLeasedViewServesNoOtherKeyThatHasChanged", []Edit{
		{peerPackage + "/leased_reads.go", `permit.GetCurrentKeys(view.Revision, keys).IntersectRange(bounds)`, `bounds`},
	}},
	{"leased-view-serves-other-slices", scenarios, "TestLeasedViewServesNoOtherKeyThatHasChanged", []Edit{
		{peerPackage + "/leased_reads.go", `keys).IntersectRange(bounds))`, `keys))`},
	}},
	{"lease-misses-new-intent", scenarios, "TestLeasedReadSeesFlipOfIntent", []Edit{
		{"internal/format/head/read_lease.go", `append(h.listChangedWrites(base), `, `append(h.listChangedWrites(h), `},
	}},
}
