//go:build !race && unix

package rollout

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

func TestPostedCallOfVersion05GetsErrNewerFormat(t *testing.T) {
	root := extractRelease(t, "9cee9332")
	expectation := knownbug.ExpectFailure(t, "posted-request-ignores-unreadable-head")
	requireNoError(t, os.CopyFS(filepath.Join(root, "postedcall"), os.DirFS("testdata")))
	command := exec.CommandContext(t.Context(), "go", "test", "-trimpath", "-buildvcs=false", "-vet=off", "-count=1", "-v", "./postedcall")
	command.Dir = root
	output, err := command.CombinedOutput()
	_, result, hasResult := strings.Cut(string(output), "isNewerFormat=")
	if err != nil || !hasResult {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	if result, _, _ = strings.Cut(result, "\n"); !strings.HasPrefix(result, "true") {
		expectation.Errorf("isNewerFormat=%s, expected ErrNewerFormat", result)
	}
}
