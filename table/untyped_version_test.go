package table_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// secondCount reads 30, its former notation, and writes "30s".
type secondCount int

func (s secondCount) MarshalJSON() ([]byte, error) {
	return []byte(`"` + strconv.Itoa(int(s)) + `s"`), nil
}

func (s *secondCount) UnmarshalJSON(data []byte) error {
	count, err := strconv.Atoi(strings.Trim(string(data), `"s`))
	*s = secondCount(count)
	return err
}

type probeSchedule struct {
	Note     string
	Interval secondCount `json:"every"`
}

type scheduledProbe struct {
	Owner     string
	Schedules []probeSchedule `json:"runs"`
}

// putAfterUntypedPut stores a record of version 0, replaces it by value without its type, and puts it with version 1, which has changedPath.
func putAfterUntypedPut(t *testing.T, changedPath, value string) error {
	t.Helper()
	db := ledgertest.OpenDatabase(t)
	requireSuccess(t, putValue(t, db, table.NewTableWithCodec[string]("probes", table.BytesCodec[string]{}), `{"runs":[{"every":30}]}`))
	probes := table.NewTable[string, scheduledProbe]("probes", table.WithSchemaVersion(1, changedPath))
	requireSuccess(t, insertZeroValue(t, db, probes, "other"))
	requireSuccess(t, replaceUntypedRecord(t, db, "probes", "key", value))
	record := requireResult(probes.LoadRecord(t.Context(), db, "key"))(t).Value
	record.Owner = "carol"
	return putValue(t, db, probes, record)
}

func TestRecordInFormerNotationStaysWritableAfterUntypedPut(t *testing.T) {
	for _, path := range []string{"Schedules[].Interval", "Schedules.Interval", "runs.every", "*.Interval"} {
		requireSuccess(t, putAfterUntypedPut(t, path, `{"Owner":"bob","runs":[{"Note":"new","every":30}]}`))
		// The type decodes this as 45 s, so a put over version 0 would discard a part of it.
		for _, schedules := range []string{`{"every":"45ss"}`, `{"every":30},{"every":"45ss"}`} {
			requireError(t, putAfterUntypedPut(t, path, `{"runs":[`+schedules+`]}`), table.ErrSchemaMismatch)
		}
	}
}

func TestMemberThatUntypedPutAltersInFormerNotationStaysWritable(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "untyped-put-raises-schema-version")
	if err := putAfterUntypedPut(t, "Schedules.Interval", `{"runs":[{"every":45}]}`); err != nil {
		requireError(t, err, table.ErrSchemaMismatch)
		bug.Errorf("PutRecord: %v, expected a commit", err)
	}
}

// Version 1 adds a bit to the mask. It names no member, because the notation of the other bits is unchanged.
func TestUntypedPutGetsVersionThatNamesNoMember(t *testing.T) {
	const stored = `{"Mask":9}`
	type grant struct{ Mask permissionMask }
	db, older := ledgertest.OpenDatabase(t), table.NewTable[string, grant]("accounts")
	requireSuccess(t, putValue(t, db, older, grant{1}))
	newer := table.NewTable[string, struct{ Mask int }]("accounts", table.WithSchemaVersion(1), table.WithSchemaVersion(2, "Owner"))
	requireSuccess(t, insertZeroValue(t, db, newer, "other"))
	requireSuccess(t, replaceUntypedRecord(t, db, "accounts", "key", stored))
	requireError(t, putValue(t, db, older, grant{3}), table.ErrSchemaMismatch)
	if text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value; text != stored {
		t.Errorf("text=%s, expected %s", text, stored)
	}
}

// Version 1 adds the bit 8, and names only another member. The untyped put leaves the record at version 0.
func TestOlderPutKeepsValueOfUntypedPutInUnnamedMember(t *testing.T) {
	const stored = `{"Mask":9}`
	type grant struct{ Mask permissionMask }
	db, older := ledgertest.OpenDatabase(t), table.NewTable[string, grant]("accounts")
	requireSuccess(t, putValue(t, db, older, grant{1}))
	requireSuccess(t, insertZeroValue(t, db, table.NewTable[string, struct{ Mask int }]("accounts", table.WithSchemaVersion(1, "Owner")), "other"))
	requireSuccess(t, putValue(t, db, older, grant{2}))
	requireSuccess(t, replaceUntypedRecord(t, db, "accounts", "key", stored))
	requireError(t, putValue(t, db, older, grant{3}), table.ErrSchemaMismatch)
	if text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value; text != stored {
		t.Errorf("text=%s, expected %s", text, stored)
	}
}
