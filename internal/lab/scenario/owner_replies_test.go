package scenario_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func TestCombinerForwardsNoPostedRequest(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, combiner := c.openFleet(3).selectRoles("b")
		start := c.loadHead("b").Keys.Start
		posted := delivery.NewPending(&head.Request{ID: 1, Kind: head.KindAdvanceClock, RoutingKey: start})
		posted.IsUnattended = true
		route := combiner.getResolver().Partitions.Peers.NewRoute(start, func() {})
		declined := route.ForwardRequests(nil, []*delivery.Pending{posted})
		requireEqual(c.t, "count of declined requests", len(declined), 1)
		requireEqual(c.t, "requests at the owner", owner.getCounter("owner:request"), 0)
	})
}

func TestReaderCreatesHeadWhoseStateItsPartialViewOmits(t *testing.T) {
	runScenario(t, []string{"b"}, func(c *cluster) {
		c.operator.commitValues("d=1")
		_, reader := c.openFleet(3).selectRoles("b")
		reader.requireValues("d=1")
		c.splitWithoutCreating()
		partialView := new(head.NewSlice(c.loadHead("b").Head)).MakePartialView(&head.Extent{Keys: keyrange.ForKey(makeInternalKey("d"))})
		requireEqual(c.t, "link count", len(partialView.Links), 2)
		requireEqual(c.t, "initial state", partialView.Links[1].InitialState, head.OmittedState)
		reader.requireValues("d=1")
		c.requireValues("d=1")
	})
}
