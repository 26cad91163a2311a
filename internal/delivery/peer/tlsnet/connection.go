package tlsnet

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

// maxNonBlockingSize is how many bytes a socket accepts at once even if its peer is paused. A caller
// or the reader writes a message itself only within that size, because a write ignores its context.
const maxNonBlockingSize = socketBufferSize / 16

// connection is one end of a connection with an authenticated peer.
type connection struct {
	transport *Transport
	peerKey   transport.Key
	// ctx ends with release, which also closes the socket and removes the connection from transport.
	ctx     context.Context
	release context.CancelFunc
	// connected is closed when either dialError or the fields after it are set.
	connected chan struct{}
	dialError error
	reader    frameReader
	writer    frameWriter
	// isAccepted means that the other end has dialed. Both ends send requests.
	isAccepted bool

	mutex sync.Mutex
	// calls has the calls that wait for a reply. It is nil once the connection has failed with readError.
	calls                 map[tag]*pendingCall
	readError             error
	callCount, replyCount uint64
	// sentSize counts the bytes of all messages. It was requestedSize after the last request, and readSize after one that the peer has read.
	sentSize, requestedSize, readSize int64
	// progressAt is the time of the last reply, or of the first request since every request had one.
	progressAt time.Time
}

func (t *Transport) newConnection(ctx context.Context, peerKey transport.Key) *connection {
	ctx, cancel := context.WithCancel(ctx)
	c := &connection{transport: t, peerKey: peerKey, ctx: ctx, connected: make(chan struct{})}
	c.release = func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, connections := range [...]map[transport.Key]*connection{t.clients, t.callers} {
			if connections[peerKey] == c {
				delete(connections, peerKey)
			}
		}
		cancel()
	}
	return c
}

// startReading follows the handshake.
func (c *connection) startReading(stream *tls.Conn) {
	context.AfterFunc(c.ctx, func() { stream.NetConn().Close() })
	c.reader = frameReader{connection: stream, receiver: c}
	c.writer.connection, c.writer.socket, c.writer.budget = stream, stream.NetConn(), &c.transport.sendBudget
	c.calls = map[tag]*pendingCall{}
	close(c.connected)
	c.transport.tasks.StartGoroutine(c.receiveMessages) // A new goroutine does not have the large stack of the handshake.
}

// isReply reports whether a received message belongs to a call of this end.
func (c *connection) isReply(messageTag tag) bool {
	return c.isAccepted == (messageTag&reverseFlag != 0)
}

// reserveMessage refuses the reply to a cancelled call, and a request for which the server has no room.
func (c *connection) reserveMessage(messageTag tag, size int) bool {
	if !c.isReply(messageTag) {
		server := c.transport.server.Load()
		return server != nil && (*server).ReserveHandler(messageTag.getHeader().Priority, size)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.calls[messageTag] != nil && c.transport.receiveBudget.reserveBytes(size)
}

func (c *connection) releaseMessage(messageTag tag, size int) {
	if c.isReply(messageTag) {
		c.transport.receiveBudget.releaseBytes(size)
	} else {
		(*c.transport.server.Load()).ReleaseHandler(size)
	}
}

// receiveMessages runs until the connection fails, and then fails the calls. A refused request gets neither a buffer nor a goroutine.
func (c *connection) receiveMessages(context.Context) {
	for {
		switch messageTag, body, err := c.reader.readMessage(); {
		case err != nil:
			c.failCalls(err)
			return
		case c.isReply(messageTag):
			c.releaseMessage(messageTag, len(body))
			c.receiveReply(messageTag, body)
		case body == nil:
			c.sendReply(messageTag, nil, false) // Two readers that wait for each other's sockets would deadlock.
		default:
			call := transport.Call{Header: messageTag.getHeader(), Caller: c.peerKey, Request: body, ReceivedAt: time.Now()}
			c.transport.handlers.StartJob(receivedCall{call, c, messageTag})
		}
	}
}

// countMessageLocked reports whether the socket accepts a message with body at once.
func (c *connection) countMessageLocked(body []byte) (isNonBlocking bool) {
	c.sentSize += int64(frameHeaderSize + len(body))
	return c.sentSize-c.readSize <= maxNonBlockingSize
}
