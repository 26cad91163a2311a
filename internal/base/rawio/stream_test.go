//go:build unix

package rawio

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"
)

func openPipe(t *testing.T) (reader, writer *os.File) {
	t.Helper()
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	return reader, writer
}

// The payload exceeds the pipe's capacity, so both sides have to wait for each other.
func TestStreamTransfersEveryByteAndThenEOF(t *testing.T) {
	reader, writer := openPipe(t)
	expected := make([]byte, 3*maxTransferSize+1)
	_, _ = rand.Read(expected)
	go func() {
		if count, err := NewStream(writer).Write(expected); count != len(expected) || err != nil {
			t.Errorf("count=%d err=%v, expected %d", count, err, len(expected))
		}
		_ = writer.Close()
	}()
	if received, err := io.ReadAll(NewStream(reader)); err != nil || !bytes.Equal(received, expected) {
		t.Errorf("read %d bytes with err=%v, expected the %d written ones", len(received), err, len(expected))
	}
}

func TestStreamReportsDeadlinesAndErrors(t *testing.T) {
	reader, writer := openPipe(t)
	if err := reader.SetDeadline(time.Now().Add(time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	if _, err := NewStream(reader).Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Read returned %v, expected ErrDeadlineExceeded", err)
	}
	_ = reader.Close()
	if count, err := NewStream(writer).Write([]byte{1}); count != 0 || !errors.Is(err, syscall.EPIPE) {
		t.Errorf("Write returned count=%d err=%v, expected EPIPE", count, err)
	}
}
