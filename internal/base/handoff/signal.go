// Package handoff passes work to a waiting goroutine without waking a second thread.
//
// A channel send and a go statement both wake an idle thread, which then takes the work to a core with cold caches,
// or finds none. If the sender is about to block, that is wasted. A goroutine that the network poller makes runnable
// runs on the thread that has polled. So the receiver waits for an event descriptor, which the sender's thread
// polls as soon as the sender blocks. See journal/cpu-per-operation.md.
package handoff

import (
	"context"
	"encoding/binary"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// event is a descriptor for which the network poller reports each write. It is never read.
type event struct {
	file   *os.File
	poller syscall.RawConn
	writer io.Writer
}

var eventIncrement = binary.NativeEndian.AppendUint64(nil, 1)

// Signal wakes one goroutine. A wake-up without a waiter ends the next wait.
type Signal struct {
	pool *Pool
	// A Signal has either event and isRaised, or channel.
	event    *event
	isRaised atomic.Bool
	channel  chan struct{}
	// checkRaised and interrupt are allocated once.
	checkRaised func(uintptr) bool
	interrupt   func()
}

// maxDescriptorCount exceeds the concurrent waits of a process that is often idle. A busier one gains nothing.
const maxDescriptorCount = 96

// Pool bounds the descriptors of its signals. Further signals, and all those of the zero value, use channels.
type Pool struct {
	// polled is the signal whose waiter has yet to run. A busy process polls late, so its other signals wake their waiters directly.
	polled atomic.Pointer[Signal]

	mutex           sync.Mutex
	unused          []*Signal
	descriptorCount int
	isOpen          bool
}

// NewPool returns a Pool that opens descriptors when they are needed.
func NewPool() *Pool { return &Pool{isOpen: true} }

// TakeSignal returns a Signal, which may be raised already. The caller must call ReleaseSignal.
func (p *Pool) TakeSignal() *Signal {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.unused) - 1; last >= 0 {
		s := p.unused[last]
		p.unused = p.unused[:last]
		return s
	}
	s := &Signal{pool: p}
	if p.isOpen && p.descriptorCount < maxDescriptorCount {
		s.event = openEvent()
	}
	if s.event == nil {
		s.channel = make(chan struct{}, 1)
		return s
	}
	p.descriptorCount++
	s.checkRaised, s.interrupt = func(uintptr) bool { return s.isRaised.Load() }, s.WakeWaiter
	return s
}

// ReleaseSignal returns s to its pool. A later wake-up only ends one wait of the next user early.
func (s *Signal) ReleaseSignal() {
	if s.event == nil {
		return
	}
	p := s.pool
	p.polled.CompareAndSwap(s, nil)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unused = append(p.unused, s); !p.isOpen {
		p.closeUnusedLocked()
	}
}

// Close closes each descriptor once its signal is released.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isOpen = false
	p.closeUnusedLocked()
}

func (p *Pool) closeUnusedLocked() {
	for _, s := range p.unused {
		_ = s.event.file.Close() // It has no data to lose.
	}
	p.unused = nil
}

// HandOff is WakeWaiter for a caller that blocks next.
func (s *Signal) HandOff() {
	if s.event != nil && s.pool.polled.CompareAndSwap(nil, s) {
		s.isRaised.Store(true)
		if _, err := s.event.writer.Write(eventIncrement); err == nil {
			return
		}
	}
	s.WakeWaiter()
}

// WakeWaiter ends the current or the next WaitForSignal.
func (s *Signal) WakeWaiter() {
	if s.event == nil {
		background.NotifyChannel(s.channel)
		return
	}
	s.isRaised.Store(true)
	_ = s.event.file.SetReadDeadline(time.Unix(1, 0)) // A closed descriptor has no waiter.
}

// WaitForSignal returns after a wake-up, or when ctx ends. The caller must check its condition again.
func (s *Signal) WaitForSignal(ctx context.Context) {
	if s.event == nil {
		select {
		case <-s.channel:
		case <-ctx.Done():
		}
		return
	}
	if background.BeginDeferredWait(ctx, &s.interrupt) {
		defer background.EndDeferredWait(ctx, &s.interrupt)
	} else if ctx.Done() != nil {
		defer context.AfterFunc(ctx, s.interrupt)()
	}
	for !s.isRaised.Swap(false) {
		if s.event.poller.Read(s.checkRaised) != nil {
			_ = s.event.file.SetReadDeadline(time.Time{}) // The descriptor is open until ReleaseSignal.
		}
	}
	s.pool.polled.CompareAndSwap(s, nil)
}
