package background

// StackFrame leads to a stack of 16 or 32 KiB.
type StackFrame interface {
	[10 << 10]byte | [20 << 10]byte
}

// GrowStack makes room for a Frame in one step, while the goroutine has few frames to copy.
func GrowStack[Frame StackFrame]() { readFrame[Frame](0) }

//go:noinline
func readFrame[Frame StackFrame](index int) byte {
	var frame Frame
	return frame[index]
}
