package treecost

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
)

const (
	fleetOrgCount   = 40_000
	orgsPerInstance = 67
	readsPerCommit  = 13
	idSize          = 32
)

var filler = strings.Repeat("v", dataset.ConfigSize)

func getConfigKey(org int, timestamp uint64) string {
	return dataset.GetConfigPrefix(org) + dataset.ID{Time: timestamp}.String()
}

// measureOrgs runs the fleet on a partition with an even sample of orgCount orgs, each with publishCount earlier publishes.
func measureOrgs(t testing.TB, isCoarse, isJoined bool, orgCount, publishCount, warmUpCount, commitCount int) map[string]float64 {
	p := newPartition(t, isCoarse, instanceCacheSize*orgCount/orgsPerInstance)
	data := dataset.NewDataset(dataset.Parameters{OrgCount: orgCount})
	versions := p.loadOrgs(data, publishCount, isJoined)
	popularity := dataset.NewZipf(fleetOrgCount, 0.8)
	drawOrg := func() int {
		for stride := fleetOrgCount / orgCount; ; {
			if rank := popularity.DrawRank(p.random); rank >= stride/8 && rank/stride < orgCount {
				return rank / stride
			}
		}
	}
	return p.measureCosts(warmUpCount, commitCount, func(hasReads bool) {
		org, channel := drawOrg(), p.random.IntN(dataset.ChannelCount)
		versions[org][channel] = p.Clock
		p.commitWrites(true,
			head.Write{Operation: head.OperationAppend, Key: dataset.GetEventPrefix(org), Value: filler[:dataset.EventSize]},
			head.Write{Operation: head.OperationPut, Key: dataset.GetPointerKey(org, channel), Value: filler[:idSize]},
			head.Write{Operation: head.OperationPut, Key: getConfigKey(org, p.Clock), Value: filler})
		for index := 0; hasReads && index < readsPerCommit; index++ {
			org, channel = drawOrg(), p.random.IntN(dataset.ChannelCount)
			p.runRead(data, org, dataset.GetPointerKey(org, channel), getConfigKey(org, versions[org][channel]))
		}
	})
}

func (p *partition) runRead(data *dataset.Dataset, org int, pointerKey, configKey string) {
	readKey := func(key string) { p.readRange(tree.SectionLive, keyrange.ForKey(key), 1, false) }
	switch permille := p.random.IntN(1000); {
	case permille < 720:
		readKey(pointerKey)
	case permille < 800:
		readKey(pointerKey)
		readKey(configKey)
	case permille < 900:
		readKey(pointerKey)
		readKey(data.GetIdentityKey(org, p.random.IntN(dataset.IdentityCount)))
	case permille < 945:
		p.readRange(tree.SectionLive, keyrange.ForPrefix(dataset.GetEventPrefix(org)), 50, true)
	case permille < 990:
		p.readRange(tree.SectionLive, keyrange.ForPrefix(dataset.GetMemberPrefix(org)), 50, false)
	default:
		p.readRange(tree.SectionHistory, head.GetHistoryRange(keyrange.ForKey(pointerKey)), dataset.HistoryDepth, true)
	}
}

