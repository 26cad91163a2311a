package table_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func selectOrg(number int) table.Query { return table.Query{Prefix: tuple.Tuple{getOrg(number)}} }

func (s schema) deleteRange(t *testing.T, db *ledger.DB, query table.Query) (ledger.Commit, error) {
	return commitWrites(t, db, func(tx *ledger.Tx) { s.agents.DeleteRange(tx, query) })
}

func (s schema) requireAgentNumbers(t *testing.T, db *ledger.DB, expected []int, options ...ledger.ReadOption) {
	t.Helper()
	var numbers []int
	for _, record := range requireResult(collectRecords(s.agents.ScanRecords(t.Context(), db, table.Query{}, options...)))(t) {
		numbers = append(numbers, record.Key.Number)
	}
	if slices.Sort(numbers); !slices.Equal(numbers, expected) {
		t.Fatalf("numbers=%v, expected %v", numbers, expected)
	}
}

// runWithAndWithoutIndexes covers both ways in which DeleteRange deletes.
func runWithAndWithoutIndexes(t *testing.T, orgCount int, test func(t *testing.T, d deployment, s schema)) {
	for _, indexNames := range [][]string{nil, {"name", "tag"}} {
		t.Run(fmt.Sprint("indexes=", indexNames), func(t *testing.T) {
			runDeployment(t, orgCount, func(t *testing.T, d deployment) {
				s := newSchema(indexNames...)
				test(t, d, s)
				s.requireConsistentIndexes(t, d.openDatabase(), len(indexNames))
			})
		})
	}
}

func TestDeleteRangeDeletesOnlyItsQueryAndKeepsHistory(t *testing.T) {
	for name, c := range map[string]struct {
		query    table.Query
		expected []int
	}{
		"parent":  {selectOrg(1), []int{0, 2, 3, 5, 6, 8}},
		"bounds":  {table.Query{Start: tuple.Tuple{getOrg(1), 1}, End: tuple.Tuple{getOrg(1), 7}}, []int{0, 2, 3, 5, 6, 7, 8}},
		"parents": {table.Query{Start: tuple.Tuple{getOrg(0), 6}, End: tuple.Tuple{getOrg(2)}}, []int{0, 2, 3, 5, 8}},
		"limit":   {table.Query{Prefix: tuple.Tuple{getOrg(1)}, Reverse: true, Limit: 2}, []int{0, 1, 2, 3, 5, 6, 8}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutIndexes(t, 3, func(t *testing.T, d deployment, s schema) {
				db, neighbors := d.openDatabase(), table.NewCounter[string]("neighbors", table.InGroup(Orgs))
				s.insertAgents(t, db, 9, 3)
				before := requireResult(commitWrites(t, db, func(tx *ledger.Tx) { neighbors.AddValue(tx, getOrg(1), 1) }))(t)
				commit := requireResult(s.deleteRange(t, db, c.query))(t)

				s.requireAgentNumbers(t, db, c.expected)
				s.requireAgentNumbers(t, db, []int{0, 1, 2, 3, 4, 5, 6, 7, 8}, ledger.AsOf(before.Timestamp))
				requireResult(neighbors.LoadRecord(t.Context(), db, getOrg(1)))(t)
				key, value := getInitialAgent(4, 3)
				history := requireResult(collectRecords(s.agents.ScanHistory(t.Context(), db, key, ledger.HistoryQuery{})))(t)
				if len(history) != 2 || history[1].Exists || history[1].Timestamp != commit.Timestamp {
					t.Errorf("history=%+v, expected a value and a deletion at %d", history, commit.Timestamp)
				}
				requireSuccess(t, s.putAgent(t, db, agentKey{getOrg(0), 100}, value)) // Its unique name is free.
			})
		})
	}
}

func TestDeleteRangeFollowsProgramOrder(t *testing.T) {
	type newerAgent struct{ Name, Owner string }
	runWithAndWithoutIndexes(t, 1, func(t *testing.T, d deployment, s schema) {
		db, org := d.openDatabase(), getOrg(0)
		s.insertAgents(t, db, 4, 1)
		newer := table.NewTable[agentKey, newerAgent]("agents", table.InGroup(Orgs))
		if s.byName == nil {
			requireResult(commitWrites(t, db, func(tx *ledger.Tx) { newer.ReplaceRecord(tx, agentKey{org, 1}, newerAgent{Owner: "ada"}) }))(t)
		}
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			s.agents.PutRecord(tx, agentKey{org, 0}, agent{Name: "before"})
			s.agents.InsertRecord(tx, agentKey{org, 9}, agent{Name: "inserted before"})
			s.agents.DeleteRange(tx, selectOrg(0))
			s.agents.PutRecord(tx, agentKey{org, 1}, agent{Name: "agent-3"})
			s.agents.InsertRecord(tx, agentKey{org, 2}, agent{Name: "before"})
			if records, err := s.agents.GetRange(tx, selectOrg(0)); err != nil || len(records) != 2 {
				t.Errorf("records=%v err=%v, expected the 2 later writes", records, err)
			}
		}))(t)
		s.requireAgentNumbers(t, db, []int{1, 2})
		if record := requireResult(newer.LoadRecord(t.Context(), db, agentKey{org, 1}))(t); record.Value.Owner != "" {
			t.Errorf("value=%+v, expected no field of the deleted record", record.Value)
		}
	})
}

