//go:build !race && !386

package rawio

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// dialIdleListener returns a socket whose other end neither reads nor writes.
func dialIdleListener(t *testing.T) *net.TCPConn {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

func TestWriteDeadlineOfSerializedConnectionEndsOnlyBlockedWrite(t *testing.T) {
	wrapped := WrapSerializedConnection(dialIdleListener(t))
	if err := wrapped.SetWriteDeadline(time.Now()); err != nil {
		t.Fatal(err)
	}
	if _, err := wrapped.Write([]byte("small")); err != nil {
		t.Errorf("small write: err=%v, expected nil", err)
	}
	if _, err := wrapped.Write(make([]byte, 32<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("large write: err=%v, expected ErrDeadlineExceeded", err)
	}
}

func TestSocketInBlockingModeDoesNotBlockCall(t *testing.T) {
	socket := dialIdleListener(t)
	raw, err := socket.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	// The kernel's timeouts end a call that blocks, so that the test fails instead of hanging.
	const kernelTimeout = time.Minute
	controlErr := raw.Control(func(descriptor uintptr) {
		timeout := syscall.NsecToTimeval(int64(kernelTimeout))
		err = errors.Join(syscall.SetNonblock(int(descriptor), false),
			syscall.SetsockoptTimeval(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVTIMEO, &timeout),
			syscall.SetsockoptTimeval(int(descriptor), syscall.SOL_SOCKET, syscall.SO_SNDTIMEO, &timeout))
	})
	if err = errors.Join(err, controlErr); err != nil {
		t.Fatal(err)
	}
	wrapped := WrapConnection(socket)
	for name, transfer := range map[string]func([]byte) (int, error){"Read": wrapped.Read, "Write": wrapped.Write} {
		buffer, startedAt := make([]byte, 32<<20), time.Now()
		if err := wrapped.SetDeadline(startedAt.Add(100 * time.Millisecond)); err != nil {
			t.Fatal(err)
		}
		if _, err := transfer(buffer); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(startedAt) >= kernelTimeout {
			t.Errorf("%s: err=%v after %v, expected ErrDeadlineExceeded before the kernel's timeout", name, err, time.Since(startedAt))
		}
	}
}
