package peer

import (
	"errors"
	"syscall"
)

// ConfigureSocket is a Control function for net.Dialer and net.ListenConfig. It
// selects Reno, which every Linux kernel offers to every user. BBR, the default
// on some hosts, paces packets and periodically shrinks its window to 4 of them,
// which delays every request that shares the connection.
func ConfigureSocket(_, _ string, socket syscall.RawConn) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) {
		optionError = syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "reno")
	})
	return errors.Join(err, optionError)
}
