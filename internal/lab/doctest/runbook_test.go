package doctest

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/filestore"
)

// runRunbook runs every page in docs/runbook.
func runRunbook(t *testing.T, binaryDirectory string) {
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, "docs/runbook/*.md"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("paths=%q err=%v, expected some pages", paths, err)
	}
	for _, path := range paths {
		name := filepath.Base(path)
		t.Run("runbook-"+name, func(t *testing.T) {
			t.Parallel()
			var steps []step
			if name == "upgrade.md" {
				steps = []step{{command: fmt.Sprintf("export LEDGER_STORE=%q\n", "file://"+copyLegacyDatabase(t))}}
			}
			runSteps(t, binaryDirectory, append(steps, parseSteps(t, readRepositoryFile(t, "docs/runbook/"+name))...))
		})
	}
}

// copyLegacyDatabase returns the directory of a database that the first release wrote.
func copyLegacyDatabase(t *testing.T) string {
	var fixture struct{ Objects map[string][]byte }
	if err := json.Unmarshal([]byte(readRepositoryFile(t, "internal/lab/scenario/testdata/idempotency-v1.json")), &fixture); err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	store, err := filestore.OpenStore(directory)
	for name, body := range fixture.Objects {
		if err == nil {
			_, err = store.PutObject(t.Context(), name, body, objectstore.NoETag)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return directory
}
