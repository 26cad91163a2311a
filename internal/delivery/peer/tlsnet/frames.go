package tlsnet

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/rawio"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

// A frame is a sequence number (8 bytes), the size of the whole message (4 bytes), and the next
// maxFragmentSize bytes of that message, or the rest. The frames of queued messages alternate, so a
// large message does not block small ones. An empty message replaces one that exceeded a budget.
const (
	frameHeaderSize = 12
	maxFragmentSize = 16<<10 - frameHeaderSize
	// maxRecordSize bounds a TLS record, because the receiver keeps a buffer for the largest one.
	maxRecordSize = 8 << 10
	// socketBufferSize bounds the bytes of a large message that the kernel queues ahead of a ping.
	socketBufferSize = 256 << 10
	// maxBufferedSize is the limit of a byteBudget.
	maxBufferedSize = 64 << 20
	// maxExemptSize lets pings pass when a byteBudget is exhausted. maxCallCount bounds such messages.
	maxExemptSize = 128
	// progressTimeout releases the budget that a paused peer holds.
	progressTimeout = 5 * time.Second
	// keepAliveIdleTime only frees the sockets of lost machines, since pings detect failures. Most connections are idle.
	keepAliveIdleTime = 5 * time.Minute
)

var errTooManyCalls = errors.New("peer connection has too many unanswered requests")

// byteBudget bounds the memory of messages over all connections.
type byteBudget struct{ usedSize atomic.Int64 }

func (b *byteBudget) reserveBytes(size int) bool {
	if size > maxExemptSize && b.usedSize.Add(int64(size)) > maxBufferedSize {
		b.releaseBytes(size)
		return false
	}
	return true
}

func (b *byteBudget) releaseBytes(size int) {
	if size > maxExemptSize {
		b.usedSize.Add(-int64(size))
	}
}

// partialMessage is a message of which offset bytes have been transferred.
type partialMessage struct {
	sequence uint64
	body     []byte
	offset   int
}

func (m *partialMessage) takeFragment() []byte {
	start := m.offset
	m.offset = min(start+maxFragmentSize, len(m.body))
	return m.body[start:m.offset]
}

// frameReader is used by one goroutine.
type frameReader struct {
	connection net.Conn
	budget     *byteBudget
	header     [frameHeaderSize]byte
	// incomplete has the messages of more than one frame, by sequence number.
	incomplete map[uint64]*incomingMessage
}

type incomingMessage struct {
	size, receivedSize int
	// body is nil if the message exceeded the budget.
	body []byte
}

// readMessage returns the next complete message. It must not be called after an error.
func (r *frameReader) readMessage() (sequence uint64, body []byte, err error) {
	for isComplete := false; !isComplete && err == nil; {
		if _, err = io.ReadFull(r.connection, r.header[:]); err != nil {
			break
		}
		sequence = binary.BigEndian.Uint64(r.header[:])
		switch size := binary.BigEndian.Uint32(r.header[8:]); {
		case size > transport.MaxMessageSize:
			err = fmt.Errorf("peer message size %d exceeds %d bytes", size, transport.MaxMessageSize)
		case size > maxFragmentSize:
			body, isComplete, err = r.readFragment(sequence, int(size))
		default:
			body, isComplete = make([]byte, size), true
			_, err = io.ReadFull(r.connection, body)
		}
	}
	if err != nil {
		r.discardMessages()
	}
	return sequence, body, err
}

func (r *frameReader) discardMessages() {
	for _, message := range r.incomplete {
		r.budget.releaseBytes(len(message.body))
	}
	r.incomplete = nil
}

func (r *frameReader) readFragment(sequence uint64, size int) (body []byte, isComplete bool, err error) {
	message := r.incomplete[sequence]
	if message == nil {
		if message = (&incomingMessage{size: size}); r.budget.reserveBytes(size) {
			message.body = make([]byte, size)
		}
		r.incomplete[sequence] = message
	}
	if len(r.incomplete) > maxCallCount {
		return nil, false, errTooManyCalls
	}
	if message.size != size {
		return nil, false, fmt.Errorf("peer message size changed from %d to %d", message.size, size)
	}
	_ = r.connection.SetReadDeadline(time.Now().Add(progressTimeout)) // The read reports a closed connection.
	start := message.receivedSize
	if message.receivedSize = min(start+maxFragmentSize, size); message.body == nil {
		_, err = io.CopyN(io.Discard, r.connection, int64(message.receivedSize-start))
	} else {
		_, err = io.ReadFull(r.connection, message.body[start:message.receivedSize])
	}
	if message.receivedSize < size {
		return nil, false, err
	}
	r.budget.releaseBytes(len(message.body))
	if delete(r.incomplete, sequence); len(r.incomplete) == 0 {
		_ = r.connection.SetReadDeadline(time.Time{})
	}
	return message.body, true, err
}

