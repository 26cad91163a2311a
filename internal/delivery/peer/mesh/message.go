package mesh

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"go.opentelemetry.io/otel/trace"

	"github.com/nuvola-fleet/ledger/internal/clock"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// messageKind is the first byte of a message.
type messageKind byte

const (
	// Requests.
	kindCall messageKind = iota + 1
	kindPing
	// kindStateChange announces new flags.
	kindStateChange
	// Replies.
	kindSuccess
	kindFailure
	kindOverloaded
	kindRefused
	// kindControl is a request about placement.
	kindControl
)

type messageFlags byte

const (
	// flagResigned and flagCPULimited describe the sender. The latter stands for every reason to prefer another owner.
	flagResigned messageFlags = 1 << iota
	flagCPULimited
	// flagSpan means that a span context follows the header. It exists only in the encoding.
	flagSpan
	// flagLeaving means that the sender is closing, so that any member may remove it from the roster.
	flagLeaving
	// flagFollowsAssignment means that the sender accepts an assignmentVersion. Version 0.4 compatibility: it replies with one only then.
	flagFollowsAssignment
	// flagAssignmentVersion means that an assignmentVersion follows the header. It exists only in the encoding.
	flagAssignmentVersion
	// flagReadsFormat3 means that formatVersion is at least codec.Format3. It exists only in the encoding.
	flagReadsFormat3
	// flagClock in a request asks for a clock.Reading. In a reply it means that one precedes the payload. Version 0.4 ignores it.
	flagClock messageFlags = 1 << 7
)

func (k messageKind) isReply() bool { return k >= kindSuccess && k <= kindRefused }

const (
	headerSize      = 13
	versionSize     = 4
	spanContextSize = 25
	// lagUnit is the resolution of message.lag.
	lagUnit = 100 * time.Microsecond
)

var (
	errMalformedMessage = errors.New("malformed peer message")
	errFencedMember     = errors.New("the member runs an earlier version, and the upgrade is finalized")
)

type message struct {
	// isUnhandled marks the reply to a call that was only relayed, and refused. It is not encoded.
	isUnhandled bool

	kind   messageKind
	method Method
	flags  messageFlags
	// rosterVersion and lag are the sender's. lag is how long its goroutines wait for a CPU.
	rosterVersion uint64
	lag           time.Duration
	// formatVersion is the sender's codec.FormatVersion, or 0 for version 0.4. From codec.Format4 on, it is encoded
	// in a field that earlier versions ignore: the method of a reply, and the assignmentVersion of a request.
	formatVersion int
	// assignmentVersion is that of the sender of a reply, or 0.
	assignmentVersion uint32
	span              trace.SpanContext
	// clockReading is that of a reply with flagClock.
	clockReading *clock.Reading
	payload      []byte
}

func encodeMessage(m message) []byte {
	m.packFormatVersion()
	encoded := append(make([]byte, 0, headerSize+versionSize+spanContextSize+clock.ReadingSize+len(m.payload)), byte(m.kind), byte(m.method))
	encoded = binary.BigEndian.AppendUint64(encoded, m.rosterVersion)
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(min(m.lag/lagUnit, math.MaxUint16)))
	if encoded = append(encoded, byte(m.flags)); m.assignmentVersion != 0 {
		encoded[headerSize-1] |= byte(flagAssignmentVersion)
		encoded = binary.BigEndian.AppendUint32(encoded, m.assignmentVersion)
	}
	if m.span.IsValid() {
		traceID, spanID := m.span.TraceID(), m.span.SpanID()
		encoded[headerSize-1] |= byte(flagSpan)
		encoded = append(append(append(encoded, traceID[:]...), spanID[:]...), byte(m.span.TraceFlags()))
	}
	if m.clockReading != nil {
		encoded[headerSize-1] |= byte(flagClock)
		encoded = clock.AppendReading(encoded, *m.clockReading)
	}
	return append(encoded, m.payload...)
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
	if m.flags = messageFlags(encoded[headerSize-1]); m.flags&flagAssignmentVersion != 0 {
		if len(rest) < versionSize || binary.BigEndian.Uint32(rest) == 0 {
			return message{}, errMalformedMessage
		}
		m.assignmentVersion, rest, m.flags = binary.BigEndian.Uint32(rest), rest[versionSize:], m.flags&^flagAssignmentVersion
	}
	if m.flags&flagSpan != 0 {
		spanSize, m.flags = spanContextSize, m.flags&^flagSpan
	}
	if m.kind < kindCall || m.kind > kindControl || len(rest) < spanSize {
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
	if rest = rest[spanSize:]; m.flags&flagClock != 0 && m.kind.isReply() {
		if len(rest) < clock.ReadingSize {
			return message{}, errMalformedMessage
		}
		m.clockReading, rest = new(clock.DecodeReading([clock.ReadingSize]byte(rest))), rest[clock.ReadingSize:]
	}
	if m.payload = rest; len(rest) > MaxPayloadSize {
		return message{}, errMalformedMessage
	}
	m.unpackFormatVersion()
	return m, nil
}

func (m *message) packFormatVersion() {
	if m.formatVersion >= codec.Format3 {
		m.flags |= flagReadsFormat3
	}
	switch {
	case m.formatVersion < codec.Format4:
	case m.kind.isReply():
		m.method = Method(m.formatVersion)
	default:
		m.assignmentVersion = uint32(m.formatVersion)
	}
}

func (m *message) unpackFormatVersion() {
	if m.flags&flagReadsFormat3 == 0 {
		return
	}
	if m.flags &^= flagReadsFormat3; m.kind.isReply() {
		m.formatVersion, m.method = max(int(m.method), codec.Format3), 0
	} else {
		m.formatVersion, m.assignmentVersion = max(int(m.assignmentVersion), codec.Format3), 0
	}
}
