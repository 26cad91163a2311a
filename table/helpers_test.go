package table_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

var seedCount = flag.Uint64("seeds", 2, "count of seeds in the randomized tests")

const roundTrip = 50 * time.Millisecond

var fixedLatency = faultstore.Profile{MinLatency: roundTrip, MaxLatency: roundTrip}

type (
	agentKey struct {
		Org    string
		Number int
	}
	agent struct {
		Name, Region string
		Revision     int
		Tags         []string
	}
	placementKey struct {
		Region   string
		Revision int
	}
)

// schema is the declarations of one release of an application.
type schema struct {
	agents      *table.Table[agentKey, agent]
	byName      *table.UniqueIndex[string, agentKey, agent]
	byPlacement *table.Index[placementKey, agentKey, agent]
	byTag       *table.Index[string, agentKey, agent]
}

func getName(_ agentKey, a agent) string { return a.Name }

// newSchema declares the agents of the group Orgs, with the indexes called indexNames.
func newSchema(indexNames ...string) schema {
	return declareIndexes(table.NewTable[agentKey, agent]("agents", table.InGroup(Orgs)), indexNames...)
}

func declareIndexes(agents *table.Table[agentKey, agent], indexNames ...string) schema {
	s := schema{agents: agents}
	if slices.Contains(indexNames, "name") {
		s.byName = table.NewUniqueIndex(agents, "name", getName, table.WithoutZeroValue())
	}
	if slices.Contains(indexNames, "staged name") {
		s.byName = table.NewUniqueIndex(agents, "name", getName, table.WithoutZeroValue(), table.WithStagedRollout())
	}
	if slices.Contains(indexNames, "paginated name") {
		s.byName = table.NewUniqueIndex(agents, "name", getName, table.WithoutZeroValue(), table.WithPagination())
	}
	if slices.Contains(indexNames, "paginated tag") {
		s.byTag = table.NewMultivaluedIndex(agents, "tag", func(_ agentKey, a agent) []string { return a.Tags }, table.WithPagination())
	}
	if slices.Contains(indexNames, "placement") {
		s.byPlacement = table.NewIndex(agents, "placement", func(_ agentKey, a agent) placementKey { return placementKey{a.Region, a.Revision} })
	}
	if slices.Contains(indexNames, "tag") {
		s.byTag = table.NewMultivaluedIndex(agents, "tag", func(_ agentKey, a agent) []string { return a.Tags })
	}
	return s
}

func getOrg(number int) string { return fmt.Sprintf("org-%04d", number) }

// deployment is a database whose orgs and indexes are in separate partitions.
type deployment struct {
	t        *testing.T
	database *ledgertest.Database
}

// runDeployment runs test in virtual time, with a partition for each of orgCount orgs.
func runDeployment(t *testing.T, orgCount int, test func(t *testing.T, d deployment), headEdits ...func(*head.Head)) {
	t.Helper()
	runSplitDeployment(t, orgCount, nil, test, headEdits...)
}

// runSplitDeployment is runDeployment with more partitions, which begin at extraStarts.
func runSplitDeployment(t *testing.T, orgCount int, extraStarts []string, test func(t *testing.T, d deployment), headEdits ...func(*head.Head)) {
	t.Helper()
	starts := []string{"", "d", "i", "k", "k\x80", "t", "tg", "tr", table.GetEntryPrefix(1), table.GetEntryPrefix(2), table.GetEntryPrefix(3), table.GetEntryPrefix(4)}
	for org := range orgCount {
		starts = append(starts, Orgs.GetParentBoundary(getOrg(org)))
	}
	starts = append(starts, extraStarts...)
	slices.Sort(starts)
	synctest.Test(t, func(t *testing.T) {
		d := deployment{t, ledgertest.NewDatabase(t)}
		client := requireResult(storeio.NewClient(d.database.GetStore(), config.NewConfig()))(t)
		names := storeio.NewNames(storeio.DatabaseID{1})
		for index, start := range starts {
			keys := keyrange.Range{Start: start}
			if index+1 < len(starts) {
				keys.End = starts[index+1]
			}
			initial := head.NewHead(keys)
			for _, edit := range headEdits {
				edit(initial)
			}
			requireSuccess(t, client.CreateObject(t.Context(), names.GetHeadName(head.GetID(start)), head.EncodeHead(initial)))
		}
		requireSuccess(t, errors.Join(directory.CreateDatabase(t.Context(), client, names.ID, starts, nil), client.Close(t.Context())))
		test(t, d)
	})
}

