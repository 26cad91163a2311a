package tlsnet

import (
	"bufio"
	"errors"
	"net"
	"sync"
)

// batchedSocket lies below TLS, which writes each record by itself. Every write costs a packet, and may wake the receiver once more.
type batchedSocket struct {
	net.Conn
	mutex sync.Mutex
	// batch is nil outside writeBatch.
	batch *bufio.Writer
}

// A batch has room for the records of a whole frame, with their overhead.
var batchPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxFragmentSize+maxRecordSize) }}

func (s *batchedSocket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch != nil {
		return s.batch.Write(record)
	}
	return s.Conn.Write(record)
}

// writeBatch joins the writes to s during write.
func (s *batchedSocket) writeBatch(write func() error) error {
	batch := batchPool.Get().(*bufio.Writer)
	batch.Reset(s.Conn)
	defer batchPool.Put(batch)
	defer batch.Reset(nil)
	s.mutex.Lock()
	s.batch = batch
	s.mutex.Unlock()
	err := write()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch = nil
	return errors.Join(err, batch.Flush())
}
