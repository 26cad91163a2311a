//go:build s3server

package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/testserver"
)

func TestDataCommandsOnS3Server(t *testing.T) {
	server := testserver.StartServer(t)
	runDataScripts(t, server.Environment, func(workDirectory string) string {
		return strings.Replace(server.StoreURL, "?", "/"+filepath.Base(workDirectory)+"?", 1)
	})
}

func TestChaosOnS3Server(t *testing.T) {
	server := testserver.StartServer(t)
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), "ledger", "--store", server.StoreURL, "chaos", "--duration", "15s", "--json")
	command.Env, command.Dir, command.Stderr = append(os.Environ(), server.Environment...), t.TempDir(), &stderr
	stdout, err := command.Output()
	var result struct {
		ViolationCount int `json:"violations"`
		CommittedCount int `json:"committed_count"`
		FaultCount     int `json:"fault_count"`
	}
	if err != nil || json.Unmarshal(stdout, &result) != nil || result.ViolationCount > 0 || result.CommittedCount == 0 || result.FaultCount == 0 {
		t.Fatalf("err=%v stdout=%s stderr=%s", err, stdout, &stderr)
	}
	t.Logf("%s: %+v", server.Kind, result)
}
