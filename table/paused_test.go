package table_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// listInternalEntries returns the current entries whose internal keys have prefix.
func listInternalEntries(t *testing.T, db *ledger.DB, prefix string) (entries []tree.Entry) {
	t.Helper()
	requireSuccess(t, engine.UnwrapHandle(db).GetReader().ScanEntries(t.Context(), read.Scan{Keys: keyrange.ForPrefix(prefix)}, read.Options{}, func(entry tree.Entry) bool {
		entries = append(entries, entry)
		return true
	}))
	return entries
}

func requireEntryCount(t *testing.T, db *ledger.DB, prefix string, expected int) {
	t.Helper()
	if count := len(listInternalEntries(t, db, prefix)); count != expected {
		t.Fatalf("%d internal keys have prefix %q, expected %d", count, prefix, expected)
	}
}

const pausedAgentCount, pausedOrgCount = 4, 2

// runPausedBuilds disconnects a build of the tag index after each count of round trips, calls runMeanwhile, lets the build end, and calls check.
func runPausedBuilds(t *testing.T, runMeanwhile func(*testing.T, *ledger.DB), check func(t *testing.T, db *ledger.DB, buildErr error)) {
	for delay, isFinished := roundTrip/2, false; !isFinished && !t.Failed(); delay += roundTrip {
		runDeployment(t, pausedOrgCount, func(t *testing.T, d deployment) {
			db, builder, result := d.openDatabase(), d.openInstance(fixedLatency), make(chan error, 1)
			newSchema().insertAgents(t, db, pausedAgentCount, pausedOrgCount)
			go func() { result <- newSchema("tag").byTag.BuildIndex(t.Context(), builder.DB, table.BuildOptions{}) }()
			time.Sleep(delay)
			isFinished = len(result) > 0
			builder.DisconnectStore()
			hasBegun := len(requireResult(newSchema().agents.ListIndexes(t.Context(), db))(t)) > 0
			if hasBegun {
				runMeanwhile(t, db)
			}
			builder.ReconnectStore()
			if err := <-result; hasBegun {
				check(t, db, err)
			}
		})
	}
}

func requireNoIndexData(t *testing.T, db *ledger.DB, buildErr error) {
	t.Helper()
	if buildErr != nil && !errors.Is(buildErr, table.ErrSchemaMismatch) {
		requireError(t, buildErr, table.ErrIndexNotReady)
	}
	requireEntryCount(t, db, "tx", 0)
}

func TestPausedBuildWritesNothingAfterDropIndex(t *testing.T) {
	runPausedBuilds(t, func(t *testing.T, db *ledger.DB) {
		requireSuccess(t, newSchema().agents.DropIndex(t.Context(), db, "tag", jobtest.WithNewID()))
	}, requireNoIndexData)
}

func TestPausedBuildWritesNothingToRecreatedTable(t *testing.T) {
	runPausedBuilds(t, func(t *testing.T, db *ledger.DB) {
		requireSuccess(t, newSchema().agents.DropTable(t.Context(), db, jobtest.WithNewID()))
		newSchema().insertAgents(t, db, pausedAgentCount, pausedOrgCount)
	}, func(t *testing.T, db *ledger.DB, buildErr error) {
		requireNoIndexData(t, db, buildErr)
		requireEntryCount(t, db, "tg", pausedAgentCount)
	})
}

func TestPausedBuildDoesNotRegisterDroppedTable(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		newSchema().insertAgents(t, db, 1, 1)
		requireNoIndexData(t, db, newSchema("tag").byTag.BuildIndex(t.Context(), db, table.BuildOptions{OnProgress: func(table.BuildProgress) {
			requireSuccess(t, newSchema().agents.DropTable(t.Context(), db, jobtest.WithNewID()))
		}}))
		requireError(t, getError(table.OpenCollection(t.Context(), db, newSchema().agents.GetName(), table.KindTable)), ledger.ErrNotFound)
	})
}

// The drop raises a fence for all tables of the group.
func TestBuildContinuesAfterDropOfAnotherTable(t *testing.T) {
	runPausedBuilds(t, func(t *testing.T, db *ledger.DB) {
		other := table.NewTable[string, string]("other", table.InGroup(Orgs))
		requireSuccess(t, errors.Join(putValue(t, db, other, ""), other.DropTable(t.Context(), db, jobtest.WithNewID())))
	}, func(t *testing.T, db *ledger.DB, buildErr error) {
		requireSuccess(t, buildErr)
		newSchema("tag").requireConsistentIndexes(t, db, 1)
	})
}

