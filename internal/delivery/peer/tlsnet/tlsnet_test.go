package tlsnet

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/handoff"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// echoServer accepts every key but refusedKey. It answers the request "block" only when its connection ends.
type echoServer struct {
	*Transport
	*overload.State
	stop         func()
	refusedKey   atomic.Pointer[transport.Key]
	handledCount atomic.Int64
	blocked      chan context.Context
}

func (s *echoServer) AuthorizeKey(_ context.Context, key transport.Key) bool {
	refused := s.refusedKey.Load()
	return refused == nil || *refused != key
}

func (s *echoServer) HandleMessage(ctx context.Context, _ context.CancelFunc, _ transport.Key, request []byte) []byte {
	if s.handledCount.Add(1); string(request) == "block" {
		s.blocked <- ctx
		<-ctx.Done()
	}
	return request
}

func startServer(t testing.TB) *echoServer {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &echoServer{State: overload.NewState(overload.Environment{MaxLag: time.Hour}), blocked: make(chan context.Context)}
	if s.Transport, err = NewTransport(listener, ""); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { s.ServeRequests(ctx, s) })
	s.stop = func() { cancel(); group.Wait() }
	t.Cleanup(s.stop)
	return s
}

func requireEcho(t testing.TB, caller, target *echoServer, size int) {
	t.Helper()
	request := make([]byte, size)
	rand.Read(request)
	if reply, err := caller.SendRequest(t.Context(), target.endpoint, request); err != nil || !bytes.Equal(reply, request) {
		t.Errorf("size %d: reply size %d, err=%v, expected the request", size, len(reply), err)
	}
}

func buildFrame(sequence uint64, size uint32, fragmentSize int) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, sequence), size), make([]byte, fragmentSize)...)
}

func dialSocket(t *testing.T, target *echoServer) net.Conn {
	t.Helper()
	socket, err := net.Dial("tcp", target.endpoint.Address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(20 * time.Second))
	return socket
}

func TestConcurrentMessagesOfAllSizesArriveIntact(t *testing.T) {
	caller, target := startServer(t), startServer(t)
	var group sync.WaitGroup
	for _, size := range []int{1, 300, maxRecordSize, maxFragmentSize, maxFragmentSize + 1, 2 * maxFragmentSize, 1 << 20, transport.MaxMessageSize} {
		group.Go(func() { requireEcho(t, caller, target, size) })
	}
	group.Wait()
	if size := caller.receiveBudget.usedSize.Load() + target.receiveBudget.usedSize.Load(); size != 0 {
		t.Errorf("%d bytes are still reserved", size)
	}
}

func TestUnauthorizedKeyIsRefused(t *testing.T) {
	for _, expectedCount := range []int64{0, 1} {
		caller, target := startServer(t), startServer(t)
		for range expectedCount {
			requireEcho(t, caller, target, 10)
		}
		target.refusedKey.Store(&caller.endpoint.Key)
		_, err := caller.SendRequest(t.Context(), target.endpoint, []byte("request"))
		if count := target.handledCount.Load(); err == nil || errors.Is(err, transport.ErrOverloaded) || count != expectedCount {
			t.Errorf("err=%v handledCount=%d, expected a closed connection and %d", err, count, expectedCount)
		}
	}
}

func TestServerWithAnotherKeyReceivesNoRequest(t *testing.T) {
	caller, target := startServer(t), startServer(t)
	_, err := caller.SendRequest(t.Context(), transport.Endpoint{Address: target.endpoint.Address, Key: transport.Key{1}}, []byte("request"))
	if err == nil || target.handledCount.Load() != 0 {
		t.Errorf("err=%v handledCount=%d, expected an error and 0", err, target.handledCount.Load())
	}
}

