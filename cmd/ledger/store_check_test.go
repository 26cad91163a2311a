package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// runStoreCommand runs the command line in this process.
func runStoreCommand(t *testing.T, arguments ...string) (exitStatus int, stdout, stderr string) {
	var stdoutBuffer, stderrBuffer bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&stdoutBuffer)
	root.SetErr(&stderrBuffer)
	return executeCommand(t.Context(), root), stdoutBuffer.String(), stderrBuffer.String()
}

func TestStoreCheckPassesOnFileStore(t *testing.T) {
	exitStatus, stdout, stderr := runStoreCommand(t, "--store", "file://"+t.TempDir(), "store", "check", "--json")
	var report struct {
		Passed bool
		Checks []struct{ Name string }
	}
	if err := json.Unmarshal([]byte(stdout), &report); err != nil || exitStatus != exitSuccess || !report.Passed || len(report.Checks) == 0 {
		t.Fatalf("exitStatus=%d error=%v stdout=%s stderr=%s", exitStatus, err, stdout, stderr)
	}
}

func TestStoreCheckFailsOnServerThatIgnoresConditions(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "testkey")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "testsecret")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"etag"`)
		if request.Method == http.MethodGet {
			fmt.Fprint(writer, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
		}
	}))
	defer server.Close()
	exitStatus, stdout, stderr := runStoreCommand(t, "--store", "s3://bucket?endpoint="+server.URL, "store", "check")
	if exitStatus != exitFailure || !strings.Contains(stdout, "FAIL  create-existing") || !strings.Contains(stderr, "racing-creates") {
		t.Fatalf("exitStatus=%d stdout=%s stderr=%s", exitStatus, stdout, stderr)
	}
}

func TestStoreCommandReportsWrongUsage(t *testing.T) {
	for commandLine, expectedText := range map[string]string{
		"store check":                            "--store is required",
		"store check --store gs://bucket":        "invalid store URL",
		"store check --unknown":                  "unknown flag",
		"store check extra":                      `"extra"`,
		"store chek":                             "similar commands: check",
		"bench fleet --read-leases":              "--read-leases requires --peers",
		"audit --read-leases":                    "--read-leases requires --peers",
		"demo --read-leases":                     "--read-leases requires --peers",
		"chaos --fleet store-only --read-leases": "--read-leases requires --fleet",
		"stor":                                   "similar commands: store",
	} {
		exitStatus, _, stderr := runStoreCommand(t, strings.Fields(commandLine)...)
		if exitStatus != exitUsage || !strings.Contains(stderr, expectedText) {
			t.Errorf("ledger %s: exitStatus=%d stderr=%q, expected %d and %q", commandLine, exitStatus, stderr, exitUsage, expectedText)
		}
	}
}
