package admin_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestRestoreHasSameDeletionsAsTrimmedSource(t *testing.T) {
	// A write is "KEY=VALUE", or "KEY" for a deletion. The trim selects the values before "cutoff".
	// It covers the prefix "a" and its floor covers all keys, as during an unfinished trim.
	for name, writes := range map[string]string{
		"repeatedDeletion":         "a=0 a a a=1 a=2 a=3 cutoff",
		"leadingDeletion":          "a a=1 a=2 cutoff",
		"trailingDeletions":        "a=0 a a cutoff",
		"deletionOfAbsentKey":      "a ab=0 ab=1 cutoff",
		"noTrimmedValue":           "a a cutoff",
		"deletionsOfRetainedValue": "a=0 ab=0 cutoff a a=1 a a ab=1",
		"untrimmedLastDeletion":    "b a=0 a=1 cutoff",
		"untrimmedLeadingDeletion": "b b=0 a=0 a=1 cutoff",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				db, backup, chain := openDatabase(t, memstore.NewStore()), memstore.NewStore(), &exportChain{options: admin.ExportOptions{History: true}}
				remover, keys := removal.NewRemover(engine.UnwrapHandle(db)), keyrange.ForPrefix(keyrange.UserNamespace)
				purge := head.Purge{Ranges: keyrange.Set{keyrange.ForPrefix(keyrange.UserNamespace + "a")}, Scope: keys, Removal: head.RemovalTrimmed}
				mustPutValue(t, db, "0", []byte("current"))
				for write := range strings.FieldsSeq(writes) {
					time.Sleep(time.Second)
					switch key, value, isPut := strings.Cut(write, "="); {
					case write == "cutoff":
						purge.MaxTimestamp = uint64(time.Now().UnixMicro())
					case isPut:
						mustPutValue(t, db, key, []byte(value))
					default:
						commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(key) })
					}
				}
				purge.MaxEndTimestamp = uint64(chain.addExport(t, db).Timestamp)
				backUpDatabase(t, db, backup, true)
				mustSucceed(t, remover.TrimVersions(t.Context(), purge))
				chain.addExport(t, db)
				backUpDatabase(t, db, backup, true)
				if isRepeated, expected := strings.Contains(chain.files[1], "current"), strings.HasPrefix(name, "untrimmed"); isRepeated != expected {
					t.Errorf("isRepeated=%t, expected %t", isRepeated, expected)
				}
				_, imported := importIntoNewStore(t, chain.files...)
				expected := getRecordLines(exportDatabase(t, db, admin.ExportOptions{History: true}))
				for _, restored := range []*ledger.DB{imported, restoreBackup(t, memstore.NewStore(), backup, admin.RestoreOptions{JobID: "restore"})} {
					if actual := getRecordLines(exportDatabase(t, restored, admin.ExportOptions{History: true})); actual != expected {
						t.Errorf("restored:\n%s\nexpected:\n%s", actual, expected)
					}
				}
			})
		})
	}
}

func TestImportKeepsNoExpiryBeforeTrimmedValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		formatKey := func(digit string) string {
			return "log/@000000000000000" + digit + strings.Repeat("0", head.AppendSuffixSize-17)
		}
		formatExpiry := func(key string) string {
			return strings.Replace(formatValue(key, "", 3), "}", `,"removal":"expired"}`, 1)
		}
		rewrittenKey, lastKey := formatKey("1"), formatKey("2")
		_, db := importIntoNewStore(t,
			formatExport(true, 0, formatValue(rewrittenKey, "appended", 1), formatExpiry(rewrittenKey), formatValue(rewrittenKey, "trimmed", 4), formatValue(rewrittenKey, "current", 5),
				formatValue(lastKey, "appended", 2), formatExpiry(lastKey)),
			formatExport(true, 100, `{"ledger_history_floor":{`+formatBounds("log/")+`,"timestamp":5,"removal":1},"timestamp":4}`))
		for key, expected := range map[string][]ledger.Removal{rewrittenKey: {ledger.RemovalGap, ""}, lastKey: {ledger.RemovalGap, ledger.RemovalExpired}} {
			var removals []ledger.Removal
			for _, entry := range readHistory(t, db, key) {
				removals = append(removals, entry.Removal)
			}
			if !slices.Equal(removals, expected) {
				t.Errorf("key=%s removals=%q, expected %q", key, removals, expected)
			}
		}
	})
}
