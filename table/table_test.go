package table_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

var (
	firstKey  = agentKey{getOrg(0), 1}
	secondKey = agentKey{getOrg(1), 2}
)

// cost is the sequential round trips of a call in virtual time, and its requests with those of background work.
type cost struct{ roundTripCount, getCount, putCount int64 }

func measureCost(instance *ledgertest.Instance, call func()) cost {
	time.Sleep(5 * time.Second)
	before, startedAt := instance.GetRequestCounts(), time.Now()
	call()
	elapsed := time.Since(startedAt)
	time.Sleep(5 * time.Second)
	after := instance.GetRequestCounts()
	return cost{int64((elapsed + roundTrip/2) / roundTrip), after.GetCount - before.GetCount, after.PutCount - before.PutCount}
}

func TestPublishCostsTheSameAsWithRawKeys(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		instance := d.openInstance(fixedLatency)
		var typed, raw cost
		for version := range 2 { // The first round registers the tables and fills the directory cache.
			slug := fmt.Sprint("slug-", version)
			typed = measureCost(instance, func() {
				key := ConfigKey{ChannelKey{getOrg(1), "stable"}, version}
				requireResult(publishConfig(t.Context(), instance.DB, slug, key, "body", ledger.WithIdempotencyKey(slug), Orgs.WithIdempotencyParent(key.Org)))(t)
			})
			raw = measureCost(instance, func() {
				requireResult(commitWrites(t, instance.DB, func(tx *ledger.Tx) {
					tx.InsertValue("\xf0"+slug, nil)
					tx.InsertValue("org/config/"+slug, nil)
					tx.PutValue("org/active", nil)
					tx.AppendValue("org/audit/", nil)
				}))(t)
			})
		}
		if typed != raw || typed.roundTripCount != 3 {
			t.Errorf("typed=%+v raw=%+v, expected equal costs with 3 round trips", typed, raw)
		}
	})
}

func TestInsertsWithOneIndexValueDoNotConflict(t *testing.T) {
	const writerCount, instanceCount, orgCount = 300, 30, 30
	runDeployment(t, orgCount, func(t *testing.T, d deployment) {
		s := newSchema("placement")
		var writers sync.WaitGroup
		var instances []*ledger.DB
		for range instanceCount {
			instances = append(instances, d.openDatabase())
			requireSuccess(t, table.RegisterTable(t.Context(), instances[len(instances)-1], s.agents))
		}
		for number := range writerCount {
			writers.Go(func() {
				key, value := getInitialAgent(number, orgCount)
				if _, err := commitWrites(t, instances[number%instanceCount], func(tx *ledger.Tx) { s.agents.InsertRecord(tx, key, value) }); err != nil {
					t.Errorf("number=%d: %v", number, err)
				}
			})
		}
		writers.Wait()
		for _, db := range instances {
			if counters := db.GetStats().Counters; counters["ledger.retries:stale_read"]+counters["ledger.intents:blocked"] != 0 {
				t.Fatalf("counters=%v, expected no stale read and no blocked request", counters)
			}
		}
		records := requireResult(collectRecords(s.byPlacement.ScanRecords(t.Context(), instances[0], table.Query{Prefix: tuple.Tuple{"eu", 0}})))(t)
		if len(records) != writerCount {
			t.Errorf("recordCount=%d, expected %d", len(records), writerCount)
		}
	})
}

func TestConcurrentClaimsOfUniqueValueCommitOnce(t *testing.T) {
	const writerCount = 24
	runDeployment(t, 4, func(t *testing.T, d deployment) {
		s := newSchema("name")
		expected := &table.UniquenessError{Table: "orgs/agents", Index: "name", Value: tuple.Tuple{"primary"}}
		var writers sync.WaitGroup
		var commitCount atomic.Int64
		for number := range writerCount {
			db := d.openInstance(faultstore.GetStandardProfile()).DB // The instances also race to register the table.
			writers.Go(func() {
				if err := s.putAgent(t, db, agentKey{getOrg(number % 4), number}, agent{Name: "primary"}); err == nil {
					commitCount.Add(1)
				} else if !reflect.DeepEqual(err, expected) {
					t.Errorf("err=%v, expected %v", err, expected)
				}
			})
		}
		writers.Wait()
		if report := s.requireConsistentIndexes(t, d.openDatabase(), 1); commitCount.Load() != 1 || report.RecordCount != 1 {
			t.Errorf("commitCount=%d recordCount=%d, expected 1", commitCount.Load(), report.RecordCount)
		}
	})
}

