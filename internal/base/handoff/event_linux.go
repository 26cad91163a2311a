package handoff

import (
	"os"
	"syscall"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/rawio"
)

// openEvent returns nil if the process cannot open or poll another descriptor.
func openEvent() *event {
	descriptor, _, errorNumber := syscall.RawSyscall(syscall.SYS_EVENTFD2, 0, syscall.O_CLOEXEC|syscall.O_NONBLOCK, 0)
	if errorNumber != 0 {
		return nil
	}
	file := os.NewFile(descriptor, "handoff")
	poller, err := file.SyscallConn()
	if err != nil || file.SetReadDeadline(time.Time{}) != nil {
		_ = file.Close() // It has no data to lose.
		return nil
	}
	return &event{file, poller, rawio.NewStream(file)}
}
