package table_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func (s schema) buildNameIndex(ctx context.Context, db *ledger.DB) error {
	return s.byName.BuildIndex(ctx, db, table.BuildOptions{})
}

// Writers of both releases run through the builds and a drop. Those of the old release are refused from some point on.
func TestSchemaChangesBesideConcurrentWriters(t *testing.T) {
	const agentCount, orgCount, writerCount = 60, 4, 6
	runSeeds(t, func(t *testing.T, seed uint64) {
		runDeployment(t, orgCount, func(t *testing.T, d deployment) {
			oldSchema, s := newSchema(), newSchema("staged name", "tag")
			db := d.openInstance(faultstore.GetStandardProfile(), useSmallThresholds).DB
			oldSchema.insertAgents(t, db, agentCount, orgCount)
			var isDone atomic.Bool
			var commitCount, refusalCount atomic.Int64
			var writers sync.WaitGroup
			defer writers.Wait()
			defer isDone.Store(true)
			for writer := range writerCount {
				random, release := rand.New(rand.NewPCG(seed, uint64(writer))), []schema{oldSchema, s, s}[writer%3]
				instance := d.openInstance(faultstore.GetStandardProfile(), useSmallThresholds,
					ledger.WithStatusPlacement(ledger.StatusPlacement(writer%2)), withClockOffset(time.Duration(random.IntN(120)-60)*time.Minute))
				writers.Go(func() {
					for !isDone.Load() {
						key, value := getInitialAgent(random.IntN(agentCount+10), orgCount)
						value.Name, value.Tags[1] = fmt.Sprint(value.Name, "/", random.IntN(3)), pickTag(random)
						isDeletion := random.IntN(4) == 0
						_, err := commitWrites(t, instance.DB, func(tx *ledger.Tx) {
							if release.agents.PutRecord(tx, key, value); isDeletion {
								release.agents.DeleteRecord(tx, key)
							}
						})
						switch {
						case err == nil:
							commitCount.Add(1)
						case release == oldSchema && errors.Is(err, table.ErrSchemaMismatch):
							refusalCount.Add(1)
							return
						default:
							t.Errorf("writer=%d: %v", writer, err)
						}
					}
				})
			}
			requireSuccess(t, s.buildNameIndex(t.Context(), db))
			s.requireConsistentIndexes(t, db, 1)
			for range 2 {
				requireSuccess(t, s.agents.DropIndex(t.Context(), db, "tag", jobtest.WithNewID()))
				requireSuccess(t, s.byTag.BuildIndex(t.Context(), db, table.BuildOptions{RebuildDropped: true}))
				s.requireConsistentIndexes(t, db, 2)
			}
			if commitCount.Load() < 20 || refusalCount.Load() != writerCount/3 {
				t.Errorf("commitCount=%d refusalCount=%d, expected at least 20, and %d", commitCount.Load(), refusalCount.Load(), writerCount/3)
			}
		})
	})
}

// The writer knows the table without indexes, writes blindly, and is paused for the whole build.
func TestPausedWriterCannotCommitWithoutEntry(t *testing.T) {
	for _, placement := range []ledger.StatusPlacement{ledger.ColocatedStatus, ledger.DedicatedStatus} {
		for _, declaresIndex := range []bool{false, true} {
			t.Run(fmt.Sprintf("placement=%d/declaresIndex=%t", placement, declaresIndex), func(t *testing.T) {
				runDeployment(t, 2, func(t *testing.T, d deployment) {
					s, release, db := newSchema("name"), newSchema(), d.openDatabase()
					requireSuccess(t, table.RegisterTable(t.Context(), db, release.agents)) // The table stays empty.
					if declaresIndex {
						release = s
					}
					buildIndex := sync.OnceFunc(func() { requireSuccess(t, s.buildNameIndex(t.Context(), db)) })
					writer := d.openDatabase(ledger.WithStatusPlacement(placement), withBeforeFlip(buildIndex))
					err := release.putAgent(t, writer, firstKey, agent{Name: "late"})
					if declaresIndex {
						requireSuccess(t, err)
						requireResult(s.byName.LoadRecord(t.Context(), db, "late"))(t)
					} else {
						requireError(t, err, table.ErrSchemaMismatch)
						requireError(t, getError(s.agents.LoadRecord(t.Context(), db, firstKey)), ledger.ErrNotFound)
					}
					s.requireConsistentIndexes(t, db, 1)
				})
			})
		}
	}
}

