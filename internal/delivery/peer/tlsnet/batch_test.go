package tlsnet

import (
	"net"
	"testing"
)

// A read of a net.Pipe returns the bytes of at most one write.
func TestFrameOfSeveralRecordsTakesOneWrite(t *testing.T) {
	sender, receiver := net.Pipe()
	defer receiver.Close()
	socket := &batchedSocket{Conn: sender}
	writer := frameWriter{connection: socket, socket: socket, budget: &byteBudget{}}
	if err := writer.sendMessage(1, make([]byte, maxFragmentSize), false); err != nil {
		t.Fatal(err)
	}
	const expectedSize = frameHeaderSize + maxFragmentSize
	if size, err := receiver.Read(make([]byte, 2*expectedSize)); err != nil || size != expectedSize {
		t.Errorf("size=%d err=%v, expected one write of %d bytes", size, err, expectedSize)
	}
}
