package main

import (
	"bufio"
	"cmp"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestWatchStreamsChangesUntilInterrupted(t *testing.T) {
	storeArgument := "--store=file://" + t.TempDir()
	putValue := func(value string) {
		if output, err := exec.CommandContext(t.Context(), "ledger", storeArgument, "put", "key", value).CombinedOutput(); err != nil {
			t.Fatalf("put: %v: %s", err, output)
		}
	}
	putValue("earlier")
	watch := exec.CommandContext(t.Context(), "ledger", storeArgument, "watch")
	output, err := watch.StdoutPipe()
	if err := cmp.Or(err, watch.Start()); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(output)
	isCheckpoint := func() bool { return strings.HasPrefix(lines.Text(), `{"checkpoint":`) }
	if !lines.Scan() || !isCheckpoint() {
		t.Fatalf("the first line is %q, expected a checkpoint", lines.Text())
	}
	putValue("later")
	for isCheckpoint() {
		lines.Scan()
	}
	if !strings.HasPrefix(lines.Text(), `{"key":"key","value":"later",`) {
		t.Errorf("the first change is %q, expected the later put", lines.Text())
	}
	if err := cmp.Or(watch.Process.Signal(os.Interrupt), watch.Wait()); err != nil {
		t.Errorf("after the interrupt: %v, expected exit status 0", err)
	}
}
