package mutation

const (
	meshPackage      = "internal/delivery/peer/mesh"
	placementPackage = "internal/placement"
	tlsnetPackage    = "internal/delivery/peer/tlsnet"
)

// meshMutations break the authentication of peers, the bounds on what a caller can consume, and the rules of moves.
var meshMutations = []Mutation{
	{"mesh-authorizes-any-key", meshPackage, "TestOnlyWritersOfTheDatabaseAreAuthorized", []Edit{
		{meshPackage + "/view.go", `index, isFound = v.indexByKey[key]`, `index, isFound = v.indexByKey[key], len(v.members) > 0`},
	}},
	{"mesh-refreshes-without-limit", meshPackage, "TestUnknownKeysAndFalseVersionsCauseBoundedRequests", []Edit{
		{meshPackage + "/view.go", `policy.MinRosterRefreshInterval-time.Since(startedAt)`, `0`},
	}},
	{"mesh-evicts-without-objection", meshPackage, "TestIsolatedMemberEvictsNoOne", []Edit{
		{meshPackage + "/evict.go", ` - m.table.getEvictionDelay(member.ID, current.version > member.SuspectedVersion)`, ``},
	}},
	{"mesh-trusts-claimed-proof", meshPackage, "TestMemberWithoutWriteAccessIsEvicted", []Edit{
		{meshPackage + "/proof.go", `return errWrongProof`, `return nil`},
	}},
	{"mesh-accepts-delegated-proof", meshPackage, "TestProofNamesItsWriter", []Edit{
		{meshPackage + "/proof.go", `e.PutUint(uint64(writer))`, ``},
	}},
	{"mesh-readmits-outdated-join-record", meshPackage, "TestNewRosterAdmitsNoEarlierJoinRecord", []Edit{
		{meshPackage + "/join.go", `range outdated {`, `range outdated[:0] {`},
	}},
	{"move-leaves-queue-at-former-owner", scenarios, "TestFormerOwnerReturnsQueuedRequestToItsCaller", []Edit{
		{peerPackage + "/route.go", `len(r.writes) > 0 || `, ``},
	}},
	{"move-returns-to-flapping-member", placementPackage, "TestFlappingMemberStopsGettingUnits", []Edit{
		{placementPackage + "/health.go", `backoffFactor*h.duration`, `h.duration`},
	}},
	{"move-follows-common-lag", meshPackage, "TestFaultOfWholeFleetMovesNothing", []Edit{
		{placementPackage + "/health.go", `lagRatio*peerLag`, `0*peerLag`},
	}},
	{"move-follows-common-store-delay", meshPackage, "TestFaultOfWholeFleetMovesNothing", []Edit{
		{placementPackage + "/health.go", `storeDelayRatio*peerDelay`, `0*peerDelay`},
		{meshPackage + "/probe.go", `result.hasPeerDelay = f.requestProbes(ctx, uint64(slot)) == nil`, `result.hasPeerDelay = true`},
	}},
	{"mesh-accepts-any-server", tlsnetPackage, "TestServerWithAnotherKeyReceivesNoRequest", []Edit{
		{tlsnetPackage + "/client.go", `if key != target.Key {`, `if false && key != target.Key {`},
	}},
	{"mesh-keeps-unknown-caller", tlsnetPackage, "TestInvalidConnectionIsClosed", []Edit{
		{tlsnetPackage + "/server.go", ` || !server.AuthorizeKey(handshakeCtx, key)`, ``},
	}},
	{"mesh-serves-evicted-caller", tlsnetPackage, "TestUnauthorizedKeyIsRefused", []Edit{
		{"internal/base/transport/call.go", `if !server.AuthorizeKey(ctx, c.Caller) {`, `if false {`},
	}},
	{"refusal-hides-earlier-call", scenarios, "TestCallThatAnOwnerHasReceivedIsNeverReportedAsRefused", []Edit{
		{peerPackage + "/call.go", `mayBeHandled = mayBeHandled || `, `mayBeHandled = `},
	}},
	{"any-overload-is-a-refusal", scenarios, "TestRefusedCommitWithAnotherCopyIsNotRetryable", []Edit{
		{peerPackage + "/route.go", `errors.Is(c.err, transport.ErrRefused) &&`, `(errors.Is(c.err, transport.ErrRefused) || errors.Is(c.err, overload.ErrShed)) &&`},
	}},
	{"mesh-accepts-oversized-message", tlsnetPackage, "TestOversizedMessageIsRefusedByItsHeader", []Edit{
		{tlsnetPackage + "/frames.go", `case size > transport.MaxMessageSize:`, `case false:`},
	}},
}
