package s3store

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawStream reads and writes a non-blocking socket without telling the Go scheduler
// that it enters a system call. In a process that is often idle, each such notice wakes
// the runtime's monitor thread, which costs more than the call. See
// journal/store-adapters.md.
type rawStream struct {
	net.Conn
	socket syscall.RawConn
}

func newStream(stream net.Conn, socket syscall.RawConn) net.Conn { return rawStream{stream, socket} }

// transferBytes calls read or write. Neither can block, so neither is interrupted.
func transferBytes(callNumber, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	size, _, errno := syscall.RawSyscall(callNumber, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(size), 0
}

func (s rawStream) Read(buffer []byte) (size int, err error) {
	var errno syscall.Errno
	err = s.socket.Read(func(descriptor uintptr) bool {
		size, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("read", errno)
	} else if err == nil && size == 0 && len(buffer) > 0 {
		err = io.EOF
	}
	return size, err
}

func (s rawStream) Write(buffer []byte) (totalSize int, err error) {
	var errno syscall.Errno
	err = s.socket.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && totalSize < len(buffer); {
			var size int
			size, errno = transferBytes(syscall.SYS_WRITE, descriptor, buffer[totalSize:])
			totalSize += size
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return totalSize, err
}

// isSocketReadable reports whether a non-blocking socket has data, an error or an
// end of stream. It may consume one byte.
func isSocketReadable(socket syscall.RawConn) bool {
	var errno syscall.Errno
	err := socket.Control(func(descriptor uintptr) {
		var buffer [1]byte
		_, errno = transferBytes(syscall.SYS_READ, descriptor, buffer[:])
	})
	return err != nil || errno != syscall.EAGAIN
}
