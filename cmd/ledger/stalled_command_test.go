package main

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

// tableStore is a file store that write-tables has filled.
type tableStore struct {
	t   *testing.T
	url string
}

func newTableStore(t *testing.T) tableStore {
	t.Helper()
	store, writer := tableStore{t, "file://" + t.TempDir()}, exec.CommandContext(t.Context(), "write-tables")
	writer.Env = append(os.Environ(), storeVariableName+"="+store.url)
	if output, err := writer.CombinedOutput(); err != nil {
		t.Fatalf("write-tables: %v: %s", err, output)
	}
	return store
}

func (s tableStore) requireCommand(line string) (stdout string) {
	s.t.Helper()
	exitStatus, stdout, stderr := runStoreCommand(s.t, append(strings.Fields(line), "--store", s.url)...)
	if exitStatus != exitSuccess {
		s.t.Fatalf("ledger %s: %s", line, stderr)
	}
	return stdout
}

// runInterruptedCommand calls beforeOpen after the start of the command, and before its first store request.
func (s tableStore) runInterruptedCommand(line string, input io.Reader, beforeOpen func()) (stderr string) {
	var output strings.Builder
	root := newRootCommand()
	root.PersistentPreRun = func(*cobra.Command, []string) { beforeOpen() }
	root.SetArgs(append(strings.Fields(line), "--store", s.url))
	root.SetIn(input)
	root.SetOut(io.Discard)
	root.SetErr(&output)
	executeCommand(s.t.Context(), root)
	return output.String()
}

func TestCommandThatStallsBeforeItsOpenKeepsLaterCommits(t *testing.T) {
	const putKey, getKey = "put p/k later", "get p/k"
	const importParent, deleteParent, scanParent = "table import-parent --overwrite FILE --job import", "table delete-parent orgs acme --yes --job removal", "table scan orgs/members acme"
	for _, test := range []struct{ stalled, write, read string }{
		{"erase p/k --yes --job removal", putKey, getKey},
		{"erase p/k --job removal", putKey, getKey},
		{"erase --prefix p/ --yes --job removal", putKey, getKey},
		{"table erase-parent orgs acme --yes --job removal", importParent, scanParent},
		{deleteParent, importParent, scanParent},
		{importParent, deleteParent, scanParent},
		{"table restore-parent orgs acme --to TIME --yes --job restore", deleteParent, scanParent},
	} {
		t.Run(test.stalled, func(t *testing.T) {
			t.Parallel()
			store, exportPath := newTableStore(t), filepath.Join(t.TempDir(), "acme.jsonl")
			if err := os.WriteFile(exportPath, []byte(store.requireCommand("table export-parent orgs acme")), 0o600); err != nil {
				t.Fatal(err)
			}
			expandLine := strings.NewReplacer("FILE", exportPath, "TIME", time.Now().Format(time.RFC3339Nano)).Replace
			store.requireCommand("put p/k earlier")
			var expected string
			stderr := store.runInterruptedCommand(expandLine(test.stalled), strings.NewReader("yes\n"), func() {
				if stderr := store.runInterruptedCommand(expandLine(test.stalled), strings.NewReader("yes\n"), func() {}); strings.Contains(stderr, "ledger:") {
					t.Fatal(stderr)
				}
				store.requireCommand(expandLine(test.write))
				expected = store.requireCommand(test.read)
			})
			if actual := store.requireCommand(test.read); actual != expected || strings.Contains(stderr, "ledger:") {
				t.Errorf("output=%q stderr=%q, expected %q and a replay", actual, stderr, expected)
			}
		})
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestErasureCoversValueThatPrecedesItsConfirmation(t *testing.T) {
	t.Parallel()
	store := newTableStore(t)
	stderr := store.runInterruptedCommand("erase p/k --job first", readerFunc(func(buffer []byte) (int, error) {
		store.requireCommand("put p/k secret")
		return copy(buffer, "yes\n"), nil
	}), func() {})
	if history := store.requireCommand("history p/k"); strings.Contains(history, "secret") {
		t.Errorf("history=%q stderr=%q, expected no value", history, stderr)
	}
}
