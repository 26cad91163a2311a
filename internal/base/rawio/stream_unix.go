//go:build unix

package rawio

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// maxTransferSize bounds the time for which one call delays the garbage collector.
const maxTransferSize = 256 << 10

// File is an *os.File or a network connection whose descriptor is non-blocking.
type File interface {
	io.ReadWriter
	syscall.Conn
}

type systemCall func(descriptor uintptr, buffer []byte) (int, error)

type stream struct{ reads, writes direction }

// direction makes the reads or the writes of a descriptor. It has the state of the current one, which so needs no allocation.
type direction struct {
	name string
	// transfer repeats the system call until it neither would block nor is interrupted.
	transfer func() error

	// mutex is nil if the caller serializes its calls.
	mutex  *sync.Mutex
	buffer []byte
	count  int
	err    error
	// beforeWait, if set, is called when a system call would block.
	beforeWait func()
}

// NewStream returns an equivalent of file's Read and Write. They observe its
// deadlines and its Close.
func NewStream(file File) io.ReadWriter {
	return newStream(file, readDescriptor, writeDescriptor, false)
}

func newStream(file File, read, write systemCall, isSerialized bool) io.ReadWriter {
	descriptor, err := file.SyscallConn()
	if err != nil {
		return file
	}
	s := &stream{}
	if !isSerialized {
		s.reads.mutex, s.writes.mutex = new(sync.Mutex), new(sync.Mutex)
	}
	s.reads.bindCall("read", descriptor.Read, read)
	s.writes.bindCall("write", descriptor.Write, write)
	return s
}

type connection struct {
	net.Conn
	stream io.ReadWriter
}

// WrapConnection returns socket with the Read and Write of NewStream.
func WrapConnection(socket *net.TCPConn) net.Conn {
	return connection{socket, newStream(socket, readSocket, writeSocket, false)}
}

// WrapSerializedConnection is WrapConnection for a caller with at most one Read and one Write at a time, such as a tls.Conn.
// SetWriteDeadline must not overlap a Write. The deadline applies only to a Write that blocks, so the others need no timer.
func WrapSerializedConnection(socket *net.TCPConn) net.Conn {
	s, isWrapped := newStream(socket, readSocket, writeSocket, true).(*stream)
	if !isWrapped {
		return socket
	}
	c := &serializedConnection{connection: connection{socket, s}}
	s.writes.beforeWait = func() {
		c.hasWriteTimer = true
		_ = socket.SetWriteDeadline(c.writeDeadline) // The write reports a closed socket.
	}
	return c
}

type serializedConnection struct {
	connection
	writeDeadline time.Time
	hasWriteTimer bool
}

func (c *serializedConnection) SetWriteDeadline(deadline time.Time) error {
	if c.writeDeadline = deadline; !c.hasWriteTimer {
		return nil
	}
	c.hasWriteTimer = false
	return c.Conn.SetWriteDeadline(time.Time{})
}

func (c connection) Read(buffer []byte) (int, error)  { return c.stream.Read(buffer) }
func (c connection) Write(buffer []byte) (int, error) { return c.stream.Write(buffer) }

func (s *stream) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := s.reads.transferBytes(buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (s *stream) Write(buffer []byte) (total int, err error) {
	for total < len(buffer) && err == nil {
		var count int
		count, err = s.writes.transferBytes(buffer[total:])
		total += count
	}
	return total, err
}

func (d *direction) bindCall(name string, poll func(func(uintptr) bool) error, call systemCall) {
	tryCall := func(descriptor uintptr) bool {
		for d.err = syscall.EINTR; d.err == syscall.EINTR; { //nolint:errorlint // call returns a bare Errno.
			d.count, d.err = call(descriptor, d.buffer)
		}
		wouldBlock := d.err == syscall.EAGAIN //nolint:errorlint // As above.
		if wouldBlock && d.beforeWait != nil {
			d.beforeWait()
		}
		return !wouldBlock
	}
	d.name, d.transfer = name, func() error { return poll(tryCall) }
}

func (d *direction) transferBytes(buffer []byte) (int, error) {
	if d.mutex != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
	}
	d.buffer = buffer[:min(len(buffer), maxTransferSize)]
	err := d.transfer()
	if d.buffer = nil; err != nil {
		return 0, err
	}
	return d.count, os.NewSyscallError(d.name, d.err)
}
