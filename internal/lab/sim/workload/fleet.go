package workload

import (
	"fmt"
	"slices"
)

// Fleet says which instances run in peer mode.
type Fleet string

// The kinds of Fleet.
const (
	FleetStoreOnly Fleet = "store-only"
	FleetMixed     Fleet = "mixed"
	FleetPeers     Fleet = "peers"
)

// ParseFleet returns the Fleet with that name.
func ParseFleet(name string) (Fleet, error) {
	if fleets := []Fleet{FleetStoreOnly, FleetMixed, FleetPeers}; !slices.Contains(fleets, Fleet(name)) {
		return "", fmt.Errorf("fleet is %q, expected one of %q", name, fleets)
	}
	return Fleet(name), nil
}

// IsPeer reports whether an instance runs in peer mode. Of the instances without
// the merge function, a mixed fleet of six has one in each mode.
func (f Fleet) IsPeer(instanceIndex int) bool {
	return f == FleetPeers || f == FleetMixed && instanceIndex%4 != 1
}
