package table_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// countedSchema has a count per org, a count per tag, and the sum of the revisions per region.
type countedSchema struct {
	schema
	countByOrg, countByTag, revisionsByRegion *table.Aggregate[string]
}

func newCountedSchema(indexNames ...string) countedSchema {
	s := newSchema(indexNames...)
	return countedSchema{
		s,
		table.DeclareCount[string](s.agents, "org-count", table.OnKeyField("Org")),
		table.DeclareCount[string](s.agents, "tag-count", table.OnField("Tags[]", table.LowerCase)),
		table.DeclareSum[string](s.agents, "revisions", "Revision", table.OnField("Region"), table.WithoutZeroValue()),
	}
}

func (s countedSchema) listAggregates() []*table.Aggregate[string] {
	return []*table.Aggregate[string]{s.countByOrg, s.countByTag, s.revisionsByRegion}
}

// compareTotals returns an error unless the totals that reader sees are those of the records that it sees.
func (s countedSchema) compareTotals(reader ledger.Reader) error {
	records, err := s.agents.GetRange(reader, table.Query{})
	if err != nil {
		return err
	}
	expected := []map[string]int64{{}, {}, {}}
	for _, record := range records {
		expected[0][record.Key.Org]++
		for _, tag := range slices.Compact(slices.Sorted(strings.FieldsSeq(strings.ToLower(strings.Join(record.Value.Tags, " "))))) {
			expected[1][tag]++
		}
		expected[2][record.Value.Region] += int64(record.Value.Revision)
	}
	for position, aggregate := range s.listAggregates() {
		maps.DeleteFunc(expected[position], func(value string, amount int64) bool { return value == "" || amount == 0 })
		totals, err := aggregate.GetTotals(reader, table.Query{})
		if err != nil {
			return err
		}
		found := map[string]int64{}
		for _, total := range totals {
			found[total.Value] = total.Amount
		}
		if !maps.Equal(found, expected[position]) {
			return fmt.Errorf("%s: totals=%v, expected %v", aggregate.GetName(), found, expected[position])
		}
	}
	return nil
}

func (s countedSchema) requireTotals(t *testing.T, db *ledger.DB, org string, expectedCount int64) {
	t.Helper()
	requireSuccess(t, db.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error { return s.compareTotals(tx) }))
	if count := requireResult(s.countByOrg.LoadTotal(t.Context(), db, org))(t); count != expectedCount {
		t.Fatalf("org=%s: count=%d, expected %d", org, count, expectedCount)
	}
	s.requireConsistentIndexes(t, db, len(requireResult(s.agents.ListIndexes(t.Context(), db))(t)))
}

// startWriters changes agents of insertAgents until the returned function is called.
func (s schema) startWriters(t *testing.T, d deployment, agentCount, orgCount int) (stopWriters func()) {
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	for writer := range 3 {
		db := d.openDatabase()
		writers.Go(func() {
			for step := writer; !isStopped.Load(); step += 3 {
				key, value := getInitialAgent(step*37%(agentCount+20), orgCount)
				value.Revision, value.Region = step, fmt.Sprint("region-", step%4)
				requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
					if s.agents.PutRecord(tx, key, value); step%5 == 0 {
						s.agents.DeleteRecord(tx, key)
					}
				}))(t)
			}
		})
	}
	return func() {
		isStopped.Store(true)
		writers.Wait()
	}
}

func TestTotalsFollowEveryWrite(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, db, org := newCountedSchema("name"), d.openDatabase(), getOrg(0)
		s.insertAgents(t, db, 10, 2)
		before := ledger.AsOf(s.putRevisions(t, db, 2, 7, 0, 1).Timestamp)
		requireResult(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			s.agents.InsertRecord(tx, agentKey{org, 100}, agent{Region: "us", Revision: -3, Tags: []string{"GPU", "gpu", "linux"}})
			s.agents.DeleteRecord(tx, agentKey{org, 2})
			s.agents.DeleteRecord(tx, agentKey{org, 999})
			err := s.compareTotals(tx)
			s.agents.ReplaceRecord(tx, agentKey{org, 0}, agent{Revision: 5})
			s.agents.PutRecord(tx, agentKey{org, 101}, agent{Region: "us", Revision: 3})
			return errors.Join(err, s.compareTotals(tx))
		}))(t)
		s.requireTotals(t, db, org, 6)
		requireSuccess(t, db.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error { return s.compareTotals(tx) }, before))
		if count := requireResult(s.countByTag.LoadTotal(t.Context(), db, "Gpu"))(t); count != 1 {
			t.Errorf("count=%d, expected 1", count)
		}
		requireError(t, getError(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.InsertRecord(tx, agentKey{org, 100}, agent{}) })), ledger.ErrKeyExists)
		s.requireTotals(t, db, org, 6)
	})
}