func TestIndexReadsBesideTentativeWrites(t *testing.T) {
	for fault, expectedName := range map[ledgertest.CommitFault]string{ledgertest.CommitRequestLost: "old", ledgertest.CommitReplyLost: "new"} {
		runDeployment(t, 2, func(t *testing.T, d deployment) {
			s, writer := newSchema("name"), d.openInstance(fixedLatency, ledger.WithStatusPlacement(ledger.DedicatedStatus))
			requireSuccess(t, s.putAgent(t, writer.DB, firstKey, agent{Name: "old"}))
			writer.FailNextCommit(fault)
			requireError(t, s.putAgent(t, writer.DB, firstKey, agent{Name: "new"}), ledger.ErrUnknownOutcome)
			writer.DisconnectStore()

			db := d.openDatabase()
			for _, name := range []string{"old", "new"} {
				record, err := s.byName.LoadRecord(t.Context(), db, name)
				if name != expectedName {
					requireError(t, err, ledger.ErrNotFound)
				} else if err != nil || record.Value.Name != name {
					t.Errorf("name=%s: record=%+v, err=%v", name, record, err)
				}
			}
			page := requireResult(s.byName.ListPage(t.Context(), db, table.Query{}, ""))(t)
			if len(page.Records) != 1 || page.Records[0].Value.Name != expectedName {
				t.Errorf("records=%+v, expected only %q", page.Records, expectedName)
			}
			s.requireConsistentIndexes(t, db, 1)
		})
	}
}

// Two records swap their names constantly, so every snapshot has each name once, with equal revisions.
func TestIndexReadsAreConsistentDuringSwaps(t *testing.T) {
	const swapCount = 30
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, db := newSchema("name"), d.openInstance(faultstore.GetStandardProfile(), useSmallThresholds).DB
		swapNames := func(revision int) error {
			return getError(commitWrites(t, db, func(tx *ledger.Tx) {
				s.agents.PutRecord(tx, firstKey, agent{Name: fmt.Sprint(revision % 2), Revision: revision})
				s.agents.PutRecord(tx, secondKey, agent{Name: fmt.Sprint(1 - revision%2), Revision: revision})
			}))
		}
		requireSuccess(t, swapNames(0))
		var isDone atomic.Bool
		var readers sync.WaitGroup
		for _, readPair := range []func(*ledger.DB) ([]agentRecord, error){
			func(db *ledger.DB) ([]agentRecord, error) { return s.byName.LoadRange(t.Context(), db, table.Query{}) },
			func(db *ledger.DB) ([]agentRecord, error) {
				return collectRecords(s.byName.ScanRecords(t.Context(), db, table.Query{}))
			},
			func(db *ledger.DB) (pair []agentRecord, err error) {
				return pair, db.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error {
					indexed, err := s.byName.GetRecord(tx, "0")
					if err != nil {
						return err
					}
					other, err := s.agents.GetRecord(tx, map[agentKey]agentKey{firstKey: secondKey, secondKey: firstKey}[indexed.Key])
					pair = []agentRecord{indexed, other}
					return err
				})
			},
		} {
			reader := d.openInstance(faultstore.GetStandardProfile(), withClockOffset(-time.Hour)).DB
			readers.Go(func() {
				for !isDone.Load() {
					pair, err := readPair(reader)
					if err != nil || len(pair) != 2 || pair[0].Value.Name != "0" || pair[1].Value.Name != "1" || pair[0].Value.Revision != pair[1].Value.Revision {
						t.Errorf("pair=%+v, err=%v", pair, err)
						return
					}
				}
			})
		}
		for revision := range swapCount {
			if err := swapNames(revision + 1); err != nil {
				t.Error(err)
			}
		}
		isDone.Store(true)
		readers.Wait()
	})
}

