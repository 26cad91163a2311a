package peer

import (
	"context"
	"errors"
	"net"
	"testing"
)

const testPayloadSize = 1 << 20

// sizedPayload claims its value as its size.
type sizedPayload int

func (p sizedPayload) GetPayloadSize() int { return int(p) }

type (
	testTransport  = Transport[int, sizedPayload, sizedPayload]
	testConnection = connection[int, sizedPayload, sizedPayload]
)

// largeResponseHandler answers every request with testPayloadSize bytes.
type largeResponseHandler struct{}

func (largeResponseHandler) HandleMessage(*int) {}

func (largeResponseHandler) HandleRequest(*sizedPayload) *sizedPayload {
	return new(sizedPayload(testPayloadSize))
}

func newTestTransport() *testTransport { return NewTransport(0, 1, largeResponseHandler{}) }

// fillSendQueue answers more requests than a connection without a writer can hold.
func fillSendQueue(transport *testTransport) *testConnection {
	stream, _ := net.Pipe()
	stalled := newConnection(transport, stream)
	for callID := range uint64(2 * maxTransportQueuedBytes / testPayloadSize) {
		stalled.answerRequest(callID, nil)
	}
	return stalled
}

func TestSendQueuesBoundPayloadBytes(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // A request that is queued then returns ErrNoResponse without waiting.
	transport, totalBytes := newTestTransport(), 0
	for range 2 * maxTransportQueuedBytes / maxConnectionQueuedBytes {
		stalled, connectionBytes := fillSendQueue(transport), 0
		if _, err := stalled.sendRequest(ctx, new(sizedPayload(1))); !errors.Is(err, ErrOverloaded) {
			t.Fatalf("error=%v, expected ErrOverloaded", err)
		}
		for len(stalled.sendQueue) > 0 {
			if queued := <-stalled.sendQueue; !queued.IsOverloaded {
				connectionBytes += queued.Response.GetPayloadSize()
			}
		}
		if connectionBytes > maxConnectionQueuedBytes {
			t.Fatalf("connectionBytes=%d, expected at most %d", connectionBytes, maxConnectionQueuedBytes)
		}
		totalBytes += connectionBytes
	}
	if totalBytes != maxTransportQueuedBytes {
		t.Errorf("totalBytes=%d, expected %d", totalBytes, maxTransportQueuedBytes)
	}
}

func TestCallIsRefusedUntilStalledConnectionsClose(t *testing.T) {
	server := newTestTransport()
	var stalledConnections []*testConnection
	for range maxTransportQueuedBytes / maxConnectionQueuedBytes {
		stalledConnections = append(stalledConnections, fillSendQueue(server))
	}
	clientStream, serverStream := net.Pipe()
	client := newConnection(newTestTransport(), clientStream)
	defer client.closeStream()
	go client.serveFrames()
	go newConnection(server, serverStream).serveFrames()

	if _, err := client.sendRequest(t.Context(), new(sizedPayload(1))); !errors.Is(err, ErrOverloaded) {
		t.Fatalf("error=%v, expected ErrOverloaded", err)
	}
	for _, stalled := range stalledConnections {
		stalled.closeQueue()
	}
	for callIndex := range 2 * maxTransportQueuedBytes / testPayloadSize {
		if _, err := client.sendRequest(t.Context(), new(sizedPayload(testPayloadSize))); err != nil {
			t.Fatalf("callIndex=%d: error=%v, expected a response", callIndex, err)
		}
	}
}
