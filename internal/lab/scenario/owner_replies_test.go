package scenario_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

func TestCombinerForwardsNoPostedRequest(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, combiner := c.openFleet(3).selectRoles("b")
		start := c.loadHead("b").Keys.Start
		posted := delivery.NewPending(&head.Request{ID: 1, Kind: head.KindAdvanceClock, RoutingKey: start})
		posted.IsUnattended = true
		route := combiner.getResolver().Partitions.Peers.NewRoute(start, make(chan struct{}, 1))
		declined, err := route.DeliverRequests(c.t.Context(), nil, []*delivery.Pending{posted})
		requireErrorIs(c.t, err, nil)
		requireEqual(c.t, "count of declined requests", len(declined), 1)
		requireEqual(c.t, "requests at the owner", owner.getCounter("owner:request"), 0)
	})
}
