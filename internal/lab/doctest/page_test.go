package doctest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const (
	repositoryRoot = "../../.."
	modulePath     = "github.com/nuvola-fleet/ledger"
	// statusMarker precedes the exit status of each step in the output of a session.
	statusMarker = "\x1estatus="
)

// step is one command of a page.
type step struct{ command, expectedOutput string }

var blockPattern = regexp.MustCompile("(?ms)^```([^\n]*)\n(.*?)^```$")

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func parseSteps(t *testing.T, page string) (steps []step) {
	for _, block := range blockPattern.FindAllStringSubmatch(page, -1) {
		language, fileName, _ := strings.Cut(block[1], " ")
		switch content := block[2]; {
		case language == "console":
			steps = append(steps, parseTranscript(content)...)
		case language == "text" || fileName == "not-run":
		case fileName == "" || language == "json" && !json.Valid([]byte(content)):
			t.Errorf("the block has no file name, or is invalid:\n%s", block[0])
		default:
			steps = append(steps, step{command: fmt.Sprintf("cat >> %s <<'END_OF_BLOCK'\n%sEND_OF_BLOCK\n", fileName, content)})
		}
	}
	if strings.Contains(page, "```go ") {
		steps = append(steps, step{command: "go vet .\n"})
	}
	return steps
}

func parseTranscript(transcript string) (steps []step) {
	for line := range strings.Lines(transcript) {
		if command, isCommand := strings.CutPrefix(line, "$ "); isCommand {
			steps = append(steps, step{command: command})
		} else if continuation, isContinuation := strings.CutPrefix(line, "> "); isContinuation {
			steps[len(steps)-1].command += continuation
		} else {
			steps[len(steps)-1].expectedOutput += line
		}
	}
	return steps
}

// createModule returns a directory whose go.mod has Ledger's requirements, so that a build downloads nothing.
func createModule(t *testing.T) string {
	root, err := filepath.Abs(repositoryRoot)
	if err != nil {
		t.Fatal(err)
	}
	goMod := strings.Replace(readRepositoryFile(t, "go.mod"), modulePath, "example.com/manual", 1) +
		fmt.Sprintf("\nrequire %s v0.0.0\nreplace %[1]s => %q\n", modulePath, root)
	directory := t.TempDir()
	for name, content := range map[string]string{"go.mod": goMod, "go.sum": readRepositoryFile(t, "go.sum")} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

// runSteps compares the output of each step. A step must fail exactly if it shows an error of the ledger command.
func runSteps(t *testing.T, binaryDirectory string, steps []step) {
	var script strings.Builder
	script.WriteString("set -o pipefail\n")
	// The module has its requirements already. Tidying would download those of other modules' tests.
	script.WriteString(`go() { [ "$*" = "mod tidy" ] || command go "$@"; }` + "\n")
	for _, s := range steps {
		fmt.Fprintf(&script, "%secho \"%s$?\"\n", s.command, statusMarker)
	}
	session := exec.CommandContext(t.Context(), "bash", "-c", script.String())
	session.Dir = createModule(t)
	session.Env = append(os.Environ(), "PATH="+binaryDirectory+string(os.PathListSeparator)+os.Getenv("PATH"), "GOWORK=off", "no_proxy=127.0.0.1")
	sessionOutput, err := session.CombinedOutput()
	if err != nil {
		t.Fatalf("err=%v output:\n%s", err, sessionOutput)
	}
	remainder := string(sessionOutput)
	for _, s := range steps {
		var output, status string
		output, remainder, _ = strings.Cut(remainder, statusMarker)
		status, remainder, _ = strings.Cut(remainder, "\n")
		expectedStatus := "0"
		if strings.HasPrefix(s.expectedOutput, "ledger: ") {
			expectedStatus = "1"
		}
		pattern := `(?s:.*)`
		if s.expectedOutput != "...\n" {
			pattern = strings.ReplaceAll(regexp.QuoteMeta(s.expectedOutput), `\.\.\.`, ".+")
		}
		if status != expectedStatus || !regexp.MustCompile(`\A`+pattern+`\z`).MatchString(output) {
			t.Errorf("$ %sstatus=%s output:\n%s\nexpected status %s and:\n%s", s.command, status, output, expectedStatus, s.expectedOutput)
		}
	}
}
