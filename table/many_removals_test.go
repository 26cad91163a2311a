package table_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestBuildRegistersNewTableAfterManyDrops(t *testing.T) {
	for _, dropCount := range []int{255, 256} {
		ctx, db := t.Context(), ledgertest.OpenDatabase(t)
		requireSuccess(t, table.RecordTableDrops(ctx, db, dropCount))
		byRank := table.DeclareIndex[string](table.NewTable[int, rankedTask]("tasks"), "rank", table.OnField("Rank"))
		requireSuccess(t, byRank.BuildIndex(ctx, db, table.BuildOptions{}))
		_ = insertZeroValue(t, db, table.NewTable[int, rankedTask]("tasks"), 1) // A registered index refuses this older release.
		requireResult(byRank.LoadRange(ctx, db, table.Query{}))(t)
		requireSuccess(t, byRank.BuildIndex(ctx, db, table.BuildOptions{}))
		requireResult(byRank.LoadRange(ctx, db, table.Query{}))(t)
	}
}

func TestDropIndexRegistersNewTableAfterManyDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, db, tasks := t.Context(), ledgertest.OpenDatabase(t), table.NewTable[int, rankedTask]("tasks")
		byRank := table.DeclareIndex[string](tasks, "rank", table.OnField("Rank"))
		requireSuccess(t, table.RecordTableDrops(ctx, db, 256))
		requireSuccess(t, tasks.DropIndex(ctx, db, "rank", jobtest.WithNewID()))
		requireSuccess(t, insertZeroValue(t, db, tasks, 1))
		requireError(t, getError(byRank.LoadRange(ctx, db, table.Query{})), table.ErrIndexDropped)
	})
}

// Each erasure stops before each of its commits in turn.
func TestLogAndGroupOfInterruptedErasureAreFoundAfterManyErasures(t *testing.T) {
	const collectionCount = 3
	errCrash := errors.New("simulated crash")
	for flipNumber, isInterrupted := 1, true; isInterrupted; flipNumber++ {
		synctest.Test(t, func(t *testing.T) {
			type remainingFlipsKey struct{}
			db := ledgertest.OpenDatabase(t, func(c *config.Config) {
				c.MaxErasureFloorCount, c.BeforeFlip = 1, func(ctx context.Context) error {
					if remaining, found := ctx.Value(remainingFlipsKey{}).(*atomic.Int64); found && remaining.Add(-1) <= 0 {
						return errCrash
					}
					return nil
				}
			})
			interruptErasure := func(erase func(context.Context) error) {
				var remaining atomic.Int64
				remaining.Store(int64(flipNumber))
				if err := erase(context.WithValue(t.Context(), remainingFlipsKey{}, &remaining)); err != nil {
					requireError(t, err, errCrash)
				} else {
					isInterrupted = false
				}
			}
			for index := range collectionCount {
				group := table.NewGroup[string](fmt.Sprint("orgs", index))
				log, grouped := table.NewLog[string, int](fmt.Sprint("events", index)), table.NewLog[string, int]("audit", table.InGroup(group))
				requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
					log.AppendRecord(tx, "acme", 1)
					grouped.AppendRecord(tx, "acme", 1)
				}))(t)
				interruptErasure(func(ctx context.Context) error { return log.EraseStream(ctx, db, "acme", jobtest.WithNewID()) })
				interruptErasure(func(ctx context.Context) error { return group.EraseParent(ctx, db, "acme", jobtest.WithNewID()) })
			}
			for index := 0; index < collectionCount && isInterrupted; index++ {
				requireResult(table.OpenCollection(t.Context(), db, fmt.Sprint("events", index), table.KindLog))(t)
				requireResult(table.OpenGroup(t.Context(), db, fmt.Sprint("orgs", index)))(t)
			}
		})
	}
}

func TestErasedLogIsFoundAfterManyErasures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logCount = 4
		bug, ctx, db := knownbug.ExpectFailure(t, "erased-log-is-not-found"), t.Context(), ledgertest.OpenDatabase(t, func(c *config.Config) { c.MaxErasureFloorCount = 1 })
		var logs []*table.Log[string, int]
		for index := range logCount {
			logs = append(logs, table.NewLog[string, int](fmt.Sprint("events", index)))
		}
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			for _, log := range logs {
				log.AppendRecord(tx, "acme", 1)
			}
		}))(t)
		for _, log := range logs {
			requireSuccess(t, log.EraseStream(ctx, db, "acme", jobtest.WithNewID()))
		}
		for index := range logs {
			if _, err := table.OpenCollection(ctx, db, fmt.Sprint("events", index), table.KindLog); err != nil {
				requireError(t, err, ledger.ErrNotFound)
				bug.Errorf("OpenCollection: %v, expected the log", err)
			}
		}
	})
}

// A joined floor has lost the timestamps of its erasures, so those might precede the copy of a database.
func TestErasureUnderJoinedFloorKeepsEarlierTotalOfOtherParent(t *testing.T) {
	for name, test := range map[string]struct {
		isCopied bool
		org      string
	}{"erased parent of a bulk load": {false, getOrg(0)}, "intact parent of a copy": {true, getOrg(1)}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, s, database := t.Context(), newCountedSchema("name"), ledgertest.NewDatabase(t)
				withOneFloor := func(c *config.Config) { c.MaxErasureFloorCount = 1 }
				load := table.NewBulkLoad(table.BulkLoadOptions{JobID: "load"}, s.agents)
				defer load.Close()
				for number := range 4 {
					requireSuccess(t, s.agents.StageRecord(load, agentKey{getOrg(number), 0}, agent{}))
				}
				requireSuccess(t, load.CreateDatabase(ctx, database.GetStore()))
				db := database.OpenInstance(withOneFloor).DB
				for _, org := range []string{getOrg(0), getOrg(2)} {
					requireSuccess(t, Orgs.EraseParent(ctx, db, org, jobtest.WithNewID()))
				}
				if test.isCopied {
					var export bytes.Buffer
					requireResult(admin.ExportRecords(ctx, db, &export, admin.ExportOptions{History: true}))(t)
					database = ledgertest.NewDatabase(t)
					requireResult(admin.ImportRecords(ctx, database.GetStore(), bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: jobtest.NewID()}))(t)
					db = database.OpenInstance(withOneFloor).DB
				}
				erasedKey, otherKey := agentKey{test.org, 1}, agentKey{getOrg(3), 1}
				earlier := requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
					s.agents.PutRecord(tx, erasedKey, agent{})
					s.agents.PutRecord(tx, otherKey, agent{})
				}))(t)
				requireResult(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.DeleteRecord(tx, otherKey) }))(t)
				requireSuccess(t, s.agents.EraseRecord(ctx, db, erasedKey, jobtest.WithNewID()))
				if total, err := s.countByOrg.LoadTotal(ctx, db, otherKey.Org, ledger.AsOf(earlier.Timestamp)); total != 2 || err != nil {
					t.Errorf("total=%d err=%v, expected 2", total, err)
				}
			})
		})
	}
}
