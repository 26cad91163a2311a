package main

import (
	"bufio"
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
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

func TestCursorFileIsReadInAnyUnicodeEncoding(t *testing.T) {
	for _, content := range []string{"AB", "\ufeffAB\r\n", "\xff\xfeA\x00B\x00\r\x00\n\x00", "\xfe\xff\x00A\x00B"} {
		w := &watcher{cursorPath: filepath.Join(t.TempDir(), "cursor")}
		if err := cmp.Or(os.WriteFile(w.cursorPath, []byte(content), 0o600), w.loadCursor()); err != nil || w.options.Cursor != "AB" {
			t.Errorf("content=%q: cursor=%q err=%v, expected AB", content, w.options.Cursor, err)
		}
	}
}
