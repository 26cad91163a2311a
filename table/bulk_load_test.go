package table_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// stageAgents returns a load with the records of insertAgents, which two goroutines have staged.
func (s schema) stageAgents(t *testing.T, agentCount int) *table.BulkLoad {
	load := table.NewBulkLoad(table.BulkLoadOptions{JobID: fmt.Sprint("load-", agentCount), TemporaryDirectory: t.TempDir()}, s.agents, Configs, Slugs)
	t.Cleanup(load.Close)
	var stagers sync.WaitGroup
	for first := range 2 {
		stagers.Go(func() {
			for number := first; number < agentCount; number += 2 {
				key, value := getInitialAgent(number, 7)
				_ = s.agents.StageRecord(load, key, value) // CreateDatabase returns it.
			}
		})
	}
	stagers.Wait()
	return load
}

func TestBulkLoadedTablesAcceptReadsAndWrites(t *testing.T) {
	const agentCount = 3000
	synctest.Test(t, func(t *testing.T) {
		s, database, body := newSchema("name", "tag"), ledgertest.NewDatabase(t), strings.Repeat("x", 900<<10)
		load := s.stageAgents(t, agentCount)
		for version := range 6 { // These end a run.
			key := ConfigKey{ChannelKey{getOrg(version), "stable"}, version}
			requireSuccess(t, errors.Join(Configs.StageRecord(load, key, body), Slugs.StageRecord(load, SlugKey{key.Org, fmt.Sprint(version)}, key)))
		}
		requireSuccess(t, load.CreateDatabase(t.Context(), database.GetStore()))
		if report := requireResult(admin.VerifyDatabase(t.Context(), database.GetStore(), admin.VerifyOptions{}))(t); len(report.Faults) > 0 {
			t.Fatalf("faults=%v", report.Faults)
		}
		db := database.OpenInstance().DB
		if report := s.requireConsistentIndexes(t, db, 2); report.RecordCount != agentCount || report.EntryCount != 3*agentCount {
			t.Fatalf("report=%+v, expected %d records with 3 entries each", report, agentCount)
		}
		slug := requireResult(SlugsByName.LoadRecord(t.Context(), db, "5"))(t)
		if config := requireResult(Configs.LoadRecord(t.Context(), db, slug.Value))(t); config.Value != body {
			t.Errorf("the config has %d bytes, expected %d", len(config.Value), len(body))
		}
		requireError(t, getError(Slugs.LoadRecord(t.Context(), db, slug.Key, ledger.AsOf(slug.Timestamp-1))), ledger.ErrHistoryUnavailable)

		holder, value := getInitialAgent(1234, 7)
		requireError(t, s.putAgent(t, db, agentKey{"new", 0}, value), ledger.ErrKeyExists)
		changed := newSchema("name")
		table.NewMultivaluedIndex(changed.agents, "tag", func(_ agentKey, a agent) []string { return a.Tags[:1] })
		requireError(t, changed.putAgent(t, db, holder, value), table.ErrSchemaMismatch) // Only the manifest reveals the omitted tag.
		requireSuccess(t, s.agents.EraseRecord(t.Context(), db, holder, jobtest.WithNewID()))
		requireSuccess(t, s.putAgent(t, db, agentKey{"new", 0}, value))
		s.requireConsistentIndexes(t, db, 2)
	})
}

