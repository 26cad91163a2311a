package scenario_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

func TestOpeningLoadsOnlyDirectoryPage(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("c=1")
		reader := c.openInstance()
		requireEqual(c.t, "roundTripCount", measureRoundTrips(func() { reader.requireValues("c=1") }), 1)
	})
}

func TestOnlyFirstGetsOfInstanceAreDuplicated(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("c=1")
		matchHead := c.matchHead(scenario.MethodGet, "c")
		reader := c.openShortLivedInstance(func(settings *config.Config) { settings.DuplicateDelay = time.Second })
		countGets := func() int {
			reader.ClearRequests()
			reader.requireValues("c=1")
			return len(reader.GetRequests(matchHead))
		}
		requireEqual(c.t, "getCount of the first read", countGets(), 2)
		for range policy.StartupGetCount {
			countGets()
		}
		requireEqual(c.t, "getCount of a later read", countGets(), 1)
	})
}

func TestMemberSendsFourCopiesOfItsFirstGets(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("c=1")
		node := memnet.NewNetwork(1, memnet.Conditions{}).AddNode()
		reader := c.openShortLivedInstance(func(settings *config.Config) { settings.DuplicateDelay, settings.Peers = time.Second, node })
		isDescriptorGet := func(request scenario.Request) bool {
			return request.Method == scenario.MethodGet && request.Name == directory.DescriptorName
		}
		requireEqual(c.t, "getCount of the descriptor", len(reader.GetRequests(isDescriptorGet)), 4)
	})
}

func TestPrefetchOfNamespaceSavesOneTreeLevelInEachHead(t *testing.T) {
	for mode, openReader := range map[string]func(*cluster) *instance{
		"store-only": func(c *cluster) *instance { return c.openInstance() },
		"peers":      func(c *cluster) *instance { return c.openFleet(2).members[0].instance },
	} {
		roundTripCounts := map[bool]int{}
		for _, prefetches := range []bool{false, true} {
			runScenario(t, threePartitions, func(c *cluster) {
				c.operator.commitValues(makePairs(formatKeys("c%03d", 300), "1")...)
				c.compactDatabase()
				reader := openReader(c)
				if prefetches {
					engine.UnwrapHandle(reader.DB).GetReader().Partitions.Prefetcher.PrefetchNamespace(c.t.Context(), keyrange.UserNamespace)
				}
				time.Sleep(4 * scenario.RoundTrip)
				roundTripCounts[prefetches] = measureRoundTrips(func() { reader.requireValues("c100=1") })
			}, withSmallNodes)
		}
		// The next level is then fetched beside the GET that confirms the head.
		requireEqual(t, mode+": saved round trips", roundTripCounts[false]-roundTripCounts[true], 2)
	}
}

func TestOpeningWithoutCreateTakesTwoRoundTrips(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		requireEqual(c.t, "roundTripCount", measureRoundTrips(func() { c.openShortLivedInstance(ledger.WithoutCreate()) }), 2)
	})
}

// The prefetch leaves the reader a view of its own head that precedes its read of the other one.
func TestPrefetchOfOwnHeadCausesNoSecondPass(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues(append(makePairs(formatKeys("c%03d", 300), "1"), "a=1")...)
		c.compactDatabase()
		f := c.openFleet(4)
		reader := f.rankMembers("c")[0]
		for ; reader == f.rankMembers("a")[0]; reader = f.rankMembers("c")[0] {
			requireNoError(c.t, reader.Close(c.t.Context()))
			f.members[slices.Index(f.members, reader)] = f.openMember()
			time.Sleep(2 * policy.RosterPollInterval)
		}
		var closureEnd time.Time
		requireNoError(c.t, reader.RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) error {
			engine.UnwrapHandle(reader.DB).GetReader().Partitions.Prefetcher.PrefetchNamespace(c.t.Context(), keyrange.UserNamespace)
			time.Sleep(4 * scenario.RoundTrip)
			_, firstErr := tx.GetValue("a")
			_, secondErr := tx.GetValue("c200")
			closureEnd = time.Now()
			return errors.Join(firstErr, secondErr)
		}))
		requireAtMost(c.t, "time after the closure", time.Since(closureEnd), 0)
	}, withSmallNodes)
}