// interruptAfter calls change on an instance that loses the store after delay. It reports whether change finished.
func (d deployment) interruptAfter(delay time.Duration, change func(context.Context, *ledger.DB) error) bool {
	instance := d.openInstance(fixedLatency)
	ctx, cancel := context.WithTimeout(d.t.Context(), delay+roundTrip)
	defer cancel()
	defer time.AfterFunc(delay, instance.DisconnectStore).Stop()
	err := change(ctx, instance.DB)
	if errors.Is(err, ledger.ErrUnknownOutcome) && !errors.Is(err, ledger.ErrRetryable) {
		requireError(d.t, err, context.DeadlineExceeded) // The store was lost during a commit.
	} else if err != nil {
		requireError(d.t, err, ledger.ErrRetryable)
	}
	return err == nil
}

// listStoredStates returns the successive states of the only index, from the history of the catalog.
func listStoredStates(t *testing.T, db *ledger.DB) (states []table.IndexState) {
	pattern := regexp.MustCompile(`"state":"(.*?)"`)
	requireSuccess(t, engine.UnwrapHandle(db).GetReader().ScanHistory(t.Context(), read.HistoryScan{Key: "ta"}, read.Options{}, func(version tree.Entry) bool {
		if match := pattern.FindStringSubmatch(version.Value); match != nil {
			states = append(states, table.IndexState(match[1]))
		}
		return true
	}))
	return slices.Compact(states)
}

// After a crash at each round trip, writers with every cached schema change records,
// and a reader gets either ErrIndexNotReady or the right answer.
func TestSchemaChangeResumesAfterCrashAtEveryStep(t *testing.T) {
	const agentCount, orgCount = 6, 2
	s := newSchema("staged name")
	dropIndex := func(ctx context.Context, db *ledger.DB) error {
		return s.agents.DropIndex(ctx, db, "name", jobtest.WithNewID())
	}
	for name, isDrop := range map[string]bool{"build": false, "drop": true} {
		var seenStates []table.IndexState
		for delay, isFinished := roundTrip/2, false; !isFinished; delay += roundTrip {
			runDeployment(t, orgCount, func(t *testing.T, d deployment) {
				early, reader, change := d.openDatabase(), d.openDatabase(), s.buildNameIndex
				newSchema().insertAgents(t, early, agentCount, orgCount)
				if isDrop {
					requireSuccess(t, errors.Join(s.buildNameIndex(t.Context(), early), s.buildNameIndex(t.Context(), reader)))
					change = dropIndex
				}
				isFinished = d.interruptAfter(delay, change)
				late := d.openDatabase()
				for _, index := range requireResult(s.agents.ListIndexes(t.Context(), late))(t) {
					seenStates = append(seenStates, index.State)
				}
				for number := range orgCount {
					key, initial := getInitialAgent(number, orgCount)
					requireSuccess(t, s.putAgent(t, late, key, agent{Name: fmt.Sprint("late-", number)}))
					records, err := s.byName.LoadRange(t.Context(), reader, table.Query{Reverse: true})
					if !errors.Is(err, table.ErrIndexNotReady) && (len(records) != agentCount || records[0].Key != key) {
						t.Fatalf("%s delay=%v: records=%+v, err=%v", name, delay, records, err)
					}
					requireSuccess(t, s.putAgent(t, early, key, initial))
				}
				if requireSuccess(t, change(t.Context(), late)); isDrop {
					requireError(t, getError(s.byName.LoadRecord(t.Context(), reader, "agent-5")), table.ErrIndexNotReady)
					requireSuccess(t, newSchema().putAgent(t, early, firstKey, agent{Name: "agent-5"}))
				} else if report := s.requireConsistentIndexes(t, early, 1); report.EntryCount != agentCount {
					t.Fatalf("delay=%v: entryCount=%d, expected %d", delay, report.EntryCount, agentCount)
				}
				expected := []table.IndexState{table.IndexDeleteOnly, table.IndexBuilding, table.IndexReady}
				if isDrop {
					expected = append(expected, table.IndexDropping)
				}
				if states := listStoredStates(t, late); !slices.Equal(states, expected) {
					t.Fatalf("%s delay=%v: the catalog has had the states %v, expected %v", name, delay, states, expected)
				}
			})
		}
		expected := []table.IndexState{table.IndexDeleteOnly, table.IndexBuilding, table.IndexReady}
		if isDrop {
			expected = []table.IndexState{table.IndexReady, table.IndexDropping}
		}
		// The durations of the runs differ, so each has checked the order of the states itself.
		slices.Sort(seenStates)
		slices.Sort(expected)
		if seenStates = slices.Compact(seenStates); !slices.Equal(seenStates, expected) {
			t.Errorf("%s: crashes left the states %v, expected %v", name, seenStates, expected)
		}
	}
}

