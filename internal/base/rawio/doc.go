// Package rawio reads and writes non-blocking descriptors without notifying the
// Go scheduler.
//
// An ordinary system call wakes the runtime's monitor thread if the process was
// idle, and that thread then polls every 20 µs. In a process that is idle between
// requests, this causes most of its context switches. A call on a non-blocking
// descriptor needs no monitor. In peer mode this saves a fifth of
// an instance's CPU time: see journal/peer-cpu.md.
package rawio