// loadOrgs builds both trees, and returns the timestamp of each org's and channel's active config.
func (p *partition) loadOrgs(data *dataset.Dataset, publishCount int, isJoined bool) [][dataset.ChannelCount]uint64 {
	versions, orgs := make([][dataset.ChannelCount]uint64, data.OrgCount), p.random.Perm(data.OrgCount)
	slices.SortFunc(orgs, func(a, b int) int { return strings.Compare(dataset.GetOrgPrefix(a), dataset.GetOrgPrefix(b)) })
	getTimestamp := func(publish int) uint64 { return p.Clock - uint64(publishCount-publish)*commitInterval }
	p.LiveRoot = p.loadParts(tree.SectionLive, isJoined, orgs, func(org int, addEntry func(tree.Entry)) {
		addTable := func(start, end, valueSize int, getKey func(index int) string) {
			for index := start; index < end; index++ {
				addEntry(tree.Entry{Key: getKey(index), Value: filler[:valueSize], Timestamp: getTimestamp(index)})
			}
		}
		getIdentityKey := func(index int) string { return data.GetIdentityKey(org, index) }
		addTable(dataset.MemberCount, dataset.IdentityCount, dataset.RecordSize, getIdentityKey)
		addTable(0, publishCount, dataset.EventSize, func(index int) string {
			return head.GetAppendKey(dataset.GetEventPrefix(org), getTimestamp(index), tree.TransactionID{}, 0)
		})
		addTable(0, dataset.ChannelCount, idSize, func(index int) string { return dataset.GetPointerKey(org, index) })
		addTable(0, publishCount, dataset.ConfigSize, func(index int) string {
			versions[org][p.random.IntN(dataset.ChannelCount)] = getTimestamp(index)
			return getConfigKey(org, getTimestamp(index))
		})
		addTable(0, dataset.MemberCount, dataset.RecordSize, getIdentityKey)
	})
	p.HistoryRoot = p.loadParts(tree.SectionHistory, isJoined, orgs, func(org int, addEntry func(tree.Entry)) {
		for index := range publishCount {
			key := head.GetVersionKey(dataset.GetPointerKey(org, index*dataset.ChannelCount/publishCount), uint64(index+1))
			addEntry(tree.Entry{Key: key, Value: filler[:idSize], Timestamp: uint64(index + 1), EndTimestamp: uint64(index + 2)})
		}
	})
	return versions
}

// measureSlugs inserts random keys, each after a check that it is absent, into a partition of slugCount.
func measureSlugs(t testing.TB, isCoarse bool, slugCount, warmUpCount, commitCount int) map[string]float64 {
	const cacheBytesPerSlug = 6
	p := newPartition(t, isCoarse, cacheBytesPerSlug*slugCount)
	p.LiveRoot = p.loadTree(tree.SectionLive, isCoarse, func(addEntry func(tree.Entry)) {
		for index := range uint64(slugCount) {
			addEntry(tree.Entry{Key: dataset.GetSlugKey(index * (math.MaxUint64 / uint64(slugCount))), Value: filler[:idSize], Timestamp: 1})
		}
	})
	return p.measureCosts(warmUpCount, commitCount, func(hasReads bool) {
		key := dataset.GetSlugKey(p.random.Uint64())
		if hasReads {
			p.readRange(tree.SectionLive, keyrange.ForKey(key), 1, false)
		}
		p.commitWrites(false, head.Write{Operation: head.OperationPut, Key: key, Value: filler[:idSize]})
	})
}

// BenchmarkPartition measures a sixtieth of the fleet's orgs and a hundredth of its slugs. Run it with -benchtime 1x. It needs 12 GiB.
func BenchmarkPartition(b *testing.B) {
	for _, isCoarse := range []bool{false, true} {
		b.Run(fmt.Sprintf("orgs/coarse=%t", isCoarse), func(b *testing.B) { reportCosts(b, measureOrgs(b, isCoarse, false, 667, 12_500, 800_000, 100_000)) })
		b.Run(fmt.Sprintf("slugs/coarse=%t", isCoarse), func(b *testing.B) { reportCosts(b, measureSlugs(b, isCoarse, 5_000_000, 800_000, 200_000)) })
	}
	b.Run("joined-orgs/coarse=true", func(b *testing.B) { reportCosts(b, measureOrgs(b, true, true, 667, 12_500, 800_000, 100_000)) })
}

func reportCosts(b *testing.B, costs map[string]float64) {
	for unit, value := range costs {
		b.ReportMetric(value, unit)
	}
}

func requireCosts(t *testing.T, costs, limits map[string]float64) {
	t.Helper()
	for unit, limit := range limits {
		if cost, found := costs[unit]; !found || cost > limit {
			t.Errorf("%s=%.3f, expected at most %.3f", unit, cost, limit)
		}
	}
}

func TestCoarseOrgPartitionWritesFewNodes(t *testing.T) {
	requireCosts(t, measureOrgs(t, true, true, 200, 400, 8000, 4000), map[string]float64{"PUT": 0.1, "head-KiB": 128, "join-MiB": 1.5})
}

func TestCoarseSlugPartitionWritesFewNodesAndReadsFewLeaves(t *testing.T) {
	requireCosts(t, measureSlugs(t, true, 500_000, 16_000, 12_000), map[string]float64{"PUT": 0.03, "pool-GET": 0.1, "join-MiB": 1.5, "backlog-MiB": 12})
}
