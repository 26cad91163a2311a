package feed_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

var seedCount = flag.Uint64("feed.seeds", 8, "count of seeds of TestFeedsEqualModel")

// operation is one write of a random transaction.
type operation struct{ kind, key, argument string }

// model has the committed transactions of a test.
type model struct {
	mutex   sync.Mutex
	commits map[ledger.TransactionID]modelCommit
}

type modelCommit struct {
	ledger.Commit
	operations []operation
}

func drawKey(random *rand.Rand) string { return fmt.Sprintf("k%02d", random.IntN(60)) }

func drawOperations(random *rand.Rand) (operations []operation) {
	if start, end := drawKey(random), drawKey(random); random.IntN(8) == 0 && start < end {
		operations = append(operations, operation{"delete range", start, end})
	}
	for range 1 + random.IntN(3) {
		value := strings.Repeat(fmt.Sprint(random.Uint32()), 1+random.IntN(6))
		operations = append(operations, operation{[]string{"put", "put", "put", "delete"}[random.IntN(4)], drawKey(random), value})
	}
	if random.IntN(3) == 0 {
		operations = append(operations, operation{"append", fmt.Sprint("log", random.IntN(2)), "event"})
	}
	return operations
}

func (m *model) commitOperations(t *testing.T, db *ledger.DB, operations []operation) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		for _, o := range operations {
			switch o.kind {
			case "put":
				tx.PutValue(o.key, []byte(o.argument))
			case "delete":
				tx.DeleteValue(o.key)
			case "append":
				tx.AppendValue(o.key, []byte(o.argument))
			default:
				tx.DeleteRange(ledger.KeyRange{Start: o.key, End: o.argument})
			}
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.commits[commit.TransactionID] = modelCommit{commit, operations}
}

func formatChange(change ledger.Entry) string {
	return fmt.Sprintf("%d %v %t %s", change.Timestamp, change.TransactionID, change.Exists, change.Value)
}

// replayCommits returns the changes of each key, and the last timestamp.
func (m *model) replayCommits() (changes map[string][]string, timestamp ledger.Timestamp) {
	changes = map[string][]string{}
	values := map[string]string{}
	for _, commit := range slices.SortedFunc(maps.Values(m.commits), func(a, b modelCommit) int { return cmp.Compare(a.Timestamp, b.Timestamp) }) {
		writes := map[string]string{}
		for _, o := range commit.operations {
			switch o.kind {
			case "put":
				writes[o.key] = o.argument
			case "delete":
				writes[o.key] = ""
			case "append":
				writes[head.GetAppendKey(o.key, uint64(commit.Timestamp), tree.TransactionID(commit.TransactionID), 0)] = o.argument
			default:
				for key, value := range values {
					if key >= o.key && key < o.argument && value != "" {
						writes[key] = ""
					}
				}
			}
		}
		timestamp = commit.Timestamp
		for key, value := range writes {
			change := ledger.Entry{Value: []byte(value), Exists: value != "", Timestamp: timestamp, TransactionID: commit.TransactionID}
			values[key], changes[key] = value, append(changes[key], formatChange(change))
		}
	}
	return changes, timestamp
}

// changeLayout splits or merges the head of a random key. Either may lose a race.
func changeLayout(ctx context.Context, db *ledger.DB, random *rand.Rand) {
	partitions, key := engine.UnwrapHandle(db).GetResolver().Partitions, keyrange.UserNamespace+drawKey(random)
	switch view, err := partitions.LoadHead(ctx, key, partitions.RequireFresh()); {
	case err != nil:
	case view.Keys.Start != key && random.IntN(2) == 0:
		_ = partitions.Maintenance.SplitHead(ctx, view, []string{key})
	default:
		_ = partitions.Maintenance.MergeHead(ctx, view)
	}
}

// consumerGroup records what the consumers of one feed receive.
type consumerGroup struct {
	t       *testing.T
	options ledger.FeedOptions
	mutex   sync.Mutex
	changes map[string][]string
}

// consumeBatches follows cursor for up to batchCount batches or until ctx ends, and returns the last cursor.
func (g *consumerGroup) consumeBatches(ctx context.Context, db *ledger.DB, cursor string, batchCount int) string {
	options := g.options
	options.Cursor = cursor
	var checkpoint ledger.Timestamp
	for batch, err := range db.FollowChanges(ctx, ledger.Query{}, options) {
		if err != nil {
			if ctx.Err() == nil {
				g.t.Error(err)
			}
			break
		}
		g.mutex.Lock()
		for _, change := range batch.Changes {
			if change.Timestamp <= checkpoint || options.IsOrdered && change.Timestamp > batch.Checkpoint+1 {
				g.t.Errorf("key %q has timestamp %d in the batch from checkpoint %d to %d", change.Key, change.Timestamp, checkpoint, batch.Checkpoint)
			}
			g.changes[change.Key] = append(g.changes[change.Key], formatChange(change))
		}
		g.mutex.Unlock()
		if batch.Checkpoint < checkpoint {
			g.t.Errorf("checkpoint %d follows %d", batch.Checkpoint, checkpoint)
		}
		if cursor, checkpoint, batchCount = batch.Cursor, batch.Checkpoint, batchCount-1; batchCount == 0 {
			break
		}
	}
	return cursor
}

