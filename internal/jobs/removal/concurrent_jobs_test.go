package removal_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

// requireSharedWork runs one call, and then callCount at once on one instance. Those may take three times as long, in virtual time.
func (d *database) requireSharedWork(callCount int, call func(db *ledger.DB, index int) error) {
	db, startTime := d.openInstance().DB, time.Now()
	d.requireError(call(db, callCount), nil)
	limit, startTime := 3*time.Since(startTime), time.Now()
	var calls sync.WaitGroup
	for index := range callCount {
		calls.Go(func() {
			if err := call(db, index); err != nil {
				d.t.Errorf("call %d: %v", index, err)
			}
		})
	}
	if calls.Wait(); time.Since(startTime) > limit {
		d.t.Errorf("duration=%v for %d calls, expected at most %v", time.Since(startTime), callCount, limit)
	}
	d.requireSecretCount(0)
}

func TestConcurrentErasuresShareFlushes(t *testing.T) {
	const callCount = 200
	runInDatabase(t, func(t *testing.T, d *database) {
		d.commitWrites(func(tx *ledger.Tx) {
			for id := range callCount + 1 {
				members.PutRecord(tx, memberKey{"acme", id}, member{Email: fmt.Sprintf("secret%d@test", id)})
				members.PutRecord(tx, memberKey{"globex", id}, member{Email: fmt.Sprint("kept", id)})
			}
		})
		d.requireSharedWork(callCount, func(db *ledger.DB, id int) error {
			return members.EraseRecord(t.Context(), db, memberKey{"acme", id}, jobtest.WithNewID())
		})
		d.requireIntact(callCount + 1)
	})
}

func TestConcurrentDropsDoNotRepeatEachOther(t *testing.T) {
	const callCount = 32
	for _, options := range [][]table.Option{nil, {table.InGroup(orgs)}} {
		runInDatabase(t, func(t *testing.T, d *database) {
			var tables []*table.Table[string, string]
			for index := range callCount + 1 {
				tables = append(tables, table.NewTable[string, string](fmt.Sprint("scratch", index), options...))
				table.NewIndex(tables[index], "value", func(_, value string) string { return value })
				d.commitWrites(func(tx *ledger.Tx) { tables[index].PutRecord(tx, "acme", fmt.Sprintf("secret%d@test", index)) })
			}
			d.requireSharedWork(callCount, func(db *ledger.DB, index int) error {
				return tables[index].DropTable(t.Context(), db, jobtest.WithNewID())
			})
		})
	}
}
