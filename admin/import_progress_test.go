package admin_test

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// formatExport returns an export that ends at since+100.
func formatExport(hasHistory bool, since int, lines ...string) string {
	header := fmt.Sprintf(`{"ledger_export":{"version":3,"timestamp":%d,"history":%t,"since":%d}}`, since+100, hasHistory, since)
	body := strings.Join(lines, "\n")
	return fmt.Sprintf("%s\n%s\n"+`{"ledger_export_end":{"record_count":%d}}`+"\n", header, body, strings.Count(body, `{"key":`))
}

// formatValue returns a deletion if value is empty.
func formatValue(key, value string, timestamp int) string {
	if value == "" {
		return fmt.Sprintf(`{"key":%q,"deleted":true,"timestamp":%d}`, key, timestamp)
	}
	return fmt.Sprintf(`{"key":%q,"value":%q,"timestamp":%d}`, key, value, timestamp)
}

// formatBounds returns the fields of a floor for the user keys with prefix.
func formatBounds(prefix string) string {
	keys := keyrange.ForPrefix(keyrange.UserNamespace + prefix)
	return fmt.Sprintf(`"start_base64":%q,"end_base64":%q`, base64.StdEncoding.EncodeToString([]byte(keys.Start)), base64.StdEncoding.EncodeToString([]byte(keys.End)))
}

type progressCase struct {
	files []string
	// expectedProgress is the digest and the count that commit fa7faaa stores for files.
	expectedProgress string
	// expectedValues are the values that key "a" has had.
	expectedValues []string
}

func listProgressCases() map[string]progressCase {
	appendKey := "log/@0000000000000002" + strings.Repeat("0", head.AppendSuffixSize-17)
	withExpiry := formatExport(false, 0, formatValue("a", "current", 1),
		`{"ledger_replaced_keys":{`+formatBounds(appendKey)+`,"timestamp":0},"removal":"expired","timestamp":3}`)
	withHistory := formatExport(true, 0, formatValue("a", "ended", 1), formatValue("a", "", 2), formatValue("a", "current", 3), formatValue("ab", "ended", 1), formatValue("ab", "", 2))
	withLegacyValue := formatExport(false, 0, formatValue("a", "current", 1), `{"key":"b","value":"record","timestamp":1,"legacy":true}`)
	legacyDeletion := formatExport(false, 100, formatValue("b", "", 101))
	formatReplaced := func(prefix string) string {
		return `{"ledger_replaced_keys":{` + formatBounds(prefix) + `,"timestamp":150}}`
	}
	floor := `{"ledger_history_floor":{` + formatBounds("a") + `,"timestamp":50,`
	const otherErasedKey = `{"ledger_erased_key":{"digest_base64":"AAAAAAAAAAAAAAAA","timestamp":50}}`
	current := []string{"current"}
	return map[string]progressCase{
		"expiry":               {[]string{withExpiry}, "880563f918da7cc1e0c26a1606e49d6d3a7f336be6aa153e916aa347b4f7f4a7=1", current},
		"replacedExpiry":       {[]string{withExpiry, formatExport(false, 100, formatReplaced("log/"))}, "880563f918da7cc1e0c26a1606e49d6d3a7f336be6aa153e916aa347b4f7f4a7=1", current},
		"trim":                 {[]string{withHistory, formatExport(true, 100, floor+`"removal":1},"timestamp":1}`, otherErasedKey)}, "01a49afbb92885f35cf1741ecbe6dc6096739d968fb87608ff8f334bbf88a9e3=5", current},
		"joinedErasure":        {[]string{withHistory, formatExport(true, 100, floor+`"removal":1,"offset":18446744073709551615}}`)}, "01a49afbb92885f35cf1741ecbe6dc6096739d968fb87608ff8f334bbf88a9e3=5", current},
		"replacedErasure":      {[]string{withHistory, formatExport(true, 100, formatValue("a", "", 2), formatValue("a", "current", 3), floor+`"removal":2}}`, formatReplaced("a"))}, "a12046f890464ac005e2f5063dd0288dce186bac4d7a40cd95829b4710c020e8=2", current},
		"deletedLegacyValue":   {[]string{withLegacyValue, legacyDeletion}, "0266071c447a764ef9bafabbd7b392638098b0d2f60a62b2fd5190c26fe8f132=2", current},
		"replacedLegacyValue":  {[]string{withLegacyValue, legacyDeletion, formatExport(false, 200, formatReplaced("b"))}, "e385029598d81e75a3a1c3cbf65dc02f2ff0c9461b2cead27f5e77a09cb8bf68=2", current},
		"historyWithoutFloors": {[]string{withHistory}, "01a49afbb92885f35cf1741ecbe6dc6096739d968fb87608ff8f334bbf88a9e3=5", []string{"ended", "", "current"}},
	}
}

