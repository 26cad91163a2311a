package mutation

const (
	meshPackage   = "internal/delivery/peer/mesh"
	tlsnetPackage = "internal/delivery/peer/tlsnet"
)

// meshMutations break the authentication of peers, and the bounds on what a caller can consume.
var meshMutations = []Mutation{
	{"mesh-authorizes-any-key", meshPackage, "TestOnlyWritersOfTheDatabaseAreAuthorized", []Edit{
		{meshPackage + "/view.go", `if v.members[index].Key == key {`, `if index >= 0 {`},
	}},
	{"mesh-refreshes-without-limit", meshPackage, "TestUnknownKeysAndFalseVersionsCauseBoundedRequests", []Edit{
		{meshPackage + "/view.go", `policy.MinRosterRefreshInterval-time.Since(startedAt)`, `0`},
	}},
	{"mesh-evicts-without-objection", meshPackage, "TestIsolatedMemberEvictsNoOne", []Edit{
		{meshPackage + "/evict.go", ` - m.store.GetDelay(policy.EvictionDelay)`, ``},
	}},
	{"mesh-accepts-any-server", tlsnetPackage, "TestServerWithAnotherKeyReceivesNoRequest", []Edit{
		{tlsnetPackage + "/client.go", `if key != target.Key {`, `if false && key != target.Key {`},
	}},
	{"mesh-keeps-unknown-caller", tlsnetPackage, "TestInvalidConnectionIsClosed", []Edit{
		{tlsnetPackage + "/server.go", ` || !server.AuthorizeKey(handshakeCtx, key)`, ``},
	}},
	{"mesh-serves-evicted-caller", tlsnetPackage, "TestUnauthorizedKeyIsRefused", []Edit{
		{tlsnetPackage + "/server.go", `if !s.server.AuthorizeKey(s.ctx, s.key) {`, `if false {`},
	}},
	{"mesh-accepts-oversized-message", tlsnetPackage, "TestOversizedMessageIsRefusedByItsHeader", []Edit{
		{tlsnetPackage + "/frames.go", `case size > transport.MaxMessageSize:`, `case false:`},
	}},
}
