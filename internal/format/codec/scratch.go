package codec

import "sync"

// maxScratchSize bounds the buffers that are reused. Heads and nodes are normally smaller.
const maxScratchSize = 2 << 20

var scratchEncoders = sync.Pool{New: func() any { return new(Encoder) }}

// UseScratchEncoder returns what use makes of an empty Encoder. That must not refer to the Encoder's bytes, which are reused.
func UseScratchEncoder(use func(*Encoder) []byte) []byte {
	e := scratchEncoders.Get().(*Encoder)
	result := use(e)
	if e.Bytes = e.Bytes[:0]; cap(e.Bytes) <= maxScratchSize {
		scratchEncoders.Put(e)
	}
	return result
}
