//go:build unix && (!linux || race || 386)

package rawio

import "syscall"

// Only Linux has a stable interface of system calls, and the race detector needs
// the annotations of syscall.Read and syscall.Write. On 386, package syscall has no number for recvfrom.

var readSocket, writeSocket = readDescriptor, writeDescriptor

// readDescriptor makes one read call, which must not block. Its error is a syscall.Errno.
func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	count, err := syscall.Read(int(descriptor), buffer)
	return max(count, 0), err
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	count, err := syscall.Write(int(descriptor), buffer)
	return max(count, 0), err
}
