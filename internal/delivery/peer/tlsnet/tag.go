package tlsnet

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// tag identifies a call on its connection, and the reply repeats it. From the highest bit down, it has refusalFlag,
// the priority (3 bits), the timeout in milliseconds (20 bits), reverseFlag and a sequence number (39 bits).
type tag uint64

const (
	// refusalFlag marks the empty reply to a request that has had no effect.
	refusalFlag tag = 1 << 63
	// reverseFlag marks a call by the end that has accepted the connection.
	reverseFlag                 tag = 1 << (timeoutShift - 1)
	priorityShift, timeoutShift     = 60, 40
	maxTimeout                      = 1<<(priorityShift-timeoutShift) - 1
)

func newTag(sequence uint64, header transport.Header) tag {
	var timeout tag
	if header.Timeout < maxTimeout*time.Millisecond {
		timeout = tag((header.Timeout + time.Millisecond - 1) / time.Millisecond) // A handler must not expire before its caller.
	}
	return tag(header.Priority)<<priorityShift | timeout<<timeoutShift | tag(sequence)%reverseFlag
}

func (t tag) getHeader() transport.Header {
	return transport.Header{Priority: overload.Priority(t &^ refusalFlag >> priorityShift), Timeout: time.Duration(t>>timeoutShift&maxTimeout) * time.Millisecond}
}
