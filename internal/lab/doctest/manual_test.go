package doctest

import (
	"bufio"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

func TestManualRunsAsWritten(t *testing.T) {
	binaryDirectory := t.TempDir()
	build := exec.CommandContext(t.Context(), "go", "build", "-o", binaryDirectory, modulePath+"/cmd/ledger", modulePath+"/examples/fleetapi")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("err=%v output:\n%s", err, output)
	}
	for _, path := range []string{"README.md", "docs/tutorial.md", "docs/errors-and-retries.md", "docs/cli.md", "docs/operations.md", "docs/tenants.md"} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			runSteps(t, binaryDirectory, parseSteps(t, readRepositoryFile(t, path)))
		})
	}
	runRunbook(t, binaryDirectory)
	for _, modeFlag := range []string{"--peers=false", "--peers"} {
		t.Run("fleetapi.md "+modeFlag, func(t *testing.T) {
			t.Parallel()
			steps := append([]step{{command: startDevCluster(t, binaryDirectory, modeFlag)}}, parseSteps(t, readRepositoryFile(t, "docs/fleetapi.md"))...)
			runSteps(t, binaryDirectory, append(steps, step{
				command:        "fleetapi load --orgs 3 --channels 2 --rate 10 --read-factor 0.5 --warm-up 0s --duration 2s | tail -n 1\n",
				expectedOutput: "Creating ...\nRunning ...\nNo wrong answer. ...\n",
			}))
		})
	}
}

// startDevCluster returns the line that exports the cluster's variables.
func startDevCluster(t *testing.T, binaryDirectory, modeFlag string) string {
	cluster := exec.Command(filepath.Join(binaryDirectory, "fleetapi"), "dev", modeFlag, "--port", "0", "--ledger", filepath.Join(binaryDirectory, "ledger"))
	cluster.Stderr = t.Output()
	stdout, err := cluster.StdoutPipe()
	if err == nil {
		err = cluster.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cluster.Process.Signal(syscall.SIGINT) // Wait reports an earlier exit.
		if err := cluster.Wait(); err != nil {
			t.Errorf("fleetapi dev: %v", err)
		}
	})
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err != nil {
		t.Fatalf("fleetapi dev printed no variables: %v", err)
	}
	return line
}

func TestManualListsEveryCounter(t *testing.T) {
	page := readRepositoryFile(t, "docs/metrics.md") + readRepositoryFile(t, "docs/internals/counters.md")
	for name := range ledgertest.OpenDatabase(t).GetStats().Counters {
		metricName, typeName, _ := strings.Cut(name, ":")
		if !regexp.MustCompile(fmt.Sprintf("(?m)^\\| `%s` \\|[^|]*`%s`", metricName, typeName)).MatchString(page) {
			t.Errorf("neither docs/metrics.md nor docs/internals/counters.md has a row for %s with type %s", metricName, typeName)
		}
	}
}

func TestManualStatesCurrentLimits(t *testing.T) {
	page := readRepositoryFile(t, "docs/limits.md")
	for name, limit := range map[string]int{
		"MaxKeySize": ledger.MaxKeySize, "MaxValueSize": ledger.MaxValueSize, "MaxMergeSize": ledger.MaxMergeSize, "MaxPageSize": ledger.MaxPageSize,
		"MaxTransactionKeys": ledger.MaxTransactionKeys, "MaxTransactionSize": ledger.MaxTransactionSize,
		"MaxTransactionReads": ledger.MaxTransactionReads, "MaxTransactionReadSize": ledger.MaxTransactionReadSize,
	} {
		if row := message.NewPrinter(language.English).Sprintf("| `%s` | %d |", name, limit); !strings.Contains(page, row) {
			t.Errorf("docs/limits.md has no row %s", row)
		}
	}
}
