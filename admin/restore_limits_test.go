package admin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestOnlyRepetitionOfRestoreAcceptsItsDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, backup, store := openDatabase(t, memstore.NewStore()), memstore.NewStore(), memstore.NewStore()
		mustPutValue(t, db, "slug", []byte("acme"))
		backUpDatabase(t, db, backup, false)
		restored := restoreBackup(t, store, backup, restoreOptions)
		requireSameState(t, restored, db, admin.ExportOptions{})
		mustSucceed(t, getError(admin.RestoreDatabase(t.Context(), store, backup, restoreOptions)))
		mustPutValue(t, restored, "slug", []byte("rehearsal"))
		if _, err := admin.RestoreDatabase(t.Context(), store, backup, admin.RestoreOptions{JobID: "incident"}); !errors.Is(err, ledger.ErrKeyExists) {
			t.Errorf("err=%v, expected ErrKeyExists", err)
		}
		report, err := admin.RestoreDatabase(t.Context(), store, backup, restoreOptions)
		if value, readErr := restored.GetValue(t.Context(), "slug"); err != nil || report.RecordCount != 1 || string(value) != "rehearsal" {
			t.Errorf("report=%+v err=%v value=%q readErr=%v, expected the stored result and no change", report, err, value, readErr)
		}
	})
}

func readMemoryStats() (stats runtime.MemStats) {
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats
}

// heapSamplingStore measures the live heap at each GET of a segment of every tenth pass.
type heapSamplingStore struct {
	objectstore.Store
	mutex       sync.Mutex
	maxHeapSize uint64
}

func (s *heapSamplingStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if isSampled, _ := path.Match("records/*/?????0-*", name); isSampled {
		// Between two advances of virtual time only samplers run, so no garbage of other goroutines counts.
		time.Sleep(time.Microsecond)
		s.mutex.Lock()
		s.maxHeapSize = max(s.maxHeapSize, readMemoryStats().HeapAlloc)
		s.mutex.Unlock()
		time.Sleep(time.Nanosecond)
	}
	return s.Store.GetObject(ctx, name, cachedETag)
}

func TestMemoryOfRestoreDoesNotGrowWithBackupCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backupCount, keyCount, valueSize = 120, 16, 64 << 10
		db, backup := openDatabase(t, memstore.NewStore()), &heapSamplingStore{Store: memstore.NewStore()}
		for number := range backupCount {
			commitWrites(t, db, func(tx *ledger.Tx) {
				tx.PutValue(fmt.Sprint("written once/", number), nil)
				tx.DeleteValue(fmt.Sprint("written once/", number/2))
				for index := range keyCount {
					tx.PutValue(fmt.Sprint("replaced/", index), bytes.Repeat([]byte{byte('a' + number%26)}, valueSize))
				}
			})
			backUpDatabase(t, db, backup, false)
		}
		store, initialSize := memstore.NewStore(), readMemoryStats().HeapAlloc
		mustSucceed(t, getError(admin.RestoreDatabase(t.Context(), store, backup, admin.RestoreOptions{JobID: "restore"})))
		growth := int64(backup.maxHeapSize) - int64(initialSize)
		if t.Logf("growth=%d MiB", growth>>20); backup.maxHeapSize == 0 || growth > backupCount*keyCount*valueSize {
			t.Errorf("the heap has grown by %d bytes, expected less than the size of all backups", growth)
		}
		requireSameState(t, openDatabase(t, store), db, admin.ExportOptions{})
	})
}

func TestImportAllocatesLinearlyInFloorCount(t *testing.T) {
	const floorCount, maxBytesPerFloor = 4000, 32 << 10
	input := bytes.NewBufferString(`{"ledger_export":{"version":3,"timestamp":9,"history":true}}` + "\n" + `{"key":"a","value":"","timestamp":1}` + "\n")
	for index := range floorCount {
		fmt.Fprintf(input, `{"ledger_history_floor":{"start_base64":"a3Uv%04d","end_base64":"a3Uv%04[1]d////","timestamp":5,"removal":2}}`+"\n", index)
	}
	input.WriteString(`{"ledger_export_end":{"record_count":1}}`)
	initialSize := readMemoryStats().TotalAlloc
	export := exportDatabase(t, restoreDatabase(t, input.String()), admin.ExportOptions{History: true})
	allocatedSize, exportedCount := readMemoryStats().TotalAlloc-initialSize, strings.Count(export, "ledger_history_floor")
	if t.Logf("allocatedSize=%d MiB", allocatedSize>>20); allocatedSize > floorCount*maxBytesPerFloor || exportedCount != floorCount {
		t.Errorf("allocatedSize=%d floorCount=%d, expected at most %d and %d", allocatedSize, exportedCount, floorCount*maxBytesPerFloor, floorCount)
	}
}