func TestInvalidConnectionIsClosed(t *testing.T) {
	member, other, target := startServer(t), startServer(t), startServer(t)
	target.refusedKey.Store(&other.endpoint.Key)
	validFrame, keepConfig := buildFrame(0, 1, 1), func(*tls.Config) {}
	for name, test := range map[string]struct {
		changeConfig func(*tls.Config)
		input        []byte
	}{
		"no TLS":             {nil, validFrame},
		"no certificate":     {func(c *tls.Config) { c.Certificates = nil }, validFrame},
		"copied certificate": {func(c *tls.Config) { c.Certificates[0].PrivateKey = other.certificate.PrivateKey }, validFrame},
		"idle unknown key":   {func(c *tls.Config) { c.Certificates[0] = other.certificate }, nil},
		"no protocol":        {func(c *tls.Config) { c.NextProtos = nil }, validFrame},
		"TLS 1.2":            {func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 }, validFrame},
		"oversized":          {keepConfig, buildFrame(0, transport.MaxMessageSize+1, 0)},
		"changing size":      {keepConfig, append(buildFrame(0, 1<<20, maxFragmentSize), buildFrame(0, 2<<20, 0)...)},
	} {
		t.Run(name, func(t *testing.T) {
			connection := dialSocket(t, target)
			if test.changeConfig != nil {
				settings := member.buildTLSConfig()
				test.changeConfig(settings)
				connection = tls.Client(connection, settings)
			}
			_, _ = connection.Write(test.input)
			if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) || target.handledCount.Load() != 0 {
				t.Errorf("err=%v handledCount=%d, expected a closed connection and 0", err, target.handledCount.Load())
			}
		})
	}
	requireEcho(t, member, target, 10)
}

func TestIdleConnectionsDoNotLockMembersOut(t *testing.T) {
	caller, target := startServer(t), startServer(t)
	for range maxHandshakeCount + 10 {
		dialSocket(t, target)
	}
	requireEcho(t, caller, target, 10)
}

func TestStoppingEitherEndEndsCallAndHandler(t *testing.T) {
	for stoppedIndex := range 2 {
		ends := []*echoServer{startServer(t), startServer(t)}
		var group sync.WaitGroup
		group.Go(func() { _, _ = ends[0].SendRequest(t.Context(), ends[1].endpoint, []byte("block")) })
		handlerCtx := <-ends[1].blocked
		ends[stoppedIndex].stop()
		<-handlerCtx.Done()
		group.Wait()
		if _, err := ends[0].SendRequest(t.Context(), ends[1].endpoint, []byte("request")); err == nil {
			t.Errorf("a request succeeded after end %d had stopped", stoppedIndex)
		}
	}
}

func TestExhaustedBudgetRefusesOnlyLargeMessages(t *testing.T) {
	caller, target := startServer(t), startServer(t)
	for index, budget := range []*byteBudget{&caller.sendBudget, &target.sendBudget, &caller.receiveBudget} {
		budget.usedSize.Add(maxBufferedSize)
		if _, err := caller.SendRequest(t.Context(), target.endpoint, make([]byte, 1<<20)); !errors.Is(err, transport.ErrOverloaded) {
			t.Errorf("budget %d: err=%v, expected ErrOverloaded", index, err)
		}
		requireEcho(t, caller, target, maxExemptSize)
		budget.usedSize.Add(-maxBufferedSize)
		requireEcho(t, caller, target, 1<<20)
	}
}

// fillServer sends blocking requests from callers in turn until one is refused, and returns the count of the others.
func fillServer(t *testing.T, callers []*echoServer, target *echoServer, priority overload.Priority) int {
	t.Helper()
	for count := 0; ; count++ {
		errs := make(chan error, 1)
		go func() {
			_, err := callers[count%len(callers)].SendRequest(overload.WithPriority(t.Context(), priority), target.endpoint, []byte("block"))
			errs <- err
		}()
		select {
		case <-target.blocked:
		case err := <-errs:
			if !errors.Is(err, transport.ErrRefused) {
				t.Fatalf("priority=%d: err=%v, expected ErrRefused", priority, err)
			}
			return count
		}
	}
}

func TestHandlersAreBoundedOverAllConnectionsByPriority(t *testing.T) {
	callers, target, totalCount := []*echoServer{startServer(t), startServer(t), startServer(t)}, startServer(t), 0
	for priority := overload.PriorityWait; priority <= overload.PriorityInDoubt; priority++ {
		count := fillServer(t, callers, target, priority)
		if totalCount += count; count < 100 {
			t.Errorf("priority=%d: count=%d, expected a reserve of at least 100 above the lower priorities", priority, count)
		}
	}
	if handledCount := target.handledCount.Load(); totalCount > 2048 || handledCount != int64(totalCount) {
		t.Errorf("totalCount=%d handledCount=%d, expected the same count of at most 2048", totalCount, handledCount)
	}
}