func TestBulkLoadOfInvalidRecordWritesNothing(t *testing.T) {
	s := newSchema("name")
	usedKey, usedValue := getInitialAgent(5, 7)
	for _, test := range []struct {
		schema       schema
		key          agentKey
		value        agent
		expected     error
		expectedText string
	}{
		{s, usedKey, agent{}, ledger.ErrKeyExists, `table "orgs/agents": key ("org-0005", 5)`},
		{s, agentKey{}, usedValue, ledger.ErrKeyExists, `unique index "name": value ("agent-5")`},
		{s, agentKey{}, agent{Name: strings.Repeat("n", ledger.MaxKeySize)}, ledger.ErrTooLarge, `record ("", 0)`},
		{s, agentKey{}, agent{Region: strings.Repeat("r", ledger.MaxValueSize)}, ledger.ErrTooLarge, `record ("", 0)`},
		{s, agentKey{}, agent{Region: "\xff"}, ledger.ErrInvalidArgument, `record ("", 0)`},
		{newSchema(), agentKey{}, agent{}, ledger.ErrInvalidArgument, "not passed to NewBulkLoad"},
	} {
		load, store := s.stageAgents(t, 20), memstore.NewStore()
		_ = test.schema.agents.StageRecord(load, test.key, test.value)
		if err := load.CreateDatabase(t.Context(), store); !errors.Is(err, test.expected) || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("err=%.300v, expected %v with %q", err, test.expected, test.expectedText)
		}
		if page := requireResult(store.ListObjects(t.Context(), "", ""))(t); len(page.Objects) > 0 {
			t.Errorf("%s: the store has %d objects, expected none", test.expectedText, len(page.Objects))
		}
	}
}

func TestInterruptedBulkLoadResumesWithoutGarbage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, uninterrupted, database := newSchema("name"), memstore.NewStore(), ledgertest.NewDatabase(t)
		requireSuccess(t, s.stageAgents(t, 1000).CreateDatabase(t.Context(), uninterrupted))
		store := faultstore.NewStore(database.GetStore(), fixedLatency, 1)
		defer store.Close()
		for timeout, err := roundTrip*3/4, context.DeadlineExceeded; err != nil; timeout += roundTrip {
			requireError(t, err, context.DeadlineExceeded)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			err = s.stageAgents(t, 1000).CreateDatabase(ctx, store)
			cancel()
			time.Sleep(time.Second)
		}
		objects, expected := requireResult(store.ListObjects(t.Context(), "", ""))(t).Objects, requireResult(uninterrupted.ListObjects(t.Context(), "", ""))(t).Objects
		if len(objects) > len(expected) {
			t.Errorf("objectCount=%d, expected at most %d", len(objects), len(expected))
		}
		requireSuccess(t, s.stageAgents(t, 1000).CreateDatabase(t.Context(), store))
		other := s.stageAgents(t, 999)
		requireError(t, other.CreateDatabase(t.Context(), store), ledger.ErrKeyExists)
		if report := s.requireConsistentIndexes(t, database.OpenInstance().DB, 1); report.RecordCount != 1000 {
			t.Errorf("recordCount=%d, expected 1000", report.RecordCount)
		}
		other.Close()
		requireError(t, other.CreateDatabase(t.Context(), memstore.NewStore()), ledger.ErrClosed)
	})
}

func TestBulkLoadDoesNotDependOnOrderOfTables(t *testing.T) {
	s, store := newSchema("name"), memstore.NewStore()
	for _, tables := range [][]table.Declaration{{s.agents, Members}, {Members, s.agents}} {
		load := table.NewBulkLoad(table.BulkLoadOptions{JobID: "load"}, tables...)
		defer load.Close()
		requireSuccess(t, errors.Join(s.agents.StageRecord(load, firstKey, agent{Name: "first"}), Members.StageRecord(load, MemberKey{}, Member{})))
		requireSuccess(t, load.CreateDatabase(t.Context(), store))
	}
}

func TestBulkLoadRefusesDifferentDeclarationsOfOneTable(t *testing.T) {
	indexed, plain := newSchema("name").agents, newSchema().agents
	for _, tables := range [][]table.Declaration{{indexed, plain}, {plain, indexed}} {
		load := table.NewBulkLoad(table.BulkLoadOptions{JobID: "load"}, tables...)
		defer load.Close()
		requireError(t, load.CreateDatabase(t.Context(), memstore.NewStore()), table.ErrSchemaMismatch)
	}
}
