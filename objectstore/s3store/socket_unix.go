//go:build unix

package s3store

import (
	"errors"
	"syscall"

	"github.com/nuvola-fleet/ledger/internal/rawio"
)

// isSocketReadable reports whether a non-blocking socket has data, an error or an
// end of stream. It may consume one byte.
func isSocketReadable(socket syscall.RawConn) bool {
	var readErr error
	err := socket.Control(func(descriptor uintptr) {
		var buffer [1]byte
		_, readErr = rawio.ReadDescriptor(descriptor, buffer[:])
	})
	return err != nil || !errors.Is(readErr, syscall.EAGAIN)
}
