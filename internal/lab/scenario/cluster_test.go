package scenario_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// waitTimeout is the virtual time after which a step of a script fails.
const waitTimeout = 5 * time.Minute

// cluster is one database and its instances. Keys are application keys, unless
// a parameter is named internalKey.
type cluster struct {
	t       *testing.T
	store   objectstore.Store
	options []ledger.Option
	// operator splits, flushes and inspects. No rule applies to it.
	operator      *instance
	instanceCount uint64
	fenceVersion  uint64
}

// runScenario runs script in virtual time, on a database with partitions that
// start at separators. Its instances use colocated status and no combiner.
func runScenario(t *testing.T, separators []string, script func(c *cluster), options ...ledger.Option) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, memstore.NewStore(), options...)
		c.splitAt(separators...)
		script(c)
	})
}

// runInBothPlacements is runScenario for each status placement.
func runInBothPlacements(t *testing.T, separators []string, script func(c *cluster), options ...ledger.Option) {
	t.Helper()
	t.Run("colocated", func(t *testing.T) { runScenario(t, separators, script, options...) })
	t.Run("dedicated", func(t *testing.T) {
		runScenario(t, separators, script, append(slices.Clip(options), withDedicatedStatus)...)
	})
}

// threePartitions puts the keys that start with a, b and c in one partition each.
var threePartitions = []string{"b", "c"}

func newCluster(t *testing.T, store objectstore.Store, options ...ledger.Option) *cluster {
	c := &cluster{t: t, store: store, options: options}
	c.operator = c.openInstance()
	return c
}

func withDedicatedStatus(settings *config.Config) { settings.DedicatedStatus = true }

// withLongExpiry keeps other instances from clearing an instance's intents as abandoned.
func withLongExpiry(settings *config.Config) { settings.IntentExpiry = time.Hour }

func withClockOffset(offset time.Duration) ledger.Option {
	return func(settings *config.Config) {
		settings.GetWallTime = func() time.Time { return time.Now().Add(offset) }
	}
}

// withCombining also makes a new combiner read outboxes of any age, which is the harder case.
func withCombining(settings *config.Config) {
	settings.CombineRate, settings.MaxOutboxAge = config.NewConfig().CombineRate, time.Hour
}

func withSmallNodes(settings *config.Config) {
	settings.LeafSize, settings.NodeBufferSize, settings.MaxFanout, settings.MaxRootFanout = 256, 256, 3, 3
}

// instance is one process.
type instance struct {
	*ledger.DB
	*scenario.Connection
	t *testing.T
	// beforeFlip, if it holds a function, runs once after the next attempt's prewrites.
	beforeFlip chan func()
}

// openInstance returns an instance that counts as long-lived.
func (c *cluster) openInstance(options ...ledger.Option) *instance {
	c.t.Helper()
	i := c.openShortLivedInstance(options...)
	for store := i.getResolver().Store; !store.IsLongLived(); {
		store.CountCall()
	}
	return i
}

func (c *cluster) openShortLivedInstance(options ...ledger.Option) *instance {
	c.t.Helper()
	i, err := c.tryOpenInstance(options...)
	requireNoError(c.t, err)
	return i
}

func (c *cluster) tryOpenInstance(options ...ledger.Option) (*instance, error) {
	c.instanceCount++
	var mutex sync.Mutex
	random := rand.NewPCG(c.instanceCount, 1)
	i := &instance{Connection: scenario.NewConnection(c.store), t: c.t, beforeFlip: make(chan func(), 1)}
	configure := func(settings *config.Config) {
		settings.DedicatedStatus, settings.CombineRate, settings.Logger = false, 0, slog.New(slog.DiscardHandler)
		settings.GetRandom = func() uint64 {
			mutex.Lock()
			defer mutex.Unlock()
			return random.Uint64()
		}
		settings.BeforeFlip = func(context.Context) error {
			select {
			case run := <-i.beforeFlip:
				run()
			default:
			}
			return nil
		}
	}
	var err error
	if i.DB, err = ledger.OpenDatabase(c.t.Context(), i.Connection, slices.Concat([]ledger.Option{configure}, c.options, options)...); err != nil {
		return nil, err
	}
	c.t.Cleanup(func() {
		_ = i.Close(c.t.Context()) // The context has ended, so Close stops suspended work and reports that.
	})
	return i, nil
}

func (i *instance) getResolver() *conflict.Resolver { return engine.UnwrapHandle(i.DB).GetResolver() }

func (i *instance) getCounter(name string) uint64 {
	i.t.Helper()
	count, found := i.GetStats().Counters["ledger."+name]
	if !found {
		i.t.Fatalf("there is no counter %q", name)
	}
	return count
}

// requireEvent fails unless the script has taken the path that the counter name counts.
func (i *instance) requireEvent(name string) {
	i.t.Helper()
	if i.getCounter(name) == 0 {
		i.t.Fatalf("counter %q is 0, expected at least 1", name)
	}
}

// killProcess drops every later request of the instance.
func (i *instance) killProcess() { i.SuspendRequests(scenario.MatchAll) }

func makeInternalKey(key string) string { return keyrange.UserNamespace + key }

func (i *instance) loadView(internalKey string) *partition.View {
	i.t.Helper()
	resolver := i.getResolver()
	view, err := resolver.Partitions.LoadHead(i.t.Context(), internalKey, resolver.Partitions.RequireFresh())
	requireNoError(i.t, err)
	return view
}

