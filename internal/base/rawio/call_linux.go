//go:build !race && !386

package rawio

import (
	"syscall"
	"unsafe"
)

// readDescriptor makes one read call, which must not block. Its error is a syscall.Errno.
func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return makeCall(syscall.SYS_READ, descriptor, buffer, 0)
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return makeCall(syscall.SYS_WRITE, descriptor, buffer, 0)
}

// readSocket does not block even if other code has put the socket into blocking mode. A raw call
// that blocks stops the whole process at the next garbage collection.
func readSocket(descriptor uintptr, buffer []byte) (int, error) {
	return makeCall(syscall.SYS_RECVFROM, descriptor, buffer, syscall.MSG_DONTWAIT)
}

func writeSocket(descriptor uintptr, buffer []byte) (int, error) {
	return makeCall(syscall.SYS_SENDTO, descriptor, buffer, syscall.MSG_DONTWAIT)
}

func makeCall(number, descriptor uintptr, buffer []byte, flags uintptr) (int, error) {
	count, _, errorNumber := syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errorNumber != 0 {
		return 0, errorNumber
	}
	return int(count), nil
}