func TestTotalsAreListedInPages(t *testing.T) {
	const valueCount, recordCount = 12, 3000 // Each value gets most stripes, so a page of subtotals ends inside one.
	numbers, store := table.NewTable[int, int]("numbers"), memstore.NewStore()
	all, byValue := table.DeclareCount[struct{}](numbers, "all"), table.DeclareCount[int](numbers, "value", table.OnField(""))
	load := table.NewBulkLoad(table.BulkLoadOptions{JobID: "load"}, numbers)
	defer load.Close()
	for key := range recordCount * valueCount {
		requireSuccess(t, numbers.StageRecord(load, key, key%valueCount))
	}
	requireSuccess(t, load.CreateDatabase(t.Context(), store))
	db := requireResult(ledger.OpenDatabase(t.Context(), store))(t)
	defer db.Close(t.Context())
	if count := requireResult(all.LoadTotal(t.Context(), db, struct{}{}))(t); count != recordCount*valueCount {
		t.Errorf("count=%d, expected %d", count, recordCount*valueCount)
	}
	totals := requireResult(byValue.LoadTotals(t.Context(), db, table.Query{}))(t)
	if len(totals) != valueCount || slices.ContainsFunc(totals, func(total table.Total[int]) bool { return total.Amount != recordCount }) {
		t.Errorf("totals=%v, expected %d of %d each", totals, valueCount, recordCount)
	}
	for isReverse, expected := range map[bool]string{false: "1:3000 2:3000 3:3000 ", true: "3:3000 2:3000 1:3000 "} {
		query, listed := table.Query{Start: tuple.Tuple{1}, End: tuple.Tuple{4}, Reverse: isReverse, Limit: 1}, &strings.Builder{}
		for range valueCount {
			for _, total := range requireResult(byValue.LoadTotals(t.Context(), db, query))(t) {
				fmt.Fprintf(listed, "%d:%d ", total.Value, total.Amount)
				query.After = total.Position
			}
		}
		if listed.String() != expected {
			t.Errorf("listed=%q, expected %q", listed, expected)
		}
	}
}

func TestSumOutsideInt64RefusesOnlyItsRead(t *testing.T) {
	db, sizes := ledgertest.OpenDatabase(t), table.NewTable[int, uint64]("sizes")
	sum := table.DeclareSum[struct{}](sizes, "sum", "")
	for key, size := range []uint64{math.MaxUint64, math.MaxInt64} {
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { sizes.PutRecord(tx, key, size) }))(t)
	}
	requireError(t, getError(sum.LoadTotal(t.Context(), db, struct{}{})), ledger.ErrTooLarge)
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) { sizes.DeleteRecord(tx, 0) }))(t)
	if total := requireResult(sum.LoadTotal(t.Context(), db, struct{}{}))(t); total != math.MaxInt64 {
		t.Errorf("total=%d, expected %d", total, math.MaxInt64)
	}
}

func TestTotalsCauseNoConflict(t *testing.T) {
	const writerCount = 24
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, reader := newCountedSchema(), d.openInstance(fixedLatency)
		s.insertAgents(t, reader.DB, 1, 1)
		var writers sync.WaitGroup
		var staleCount atomic.Uint64
		for number := 1; number <= writerCount; number++ {
			db := d.openDatabase()
			writers.Go(func() {
				requireSuccess(t, s.putAgent(t, db, agentKey{getOrg(0), number}, agent{Region: "eu", Revision: 1, Tags: []string{"linux"}}))
				staleCount.Add(db.GetStats().Counters["ledger.retries:stale_read"])
			})
		}
		if writers.Wait(); staleCount.Load() > 0 {
			t.Errorf("staleCount=%d, expected 0", staleCount.Load())
		}
		s.requireTotals(t, reader.DB, getOrg(0), writerCount+1)
	})
}