func TestBackfillResumesFromCheckpoint(t *testing.T) {
	const agentCount, orgCount = 400, 3
	runDeployment(t, orgCount, func(t *testing.T, d deployment) {
		s := newSchema("tag")
		newSchema().insertAgents(t, d.openDatabase(), agentCount, orgCount)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var counts []uint64
		options := table.BuildOptions{OnProgress: func(progress table.BuildProgress) {
			if counts = append(counts, progress.RecordCount); len(counts) == 2 {
				cancel()
			}
		}}
		requireError(t, s.byTag.BuildIndex(ctx, d.openDatabase(), options), context.Canceled)
		db := d.openDatabase()
		requireError(t, getError(s.byTag.ListPage(t.Context(), db, table.Query{}, "")), table.ErrIndexNotReady)
		requireSuccess(t, s.byTag.BuildIndex(t.Context(), db, options))
		if !slices.IsSorted(counts) || counts[len(counts)-1] != agentCount {
			t.Errorf("counts=%v, expected them to ascend to %d", counts, agentCount)
		}
		if report := s.requireConsistentIndexes(t, db, 1); report.EntryCount != 2*agentCount {
			t.Errorf("entryCount=%d, expected %d", report.EntryCount, 2*agentCount)
		}
	})
}

func TestUniqueBackfillReportsDuplicates(t *testing.T) {
	const agentCount, orgCount = 100, 2
	for name, removesHolder := range map[string]bool{"holder renamed": true, "duplicate renamed": false} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, orgCount, func(t *testing.T, d deployment) {
				s, db := newSchema("name"), d.openDatabase()
				holder, duplicate := agentKey{getOrg(0), 0}, agentKey{getOrg(1), 1}
				newSchema().insertAgents(t, db, agentCount, orgCount)
				requireSuccess(t, newSchema().putAgent(t, db, duplicate, agent{Name: "agent-0"}))

				expected := &table.DuplicatesError{Table: "orgs/agents", Index: "name", Duplicates: []table.Duplicate{
					{Value: tuple.Tuple{"agent-0"}, IndexedKey: tuple.Tuple{holder.Org, int64(0)}, Key: tuple.Tuple{duplicate.Org, int64(1)}},
				}}
				for range 2 {
					if err := s.buildNameIndex(t.Context(), db); !reflect.DeepEqual(err, expected) {
						t.Fatalf("err=%v, expected %v", err, expected)
					}
				}
				requireError(t, getError(s.byName.LoadRecord(t.Context(), db, "agent-2")), table.ErrIndexNotReady)

				renamed, owner := duplicate, holder
				if removesHolder {
					renamed, owner = holder, duplicate
				}
				requireSuccess(t, s.putAgent(t, db, renamed, agent{Name: "renamed"}))
				requireSuccess(t, s.buildNameIndex(t.Context(), db))
				if record := requireResult(s.byName.LoadRecord(t.Context(), db, "agent-0"))(t); record.Key != owner {
					t.Errorf("key=%v, expected %v", record.Key, owner)
				}
				s.requireConsistentIndexes(t, db, 1)
			})
		})
	}
}

