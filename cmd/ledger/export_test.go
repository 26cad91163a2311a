package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

func TestImportFinishesAfterTruncationOfItsInput(t *testing.T) {
	database := ledgertest.NewDatabase(t)
	db := database.OpenInstance()
	var lines []byte
	for index := range 30_000 {
		lines = fmt.Appendf(lines, `{"key":"%05d","value":"imported"}`+"\n", index)
	}
	path := filepath.Join(t.TempDir(), "input.jsonl")
	writeErr := os.WriteFile(path, lines, 0o600)
	input, err := os.Open(path)
	if err = errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	report, err := admin.ImportRecords(t.Context(), database.GetStore(), input, admin.ImportOptions{JobID: jobtest.NewID(), OnProgress: func(progress admin.Progress) {
		if progress.Unit == "records imported" {
			if err := os.Truncate(path, int64(len(lines)-5)); err != nil {
				t.Error(err)
			}
		}
	}})
	if _, readErr := db.GetValue(t.Context(), "29999"); err != nil || readErr != nil || report.RecordCount != 30_000 {
		t.Fatalf("report=%+v err=%v readErr=%v, expected all records of the checked input", report, err, readErr)
	}
}

func TestImportErrorAfterCheckDoesNotDenyCommits(t *testing.T) {
	if message := explainImportError(admin.ImportReport{RecordCount: 1}, ledger.ErrTooLarge).Error(); strings.Contains(message, "nothing was changed") {
		t.Errorf("message=%q, although a batch may have been committed", message)
	}
}

func TestImportIntoStandbySuggestsNoRepetition(t *testing.T) {
	if message := explainImportError(admin.ImportReport{RecordCount: 1}, directory.ErrStandby).Error(); strings.Contains(message, "retry") || strings.Contains(message, "same command") {
		t.Errorf("message=%q, expected no advice to repeat the import", message)
	}
}
