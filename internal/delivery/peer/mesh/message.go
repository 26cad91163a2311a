package mesh

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"go.opentelemetry.io/otel/trace"
)

// messageKind is the first byte of a message.
type messageKind byte

const (
	// Requests.
	kindCall messageKind = iota + 1
	kindPing
	// kindStateChange asks the receiver to ping the sender, whose MemberID is the payload.
	kindStateChange
	// Replies.
	kindSuccess
	kindFailure
	kindOverloaded
	kindRefused
	// kindControl is a request that legacy members refuse.
	kindControl
)

type messageFlags byte

const (
	// flagResigned and flagCPULimited describe the sender.
	flagResigned messageFlags = 1 << iota
	flagCPULimited
	// flagSpan means that a span context follows the header. It exists only in the encoding.
	flagSpan
	// flagLeaving means that the sender is closing, so that any member may remove it from the roster.
	flagLeaving
)

const (
	headerSize      = 13
	spanContextSize = 25
	// lagUnit is the resolution of message.lag.
	lagUnit = 100 * time.Microsecond
)

var errMalformedMessage = errors.New("malformed peer message")

type message struct {
	kind   messageKind
	method Method
	flags  messageFlags
	// rosterVersion and lag are the sender's. lag is how long its goroutines wait for a CPU.
	rosterVersion uint64
	lag           time.Duration
	span          trace.SpanContext
	payload       []byte
}

func encodeMessage(m message) []byte {
	encoded := append(make([]byte, 0, headerSize+spanContextSize+len(m.payload)), byte(m.kind), byte(m.method))
	encoded = binary.BigEndian.AppendUint64(encoded, m.rosterVersion)
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(min(m.lag/lagUnit, math.MaxUint16)))
	if !m.span.IsValid() {
		return append(append(encoded, byte(m.flags)), m.payload...)
	}
	traceID, spanID := m.span.TraceID(), m.span.SpanID()
	encoded = append(append(append(encoded, byte(m.flags|flagSpan)), traceID[:]...), spanID[:]...)
	return append(append(encoded, byte(m.span.TraceFlags())), m.payload...)
}

// decodeMessage returns a message whose payload shares the memory of encoded.
func decodeMessage(encoded []byte) (message, error) {
	if len(encoded) < headerSize {
		return message{}, errMalformedMessage
	}
	m := message{
		kind: messageKind(encoded[0]), method: Method(encoded[1]), rosterVersion: binary.BigEndian.Uint64(encoded[2:]),
		lag: time.Duration(binary.BigEndian.Uint16(encoded[10:])) * lagUnit,
	}
	spanSize, rest := 0, encoded[headerSize:]
	if m.flags = messageFlags(encoded[12]); m.flags&flagSpan != 0 {
		spanSize, m.flags = spanContextSize, m.flags&^flagSpan
	}
	if m.kind < kindCall || m.kind > kindControl || len(rest) < spanSize || len(rest)-spanSize > MaxPayloadSize {
		return message{}, errMalformedMessage
	}
	if spanSize != 0 {
		m.span = trace.NewSpanContext(trace.SpanContextConfig{
			TraceID: trace.TraceID(rest), SpanID: trace.SpanID(rest[16:]), TraceFlags: trace.TraceFlags(rest[24]), Remote: true,
		})
		if !m.span.IsValid() {
			return message{}, errMalformedMessage
		}
	}
	m.payload = rest[spanSize:]
	return m, nil
}