// frameWriter has a goroutine and a buffer only while it has messages. It closes socket after an error.
type frameWriter struct {
	connection net.Conn
	socket     io.Closer
	budget     *byteBudget

	mutex     sync.Mutex
	queue     []partialMessage
	isWriting bool
	// unsentCount includes the messages that writeMessages has taken from queue.
	unsentCount atomic.Int64
}

var bufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordSize) }}

// sendMessage queues a message for the writing goroutine. If there is none and mayBlock is set, it
// writes a message of one frame itself, because a new goroutine would wake another thread.
func (w *frameWriter) sendMessage(sequence uint64, body []byte, mayBlock bool) error {
	if w.unsentCount.Load() > maxCallCount {
		w.socket.Close()
		return errTooManyCalls
	}
	if !w.budget.reserveBytes(len(body)) {
		return transport.ErrOverloaded
	}
	w.unsentCount.Add(1)
	w.mutex.Lock()
	wasWriting := w.isWriting
	w.queue, w.isWriting = append(w.queue, partialMessage{sequence: sequence, body: body}), true
	w.mutex.Unlock()
	if wasWriting {
		return nil
	}
	active := w.takeQueue(nil)
	if mayBlock && len(active) == 1 && len(body) <= maxFragmentSize {
		active = w.writeFrames(active)
	}
	if len(active) > 0 {
		go w.writeMessages(active)
	}
	return nil
}

func (w *frameWriter) writeMessages(active []partialMessage) {
	for len(active) > 0 {
		active = w.writeFrames(active)
	}
}

// writeFrames writes one frame of each message in active, and returns the unfinished messages and the queue.
func (w *frameWriter) writeFrames(active []partialMessage) []partialMessage {
	buffer := bufferPool.Get().(*bufio.Writer)
	buffer.Reset(w.connection)
	defer bufferPool.Put(buffer)
	defer buffer.Reset(nil)
	_ = w.connection.SetWriteDeadline(time.Now().Add(progressTimeout)) // Flush reports a closed connection.
	for index := range active {
		writeFrame(buffer, &active[index])
	}
	active = slices.DeleteFunc(active, func(message partialMessage) bool {
		if message.offset < len(message.body) {
			return false
		}
		w.budget.releaseBytes(len(message.body))
		w.unsentCount.Add(-1)
		return true
	})
	if buffer.Flush() != nil {
		w.socket.Close()
	}
	_ = w.connection.SetWriteDeadline(time.Time{}) // Its timer would wake an idle process.
	return w.takeQueue(active)
}

// takeQueue appends the queue to active. If the result is empty, its caller is no longer the writer.
func (w *frameWriter) takeQueue(active []partialMessage) []partialMessage {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	active = append(active, w.queue...)
	w.queue, w.isWriting = nil, len(active) > 0
	return active
}

// writeFrame leaves errors in buffer, which then discards its input.
func writeFrame(buffer *bufio.Writer, message *partialMessage) {
	header := binary.BigEndian.AppendUint64(buffer.AvailableBuffer(), message.sequence)
	_, _ = buffer.Write(binary.BigEndian.AppendUint32(header, uint32(len(message.body))))
	for record := range slices.Chunk(message.takeFragment(), maxRecordSize) {
		_, _ = buffer.Write(record)
	}
}

// link is the part of the codecs of net/rpc that both ends share.
type link struct {
	reader frameReader
	writer frameWriter
	// received is the message whose header net/rpc has read.
	received []byte
}

// configureSocket returns the connection to use for socket.
func configureSocket(socket net.Conn) net.Conn {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	// The default values cost only latency and packets.
	_, _ = tcpSocket.SetWriteBuffer(socketBufferSize), tcpSocket.SetKeepAlivePeriod(keepAliveIdleTime)
	return rawio.WrapConnection(tcpSocket)
}

func (t *Transport) newLink(connection *tls.Conn) *link {
	return &link{
		reader: frameReader{connection: connection, budget: &t.receiveBudget, incomplete: map[uint64]*incomingMessage{}},
		writer: frameWriter{connection: connection, socket: connection.NetConn(), budget: &t.sendBudget},
	}
}

// takeBody moves the received message to destination, unless that is nil.
func (l *link) takeBody(destination any) error {
	if body, isExpected := destination.(*[]byte); isExpected {
		*body = l.received
	}
	l.received = nil
	return nil
}

// Close does not send a TLS alert, which could block.
func (l *link) Close() error { return l.writer.socket.Close() }
