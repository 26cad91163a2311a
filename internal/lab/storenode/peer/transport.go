// Package peer carries one-way messages and calls between storage nodes.
//
// Two nodes have one connection per Lane that they use. A connection starts as a
// SigV4-signed HTTP upgrade on the S3 port, and then carries gob frames.
package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

const (
	protocolName   = "ledger-peer/2"
	redialInterval = 50 * time.Millisecond
	dialTimeout    = time.Second
)

// Headers of an upgrade request.
const (
	nodeHeader = "Ledger-Node"
	laneHeader = "Ledger-Lane"
)

// Lane is a class of traffic that never waits behind another.
type Lane int

// The lanes. Both directions of LaneControl, and of LaneLog, share the connection that
// the node with the lower index dials, so that TCP's acknowledgements travel with data.
const (
	// LaneCalls carries forwarded requests and snapshots. Every node dials every other.
	LaneCalls Lane = iota
	// LaneControl carries only small frames.
	LaneControl
	// LaneLog carries log entries.
	LaneLog
	laneCount
)

// Errors of Transport.CallNode.
var (
	// ErrNotSent means that the peer cannot have received the request.
	ErrNotSent = errors.New("peer is not connected")
	// ErrNoResponse means that the peer may have executed the request.
	ErrNoResponse = errors.New("peer did not respond")
	// ErrOverloaded means that a send queue had no capacity for the request, which
	// was then not sent, or for the payload of the response.
	ErrOverloaded = errors.New("send queue is full")
)

// Payload is a request or a response.
type Payload interface {
	// GetPayloadSize returns the bytes that count against the limits of the send
	// queues. It must be zero for the response to a request that changed state.
	GetPayloadSize() int
}

// Handler serves what other nodes send.
type Handler[Message any, Request, Response Payload] interface {
	// HandleMessage is called in the order of sending, and must not block.
	HandleMessage(message *Message)
	// HandleRequest is called on a goroutine of its own.
	HandleRequest(request *Request) *Response
}

// Transport is one node's end of all its connections.
type Transport[Message any, Request, Response Payload] struct {
	// Link carries these connections, and those of the node's clients.
	Link Link

	handler    Handler[Message, Request, Response]
	nodeIndex  int
	outbound   [][laneCount]atomic.Pointer[connection[Message, Request, Response]]
	isIsolated atomic.Bool
	// queuedBytes is the sum of connection.queuedBytes.
	queuedBytes atomic.Int64
}

// NewTransport returns a Transport that has no connections yet.
func NewTransport[Message any, Request, Response Payload](
	nodeIndex, nodeCount int, handler Handler[Message, Request, Response],
) *Transport[Message, Request, Response] {
	return &Transport[Message, Request, Response]{
		handler:   handler,
		nodeIndex: nodeIndex,
		outbound:  make([][laneCount]atomic.Pointer[connection[Message, Request, Response]], nodeCount),
	}
}

// SetIsolated makes the Transport drop all frames silently, or stop doing so.
func (t *Transport[Message, Request, Response]) SetIsolated(isIsolated bool) {
	t.isIsolated.Store(isIsolated)
}

// IsConnected reports whether lane has a connection to a node. The failure of an idle
// connection is not detected.
func (t *Transport[Message, Request, Response]) IsConnected(nodeIndex int, lane Lane) bool {
	return t.outbound[nodeIndex][lane].Load() != nil
}

// SendMessage queues message without blocking, and reports whether it did. The
// caller must bound the bytes of its unacknowledged messages.
func (t *Transport[Message, Request, Response]) SendMessage(nodeIndex int, lane Lane, message *Message) bool {
	return t.outbound[nodeIndex][lane].Load().queueFrame(&frame[Message, Request, Response]{Message: message}) == nil
}

// CallNode sends request once, and waits for the response.
func (t *Transport[Message, Request, Response]) CallNode(ctx context.Context, nodeIndex int, lane Lane, request *Request) (*Response, error) {
	connection := t.outbound[nodeIndex][lane].Load()
	if connection == nil {
		return nil, ErrNotSent
	}
	return connection.sendRequest(ctx, request)
}

