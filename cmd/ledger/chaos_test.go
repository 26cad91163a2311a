package main

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/chaos"
)

func TestChaosOnLocalClusterHasNoViolation(t *testing.T) {
	var stderr strings.Builder
	temporaryDirectory := t.TempDir()
	command := exec.CommandContext(t.Context(), "ledger", "chaos", "--duration", "4s", "--fleet", "mixed", "--json")
	command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+temporaryDirectory), &stderr
	stdout, err := command.Output()
	var result chaos.Result
	if err != nil || json.Unmarshal(stdout, &result) != nil || result.ViolationCount > 0 || result.CommittedCount == 0 || result.FaultCount == 0 {
		t.Fatalf("err=%v stdout=%s stderr=%s", err, stdout, &stderr)
	}
	if entries, err := os.ReadDir(temporaryDirectory); err != nil || len(entries) > 0 {
		t.Errorf("err=%v entries=%v, expected an empty temporary directory", err, entries)
	}
}

func TestChaosRefusesInvalidArguments(t *testing.T) {
	for _, arguments := range [][]string{{"--duration", "0s"}, {"--fleet", "some"}, {"--store", "ftp://host/path"}, {"extra"}} {
		output, err := exec.CommandContext(t.Context(), "ledger", append([]string{"chaos"}, arguments...)...).CombinedOutput()
		if exit, isExit := errors.AsType[*exec.ExitError](err); !isExit || exit.ExitCode() != exitUsage {
			t.Errorf("arguments=%q: err=%v output=%s, expected exit status %d", arguments, err, output, exitUsage)
		}
	}
}
