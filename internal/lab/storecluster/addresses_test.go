package storecluster

import "testing"

// No node listens here, as in clusters that start at the same instant. Independent
// draws of these 768 ports would have about 15 collisions.
func TestClustersGetDistinctPortsBeforeTheirNodesListen(t *testing.T) {
	const clusterCount, nodeCount = 6, 128
	clusterByAddress := make(map[string]int)
	for clusterIndex := range clusterCount {
		var reservations portReservations
		t.Cleanup(reservations.releasePorts)
		addresses, err := reservations.assignAddresses(t.Context(), t.TempDir(), "127.0.0.1:0", nodeCount)
		if err != nil {
			t.Fatal(err)
		}
		for _, address := range addresses {
			if otherIndex, exists := clusterByAddress[address]; exists {
				t.Fatalf("clusters %d and %d both got address %s", otherIndex, clusterIndex, address)
			}
			clusterByAddress[address] = clusterIndex
		}
	}
}