func TestTotalTakesOneRequestAndSparesOtherUpdates(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, reader := newCountedSchema(), d.openInstance(fixedLatency)
		s.insertAgents(t, reader.DB, 1, 1)
		requireSuccess(t, s.putAgent(t, reader.DB, agentKey{getOrg(0), 1}, agent{Region: "eu", Revision: 1, Tags: []string{"linux"}}))
		measured := measureCost(reader, func() { requireResult(s.countByOrg.LoadTotal(t.Context(), reader.DB, getOrg(0)))(t) })
		if expected := (cost{roundTripCount: 1, getCount: 1}); measured != expected {
			t.Errorf("read: cost=%+v, expected %+v", measured, expected)
		}
		measured = measureCost(reader, func() {
			requireSuccess(t, s.putAgent(t, reader.DB, agentKey{getOrg(0), 1}, agent{Name: "renamed", Region: "eu", Revision: 1, Tags: []string{"linux"}}))
		})
		if measured.putCount != 1 {
			t.Errorf("update of another field: cost=%+v, expected 1 PUT", measured)
		}
	})
}

func TestQuotaOnTotalAdmitsNoExtraRecord(t *testing.T) {
	const quota = 3
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s := newCountedSchema()
		var writers sync.WaitGroup
		for number := range 3 * quota {
			db := d.openDatabase()
			writers.Go(func() {
				requireResult(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
					count, err := s.countByOrg.GetTotal(tx, getOrg(0))
					if count < quota {
						s.agents.InsertRecord(tx, agentKey{getOrg(0), number}, agent{})
					}
					return err
				}))(t)
			})
		}
		writers.Wait()
		s.requireTotals(t, d.openDatabase(), getOrg(0), quota)
	})
}

func TestAggregatesAreBuiltBesideWritersAndResumed(t *testing.T) {
	const agentCount, orgCount = 1500, 3
	runDeployment(t, orgCount, func(t *testing.T, d deployment) {
		s, db := newCountedSchema(), d.openDatabase()
		newSchema().insertAgents(t, db, agentCount, orgCount)
		requireError(t, getError(s.countByOrg.LoadTotal(t.Context(), db, getOrg(0))), table.ErrIndexNotReady)
		stopWriters := s.startWriters(t, d, agentCount, orgCount)
		var builds sync.WaitGroup
		for _, aggregate := range slices.Repeat(s.listAggregates(), 2) {
			builder := d.openDatabase()
			builds.Go(func() {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				_ = aggregate.BuildIndex(ctx, builder, table.BuildOptions{RefuseOlderWriters: true, OnProgress: func(table.BuildProgress) { cancel() }}) // The next call resumes it.
				requireSuccess(t, aggregate.BuildIndex(t.Context(), builder, table.BuildOptions{}))
			})
		}
		builds.Wait()
		s.requireConsistentIndexes(t, db, 3)
		stopWriters()
		s.requireTotals(t, db, "absent", 0)
		requireError(t, newSchema().putAgent(t, db, firstKey, agent{}), table.ErrSchemaMismatch)
	})
}

// Until its readers are fenced, the writers that know of a drop and those that do not must agree on each contribution.
func TestTotalIsExactUntilItsDropFencesReaders(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, reader, dropper := newCountedSchema(), d.database.OpenInstance().DB, d.openDatabase()
		s.insertAgents(t, reader, 2, 1)
		var drops sync.WaitGroup
		drops.Go(func() { requireSuccess(t, s.agents.DropIndex(t.Context(), dropper, "org-count", jobtest.WithNewID())) })
		for revision := 0; ; revision++ {
			s.putRevisions(t, d.database.OpenInstance().DB, 1, revision, 1)
			count, err := s.countByOrg.LoadTotal(t.Context(), reader, getOrg(0))
			if errors.Is(err, table.ErrIndexNotReady) {
				break
			}
			if err != nil || count != 2 {
				t.Errorf("count=%d err=%v, expected 2", count, err)
			}
			time.Sleep(roundTrip / 2)
		}
		drops.Wait()
		requireResult(commitWrites(t, reader, func(tx *ledger.Tx) { s.agents.DeleteRecord(tx, agentKey{getOrg(0), 0}) }))(t)
		requireSuccess(t, s.countByOrg.BuildIndex(t.Context(), reader, table.BuildOptions{RebuildDropped: true}))
		s.requireTotals(t, reader, getOrg(0), 1)
	})
}

