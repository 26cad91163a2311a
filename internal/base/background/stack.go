package background

import (
	"runtime"
	"runtime/debug"
)

// StackFrame leads to a stack of 16 or 32 KiB.
type StackFrame interface {
	[10 << 10]byte | [20 << 10]byte
}

// GrowStack makes room for a Frame in one step, while the goroutine has few frames to copy.
func GrowStack[Frame StackFrame]() { readFrame[Frame](-1) }

// readFrame has the stack frame whatever index is. It does not clear it for a negative one, which would evict the L1 cache.
//
//go:noinline
func readFrame[Frame StackFrame](index int) byte {
	if index < 0 {
		return 0
	}
	var frame Frame
	return frame[index]
}

// RunOnOtherStack calls run in a new goroutine and waits for it, so that the caller's stack does not grow. A panic or a
// runtime.Goexit continues in the caller. reportPanic first receives the stack of the panic, which that would not show.
func RunOnOtherStack(run func() error, reportPanic func(stack []byte)) (err error) {
	var panicValue any
	var hasReturned bool
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer func() {
			if panicValue = recover(); panicValue != nil {
				reportPanic(debug.Stack())
			}
		}()
		GrowStack[[20 << 10]byte]()
		err = run()
		hasReturned = true
	}()
	if <-done; panicValue != nil {
		panic(panicValue)
	} else if !hasReturned {
		runtime.Goexit()
	}
	return err
}
