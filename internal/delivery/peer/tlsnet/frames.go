package tlsnet

import (
	"bufio"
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

// A frame is a tag (8 bytes), the size of the whole message (4 bytes), and the next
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
	maxBufferedSize = 32 << 20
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
	tag    tag
	body   []byte
	offset int
}

func (m *partialMessage) takeFragment() []byte {
	start := m.offset
	m.offset = min(start+maxFragmentSize, len(m.body))
	return m.body[start:m.offset]
}

// receiver decides, by its first frame header, whether a message gets any memory.
type receiver interface {
	reserveMessage(messageTag tag, size int) bool
	releaseMessage(messageTag tag, size int)
}

// frameReader is used by one goroutine.
type frameReader struct {
	connection net.Conn
	receiver   receiver
	header     [frameHeaderSize]byte
	// incomplete has the messages of more than one frame.
	incomplete map[tag]incomingMessage
}

type incomingMessage struct {
	size, receivedSize int
	// body is nil if the receiver has refused the message.
	body []byte
}

// readMessage returns the next complete message, whose reservation passes to the caller. body is
// nil if the receiver has refused the message. It must not be called after an error.
func (r *frameReader) readMessage() (tag, []byte, error) {
	for {
		messageTag, message, err := r.readFrame()
		if err == nil && message.receivedSize == message.size {
			return messageTag, message.body, nil
		}
		if r.incomplete == nil {
			r.incomplete = map[tag]incomingMessage{}
		}
		if _, isKnown := r.incomplete[messageTag]; !isKnown {
			r.incomplete[messageTag] = message
		}
		if err != nil {
			r.discardMessages()
			return 0, nil, err
		}
	}
}

func (r *frameReader) discardMessages() {
	for messageTag, message := range r.incomplete {
		if message.body != nil {
			r.receiver.releaseMessage(messageTag, message.size)
		}
	}
	r.incomplete = nil
}

// readFrame returns the message that the next frame begins or continues, and removes it from r.incomplete.
func (r *frameReader) readFrame() (messageTag tag, message incomingMessage, err error) {
	if _, err := io.ReadFull(r.connection, r.header[:]); err != nil {
		return 0, message, err
	}
	messageTag, size := tag(binary.BigEndian.Uint64(r.header[:])), binary.BigEndian.Uint32(r.header[8:])
	message, isContinued := r.incomplete[messageTag]
	switch delete(r.incomplete, messageTag); {
	case size > transport.MaxMessageSize:
		return messageTag, message, fmt.Errorf("peer message size %d exceeds %d bytes", size, transport.MaxMessageSize)
	case isContinued && message.size != int(size):
		return messageTag, message, fmt.Errorf("peer message size changed from %d to %d", message.size, size)
	case len(r.incomplete) > maxMessageCount:
		return messageTag, message, errTooManyCalls
	case !isContinued:
		if message.size = int(size); r.receiver.reserveMessage(messageTag, message.size) {
			message.body = make([]byte, size)
		}
	}
	if size > maxFragmentSize {
		_ = r.connection.SetReadDeadline(time.Now().Add(progressTimeout)) // The read reports a closed connection.
	}
	start := message.receivedSize
	if message.receivedSize = min(start+maxFragmentSize, message.size); message.body == nil {
		_, err = io.CopyN(io.Discard, r.connection, int64(message.receivedSize-start))
	} else {
		_, err = io.ReadFull(r.connection, message.body[start:message.receivedSize])
	}
	if size > maxFragmentSize && message.receivedSize == message.size && len(r.incomplete) == 0 {
		_ = r.connection.SetReadDeadline(time.Time{})
	}
	return messageTag, message, err
}

// frameWriter has a goroutine and a buffer only while it has messages. It closes socket after an error.
type frameWriter struct {
	connection net.Conn
	socket     io.Closer
	budget     *byteBudget

	mutex     sync.Mutex
	queue     []partialMessage
	isWriting bool
	// firstActive belongs to the goroutine that has set isWriting.
	firstActive [1]partialMessage
	// unsentCount includes the messages that writeMessages has taken from queue.
	unsentCount atomic.Int64
}

var bufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordSize) }}

// sendMessage queues a message for the writing goroutine. If there is none and mayBlock is set, it
// writes a message of one frame itself, because a new goroutine would wake another thread.
func (w *frameWriter) sendMessage(messageTag tag, body []byte, mayBlock bool) error {
	if w.unsentCount.Load() > maxMessageCount {
		w.socket.Close()
		return errTooManyCalls
	}
	if !w.budget.reserveBytes(len(body)) {
		return transport.ErrOverloaded
	}
	w.unsentCount.Add(1)
	message := partialMessage{tag: messageTag, body: body}
	w.mutex.Lock()
	if w.isWriting {
		w.queue = append(w.queue, message)
		w.mutex.Unlock()
		return nil
	}
	w.isWriting = true
	w.mutex.Unlock()
	active := append(w.firstActive[:0], message)
	if mayBlock && len(body) <= maxFragmentSize {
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
	if w.queue, w.isWriting = nil, len(active) > 0; !w.isWriting {
		w.firstActive[0] = partialMessage{} // It may have the first of several messages.
	}
	return active
}

// writeFrame leaves errors in buffer, which then discards its input.
func writeFrame(buffer *bufio.Writer, message *partialMessage) {
	header := binary.BigEndian.AppendUint64(buffer.AvailableBuffer(), uint64(message.tag))
	_, _ = buffer.Write(binary.BigEndian.AppendUint32(header, uint32(len(message.body))))
	for record := range slices.Chunk(message.takeFragment(), maxRecordSize) {
		_, _ = buffer.Write(record)
	}
}

// configureSocket returns the connection that a tls.Conn uses for socket.
func configureSocket(socket net.Conn) net.Conn {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	// The default values cost only latency and packets.
	_, _ = tcpSocket.SetWriteBuffer(socketBufferSize), tcpSocket.SetKeepAlivePeriod(keepAliveIdleTime)
	return rawio.WrapSerializedConnection(tcpSocket)
}