func TestTotalsFollowRemovalsImportsAndRestores(t *testing.T) {
	const agentCount, orgCount = 30, 3
	runDeployment(t, orgCount, func(t *testing.T, d deployment) {
		d.database.EnableStoreTime()
		s, db, ctx, org := newCountedSchema(), d.openDatabase(), t.Context(), getOrg(0)
		s.insertAgents(t, db, agentCount, orgCount)
		before := s.putRevisions(t, db, orgCount, 5, 0, 1, 3).Timestamp
		var export bytes.Buffer
		requireResult(Orgs.ExportParent(ctx, db, org, &export, table.ExportOptions{}))(t)

		// The operator declares no aggregate.
		operator := d.openDatabase()
		requireSuccess(t, Orgs.DeleteParent(ctx, operator, org, jobtest.WithNewID()))
		s.requireTotals(t, db, org, 0)
		requireResult(Orgs.RestoreParent(ctx, operator, org, before, table.RestoreOptions{JobID: jobtest.NewID()}))(t)
		s.requireTotals(t, db, org, 10)
		requireSuccess(t, newSchema().agents.EraseRecord(ctx, operator, agentKey{org, 0}, jobtest.WithNewID()))
		requireSuccess(t, newSchema().agents.EraseHistory(ctx, operator, agentKey{org, 3}, jobtest.WithNewID()))
		s.requireTotals(t, db, org, 9)
		requireError(t, getError(s.countByOrg.LoadTotal(ctx, db, org, ledger.AsOf(before))), ledger.ErrHistoryUnavailable)
		requireSuccess(t, Orgs.EraseParent(ctx, operator, org, jobtest.WithNewID()))
		s.requireTotals(t, db, org, 0)
		for _, target := range []*ledger.DB{operator, ledgertest.OpenDatabase(t)} {
			requireResult(Orgs.ImportParent(ctx, target, org, bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: jobtest.NewID()}))(t)
			s.requireTotals(t, target, org, 10)
		}

		time.Sleep(2 * time.Hour)
		s.putRevisions(t, db, orgCount, 6, 0, 3)
		requireSuccess(t, s.agents.DeclareRetention(db, ledger.Retention{MaxAge: time.Hour}))
		requireSuccess(t, db.ApplyRetention(ctx))
		s.requireTotals(t, db, org, 2)
		requireSuccess(t, s.agents.DropTable(ctx, operator, jobtest.WithNewID()))
		s.insertAgents(t, db, 1, orgCount)
		s.requireTotals(t, db, org, 1)
	})
}

func TestErasureLeavesNoValueInTotals(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db := newCountedSchema(), d.openDatabase()
		s.insertAgents(t, db, 3, 1)
		for _, region := range []string{"secret-former", "secret-current"} {
			requireSuccess(t, s.putAgent(t, db, agentKey{getOrg(0), 1}, agent{Region: region, Revision: 987654321, Tags: []string{region, "linux"}}))
		}
		requireSuccess(t, s.agents.EraseRecord(t.Context(), db, agentKey{getOrg(0), 1}, jobtest.WithNewID()))
		if report := requireResult(remnants.SearchStore(t.Context(), d.database.GetStore(), regexp.MustCompile("secret|987654321")))(t); len(report.ObjectNames) > 0 {
			t.Errorf("report=%+v, expected no match", report)
		}
		s.requireTotals(t, db, getOrg(0), 2)
	})
}

func TestBulkLoadComputesTotals(t *testing.T) {
	s, store := newCountedSchema("name"), memstore.NewStore()
	load := table.NewBulkLoad(table.BulkLoadOptions{JobID: "load"}, s.agents)
	defer load.Close()
	for number := range 900 {
		key, value := getInitialAgent(number, 3)
		value.Revision = number%3 - 1 // The sum is 0.
		requireSuccess(t, s.agents.StageRecord(load, key, value))
	}
	requireSuccess(t, load.CreateDatabase(t.Context(), store))
	db := requireResult(ledger.OpenDatabase(t.Context(), store))(t)
	defer db.Close(t.Context())
	s.requireTotals(t, db, getOrg(0), 300)
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.DeleteRecord(tx, agentKey{getOrg(0), 0}) }))(t)
	s.requireTotals(t, db, getOrg(0), 299)
}