// runConsumers divides cursors again, and follows each part on a random instance for up to timeout.
func (g *consumerGroup) runConsumers(instances []*ledger.DB, random *rand.Rand, cursors []string, batchCount int, timeout time.Duration) []string {
	parts, err := instances[0].DivideFeed(g.t.Context(), 1+random.IntN(3), cursors...)
	if err != nil {
		g.t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(g.t.Context(), timeout)
	defer cancel()
	var consumers sync.WaitGroup
	for index := range parts {
		db := instances[random.IntN(len(instances))]
		consumers.Go(func() { parts[index] = g.consumeBatches(ctx, db, parts[index], batchCount) })
	}
	consumers.Wait()
	return parts
}

func (g *consumerGroup) requireChanges(expected map[string][]string) {
	g.t.Helper()
	for key := range expected {
		if !slices.Equal(g.changes[key], expected[key]) {
			g.t.Fatalf("key %q has the changes\n%s\nexpected\n%s", key, strings.Join(g.changes[key], "\n"), strings.Join(expected[key], "\n"))
		}
	}
	if len(g.changes) != len(expected) {
		g.t.Fatalf("the feed has %d keys, expected %d", len(g.changes), len(expected))
	}
}

func openInstances(t *testing.T, random *rand.Rand, hasPeers bool) (instances []*ledger.DB) {
	cacheSize, maxOffset := []int{3 << 10, 40 << 10, 1 << 20}[random.IntN(3)], []time.Duration{1, time.Second, time.Hour}[random.IntN(3)]
	pageSize, reclaimDelay := []int{4, 2048}[random.IntN(2)], []time.Duration{time.Millisecond, time.Second}[random.IntN(2)]
	withSmallThresholds := func(settings *config.Config) {
		settings.DirectoryPageSize, settings.ReclaimDelay, settings.MinFeedBatchSize = pageSize, reclaimDelay, 1
		settings.CacheSize, settings.FlushSize, settings.ResidentSize, settings.MaxInlineValueSize = cacheSize, 512, 128, 50
		settings.LeafSize, settings.NodeBufferSize, settings.MaxFanout, settings.MaxRootFanout = 512, 512, 4, 4
		settings.MinReplicaReadRate, settings.CompactionLeafCount, settings.Logger = 0.01, 2, slog.New(slog.DiscardHandler)
	}
	database := ledgertest.NewDatabase(t)
	members := []*ledgertest.Instance{database.OpenInstance(withSmallThresholds)}
	if hasPeers {
		for _, peer := range database.OpenPeers(3, withSmallThresholds) {
			members = append(members, peer.Instance)
		}
	} else {
		members = append(members, database.OpenInstance(withSmallThresholds), database.OpenInstance(withSmallThresholds))
	}
	for _, member := range members {
		member.SetProfile(faultstore.GetStandardProfile())
		member.SetClockOffset(time.Duration(random.Int64N(int64(maxOffset))))
		instances = append(instances, member.DB)
	}
	return instances
}

// Consumers stop after any batch, divide their cursors again and continue elsewhere, beside flushes, splits and merges.
func TestFeedsEqualModel(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				instances, m := openInstances(t, random, seed&1 != 0), &model{commits: map[ledger.TransactionID]modelCommit{}}
				writing, stopWriting := context.WithCancel(t.Context())
				var writers sync.WaitGroup
				for _, db := range instances {
					random := rand.New(rand.NewPCG(seed, random.Uint64()))
					writers.Go(func() {
						for range 30 {
							if m.commitOperations(t, db, drawOperations(random)); random.IntN(6) == 0 {
								changeLayout(t.Context(), db, random)
							}
							time.Sleep(time.Duration(random.Int64N(int64(400 * time.Millisecond))))
						}
					})
				}
				go func() { writers.Wait(); stopWriting() }()
				live := &consumerGroup{t: t, options: ledger.FeedOptions{IsOrdered: seed&2 != 0}, changes: map[string][]string{}}
				first := live.consumeBatches(t.Context(), instances[0], "", 1)
				cursors := []string{first}
				for writing.Err() == nil {
					cursors = live.runConsumers(instances, random, cursors, 2+random.IntN(12), 5*time.Second)
					live.options.IsOrdered = live.options.IsOrdered != (random.IntN(8) == 0)
				}
				expected, until := m.replayCommits()
				live.options.Until = until
				live.runConsumers(instances, random, cursors, -1, time.Hour)
				live.requireChanges(expected)

				late := &consumerGroup{t: t, options: ledger.FeedOptions{IsOrdered: seed&4 != 0, Until: until}, changes: map[string][]string{}}
				cursors = late.runConsumers(instances, random, []string{first}, 3, time.Hour)
				late.runConsumers(instances, random, cursors, -1, time.Hour)
				late.requireChanges(expected)
			})
		})
	}
}
