package workload

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
)

// Profile is one random mix of operations on a small key space of its own.
type Profile struct {
	// name starts every key, and prefix every key except idempotency records.
	name, prefix              string
	registers, counters, logs []string
	// sharedKey is read by many transactions and written by few.
	sharedKey string
	// records are the keys of table.
	table   string
	records []string

	clientCount, requestCount int
	maxThinkTime              time.Duration

	writeRequestRate float64
	writeGenerators  []weighted[generateFunction]
	readGenerators   []weighted[generateFunction]
	writeActions     []weighted[checker.Action]
	maxStepCount     int
	bulkKeyCount     int

	// logPageKind is the call of every consumer, because a correct one would push the pending appends for the others.
	logPageKind checker.Kind

	hotKeyRate, sharedReadRate, rangeReadRate, sleepRate, firstRunOnlyRate float64
	largeValueRate, idempotencyRate, closureFailureRate, shortTimeoutRate  float64
	asOfRate, stalenessRate, adminRate                                     float64
	splitRate, mergeRate, tableRate, schemaChangeRate                      float64

	// firstInstanceRate is the share of the requests that move to instance 0.
	firstInstanceRate float64

	// AdjustSettings enables the path that the profile focuses on. It is a ledger.Option.
	AdjustSettings func(*config.Config)
	// NeedsRemerges asks for frequent merges and splits under requests in flight.
	NeedsRemerges bool
	// NeedsReordering asks for replies that arrive after those of later requests.
	NeedsReordering bool
	// NeedsSlowFlips asks for attempts that stay pending while an index is dropped.
	NeedsSlowFlips bool
}

// DrawProfile returns a profile of about requestCount requests on keys that start
// with name. A name has no slash, and is no prefix of another.
func DrawProfile(r Random, name string, requestCount int) *Profile {
	p := &Profile{
		name: name, prefix: name + "k/", sharedKey: name + "k/shared", AdjustSettings: func(*config.Config) {},
		clientCount:  DrawElement(r, 2, 3, 4, 6, 8, 12, 16),
		requestCount: r.DrawInt(requestCount/2, requestCount*3/2),
		maxThinkTime: DrawElement(r, time.Millisecond, 30*time.Millisecond, 300*time.Millisecond, 2*time.Second),

		writeRequestRate: DrawElement(r, 0.3, 0.5, 0.5, 0.7, 0.9),
		writeGenerators:  drawSubset(r, writeGenerators),
		readGenerators:   drawSubset(r, readGenerators),
		writeActions: drawSubset(r, []weighted[checker.Action]{
			{checker.ActionPut, 4}, {checker.ActionPut, 2}, {checker.ActionInsert, 2}, {checker.ActionDelete, 3},
			{checker.ActionCompareAndSet, 1}, {checker.ActionAdd, 2}, {checker.ActionMerge, 1}, {checker.ActionAppend, 2},
		}),
		maxStepCount: DrawElement(r, 2, 2, 3, 5),
		logPageKind:  DrawElement(r, checker.KindGetRange, checker.KindListPage, checker.KindScanEntries, checker.KindTransaction),

		hotKeyRate: r.DrawRate(0.6), sharedReadRate: DrawElement(r, 0, 0, 0, 0.9), rangeReadRate: r.DrawRate(0.8),
		sleepRate: r.DrawRate(0.4), firstRunOnlyRate: r.DrawRate(0.2), largeValueRate: r.DrawRate(0.6),
		idempotencyRate: r.DrawRate(0.5), closureFailureRate: r.DrawRate(0.2), shortTimeoutRate: r.DrawRate(0.3),
		asOfRate: r.DrawRate(0.3), stalenessRate: r.DrawRate(0.2), adminRate: r.DrawRate(6 / float64(requestCount)),
		splitRate: r.DrawRate(16 / float64(requestCount)), tableRate: DrawElement(r, 0, 0, 0, 0, 0.4, 0.9), schemaChangeRate: r.DrawRate(0.2),
	}
	suffixCount := DrawElement(r, 1, 2, 2, 3, 4, 10)
	if r.DrawBool(0.6) {
		suffixCount = p.focusOnRace(r)
	} else if r.DrawBool(0.1) {
		p.bulkKeyCount = 110
	}
	if p.mergeRate == 0 && !p.NeedsRemerges && r.DrawBool(0.5) {
		// Splits keep supplying partitions to merge, often at a former start key.
		p.mergeRate = DrawElement(r, 0.05, 0.1, 0.2)
		p.splitRate = max(p.splitRate, p.mergeRate)
		p.requestCount += int(2 * p.mergeRate * float64(p.requestCount))
	}
	p.table = name + checker.TableMarker
	for index := range DrawElement(r, 2, 3, 5) {
		p.records = append(p.records, p.table+strconv.Itoa(index))
	}
	if p.sharedReadRate > 0 {
		p.requestCount, p.writeRequestRate = p.requestCount+sharedWarmUpCount, max(p.writeRequestRate, 0.5)
	}
	// Some keys are prefixes or immediate successors of others.
	suffixes := []string{"r1", "r2", "r1\x00", "r10", "r", "r3", "r4", "r5", "r6", "r7"}[:suffixCount]
	for groupIndex := range DrawElement(r, 2, 2, 3, 4) {
		group := fmt.Sprintf("%s%c/", p.prefix, 'a'+groupIndex)
		for _, suffix := range suffixes {
			p.registers = append(p.registers, group+suffix)
		}
		if groupIndex < 2 {
			p.counters, p.logs = append(p.counters, group+"counter"), append(p.logs, group+"log/")
		}
	}
	return p
}