func TestDeleteRangeRefusesUnboundedQueryAndCommitsNothing(t *testing.T) {
	runWithAndWithoutIndexes(t, 1, func(t *testing.T, d deployment, s schema) {
		db := d.openDatabase()
		s.insertAgents(t, db, 2, 1)
		for _, query := range []table.Query{{}, {End: tuple.Tuple{"z"}}, {Prefix: tuple.Tuple{tuple.TextPrefix("")}}, {Prefix: tuple.Tuple{7}}, {Prefix: tuple.Tuple{getOrg(0)}, Limit: -1}} {
			requireError(t, getError(commitWrites(t, db, func(tx *ledger.Tx) {
				s.agents.DeleteRecord(tx, agentKey{getOrg(0), 0})
				s.agents.DeleteRange(tx, query)
			})), ledger.ErrInvalidArgument)
			requireError(t, s.agents.DeleteRangeInBatches(t.Context(), db, query), ledger.ErrInvalidArgument)
		}
		s.requireAgentNumbers(t, db, []int{0, 1})
	})
}

func TestLargeRangeWithIndexesNeedsBatches(t *testing.T) {
	runWithAndWithoutIndexes(t, 1, func(t *testing.T, d deployment, s schema) {
		db := d.openDatabase()
		s.insertAgents(t, db, ledger.MaxTransactionKeys+3, 1)
		query := table.Query{Prefix: tuple.Tuple{getOrg(0)}, Start: tuple.Tuple{getOrg(0), 2}}
		if _, err := s.deleteRange(t, db, query); s.byName == nil {
			requireSuccess(t, err)
		} else if requireError(t, err, ledger.ErrTooLarge); !strings.Contains(err.Error(), "DeleteRangeInBatches") {
			t.Errorf("err=%v, expected it to name DeleteRangeInBatches", err)
		}
		requireSuccess(t, s.agents.DeleteRangeInBatches(t.Context(), db, query))
		s.requireAgentNumbers(t, db, []int{0, 1})
	})
}

// The deleting instance has cached the catalog from before the build.
func TestDeleteRangeMaintainsIndexThatAnotherInstanceHasBuilt(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		db, s := d.openDatabase(), newSchema("tag")
		newSchema().insertAgents(t, d.openDatabase(), 5, 1)
		requireSuccess(t, s.putAgent(t, db, agentKey{getOrg(0), 5}, agent{Tags: []string{"linux"}}))
		requireSuccess(t, s.byTag.BuildIndex(t.Context(), d.openDatabase(), table.BuildOptions{}))
		requireResult(s.deleteRange(t, db, selectOrg(0)))(t)
		s.requireAgentNumbers(t, db, nil)
		s.requireConsistentIndexes(t, db, 1)
	})
}

func TestDeleteRangeConflictsWithInsertIntoRange(t *testing.T) {
	runWithAndWithoutIndexes(t, 1, func(t *testing.T, d deployment, s schema) {
		db, isFirstRun := d.openDatabase(), true
		s.insertAgents(t, db, 2, 1)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			if s.agents.DeleteRange(tx, selectOrg(0)); isFirstRun {
				isFirstRun = false
				requireSuccess(t, s.putAgent(t, d.openDatabase(), agentKey{getOrg(0), 7}, agent{Name: "concurrent"}))
			}
		}))(t)
		s.requireAgentNumbers(t, db, nil)
	})
}

func TestDeleteStreamIsOrdinaryDeletion(t *testing.T) {
	type streamKey struct{ Org, Name string }
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		db, events, stream := d.openDatabase(), table.NewLog[streamKey, string]("events", table.InGroup(Orgs)), streamKey{getOrg(0), "a"}
		requireEvents := func(query table.Query, expected string, options ...ledger.ReadOption) (records []table.Record[streamKey, string]) {
			t.Helper()
			var values []string
			for _, record := range requireResult(events.LoadRange(t.Context(), db, query, options...))(t) {
				records, values = append(records, record), append(values, record.Value)
			}
			if text := strings.Join(values, " "); text != expected {
				t.Fatalf("events=%q, expected %q", text, expected)
			}
			return records
		}
		before := requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			events.AppendRecord(tx, stream, "first")
			events.AppendRecord(tx, stream, "second")
			events.AppendRecord(tx, streamKey{stream.Org, "ab"}, "neighbor")
		}))(t)
		position := requireEvents(selectOrg(0), "first second neighbor")[0].Position
		commit := requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			events.DeleteStream(tx, stream)
			events.AppendRecord(tx, stream, "third")
		}))(t)
		requireEvents(selectOrg(0), "third neighbor")
		requireEvents(table.Query{Prefix: tuple.Tuple{stream}, After: position}, "third")
		requireEvents(selectOrg(0), "first second neighbor", ledger.AsOf(before.Timestamp))

		deletionCount := 0
		for _, batch := range requireResult(collectRecords(Orgs.FollowParent(t.Context(), db, stream.Org, ledger.FeedOptions{Until: commit.Timestamp})))(t) {
			for _, change := range batch.Changes {
				if !change.Record.Exists {
					deletionCount++
				}
			}
		}
		if deletionCount != 2 {
			t.Errorf("deletionCount=%d, expected 2", deletionCount)
		}
	})
}

func TestDeletedCounterStartsFromZero(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		db, usage := d.openDatabase(), table.NewCounter[string]("usage")
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { usage.AddValue(tx, "a", 5) }))(t)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			usage.AddValue(tx, "a", 1)
			usage.DeleteRecord(tx, "a")
			usage.AddBoundedValue(tx, "a", 2, 0, 2)
		}))(t)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { usage.DeleteRecord(tx, "a") }))(t)
		requireError(t, getError(usage.LoadRecord(t.Context(), db, "a")), ledger.ErrNotFound)
		history := requireResult(collectRecords(usage.ScanHistory(t.Context(), db, "a", ledger.HistoryQuery{})))(t)
		if len(history) != 3 || history[0].Value != 5 || history[1].Value != 2 || history[2].Exists {
			t.Errorf("history=%+v, expected 5, 2 and a deletion", history)
		}
	})
}
