//go:build !race

package rawio

import (
	"syscall"
	"unsafe"
)

// readDescriptor makes one read call, which must not block. Its error is a syscall.Errno.
func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return makeCall(syscall.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return makeCall(syscall.SYS_WRITE, descriptor, buffer)
}

func makeCall(number, descriptor uintptr, buffer []byte) (int, error) {
	count, _, errorNumber := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errorNumber != 0 {
		return 0, errorNumber
	}
	return int(count), nil
}
