package main

import (
	"context"
	"io"
	"strings"
	"testing"
)

// runFailingCommand returns the standard error of a command that must fail.
func runFailingCommand(ctx context.Context, t *testing.T, output io.Writer, arguments ...string) string {
	t.Helper()
	var stderr strings.Builder
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(output)
	root.SetErr(&stderr)
	if exitStatus := executeCommand(ctx, root); exitStatus != exitFailure {
		t.Fatalf("ledger %v: exitStatus=%d stderr=%s, expected %d", arguments, exitStatus, &stderr, exitFailure)
	}
	return stderr.String()
}

func TestFailedOutputReportsCommit(t *testing.T) {
	reader, output := io.Pipe()
	if err := reader.Close(); err != nil {
		t.Fatal(err)
	}
	for _, format := range []string{"--json=false", "--json=true"} {
		stderr := runFailingCommand(t.Context(), t, output, "--store", "file://"+t.TempDir(), "add", "credits", "100", format)
		if !strings.Contains(stderr, "committed at timestamp") {
			t.Errorf("%s: stderr=%s, expected the commit", format, stderr)
		}
	}
}

func TestResolveThatCannotOpenDatabaseReportsUnknownOutcome(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	stderr := runFailingCommand(ctx, t, io.Discard, "--store", "file://"+t.TempDir(), "resolve", "token")
	if !strings.Contains(stderr, "outcome is unknown") || strings.Contains(stderr, "not applied") {
		t.Errorf("stderr=%s, expected only an unknown outcome", stderr)
	}
}

func TestFailedCommandUsesUpKeyUnlessThatIsReusable(t *testing.T) {
	for flag, isUsedUp := range map[string]bool{"--reusable-key=false": true, "--reusable-key=true": false} {
		store := "--store=file://" + t.TempDir()
		withdrawal := []string{store, "add", "--min=0", "--idempotency-key=order", flag, "--", "credits", "-5"}
		runFailingCommand(t.Context(), t, io.Discard, withdrawal...)
		if exitStatus, _, stderr := runStoreCommand(t, store, "put", "credits", "10"); exitStatus != exitSuccess {
			t.Fatal(stderr)
		}
		exitStatus, _, stderr := runStoreCommand(t, withdrawal...)
		for strings.Contains(stderr, "may have begun after this one") { // A repetition whose first read is slow has to be repeated.
			exitStatus, _, stderr = runStoreCommand(t, withdrawal...)
		}
		if (exitStatus != exitSuccess) != isUsedUp || strings.Contains(stderr, "an earlier call") != isUsedUp {
			t.Errorf("%s: exitStatus=%d stderr=%s, expected isUsedUp=%v", flag, exitStatus, stderr, isUsedUp)
		}
	}
}