// MaintainConnection connects to a node again and again, until ctx ends. It
// returns at once if it is for that node to dial.
func (t *Transport[Message, Request, Response]) MaintainConnection(
	ctx context.Context, nodeIndex int, lane Lane, address string, credentials control.Credentials,
) {
	if lane != LaneCalls && nodeIndex < t.nodeIndex {
		return
	}
	client := &http.Client{Transport: &http.Transport{
		DialContext:           t.Link.dialStream,
		ResponseHeaderTimeout: dialTimeout,
	}}
	hasLoggedRefusal := false
	for ctx.Err() == nil {
		stream, err := t.dialPeer(ctx, client, lane, address, credentials)
		if err == nil {
			t.serveOutbound(nodeIndex, lane, stream)
		} else if errors.Is(err, errForbidden) && !hasLoggedRefusal {
			slog.Error("cannot connect to peer", "address", address, "error", err)
			hasLoggedRefusal = true
		}
		time.Sleep(redialInterval)
		for t.isIsolated.Load() && ctx.Err() == nil {
			time.Sleep(redialInterval)
		}
	}
}

// serveOutbound makes stream the connection of lane to a node, until it fails.
func (t *Transport[Message, Request, Response]) serveOutbound(nodeIndex int, lane Lane, stream io.ReadWriteCloser) {
	opened, outbound := newConnection(t, stream), &t.outbound[nodeIndex][lane]
	if replaced := outbound.Swap(opened); replaced != nil {
		replaced.closeStream()
	}
	opened.serveFrames()
	outbound.CompareAndSwap(opened, nil)
}

func (l *Link) dialStream(ctx context.Context, network, address string) (net.Conn, error) {
	opened, err := (&net.Dialer{Timeout: dialTimeout, Control: ConfigureSocket}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return l.NewStream(opened.(*net.TCPConn)), nil
}

var errForbidden = errors.New("the peer has other credentials, or its clock differs by more than 15 minutes")

func (t *Transport[Message, Request, Response]) dialPeer(
	ctx context.Context, client *http.Client, lane Lane, address string, credentials control.Credentials,
) (io.ReadWriteCloser, error) {
	request, err := control.NewSignedRequest(ctx, credentials, http.MethodGet, "http://"+address+control.PeerPath, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", protocolName)
	request.Header.Set(nodeHeader, strconv.Itoa(t.nodeIndex))
	request.Header.Set(laneHeader, strconv.Itoa(int(lane)))
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if stream, isUpgraded := response.Body.(io.ReadWriteCloser); isUpgraded {
		return stream, nil
	}
	_ = response.Body.Close() // The status is the error.
	if response.StatusCode == http.StatusForbidden {
		return nil, errForbidden
	}
	return nil, fmt.Errorf("peer answered %s", response.Status)
}

// ServeUpgrade answers an authenticated upgrade request that arrived on stream, and
// serves the connection until it fails. It returns an error, and has written nothing, if
// it refuses the request. The dialer sends nothing more before it has the response.
func (t *Transport[Message, Request, Response]) ServeUpgrade(stream io.ReadWriteCloser, header http.Header) error {
	nodeIndex, nodeErr := strconv.Atoi(header.Get(nodeHeader))
	laneIndex, laneErr := strconv.Atoi(header.Get(laneHeader))
	switch lane := Lane(laneIndex); {
	case t.isIsolated.Load():
		return errors.New("the node is isolated")
	case header.Get("Upgrade") != protocolName || nodeErr != nil || laneErr != nil || lane < 0 || lane >= laneCount,
		lane != LaneCalls && (nodeIndex < 0 || nodeIndex >= t.nodeIndex):
		return fmt.Errorf("expected Upgrade: %s with a valid %s and %s", protocolName, nodeHeader, laneHeader)
	}
	// After an error, the first read fails too.
	_, _ = io.WriteString(stream, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocolName+"\r\n\r\n")
	if Lane(laneIndex) == LaneCalls {
		newConnection(t, stream).serveFrames()
	} else {
		t.serveOutbound(nodeIndex, Lane(laneIndex), stream)
	}
	return nil
}