func TestRefusedRequestIsNotAllocated(t *testing.T) {
	caller, target := startServer(t), startServer(t)
	fillServer(t, []*echoServer{caller}, target, overload.PriorityRead)
	request := make([]byte, 8<<20)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := caller.SendRequest(overload.WithPriority(t.Context(), overload.PriorityRead), target.endpoint, request)
	if runtime.ReadMemStats(&after); !errors.Is(err, transport.ErrRefused) || after.TotalAlloc-before.TotalAlloc >= uint64(len(request)) {
		t.Errorf("err=%v allocatedSize=%d, expected ErrRefused and less than %d", err, after.TotalAlloc-before.TotalAlloc, len(request))
	}
}

func TestHandlerHasDeadlineAndPriorityOfItsCaller(t *testing.T) {
	caller, target := startServer(t), startServer(t)
	ctx, cancel := context.WithTimeout(overload.WithPriority(t.Context(), overload.PriorityRead), 10*time.Minute)
	defer cancel()
	go func() { _, _ = caller.SendRequest(ctx, target.endpoint, []byte("block")) }()
	handlerCtx := <-target.blocked
	minDeadline, _ := ctx.Deadline()
	if deadline, _ := handlerCtx.Deadline(); deadline.Before(minDeadline) || time.Until(deadline) > 10*time.Minute || overload.GetPriority(handlerCtx) != overload.PriorityRead {
		t.Errorf("deadline=%v priority=%d, expected about %v and %d", deadline, overload.GetPriority(handlerCtx), minDeadline, overload.PriorityRead)
	}
}

func TestPeersShareOneConnection(t *testing.T) {
	first, second := startServer(t), startServer(t)
	requireEcho(t, first, second, 10)
	var group sync.WaitGroup
	for _, size := range []int{1, 1, 300, maxFragmentSize + 1, 1 << 20, 4 << 20} {
		group.Go(func() { requireEcho(t, first, second, size) })
		group.Go(func() { requireEcho(t, second, first, size) })
	}
	group.Wait()
	if !second.getClient(first.endpoint).isAccepted {
		t.Error("the second peer has dialed, expected it to use the accepted connection")
	}
	first.refusedKey.Store(&second.endpoint.Key)
	expectedCount := first.handledCount.Load()
	if _, err := second.SendRequest(t.Context(), first.endpoint, []byte("request")); err == nil || first.handledCount.Load() != expectedCount {
		t.Errorf("err=%v handledCount=%d after an eviction, expected an error and %d", err, first.handledCount.Load(), expectedCount)
	}
}

func TestUnresponsiveConnectionIsReplaced(t *testing.T) {
	caller, target := startServer(t), startServer(t)
	requireEcho(t, caller, target, 10)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { _, _ = caller.SendRequest(ctx, target.endpoint, []byte("block")) })
	handlerCtx := <-target.blocked
	c := caller.getClient(target.endpoint)
	c.mutex.Lock()
	c.progressAt = c.progressAt.Add(-progressTimeout)
	c.mutex.Unlock()
	cancel()
	group.Wait()
	<-handlerCtx.Done()
	requireEcho(t, caller, target, 10)
}

