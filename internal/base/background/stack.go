package background

// GrowStack gives a goroutine the stack that a call or a handler needs in one step, while it has few frames to copy.
func GrowStack() { readLargeFrame(0) }

//go:noinline
func readLargeFrame(index int) byte {
	var frame [10 << 10]byte
	return frame[index]
}
