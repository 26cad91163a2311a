package admin_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestImportRefusesUnboundedMetadata(t *testing.T) {
	const (
		headerFields = `"version":3,"timestamp":1700000000000000,"history":true`
		header       = `{"ledger_export":{` + headerFields + "}}\n"
		trailer      = `{"ledger_export_end":{"record_count":0}}` + "\n"
		continuation = `{"ledger_export_end":{"record_count":0,"continues":true}}` + "\n"
		increment    = `{"ledger_export":{` + headerFields + `,"since":1700000000000000}}` + "\n"
	)
	formatRange := func(field string, boundSize int) string {
		return fmt.Sprintf(`{%q:{"start_base64":%q,"timestamp":1}}`+"\n", field, base64.StdEncoding.EncodeToString(bytes.Repeat([]byte("k"), boundSize)))
	}
	const itemCount = 1 << 20 // Of 9 zero bytes each, which is an ancestor.
	list := base64.StdEncoding.EncodeToString(codec.SealEnvelope(codec.KindImport, append(binary.AppendUvarint(nil, itemCount), make([]byte, 9*itemCount)...)))
	for name, input := range map[string]string{
		"long floor":         header + formatRange("ledger_history_floor", 9000) + trailer,
		"long replaced keys": header + formatRange("ledger_replaced_keys", 9000) + trailer,
		"many floors":        header + strings.Repeat(formatRange("ledger_history_floor", 8000), 8400) + trailer,
		"overlapping floors": header + strings.Repeat(formatRange("ledger_history_floor", 1), 17000) + trailer,
		"many ancestors":     `{"ledger_export":{` + headerFields + `},"value_base64":"` + list + "\"}\n" + trailer,
		"large settings":     `{"ledger_export":{` + headerFields + `},"value":"` + list + "\"}\n" + trailer,
		"many continuations": header + strings.Repeat(continuation+increment, 40) + trailer,
	} {
		store := memstore.NewStore()
		if _, err := admin.ImportRecords(t.Context(), store, strings.NewReader(input), admin.ImportOptions{JobID: "import"}); !errors.Is(err, ledger.ErrTooLarge) {
			t.Errorf("%s: err=%v, expected ErrTooLarge", name, err)
		}
		if _, err := ledger.OpenDatabase(t.Context(), store, ledger.WithoutCreate()); !errors.Is(err, ledger.ErrDatabaseNotFound) {
			t.Errorf("%s: err=%v, expected ErrDatabaseNotFound", name, err)
		}
	}
}

func TestExportFailsIfImportWouldRefuseItsMetadata(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, keyCount, sizePerKey = 256 << 20, 20, 96
		ctx, db := t.Context(), openDatabase(t, memstore.NewStore())
		since := mustPutValue(t, db, "first", nil).Timestamp
		for index := range keyCount {
			key := fmt.Sprint("key", index)
			mustPutValue(t, db, key, []byte("secret"))
			mustPutValue(t, db, key, nil)
			mustSucceed(t, db.EraseHistory(ctx, key, ledger.WithJobID(key)))
		}
		for freeSize, expected := range map[int]error{keyCount * sizePerKey: ledger.ErrTooLarge, 1 << 20: nil} {
			var output strings.Builder
			if err := admin.ExportAfterMetadata(ctx, db, &output, since, limit-freeSize); !errors.Is(err, expected) || strings.Contains(output.String(), "ledger_export_end") != (expected == nil) {
				t.Errorf("freeSize=%d: err=%v, expected %v, and a last line only without an error", freeSize, err, expected)
			}
		}
	})
}
