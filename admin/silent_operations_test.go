package admin_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// logCollector sends each record of a log, unless its buffer is full.
type logCollector chan string

func (c logCollector) Write(record []byte) (int, error) {
	select {
	case c <- string(record):
	default:
	}
	return len(record), nil
}

func TestExportLogsFullDiskWhileItRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 20 * time.Second
		store, records := memstore.NewStore(), make(logCollector, 1)
		var isFull atomic.Bool
		db := openDatabase(t, &interceptedStore{Store: store, beforePut: func(string, []byte) error {
			if isFull.Load() {
				return fmt.Errorf("write: %w", syscall.ENOSPC)
			}
			return nil
		}}, ledger.WithLogger(slog.New(slog.NewTextHandler(records, nil))))
		defer killInstance(db)
		mustPutValue(t, db, "key", []byte("value"))
		time.Sleep(time.Minute)
		isFull.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		startedAt := time.Now()
		go func() { _, _ = admin.ExportRecords(ctx, db, io.Discard, admin.ExportOptions{}) }()
		select {
		case record := <-records:
			if t.Logf("delay=%v", time.Since(startedAt).Round(time.Second)); !strings.Contains(record, syscall.ENOSPC.Error()) {
				t.Errorf("record=%q, expected %q", record, syscall.ENOSPC)
			}
		case <-ctx.Done():
			t.Errorf("the log is empty after %v, expected %q", timeout, syscall.ENOSPC)
		}
	})
}

// Each step with a request outlasts the interval of the reports.
func TestFinalizationReportsItsSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{MinLatency: 300 * time.Millisecond, MaxLatency: 300 * time.Millisecond}, 1)
		t.Cleanup(store.Close)
		var units []string
		mustSucceed(t, admin.FinalizeUpgrade(t.Context(), openDatabase(t, store, createInFormat3), admin.WithFinalizeProgress(func(progress admin.Progress) {
			units = append(units, progress.Unit)
		})))
		if expected := `partitions done in the step "rewrite the heads"`; !slices.Contains(units, expected) {
			t.Errorf("units=%q, expected %q among them", slices.Compact(units), expected)
		}
	})
}