func TestVerificationFindsWrongTotalAndContribution(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, sizes := ledgertest.OpenDatabase(t), table.NewTable[string, int]("sizes")
		table.DeclareSum[string](sizes, "sum", "", table.OnKeyField(""))
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { sizes.PutRecord(tx, "a", 1) }))(t)
		recordKey := "t" + requireResult(requireResult(table.OpenCollection(t.Context(), db, "sizes", ""))(t).GetKeyPrefix(tuple.Tuple{"a"}))(t)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			transaction := engine.UnwrapHandle(tx).GetTransaction()
			transaction.AddWrite(head.Write{Key: recordKey, Value: "2"})
			transaction.AddWrite(head.Write{Key: table.GetEntryPrefix(1) + requireResult(tuple.EncodeTuple(tuple.Tuple{"b", 0}))(t), Value: "1"})
		}))(t)
		expected := `[index "sum": wrong contribution: record ("a") index "sum": wrong total: value ("a") index "sum": wrong total: value ("b")]`
		if faults := fmt.Sprint(requireResult(sizes.VerifyIndexes(t.Context(), db))(t).Faults); faults != expected {
			t.Errorf("faults=%s, expected %s", faults, expected)
		}
	})
}

func TestAggregateNeedsFinalizedUpgrade(t *testing.T) {
	s, ctx := newCountedSchema(), t.Context()
	db := requireResult(ledger.OpenDatabase(ctx, memstore.NewStore(), func(c *config.Config) { c.CreationFormatVersion = 2 }))(t)
	defer db.Close(ctx)
	s.insertAgents(t, db, 2, 1)
	requireSuccess(t, newSchema().putAgent(t, db, agentKey{getOrg(0), 2}, agent{}))
	requireError(t, getError(s.countByOrg.LoadTotal(ctx, db, getOrg(0))), table.ErrIndexNotReady)
	requireError(t, s.countByOrg.BuildIndex(ctx, db, table.BuildOptions{}), ledger.ErrUpgradePending)
	requireSuccess(t, admin.FinalizeUpgrade(ctx, db))
	for _, aggregate := range s.listAggregates() {
		requireSuccess(t, aggregate.BuildIndex(ctx, db, table.BuildOptions{}))
	}
	s.requireTotals(t, db, getOrg(0), 3)
}

func TestChangedAggregateDefinitionIsRefused(t *testing.T) {
	type file struct {
		Size, Blocks int
		Parts        []int
		Rate         float64
	}
	db, newTable := ledgertest.OpenDatabase(t), func() *table.Table[string, file] { return table.NewTable[string, file]("files") }
	stored := newTable()
	table.DeclareSum[string](stored, "total", "Size", table.OnKeyField(""))
	requireSuccess(t, putValue(t, db, stored, file{Size: 1}))
	for name, declare := range map[string]func(*table.Table[string, file]){
		"other amount": func(files *table.Table[string, file]) {
			table.DeclareSum[string](files, "total", "Blocks", table.OnKeyField(""))
		},
		"count": func(files *table.Table[string, file]) {
			table.DeclareCount[string](files, "total", table.OnKeyField(""))
		},
		"index": func(files *table.Table[string, file]) {
			table.DeclareIndex[string](files, "total", table.OnKeyField(""))
		},
	} {
		files := newTable()
		declare(files)
		if err := putValue(t, db, files, file{}); !errors.Is(err, table.ErrSchemaMismatch) {
			t.Errorf("%s: err=%v, expected ErrSchemaMismatch", name, err)
		}
	}
	for _, path := range []string{"Parts[]", "Rate", "Missing"} {
		func() {
			defer func() {
				if cause := fmt.Sprint(recover()); !strings.Contains(cause, path) {
					t.Errorf("cause=%q, expected a panic that names %q", cause, path)
				}
			}()
			table.DeclareSum[struct{}](newTable(), "total", path)
		}()
	}
}

func TestTotalsFollowRangeDeletions(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, db := newCountedSchema(), d.openDatabase()
		s.insertAgents(t, db, 20, 2)
		requireResult(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			s.agents.DeleteRange(tx, table.Query{Prefix: tuple.Tuple{getOrg(0)}})
			s.agents.PutRecord(tx, agentKey{getOrg(0), 2}, agent{Region: "us", Revision: 1})
			return s.compareTotals(tx)
		}))(t)
		s.requireTotals(t, db, getOrg(0), 1)
		requireSuccess(t, s.agents.DeleteRangeInBatches(t.Context(), db, table.Query{Prefix: tuple.Tuple{getOrg(1)}}))
		s.requireTotals(t, db, getOrg(1), 0)
	})
}