func TestImportStoresProgressOfThirdRelease(t *testing.T) {
	for name, testCase := range listProgressCases() {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := memstore.NewStore()
				db := openDatabase(t, store)
				mustPutValue(t, db, "other", nil)
				mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, testCase.files...))
				const prefix = keyrange.IdempotencyNamespace + "import/1/"
				progress, scan := "", read.Scan{Keys: keyrange.ForPrefix(prefix), IncludesRecords: true}
				mustSucceed(t, engine.UnwrapHandle(db).GetReader().ScanEntries(t.Context(), scan, read.Options{}, func(entry tree.Entry) bool {
					progress += hex.EncodeToString([]byte(entry.Key[len(prefix):])) + "=" + entry.Value
					return true
				}))
				if progress != testCase.expectedProgress {
					t.Errorf("progress=%s, expected %s", progress, testCase.expectedProgress)
				}
				var values []string
				for _, entry := range readHistory(t, db, "a") {
					values = append(values, string(entry.Value))
				}
				if !slices.Equal(values, testCase.expectedValues) {
					t.Errorf("values=%q, expected %q", values, testCase.expectedValues)
				}
				if history := readHistory(t, db, "ab"); len(history) > len(values) {
					t.Errorf("the deleted key has the history %v, expected at most %d versions", history, len(values))
				}

				// Either release finds a bulk load by the name of this object.
				store = memstore.NewStore()
				mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, testCase.files...))
				digest, _, _ := strings.Cut(testCase.expectedProgress, "=")
				mustSucceed(t, getError(store.GetObject(t.Context(), "imports/"+digest, "")))
			})
		})
	}
}

// Both inputs have one digest. The first import has stored its heads, and no descriptor.
func TestResumedBulkLoadKeepsNoHeadOfOtherRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, files := memstore.NewStore(), listProgressCases()["trim"].files
		interrupted := scenario.NewConnection(store)
		interrupted.FailRequests(func(request scenario.Request) bool {
			return request.Method == scenario.MethodPut && request.Name == directory.DescriptorName
		}, objectstore.ErrRejected)
		if err := importFiles(t.Context(), interrupted, admin.ImportOptions{}, files[0]); !errors.Is(err, objectstore.ErrRejected) {
			t.Fatalf("err=%v, expected the refusal of the descriptor", err)
		}
		if err := importFiles(t.Context(), store, admin.ImportOptions{}, files...); !errors.Is(err, ledger.ErrInvalidArgument) {
			t.Fatalf("err=%v, expected a refusal of the heads that have the trimmed value", err)
		}
		mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, files[0]))
	})
}

func TestImportOfManyDeletedLegacyValuesFitsTransactions(t *testing.T) {
	const keyCount = 4500
	var values, deletions []string
	for index := range keyCount {
		key := fmt.Sprintf("a/%05d", index)
		values, deletions = append(values, fmt.Sprintf(`{"key":%q,"value":"record","timestamp":1,"legacy":true}`, key)), append(deletions, formatValue(key, "", 101))
	}
	files := []string{formatExport(false, 0, append(values, formatValue("b", "current", 1))...), formatExport(false, 100, deletions...)}
	for _, options := range []admin.ImportOptions{{}, {Overwrite: true}} {
		synctest.Test(t, func(t *testing.T) {
			store := memstore.NewStore()
			db := openDatabase(t, store)
			mustPutValue(t, db, "other", nil)
			mustSucceed(t, importFiles(t.Context(), store, options, files...))
			mustPutValue(t, db, "b", []byte("later"))
			mustSucceed(t, importFiles(t.Context(), store, options, files...))
			if history := readHistory(t, db, "b"); len(history) != 2 {
				t.Errorf("history=%v, expected the imported and the later value", history)
			}
			for _, key := range []string{"a/00000", "a/03999", "a/04000", "a/04499"} {
				entry, err := engine.UnwrapHandle(db).GetReader().GetEntry(t.Context(), read.GetDeletedLegacyKey(keyrange.UserNamespace+key), read.Options{})
				if err != nil || entry.IsTombstone() {
					t.Errorf("key=%s entry=%+v err=%v, expected the marker of a deleted legacy value", key, entry, err)
				}
			}
		})
	}
}
