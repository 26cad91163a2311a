package main

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

func writeChanges(output io.Writer, changes ...string) error {
	w := &watcher{command: &cobra.Command{}}
	w.command.SetOut(output)
	w.command.SetErr(io.Discard)
	return writeBatches(w, func(yield func(ledger.FeedBatch[string], error) bool) {
		yield(ledger.FeedBatch[string]{Changes: changes}, nil)
	}, func(encoder *json.Encoder, change string) error { return encoder.Encode(change) })
}

func TestWatchRepairsLastLineOfItsOutput(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only /proc can open a file descriptor for reading")
	}
	for content, expected := range map[string]string{
		"{}\n":            "{}\n",
		"{}\n{\"key\":\"": "{}\n" + strings.Repeat(" ", 8),
		"{\"ke":           strings.Repeat(" ", 4),
		"{}\n  ":          "{}\n  ",
		"{}\n  {":         "{}\n   ",
		"{}\n\x00\x00":    "{}\n  ",
		"{}\n{\"key\":1}": "{}\n{\"key\":1}\n",
		"a note":          "a note\n",
	} {
		path := filepath.Join(t.TempDir(), "changes.jsonl")
		writeErr := os.WriteFile(path, []byte(content), 0o600)
		output, openErr := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		var watchErr error
		synctest.Test(t, func(*testing.T) { watchErr = writeChanges(output) })
		err := errors.Join(writeErr, openErr, watchErr, output.Close())
		expected += `{"checkpoint":0,"cursor":""}` + "\n"
		if actual, readErr := os.ReadFile(path); err != nil || readErr != nil || string(actual) != expected {
			t.Errorf("content=%q: output=%q err=%v, expected %q", content, actual, errors.Join(err, readErr), expected)
		}
	}
}

func TestRepairKeepsLinesThatAnotherProcessAppends(t *testing.T) {
	const lineCount = 200
	path, line := filepath.Join(t.TempDir(), "changes.jsonl"), `{"value":"`+strings.Repeat("a", 256<<10)+`"}`
	openOutput := func() *os.File {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
		return file
	}
	output, otherOutput := openOutput(), openOutput()
	for range lineCount {
		var writer sync.WaitGroup
		writer.Go(func() {
			if _, err := otherOutput.WriteString(line + "\n"); err != nil {
				t.Error(err)
			}
		})
		for range 20 {
			if _, err := repairLastLine(output, 0); err != nil {
				t.Error(err)
			}
		}
		writer.Wait()
		content, err := os.ReadFile(path)
		if err := errors.Join(err, output.Truncate(0)); err != nil || string(content) != line+"\n" {
			t.Fatalf("size=%d err=%v, expected one whole line of %d bytes", len(content), err, len(line)+1)
		}
	}
}

const dividedLine = `{"key":"config/1"}` + "\n"

// watchBesideDividedLine starts a watcher between the two writes of dividedLine, as version 0.5 makes them, and returns the shared file's content.
func watchBesideDividedLine(t *testing.T, writeInterval time.Duration) string {
	return watchBetweenWrites(t, writeInterval, dividedLine[:10], dividedLine[10:])
}

// watchBetweenWrites starts a watcher on a file with initialText, appends each of laterTexts after writeInterval, and returns the file's content.
func watchBetweenWrites(t *testing.T, writeInterval time.Duration, initialText string, laterTexts ...string) string {
	path := filepath.Join(t.TempDir(), "changes.jsonl")
	synctest.Test(t, func(t *testing.T) {
		appendToFile := func(write func(io.Writer) error) {
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
			if err := errors.Join(err, write(file), file.Close()); err != nil {
				t.Error(err)
			}
		}
		appendText := func(text string) {
			appendToFile(func(file io.Writer) error {
				_, err := io.WriteString(file, text)
				return err
			})
		}
		appendText(initialText)
		var watcher sync.WaitGroup
		watcher.Go(func() { appendToFile(func(file io.Writer) error { return writeChanges(file) }) })
		for _, text := range laterTexts {
			time.Sleep(writeInterval)
			appendText(text)
		}
		watcher.Wait()
	})
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestWatchKeepsLineThatVersion05IsWriting(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only /proc can open a file descriptor for reading")
	}
	if content := watchBesideDividedLine(t, 2005*time.Millisecond); content != dividedLine+`{"checkpoint":0,"cursor":""}`+"\n" {
		t.Errorf("content=%q, expected both lines", content)
	}
}

func TestWatchKeepsLineAppendedDuringRepair(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only /proc can open a file descriptor for reading")
	}
	const checkpoint = `{"checkpoint":0,"cursor":""}` + "\n"
	for _, test := range []struct {
		initialText string
		laterTexts  []string
		expected    string
	}{
		{`{"ke`, []string{dividedLine + dividedLine}, "    " + dividedLine + dividedLine + checkpoint},
		{`{"ke`, []string{dividedLine[:10], dividedLine[10:]}, "    " + dividedLine + checkpoint},
		{"\x00\x00", []string{dividedLine}, "  " + dividedLine + checkpoint},
		{`{"value":`, []string{"{}", "}\n"}, `{"value":{}}` + "\n" + checkpoint},
		{"{}", []string{dividedLine}, "{}\n" + checkpoint + dividedLine},
		{"a note", []string{dividedLine}, "a note\n" + checkpoint + dividedLine},
	} {
		if content := watchBetweenWrites(t, 305*time.Millisecond+time.Microsecond, test.initialText, test.laterTexts...); content != test.expected {
			t.Errorf("initialText=%q laterTexts=%q: content=%q, expected %q", test.initialText, test.laterTexts, content, test.expected)
		}
	}
}

func TestWatchKeepsLineAppendedBeforeRestart(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "watch-wait-loses-other-line")
	if content := watchBetweenWrites(t, 0, `{"ke`+dividedLine); !strings.HasPrefix(strings.TrimSpace(content), dividedLine) {
		expectation.Errorf("content=%q, expected the line %q", content, dividedLine)
	}
}

func TestWatchKeepsLineOfPausedVersion05(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "watch-divides-line-of-earlier-version")
	if content := watchBesideDividedLine(t, time.Minute); !strings.Contains(content, dividedLine) {
		expectation.Errorf("content=%q, expected the line %q", content, dividedLine)
	}
}

// wholeLineWriter fails a Write that ends inside a line.
type wholeLineWriter struct{}

func (wholeLineWriter) Write(content []byte) (int, error) {
	if !strings.HasSuffix(string(content), "\n") {
		return 0, io.ErrShortWrite
	}
	return len(content), nil
}

func TestWatchWritesWholeLines(t *testing.T) {
	if err := writeChanges(wholeLineWriter{}, strings.Repeat("a", 40<<10), strings.Repeat("b", 40<<10), strings.Repeat("c", 100<<10)); err != nil {
		t.Error(err)
	}
}