func TestPausedBuildStoresNoCheckpointWithErasedKey(t *testing.T) {
	runPausedBuilds(t, func(t *testing.T, db *ledger.DB) {
		for org := range pausedOrgCount {
			requireSuccess(t, Orgs.EraseParent(t.Context(), db, getOrg(org), jobtest.WithNewID()))
		}
	}, func(t *testing.T, db *ledger.DB, buildErr error) {
		requireSuccess(t, buildErr)
		requireEntryCount(t, db, "tb", 0)
	})
}

// openStalledDatabase returns an instance that loses the reply to its first commit, and continues after runMeanwhile.
func (d deployment) openStalledDatabase(runMeanwhile func()) *ledger.DB {
	var hasStalled atomic.Bool
	return d.openDatabase(func(c *config.Config) {
		c.AfterFlip = func(context.Context) error {
			if hasStalled.Swap(true) {
				return nil
			}
			runMeanwhile()
			return config.ErrNoCommitReply
		}
	})
}

func TestStalledDropKeepsSuccessor(t *testing.T) {
	s := newSchema("tag")
	for name, runDrop := range map[string]func(context.Context, *ledger.DB) error{
		"table": func(ctx context.Context, db *ledger.DB) error {
			return s.agents.DropTable(ctx, db, ledger.WithJobID("stalled"))
		},
		"index": func(ctx context.Context, db *ledger.DB) error {
			return s.agents.DropIndex(ctx, db, "tag", ledger.WithJobID("stalled"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, 1, func(t *testing.T, d deployment) {
				db := d.openDatabase()
				s.putTaggedAgent(t, db)
				requireSuccess(t, runDrop(t.Context(), d.openStalledDatabase(func() {
					requireSuccess(t, runDrop(t.Context(), db))
					requireSuccess(t, s.byTag.BuildIndex(t.Context(), db, table.BuildOptions{RebuildDropped: true}))
					s.putTaggedAgent(t, db)
				})))
				if report := s.requireConsistentIndexes(t, db, 1); report.RecordCount != 1 {
					t.Errorf("report=%+v, expected 1 record", report)
				}
			})
		})
	}
}

func TestRepeatedDropRemovesEntriesOfUnfencedBackfill(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db := newSchema("tag"), d.openDatabase()
		s.putTaggedAgent(t, db)
		entry := listInternalEntries(t, db, "tx")[0]
		requireSuccess(t, s.agents.DropIndex(t.Context(), db, "tag", jobtest.WithNewID()))
		writeInternalKey(t, db, head.Write{Key: entry.Key})
		requireSuccess(t, s.agents.DropIndex(t.Context(), db, "tag", jobtest.WithNewID()))
		requireEntryCount(t, db, "tx", 0)
	})
}

func TestOrphanedManifestsAreReportedAndRepaired(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db := newSchema(), d.openDatabase()
		s.insertAgents(t, db, 3, 1)
		for number := range 3 {
			key, _ := getInitialAgent(number, 1)
			writeInternalKey(t, db, head.Write{Key: s.agents.GetInternalKey(key) + table.ManifestSuffix, Value: "\x09\x00\x00"})
			if number < 2 {
				requireSuccess(t, s.deleteAgent(t, db, key))
			}
		}
		query := table.Query{Prefix: tuple.Tuple{getOrg(0)}, Limit: 1}
		requireError(t, getError(collectRecords(s.agents.ScanRecords(t.Context(), db, query))), ledger.ErrCorrupt)
		report := requireResult(s.agents.VerifyIndexes(t.Context(), db))(t)
		if report.FaultCount != 3 || report.Faults[0].Kind != "orphaned manifest" || fmt.Sprint(report.Faults[0].Key) != fmt.Sprint(tuple.Tuple{getOrg(0), 0}) {
			t.Fatalf("faults=%v, expected 3 orphaned manifests", report.Faults)
		}

		s = newSchema("tag")
		requireSuccess(t, s.byTag.BuildIndex(t.Context(), db, table.BuildOptions{}))
		if report := requireResult(s.agents.VerifyIndexes(t.Context(), db))(t); report.FaultCount != 2 {
			t.Fatalf("faults=%v, expected those of the 2 deleted records", report.Faults)
		}
		for number := range 2 {
			requireSuccess(t, s.deleteAgent(t, db, agentKey{getOrg(0), number}))
		}
		s.requireConsistentIndexes(t, db, 1)
		if records := requireResult(collectRecords(s.agents.ScanRecords(t.Context(), db, query)))(t); len(records) != 1 {
			t.Errorf("records=%v, expected 1", records)
		}
	})
}