// loadHead returns the stored head that owns key.
func (c *cluster) loadHead(key string) *partition.View {
	c.t.Helper()
	return c.operator.loadView(makeInternalKey(key))
}

// loadAllHeads returns the stored heads of all namespaces.
func (c *cluster) loadAllHeads() (views []*partition.View) {
	c.t.Helper()
	resolver := c.operator.getResolver()
	segments, err := resolver.Partitions.LoadRange(c.t.Context(), keyrange.Range{}, resolver.Partitions.RequireFresh())
	requireNoError(c.t, err)
	for _, segment := range segments {
		views = append(views, segment.View)
	}
	return views
}

func (c *cluster) countIntents() (intentCount int) {
	c.t.Helper()
	for _, view := range c.loadAllHeads() {
		intentCount += len(view.Intents)
	}
	return intentCount
}

func (c *cluster) getHeadName(key string) string {
	c.t.Helper()
	return c.operator.getResolver().Partitions.GetHeadName(c.loadHead(key).Keys.Start)
}

// matchHead selects the requests for the head that owns key now.
func (c *cluster) matchHead(method scenario.Method, key string) scenario.Matcher {
	c.t.Helper()
	name := c.getHeadName(key)
	return func(request scenario.Request) bool { return request.Method == method && request.Name == name }
}

func matchPut(request scenario.Request) bool { return request.Method == scenario.MethodPut }
func matchGet(request scenario.Request) bool { return request.Method == scenario.MethodGet }

func matchObjectPut(request scenario.Request) bool {
	return matchPut(request) && strings.Contains(request.Name, "/objects/")
}

// splitAt makes each separator the start of a partition, and waits until the directory lists it.
func (c *cluster) splitAt(separators ...string) {
	c.t.Helper()
	for _, separator := range separators {
		c.splitAtInternalKey(makeInternalKey(separator))
	}
}

func (c *cluster) splitAtInternalKey(internalKey string) {
	c.t.Helper()
	view := c.operator.loadView(internalKey)
	requireNoError(c.t, c.operator.getResolver().Partitions.Maintenance.SplitHead(c.t.Context(), view, []string{internalKey}))
	time.Sleep(8 * scenario.RoundTrip)
	if start := c.operator.loadView(internalKey).Keys.Start; start != internalKey {
		c.t.Fatalf("after the split, key %q is in the partition that starts at %q", internalKey, start)
	}
}

// flushView moves all of view's buffers into its trees.
func (i *instance) flushView(view *partition.View) error {
	return i.getResolver().Partitions.Maintenance.FlushHead(i.t.Context(), view, head.FlushPlan{Live: view.Live, History: view.History})
}

// flushHead empties the buffers of key's head. The first flush can refill the history buffer.
func (c *cluster) flushHead(key string) {
	c.t.Helper()
	c.flushInternalHead(makeInternalKey(key))
}

func (c *cluster) flushInternalHead(internalKey string) {
	c.t.Helper()
	for view := c.operator.loadView(internalKey); len(view.Live)+len(view.History) > 0; view = c.operator.loadView(internalKey) {
		requireNoError(c.t, c.operator.flushView(view))
	}
}

// waitForReclaim waits until the nodes that the operator's flushes replaced are overwritten.
func (c *cluster) waitForReclaim() {
	time.Sleep(c.operator.getResolver().Settings.ReclaimDelay + time.Second)
}

// rewriteHead stores a new revision of a head that has the same clock and data.
func (c *cluster) rewriteHead(view *partition.View) *partition.View {
	c.t.Helper()
	c.fenceVersion++
	request := &head.Request{Kind: head.KindRaiseFence, RoutingKey: view.Keys.Start, Fences: []head.Fence{{Prefix: view.Keys.Start, Version: c.fenceVersion}}}
	result, err := c.operator.getResolver().Partitions.SubmitRequest(c.t.Context(), view, request)
	requireNoError(c.t, err)
	return result.View
}

// advanceWatermarks raises the watermark of every head above its current revision.
func (c *cluster) advanceWatermarks() {
	c.t.Helper()
	for _, view := range c.loadAllHeads() {
		c.advanceWatermark(view)
	}
}

func (c *cluster) advanceWatermark(view *partition.View) {
	c.t.Helper()
	for revision := view.Revision; view.LowWatermark <= revision; {
		time.Sleep(2 * scenario.RoundTrip)
		view = c.rewriteHead(view)
	}
}

// compactDatabase prunes every status and result, moves all data and commit
// records into trees, and waits until the replaced nodes are reclaimed.
func (c *cluster) compactDatabase() {
	c.t.Helper()
	c.advanceWatermarks()
	for _, view := range c.loadAllHeads() {
		c.flushInternalHead(view.Keys.Start)
	}
	c.waitForReclaim()
}

func (c *cluster) openInstances(count int, options ...ledger.Option) []*instance {
	c.t.Helper()
	instances := make([]*instance, count)
	for index := range instances {
		instances[index] = c.openInstance(options...)
	}
	return instances
}

func (c *cluster) collectGarbage() admin.GCReport {
	c.t.Helper()
	report, err := admin.CollectGarbage(c.t.Context(), c.operator.DB, admin.GCOptions{Full: true})
	requireNoError(c.t, err)
	return report
}

func (c *cluster) requireIntact() {
	c.t.Helper()
	report, err := admin.VerifyDatabase(c.t.Context(), c.store, admin.VerifyOptions{})
	if err != nil || len(report.Faults) > 0 {
		c.t.Fatalf("Verify: faults=%v err=%v, expected none", report.Faults, err)
	}
}