func TestBackfillNamesRecordThatCannotBeIndexed(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, db := newSchema("staged name"), d.openDatabase()
		requireSuccess(t, newSchema().putAgent(t, db, firstKey, agent{Name: strings.Repeat("x", ledger.MaxKeySize)}))
		err := s.buildNameIndex(t.Context(), db)
		if requireError(t, err, ledger.ErrTooLarge); !strings.Contains(err.Error(), firstKey.Org) {
			t.Errorf("err=%v, expected the key of the record", err)
		}
		requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "short"}))
		requireSuccess(t, s.buildNameIndex(t.Context(), db))

		byFirstTag := table.NewIndex(s.agents, "first-tag", func(_ agentKey, a agent) string { return a.Tags[0] })
		requireError(t, byFirstTag.BuildIndex(t.Context(), db, table.BuildOptions{}), table.ErrSchemaMismatch)
	})
}

func TestBackfillSplitsBatchesWithManyEntries(t *testing.T) {
	const agentCount, tagCount = 8, 600
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db, value := newSchema("tag"), d.openDatabase(), agent{}
		for tag := range tagCount {
			value.Tags = append(value.Tags, fmt.Sprint(tag))
		}
		for number := range agentCount {
			requireSuccess(t, newSchema().putAgent(t, db, agentKey{getOrg(0), number}, value))
		}
		requireSuccess(t, s.byTag.BuildIndex(t.Context(), db, table.BuildOptions{}))
		if report := s.requireConsistentIndexes(t, db, 1); report.EntryCount != agentCount*tagCount {
			t.Errorf("entryCount=%d, expected %d", report.EntryCount, agentCount*tagCount)
		}
	})
}

func TestReadsNeverSeeStateBeforeBackfill(t *testing.T) {
	const agentCount = 4
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db := newSchema("name"), d.openDatabase()
		newSchema().insertAgents(t, db, agentCount, 1)
		before := requireResult(s.agents.LoadRecord(t.Context(), db, agentKey{getOrg(0), 0}))(t).Timestamp
		// This index shares a head with the one that is built later, and reading it caches that head.
		probes := table.NewTable[int, int]("probes")
		for number := range 4 {
			table.NewIndex(probes, fmt.Sprint(number), func(key, _ int) int { return key })
		}
		neighbor := table.NewIndex(probes, "neighbor", func(key, _ int) int { return key })
		staleReader, stalePager := d.openDatabase(), d.openDatabase()
		for _, reader := range []*ledger.DB{staleReader, stalePager} {
			requireResult(neighbor.LoadRange(t.Context(), reader, table.Query{}))(t)
		}

		var pinned []agentRecord
		buildIndex := sync.OnceFunc(func() { requireSuccess(t, s.buildNameIndex(t.Context(), db)) })
		requireSuccess(t, d.openDatabase().RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) (err error) {
			if _, err := neighbor.GetRange(tx, table.Query{}); err != nil {
				return err
			}
			buildIndex()
			pinned, err = s.byName.GetRange(tx, table.Query{})
			return err
		}))
		stale := requireResult(s.byName.LoadRange(t.Context(), staleReader, table.Query{}, ledger.WithMaxStaleness(time.Hour)))(t)
		page := requireResult(s.byName.ListPage(t.Context(), stalePager, table.Query{}, "", ledger.WithMaxStaleness(time.Hour)))(t)
		if len(pinned) != agentCount || len(stale) != agentCount || len(page.Records) != agentCount {
			t.Errorf("pinnedCount=%d staleCount=%d pageCount=%d, expected %d", len(pinned), len(stale), len(page.Records), agentCount)
		}
		requireError(t, getError(s.byName.LoadRange(t.Context(), db, table.Query{}, ledger.AsOf(before))), table.ErrIndexNotReady)
	})
}

