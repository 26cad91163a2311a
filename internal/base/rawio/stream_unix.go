//go:build unix

package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
)

// maxTransferSize bounds the time for which one call delays the garbage collector.
const maxTransferSize = 256 << 10

// File is an *os.File or a network connection whose descriptor is non-blocking.
type File interface {
	io.ReadWriter
	syscall.Conn
}

type systemCall func(descriptor uintptr, buffer []byte) (int, error)

type stream struct {
	descriptor  syscall.RawConn
	read, write systemCall
}

// NewStream returns an equivalent of file's Read and Write. They observe its
// deadlines and its Close.
func NewStream(file File) io.ReadWriter { return newStream(file, readDescriptor, writeDescriptor) }

func newStream(file File, read, write systemCall) io.ReadWriter {
	descriptor, err := file.SyscallConn()
	if err != nil {
		return file
	}
	return stream{descriptor, read, write}
}

type connection struct {
	net.Conn
	stream io.ReadWriter
}

// WrapConnection returns socket with the Read and Write of NewStream.
func WrapConnection(socket *net.TCPConn) net.Conn {
	return connection{socket, newStream(socket, readSocket, writeSocket)}
}

func (c connection) Read(buffer []byte) (int, error)  { return c.stream.Read(buffer) }
func (c connection) Write(buffer []byte) (int, error) { return c.stream.Write(buffer) }

func (s stream) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := transferBytes("read", s.descriptor.Read, s.read, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (s stream) Write(buffer []byte) (total int, err error) {
	for total < len(buffer) && err == nil {
		var count int
		count, err = transferBytes("write", s.descriptor.Write, s.write, buffer[total:])
		total += count
	}
	return total, err
}

// transferBytes repeats call, with poll, until it neither would block nor is interrupted.
func transferBytes(name string, poll func(func(uintptr) bool) error, call systemCall, buffer []byte) (int, error) {
	var result struct {
		count int
		err   error
	}
	err := poll(func(descriptor uintptr) bool {
		for result.err = syscall.EINTR; result.err == syscall.EINTR; { //nolint:errorlint // call returns a bare Errno.
			result.count, result.err = call(descriptor, buffer[:min(len(buffer), maxTransferSize)])
		}
		return result.err != syscall.EAGAIN //nolint:errorlint // As above.
	})
	if err != nil {
		return 0, err
	}
	return result.count, os.NewSyscallError(name, result.err)
}