// The target completes the handshake and reads nothing. The requests exceed the buffers of both sockets.
func TestRequestsToPausedPeerDoNotBlockTheirCaller(t *testing.T) {
	caller, target := startServer(t), startServer(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c := caller.getClient(transport.Endpoint{Address: listener.Addr().String(), Key: target.endpoint.Key})
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if _, err := runHandshake(t.Context(), tls.Server(socket, target.buildTLSConfig())); err != nil {
		t.Fatal(err)
	}
	<-c.connected
	for range maxCallCount {
		_, _ = c.startCall(transport.Header{}, make([]byte, maxRecordSize), &pendingCall{signal: new(handoff.Pool).TakeSignal()})
	}
	// A caller that blocks in a write would have queued nothing.
	if c.writer.unsentCount.Load() == 0 {
		t.Error("unsentCount=0, expected queued requests")
	}
	if _, err := c.startCall(transport.Header{}, []byte("request"), &pendingCall{signal: new(handoff.Pool).TakeSignal()}); !errors.Is(err, transport.ErrRefused) {
		t.Errorf("err=%v after %d unanswered requests, expected ErrRefused", err, maxCallCount)
	}
}

func TestSmallMessageOvertakesLargeOne(t *testing.T) {
	sender, receiver := net.Pipe()
	defer receiver.Close()
	writer := frameWriter{connection: sender, socket: sender, budget: &byteBudget{}}
	for sequence, size := range []int{1 << 20, 100 << 10, 5} {
		if err := writer.sendMessage(tag(sequence), make([]byte, size), true); err != nil {
			t.Fatal(err)
		}
	}
	reader := frameReader{connection: receiver, receiver: &budgetReceiver{}}
	for _, expected := range []tag{2, 1, 0} {
		if sequence, _, err := reader.readMessage(); err != nil || sequence != expected {
			t.Fatalf("sequence=%d err=%v, expected %d", sequence, err, expected)
		}
	}
}

type budgetReceiver struct{ byteBudget }

func (r *budgetReceiver) reserveMessage(_ tag, size int) bool { return r.reserveBytes(size) }
func (r *budgetReceiver) releaseMessage(_ tag, size int)      { r.releaseBytes(size) }

type inputConnection struct {
	net.Conn
	input io.Reader
}

func (c inputConnection) Read(destination []byte) (int, error) { return c.input.Read(destination) }
func (inputConnection) SetReadDeadline(time.Time) error        { return nil }

func FuzzReadMessage(f *testing.F) {
	f.Add(buildFrame(1, 5, 5))
	f.Add(buildFrame(1, transport.MaxMessageSize+1, 0))
	f.Add(slices.Concat(buildFrame(1, maxFragmentSize+1, maxFragmentSize), buildFrame(2, 0, 0), buildFrame(1, maxFragmentSize+1, 1)))
	f.Fuzz(func(t *testing.T, input []byte) {
		const reservedSize = maxBufferedSize - 64<<10
		budget := &budgetReceiver{}
		reader := frameReader{connection: inputConnection{input: bytes.NewReader(input)}, receiver: budget}
		budget.reserveBytes(reservedSize)
		decodedSize := 0
		for _, body, err := reader.readMessage(); err == nil; _, body, err = reader.readMessage() {
			decodedSize += frameHeaderSize + len(body)
			budget.releaseBytes(len(body))
		}
		if leakedSize := budget.usedSize.Load() - reservedSize; decodedSize > len(input) || leakedSize != 0 {
			t.Errorf("input size %d: decodedSize=%d leakedSize=%d", len(input), decodedSize, leakedSize)
		}
	})
}

// BenchmarkSendRequest also reports the memory of both ends of a connection, which an instance has per peer.
func BenchmarkSendRequest(b *testing.B) {
	for _, size := range []int{300, 64 << 10} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			measureMemory := func() float64 {
				var statistics runtime.MemStats
				runtime.GC()
				runtime.GC()
				runtime.ReadMemStats(&statistics)
				return float64(statistics.HeapAlloc + statistics.StackInuse)
			}
			caller, targets := startServer(b), make([]*echoServer, 600)
			for index := range targets {
				targets[index] = startServer(b)
			}
			initialSize := measureMemory()
			for _, target := range targets {
				requireEcho(b, caller, target, size)
			}
			request := make([]byte, size)
			for index := 0; b.Loop(); index++ {
				if _, err := caller.SendRequest(b.Context(), targets[index%len(targets)].endpoint, request); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric((measureMemory()-initialSize)/float64(len(targets))/1024, "KiB/peer")
		})
	}
}

func TestOversizedMessageIsRefusedByItsHeader(t *testing.T) {
	input := bytes.NewReader(buildFrame(0, transport.MaxMessageSize+1, 100))
	reader := frameReader{connection: inputConnection{input: input}, receiver: &budgetReceiver{}}
	if _, _, err := reader.readMessage(); err == nil || input.Len() != 100 {
		t.Fatalf("err=%v with %d unread bytes, expected an error with 100", err, input.Len())
	}
}