func (d deployment) openInstance(profile faultstore.Profile, options ...ledger.Option) *ledgertest.Instance {
	d.t.Helper()
	instance := d.database.OpenInstance(options...)
	instance.SetProfile(profile)
	return instance
}

func (d deployment) openDatabase(options ...ledger.Option) *ledger.DB {
	d.t.Helper()
	return d.openInstance(fixedLatency, options...).DB
}

func useSmallThresholds(c *config.Config) {
	c.FlushSize, c.ResidentSize, c.LeafSize, c.NodeBufferSize, c.MaxFanout, c.MaxRootFanout = 1024, 256, 512, 512, 4, 4
	c.SplitRequestCount, c.SplitEntryCount, c.DirectoryPageSize = 12, 8, 8
}

func withClockOffset(offset time.Duration) ledger.Option {
	return func(c *config.Config) { c.GetWallTime = func() time.Time { return time.Now().Add(offset) } }
}

// withBeforeFlip calls hook between the prewrites and the flip of each attempt.
func withBeforeFlip(hook func()) ledger.Option {
	return func(c *config.Config) {
		c.BeforeFlip = func(context.Context) error {
			hook()
			return nil
		}
	}
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireResult takes the results of a call, and returns the function that checks them.
func requireResult[T any](result T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		requireSuccess(t, err)
		return result
	}
}

func getError[T any](_ T, err error) error { return err }

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("err=%v, expected %v", err, expected)
	}
}

func commitWrites(t testing.TB, db *ledger.DB, write func(tx *ledger.Tx)) (ledger.Commit, error) {
	return db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		write(tx)
		return nil
	})
}

func (s schema) putAgent(t testing.TB, db *ledger.DB, key agentKey, value agent) error {
	return getError(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.PutRecord(tx, key, value) }))
}

// getInitialAgent returns the record with the given number among those of insertAgents.
func getInitialAgent(number, orgCount int) (agentKey, agent) {
	return agentKey{getOrg(number % orgCount), number}, agent{Name: fmt.Sprint("agent-", number), Region: "eu", Tags: []string{"linux", fmt.Sprint("rack-", number%7)}}
}

func (s schema) insertAgents(t testing.TB, db *ledger.DB, agentCount, orgCount int) {
	t.Helper()
	const batchSize = 500
	// Adjacent keys share a transaction, so that each touches few partitions.
	var numbers []int
	for org := range orgCount {
		for number := org; number < agentCount; number += orgCount {
			numbers = append(numbers, number)
		}
	}
	for batch := range slices.Chunk(numbers, batchSize) {
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			for _, number := range batch {
				key, value := getInitialAgent(number, orgCount)
				s.agents.InsertRecord(tx, key, value)
			}
		}))(t)
	}
}

func collectRecords[T any](records iter.Seq2[T, error]) (collected []T, err error) {
	for record, err := range records {
		if err != nil {
			return nil, err
		}
		collected = append(collected, record)
	}
	return collected, nil
}

// requireConsistentIndexes returns the report of a verification of indexCount indexes without faults.
func (s schema) requireConsistentIndexes(t testing.TB, db *ledger.DB, indexCount int) table.VerifyReport {
	t.Helper()
	report := requireResult(s.agents.VerifyIndexes(t.Context(), db))(t)
	if report.FaultCount != 0 || len(report.Indexes) != indexCount {
		t.Fatalf("indexes=%v faults=%v, expected %d indexes and no fault", report.Indexes, report.Faults, indexCount)
	}
	return report
}

func runSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { test(t, seed) })
	}
}
