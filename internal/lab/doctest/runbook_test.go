package doctest

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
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
			page := readRepositoryFile(t, "docs/runbook/"+name)
			if name != "upgrade.md" {
				runSteps(t, binaryDirectory, parseSteps(t, page))
				return
			}
			format2Part, format1Part, isDivided := strings.Cut(page, "\n## From format 1\n")
			if !isDivided {
				t.Fatal("upgrade.md has no section on format 1")
			}
			for version, part := range map[string]string{"0.4": format2Part, "0.1": format1Part} {
				selectStore := step{command: fmt.Sprintf("export LEDGER_STORE=%q\n", "file://"+copyReleasedDatabase(t, version))}
				runSteps(t, binaryDirectory, append([]step{selectStore}, parseSteps(t, part)...))
			}
		})
	}
}

// copyReleasedDatabase returns the directory of a database that the release with this version wrote.
func copyReleasedDatabase(t *testing.T, version string) string {
	var fixture struct{ Database map[string][]byte }
	if err := json.Unmarshal([]byte(readRepositoryFile(t, "internal/lab/releases/testdata/"+version+".json")), &fixture); err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	store, err := filestore.OpenStore(directory)
	for name, body := range fixture.Database {
		if err == nil {
			_, err = store.PutObject(t.Context(), name, body, objectstore.NoETag)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return directory
}
