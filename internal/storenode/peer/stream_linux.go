package peer

import (
	"io"
	"net"
	"syscall"
	"unsafe"
)

// rawStream reads and writes a non-blocking socket without telling the Go scheduler
// that it enters a system call. Each such notice wakes the runtime's monitor thread,
// which then polls every 20 µs and hands the caller's work to another thread.
type rawStream struct {
	*net.TCPConn
	socket syscall.RawConn
}

// NewStream returns the cheapest Stream over connection.
func NewStream(connection *net.TCPConn) Stream {
	socket, _ := connection.SyscallConn() // It fails only for a nil connection.
	return rawStream{connection, socket}
}

func (s rawStream) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var size uintptr
	var errno syscall.Errno
	err := s.socket.Read(func(descriptor uintptr) bool {
		size, _, errno = syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case size == 0:
		return 0, io.EOF
	default:
		return int(size), nil
	}
}

func (s rawStream) Write(buffer []byte) (int, error) {
	if err := s.WritePair(buffer, nil); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

func (s rawStream) WritePair(first, second []byte) error {
	var errno syscall.Errno
	err := s.socket.Write(func(descriptor uintptr) bool {
		for len(first)+len(second) > 0 {
			vectors := [...]syscall.Iovec{{Base: unsafe.SliceData(first)}, {Base: unsafe.SliceData(second)}}
			vectors[0].SetLen(len(first))
			vectors[1].SetLen(len(second))
			var size uintptr
			size, _, errno = syscall.RawSyscall(syscall.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vectors)), uintptr(len(vectors)))
			if errno != 0 {
				return errno != syscall.EAGAIN
			}
			firstSize := min(int(size), len(first))
			first, second = first[firstSize:], second[int(size)-firstSize:]
		}
		return true
	})
	if err == nil && errno != 0 {
		return errno
	}
	return err
}