func TestReadersFollowDropAndRebuild(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, db := newSchema("name"), d.openDatabase()
		s.insertAgents(t, db, 2, 2)
		methods := []func(*ledger.DB) ([]agentRecord, error){
			func(db *ledger.DB) ([]agentRecord, error) { return s.byName.LoadRange(t.Context(), db, table.Query{}) },
			func(db *ledger.DB) ([]agentRecord, error) {
				return collectRecords(s.byName.ScanRecords(t.Context(), db, table.Query{}))
			},
			func(db *ledger.DB) (records []agentRecord, err error) {
				_, err = db.RunTransaction(t.Context(), func(tx *ledger.Tx) (err error) {
					records, err = s.byName.GetRange(tx, table.Query{})
					return err
				})
				return records, err
			},
		}
		var readers []*ledger.DB
		for index := range 2 * len(methods) {
			readers = append(readers, d.openDatabase())
			requireResult(methods[index/2](readers[index]))(t)
		}
		requireSuccess(t, s.agents.DropIndex(t.Context(), db, "name", jobtest.WithNewID()))
		requireSuccess(t, newSchema().putAgent(t, db, secondKey, agent{Name: "unindexed"}))
		for index, read := range methods {
			requireError(t, getError(read(readers[2*index])), table.ErrIndexNotReady)
		}
		requireSuccess(t, s.byName.BuildIndex(t.Context(), db, table.BuildOptions{RebuildDropped: true}))
		for index, read := range methods {
			if records := requireResult(read(readers[2*index+1]))(t); len(records) != 3 {
				t.Errorf("method=%d: recordCount=%d, expected 3", index, len(records))
			}
		}
	})
}

func TestOtherDefinitionIsNotTrusted(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		newSchema("name").insertAgents(t, db, 2, 2)
		s := newSchema()
		s.byName = table.NewUniqueIndex(s.agents, "name", func(_ agentKey, a agent) string { return strings.ToUpper(a.Name) }, table.WithoutZeroValue(), table.WithVersion(1))
		otherKey := table.NewTable[MemberKey, agent]("agents", table.InGroup(Orgs))
		for _, err := range []error{
			s.putAgent(t, db, firstKey, agent{}),
			getError(s.byName.LoadRecord(t.Context(), db, "AGENT-0")),
			s.buildNameIndex(t.Context(), db),
			getError(commitWrites(t, db, func(tx *ledger.Tx) { otherKey.PutRecord(tx, MemberKey{}, agent{}) })),
			getError(otherKey.LoadRange(t.Context(), db, table.Query{})),
		} {
			requireError(t, err, table.ErrSchemaMismatch)
		}
		requireSuccess(t, errors.Join(s.agents.DropIndex(t.Context(), db, "name", jobtest.WithNewID()), s.buildNameIndex(t.Context(), db)))
		requireResult(s.byName.LoadRecord(t.Context(), db, "AGENT-0"))(t)
	})
}

// In format 1, a function that changed without a new version could leave these faults.
func TestVerifyIndexesFindsEachKindOfFault(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, db := newSchema("tag"), d.openDatabase()
		requireSuccess(t, s.putAgent(t, db, firstKey, agent{Tags: []string{"kept", "removed"}}))
		requireSuccess(t, newSchema("paginated tag").byTag.BuildIndex(t.Context(), db, table.BuildOptions{})) // Every index of format 1 is versioned.
		writeInternalKey(t, db, head.Write{Key: s.agents.GetInternalKey(firstKey), Value: `{"Tags":["added","kept"]}`})
		writeInternalKey(t, db, head.Write{Key: table.GetEntryPrefix(1) + requireResult(tuple.EncodeTuple(tuple.Tuple{"constant", firstKey}))(t)})
		var faults []string
		for _, fault := range requireResult(s.agents.VerifyIndexes(t.Context(), db))(t).Faults {
			faults = append(faults, fmt.Sprint(fault.Kind, fault.Value))
		}
		expected := []string{`missing entry("added")`, `outdated entry("kept")`, `orphaned entry("constant")`, `orphaned entry("removed")`}
		if !slices.Equal(faults, expected) {
			t.Errorf("faults=%q, expected %q", faults, expected)
		}
	})
}
