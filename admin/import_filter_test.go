package admin_test

import (
	"encoding/base64"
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

type filterCase struct {
	files []string
	// expectedValues are the values that key "a" has had.
	expectedValues []string
}

func listFilterCases() map[string]filterCase {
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
	return map[string]filterCase{
		"expiry":               {[]string{withExpiry}, current},
		"replacedExpiry":       {[]string{withExpiry, formatExport(false, 100, formatReplaced("log/"))}, current},
		"trim":                 {[]string{withHistory, formatExport(true, 100, floor+`"removal":1},"timestamp":1}`, otherErasedKey)}, current},
		"joinedErasure":        {[]string{withHistory, formatExport(true, 100, floor+`"removal":1,"offset":18446744073709551615}}`)}, current},
		"drop":                 {[]string{withHistory, formatExport(true, 100, floor+`"removal":1,"records":128}}`)}, current},
		"replacedErasure":      {[]string{withHistory, formatExport(true, 100, formatValue("a", "", 2), formatValue("a", "current", 3), floor+`"removal":2}}`, formatReplaced("a"))}, []string{"", "current"}},
		"deletedLegacyValue":   {[]string{withLegacyValue, legacyDeletion}, current},
		"replacedLegacyValue":  {[]string{withLegacyValue, legacyDeletion, formatExport(false, 200, formatReplaced("b"))}, current},
		"historyWithoutFloors": {[]string{withHistory}, []string{"ended", "", "current"}},
	}
}

func TestLiveImportOmitsRemovedVersions(t *testing.T) {
	for name, testCase := range listFilterCases() {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := memstore.NewStore()
				db := openDatabase(t, store)
				mustPutValue(t, db, "other", nil)
				mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, testCase.files...))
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
			})
		})
	}
}

// The inputs differ only in a trim. The first import has stored its heads, and no descriptor.
func TestResumedBulkLoadKeepsNoHeadOfOtherRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, files := memstore.NewStore(), listFilterCases()["trim"].files
		interrupted := scenario.NewConnection(store)
		interrupted.FailRequests(func(request scenario.Request) bool {
			return request.Method == scenario.MethodPut && request.Name == directory.DescriptorName
		}, objectstore.ErrRejected)
		if err := importFiles(t.Context(), interrupted, admin.ImportOptions{JobID: "load"}, files[0]); !errors.Is(err, objectstore.ErrRejected) {
			t.Fatalf("err=%v, expected the refusal of the descriptor", err)
		}
		if err := importFiles(t.Context(), store, admin.ImportOptions{JobID: "load"}, files...); !errors.Is(err, ledger.ErrJobIDReused) {
			t.Fatalf("err=%v, expected a refusal of the heads that have the trimmed value", err)
		}
		mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{JobID: "load"}, files[0]))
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