func TestRawAndTableWritesCommitTogether(t *testing.T) {
	s, db := newSchema("name"), ledgertest.OpenDatabase(t)
	write := func(key agentKey, rawKey string) error {
		return getError(commitWrites(t, db, func(tx *ledger.Tx) {
			s.agents.InsertRecord(tx, key, agent{Name: key.Org})
			tx.InsertValue(rawKey, nil)
		}))
	}
	// A raw key with the bytes of a record's key is a different key.
	rawKey := s.agents.GetInternalKey(firstKey)
	requireSuccess(t, write(firstKey, rawKey))
	if condition, isCondition := errors.AsType[*ledger.ConditionError](write(secondKey, rawKey)); !isCondition || condition.Key != rawKey {
		t.Errorf("condition=%v, expected one for key %q", condition, rawKey)
	}
	requireError(t, write(firstKey, "other"), ledger.ErrKeyExists)
	entries := requireResult(db.GetRange(t.Context(), ledger.Query{}))(t)
	if report := s.requireConsistentIndexes(t, db, 1); len(entries) != 1 || report.RecordCount != 1 {
		t.Errorf("rawKeyCount=%d recordCount=%d, expected 1", len(entries), report.RecordCount)
	}
}

func TestHistoryAndTimeTravel(t *testing.T) {
	s, db := newSchema("name"), ledgertest.OpenDatabase(t)
	inserted := requireResult(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.InsertRecord(tx, firstKey, agent{Name: "old"}) }))(t)
	renamed := requireResult(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.PutRecord(tx, firstKey, agent{Name: "new"}) }))(t)
	deleted := requireResult(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.DeleteRecord(tx, firstKey) }))(t)

	versions := requireResult(collectRecords(s.agents.ScanHistory(t.Context(), db, firstKey, ledger.HistoryQuery{After: inserted.Timestamp})))(t)
	expected := []agentRecord{
		{Key: firstKey, Value: agent{Name: "new"}, Exists: true, Timestamp: renamed.Timestamp, TransactionID: renamed.TransactionID},
		{Key: firstKey, Timestamp: deleted.Timestamp, TransactionID: deleted.TransactionID},
	}
	if !reflect.DeepEqual(versions, expected) {
		t.Errorf("versions=%+v, expected %+v", versions, expected)
	}
	if record := requireResult(s.byName.LoadRecord(t.Context(), db, "old", ledger.AsOf(inserted.Timestamp)))(t); record.Timestamp != inserted.Timestamp {
		t.Errorf("timestamp=%d, expected %d", record.Timestamp, inserted.Timestamp)
	}
	requireError(t, getError(s.byName.LoadRecord(t.Context(), db, "old", ledger.AsOf(renamed.Timestamp))), ledger.ErrNotFound)
	requireError(t, getError(s.agents.LoadRecord(t.Context(), db, firstKey)), ledger.ErrNotFound)
}

func TestWaitUntilSeesChangeThroughIndex(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, writer := newSchema("name"), d.openDatabase()
		requireSuccess(t, s.putAgent(t, writer, firstKey, agent{Name: "watched"}))
		var writers sync.WaitGroup
		defer writers.Wait()
		writers.Go(func() {
			time.Sleep(time.Second)
			if err := s.putAgent(t, writer, firstKey, agent{Name: "watched", Revision: 1}); err != nil {
				t.Error(err)
			}
		})
		requireSuccess(t, d.openDatabase().WaitUntil(t.Context(), func(tx *ledger.ReadTx) (bool, error) {
			record, err := s.byName.GetRecord(tx, "watched")
			return record.Value.Revision == 1, err
		}))
	})
}

func TestBytesCodecAndEmptyKeys(t *testing.T) {
	settings, db := table.NewTableWithCodec[struct{}]("settings", table.BytesCodec[[]byte]{}), ledgertest.OpenDatabase(t)
	value := bytes.Repeat([]byte{0xff}, ledger.MaxValueSize)
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) { settings.PutRecord(tx, struct{}{}, value) }))(t)
	records := requireResult(settings.LoadRange(t.Context(), db, table.Query{}))(t)
	if len(records) != 1 || !bytes.Equal(records[0].Value, value) {
		t.Fatalf("recordCount=%d, expected one record with the stored value", len(records))
	}
	if rest := requireResult(settings.LoadRange(t.Context(), db, table.Query{After: records[0].Position}))(t); len(rest) != 0 {
		t.Errorf("recordCount=%d after the last position, expected 0", len(rest))
	}
}

func TestCounterBoundNamesRecord(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	_, err := commitWrites(t, db, func(tx *ledger.Tx) { Usage.AddBoundedValue(tx, "acme", 11, 0, 10) })
	if requireError(t, err, ledger.ErrConditionFailed); !strings.Contains(err.Error(), `record ("acme") of table "orgs/usage"`) {
		t.Errorf("err=%v, expected the name of the record", err)
	}
}

