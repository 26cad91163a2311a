//go:build !linux

package peer

import "syscall"

// ConfigureSocket is a Control function for net.Dialer and net.ListenConfig. Only
// Linux sockets need configuration.
func ConfigureSocket(_, _ string, _ syscall.RawConn) error { return nil }
