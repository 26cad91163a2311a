package releases

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// encodeLoadRecord returns the record of a restore of db as version 0.1 stores it.
func encodeLoadRecord(db *ledger.DB, loadTime ledger.Timestamp) []byte {
	var e codec.Encoder
	e.PutFixed(engine.UnwrapHandle(db).GetReader().Partitions.Directory.Names.ID[:])
	e.PutUint(uint64(loadTime))
	body := codec.SealEnvelope(codec.KindImport, e.Bytes)
	body = body[:len(body)-crc32.Size]
	body[2] = 1
	return binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
}

// The versions before the load time stand for an export: without history if no key has two, and with history otherwise.
func TestFinalizationEndsHistoryAtRestoreByVersion01(t *testing.T) {
	for _, loadedVersionCount := range []int{1, 2} {
		runOnFixtures(t, "0.1", func(f *fixture) {
			if f.version != "0.1" {
				return
			}
			store := f.createStore(f.Database)
			db := f.openDatabase(store)
			var timestamps []ledger.Timestamp
			for version, err := range db.ScanHistory(f.Context(), "page", ledger.HistoryQuery{}) {
				f.requireNoError(err)
				timestamps = append(timestamps, version.Timestamp)
			}
			loadTime := timestamps[loadedVersionCount-1] + 1
			_, err := store.PutObject(f.Context(), bulk.RecordPrefix+"digest", encodeLoadRecord(db, loadTime), objectstore.NoETag)
			f.requireNoError(errors.Join(err, admin.FinalizeUpgrade(f.Context(), db)))

			_, err = db.GetValue(f.Context(), "page", ledger.AsOf(timestamps[0]-1))
			requireEqual(f, "is refused before the restore", errors.Is(err, ledger.ErrHistoryUnavailable), loadedVersionCount == 1)
			_, err = db.GetValue(f.Context(), "page", ledger.AsOf(loadTime))
			f.requireNoError(err)
			f.requireReplays(db, 6)
			f.requireTenant(db, 6)
		})
	}
}