func TestInvalidInputIsRefusedAndWritesNothing(t *testing.T) {
	s, db := newSchema("name"), ledgertest.OpenDatabase(t)
	longText := strings.Repeat("x", ledger.MaxKeySize)
	loadRange := func(query table.Query) error { return getError(s.byName.LoadRange(t.Context(), db, query)) }
	for name, test := range map[string]struct{ err, expected error }{
		"long key":         {s.putAgent(t, db, agentKey{Org: longText}, agent{}), ledger.ErrTooLarge},
		"long index value": {s.putAgent(t, db, firstKey, agent{Name: longText}), ledger.ErrTooLarge},
		"large value":      {s.putAgent(t, db, firstKey, agent{Region: strings.Repeat(longText, 1025)}), ledger.ErrTooLarge},
		"unencodable value": {getError(commitWrites(t, db, func(tx *ledger.Tx) {
			s.agents.PutRecord(tx, firstKey, agent{})
			table.NewLog[string, float64]("samples").AppendRecord(tx, "a", math.NaN())
		})), ledger.ErrInvalidArgument},
		"prefix of other type": {loadRange(table.Query{Prefix: tuple.Tuple{1}}), ledger.ErrInvalidArgument},
		"long bound":           {loadRange(table.Query{End: tuple.Tuple{longText}}), ledger.ErrTooLarge},
		"malformed position":   {loadRange(table.Query{After: "p*"}), ledger.ErrInvalidArgument},
		"negative limit":       {loadRange(table.Query{Limit: -1}), ledger.ErrInvalidArgument},
		"large page":           {loadRange(table.Query{Limit: ledger.MaxPageSize + 1}), ledger.ErrTooLarge},
		"malformed cursor":     {getError(s.byName.ListPage(t.Context(), db, table.Query{}, "cursor")), ledger.ErrInvalidArgument},
		"nil reader":           {getError(s.agents.GetRecord(nil, firstKey)), ledger.ErrInvalidArgument},
	} {
		if !errors.Is(test.err, test.expected) {
			t.Errorf("%s: err=%v, expected %v", name, test.err, test.expected)
		}
	}
	if report := s.requireConsistentIndexes(t, db, 1); report.RecordCount+report.EntryCount != 0 {
		t.Errorf("report=%+v, expected an empty table", report)
	}
}

func TestInvalidDeclarationPanics(t *testing.T) {
	for name, declare := range map[string]func(){
		"empty name":         func() { table.NewTable[string, int]("") },
		"slash in name":      func() { table.NewTable[string, int]("orgs/agents") },
		"unsupported key":    func() { table.NewTable[map[int]int, int]("maps") },
		"key without parent": func() { table.NewTable[int, int]("numbers", table.InGroup(Orgs)) },
		"repeated index":     func() { declareIndexes(newSchema("name").agents, "name") },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if cause, _ := recover().(string); !strings.HasPrefix(cause, "table: ") {
					t.Errorf("cause=%q, expected a panic of package table", cause)
				}
			}()
			declare()
		})
	}
}

func TestUniqueMultivaluedIndexClaimsEachValue(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, db := newSchema(), d.openDatabase()
		byTag := table.NewUniqueMultivaluedIndex(s.agents, "tag", func(_ agentKey, a agent) []string { return a.Tags })
		first, second := agentKey{getOrg(0), 0}, agentKey{getOrg(1), 1}
		requireOwners := func(expected map[string]agentKey) {
			t.Helper()
			for _, tag := range []string{"a", "b", "c", "d"} {
				record, err := byTag.LoadRecord(t.Context(), db, tag)
				if owner, isClaimed := expected[tag]; !isClaimed {
					requireError(t, err, ledger.ErrNotFound)
				} else if err != nil || record.Key != owner {
					t.Fatalf("tag=%q: key=%v err=%v, expected %v", tag, record.Key, err, owner)
				}
			}
		}
		requireSuccess(t, s.putAgent(t, db, first, agent{Tags: []string{"a", "b", "a"}}))
		requireError(t, s.putAgent(t, db, second, agent{Tags: []string{"c", "b"}}), ledger.ErrKeyExists)
		requireOwners(map[string]agentKey{"a": first, "b": first})

		requireSuccess(t, s.putAgent(t, db, first, agent{Tags: []string{"d", "a"}}))
		requireSuccess(t, s.putAgent(t, db, second, agent{Tags: []string{"c", "b"}}))
		requireOwners(map[string]agentKey{"a": first, "b": second, "c": second, "d": first})
	})
}