// focusOnRace narrows the mix to the few operations that one kind of race needs.
// Many cheap reads surround writes that mostly commit. It returns the number of keys per group.
func (p *Profile) focusOnRace(r Random) (suffixCount int) {
	type generators = []weighted[generateFunction]
	p.clientCount, p.maxThinkTime = r.DrawInt(5, 10), DrawElement(r, 30*time.Millisecond, 300*time.Millisecond)
	p.requestCount, p.writeRequestRate, p.maxStepCount = p.requestCount*3/2, 0.35, 2
	p.writeActions = []weighted[checker.Action]{{checker.ActionPut, 5}, {checker.ActionDelete, r.DrawRate(4)}}
	p.writeGenerators = generators{{(*generator).generateBlindTransaction, 1}, {(*generator).generateSingleWrite, 1}}
	p.hotKeyRate, p.sharedReadRate, p.tableRate, p.idempotencyRate, p.closureFailureRate, p.adminRate = 0, 0, 0, 0, 0, 0
	p.splitRate, suffixCount = p.splitRate/4, r.DrawInt(2, 3)
	switch r.IntN(20) {
	case 0: // Read transactions that meet intents.
		p.writeGenerators = append(p.writeGenerators, weighted[generateFunction]{(*generator).generateReadWriteTransaction, 1})
		p.readGenerators = generators{{(*generator).generateGroupRead, 2}, {(*generator).generateReadTransaction, 1}}
	case 1: // Snapshots that have to push or exclude pending attempts.
		p.readGenerators = generators{{(*generator).generateGroupListing, 2}, {(*generator).generateListPage, 1}}
	case 2, 10, 11: // Appends that resolve out of timestamp order.
		p.writeActions = append(p.writeActions, weighted[checker.Action]{checker.ActionAppend, 5})
		p.readGenerators, p.writeRequestRate = generators{{(*generator).generateLogPage, 1}}, 0.5
	case 3: // Splits through range locks, intents and requests in flight.
		p.writeGenerators = append(p.writeGenerators, weighted[generateFunction]{(*generator).generateReadWriteTransaction, 2})
		p.requestCount, p.writeRequestRate, p.rangeReadRate, p.splitRate = p.requestCount/2, 0.8, 0.8, 0.25
		suffixCount = 10
	case 4: // Commits to a combined head that are posted before their prewrite.
		p.largeValueRate, p.AdjustSettings = 0, func(c *config.Config) {
			c.EarlyCommit, c.DedicatedStatus, c.CombineRate = true, false, max(c.CombineRate, 3)
			c.CacheSize = config.NewConfig().CacheSize
		}
		p.writeGenerators = generators{{(*generator).generateHotAndColdWrite, 1}}
		p.writeActions = append(p.writeActions, weighted[checker.Action]{checker.ActionInsert, 4})
		p.writeRequestRate, p.shortTimeoutRate, p.maxThinkTime, suffixCount = 0.75, r.DrawRate(0.3), 100*time.Millisecond, 10
	case 5: // Slow readers of commits whose partitions merge and split between two prewrites.
		p.NeedsRemerges, p.writeRequestRate, p.requestCount, suffixCount = true, 0.25, p.requestCount*2/3, 1
		p.writeGenerators, p.readGenerators = generators{{(*generator).generateFullWrite, 1}}, generators{{(*generator).generateSlowRead, 1}}
	case 6: // Many cuts and joins of the same trees.
		p.clientCount, p.requestCount, p.writeRequestRate, suffixCount = r.DrawInt(1, 2), p.requestCount*2/3, 0.7, 10
		p.splitRate, p.mergeRate, p.writeGenerators = 0.35, 0.85, generators{{(*generator).generateFullWrite, 1}}
		p.AdjustSettings = func(c *config.Config) { c.LeafSize, c.MaxRootFanout, c.SplitRate = 64, 2, math.Inf(1) }
	case 7, 12: // Listings of several partitions beside unrelated commits.
		p.writeGenerators, p.readGenerators = generators{{(*generator).generateSingleWrite, 1}}, generators{{(*generator).generateFullListing, 1}}
		p.writeRequestRate, p.requestCount = 0.6, p.requestCount*2/3
	case 8: // Repetitions of calls that are still running, or whose outcome is unknown.
		p.idempotencyRate, p.writeRequestRate, p.shortTimeoutRate, p.requestCount = 0.9, 0.9, 0.4, p.requestCount*2/3
	case 9: // Readers of an index that is dropped before they commit.
		p.NeedsSlowFlips, p.tableRate, p.schemaChangeRate, p.writeRequestRate, p.requestCount = true, 1, 0.01, 1, sharedWarmUpCount+p.requestCount/3
		p.writeGenerators, suffixCount = generators{{(*generator).generateIndexSkewRequest, 1}}, 10
		p.splitRate, p.clientCount = 0, 12
		p.AdjustSettings = func(c *config.Config) { c.IntentExpiry, c.SplitRate = 5*time.Second, math.Inf(1) }
	case 14: // Reruns that read other keys than the first run, after a merge.
		p.writeGenerators, p.readGenerators = generators{{(*generator).generateSingleWrite, 1}}, generators{{(*generator).generateDependentRead, 1}}
		p.splitRate, p.mergeRate, p.writeRequestRate = 0.25, 0.25, 0.5
		p.clientCount, p.shortTimeoutRate = 12, 0
	case 15, 16: // Closures that take turns, with predicted timestamps, prewrites and failures, beside blind writes.
		p.writeGenerators = generators{{(*generator).generateContendedRewrite, 6}, {(*generator).generateBlindTransaction, r.DrawRate(2)}}
		p.writeActions = append(p.writeActions, weighted[checker.Action]{checker.ActionInsert, r.DrawRate(3)}, weighted[checker.Action]{checker.ActionAppend, 1})
		p.hotKeyRate, p.idempotencyRate, p.closureFailureRate, p.rangeReadRate = r.DrawRate(0.3), r.DrawRate(0.8), r.DrawRate(0.2), r.DrawRate(0.2)
		p.writeRequestRate, p.requestCount, p.firstInstanceRate, p.sleepRate, suffixCount = 0.8, p.requestCount*2/3, r.DrawRate(0.8), 0, 10
	case 17, 18, 19: // Splits and merges that the layout rule decides, which needs load that a boundary can divide.
		p.writeGenerators, p.readGenerators = generators{{(*generator).generateSingleWrite, 1}}, generators{{(*generator).generateGetEntry, 1}}
		p.writeRequestRate, p.splitRate, suffixCount = 0.8, 0, 10
		p.AdjustSettings = func(c *config.Config) {
			c.SplitRequestCount, c.SplitEntryCount, c.SplitWindow, c.TargetDemand = 2, 1, 0, min(c.TargetDemand, 1)
		}
	default: // Reads of the shared key without a lock, while its head is evicted from the cache.
		if cacheSize := r.DrawInt(12<<10, 48<<10); r.DrawBool(0.6) {
			p.NeedsReordering, p.clientCount, p.firstInstanceRate = true, 16, 0.8
			p.AdjustSettings = func(c *config.Config) { c.CacheSize, c.CombineRate, c.DuplicateDelay = cacheSize, 0.1, 0 }
		}
		p.sharedReadRate, p.readGenerators = 1, generators{{(*generator).generateGetEntry, 1}, {(*generator).generateGroupRead, 1}}
	}
	return suffixCount
}

// DrawRegister returns a key that any put may write.
func (p *Profile) DrawRegister(r Random) string { return DrawElement(r, p.registers...) }

// getPointKeys returns every key that a request can name, sorted.
func (p *Profile) getPointKeys() []string {
	return slices.Sorted(slices.Values(slices.Concat(p.registers, p.counters, []string{p.sharedKey})))
}

// DrawBoundaries returns ascending partition boundaries for the profile's keys.
func (p *Profile) DrawBoundaries(r Random) []string {
	keys := p.getPointKeys()[1:]
	r.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	if keys = keys[:r.DrawInt(1, min(len(keys), 5))]; p.NeedsRemerges {
		keys = slices.Clone(p.registers[1:])
	}
	if p.sharedReadRate > 0 {
		keys = append(keys, p.sharedKey, p.sharedKey+"0")
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
