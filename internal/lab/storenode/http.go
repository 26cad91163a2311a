package storenode

import (
	"bufio"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/peer"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/shard"
)

const (
	// maxConnectionCount leaves file descriptors for the database under a limit of
	// 20,000. Further clients wait to be accepted.
	maxConnectionCount = 14000
	maxHeaderBytes     = 16 << 10
	// exchangeTimeout bounds the wait for a request together with its exchange.
	exchangeTimeout = 2 * time.Minute
	// maxSilence is how long a request that gets no reply keeps its connection.
	maxSilence = 30 * time.Second
	// lingerTimeout is how long a client may go on sending a request that was refused.
	// Closing a socket with unread input would discard the reply.
	lingerTimeout       = time.Second
	acceptRetryInterval = 50 * time.Millisecond
	// statusNoReply keeps the connection silent until the client closes it.
	statusNoReply = 0
)

// reply is an HTTP response.
type reply struct {
	status      int
	etag        string
	contentType string
	body        []byte
	// spread and penalties are sent unless they are empty.
	spread    int
	penalties []shard.NodePenalty
}

// requestHandler answers a request that has arrived on stream.
type requestHandler func(stream net.Conn, request *http.Request) reply

// serveHTTP serves HTTP/1.1 until listener is closed. A request takes one read and
// one write. http.Server takes two of each, and a second goroutine.
func serveHTTP(listener net.Listener, link *peer.Link, handleRequest requestHandler) error {
	slots := make(chan struct{}, maxConnectionCount)
	for {
		slots <- struct{}{}
		stream, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		if err != nil {
			slog.Error("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryInterval)
			<-slots
			continue
		}
		go func() {
			serveConnection(link.NewStream(stream.(*net.TCPConn)), handleRequest)
			_ = stream.Close()
			<-slots
		}()
	}
}

func serveConnection(stream peer.Stream, handleRequest requestHandler) {
	limited := &io.LimitedReader{R: stream}
	reader := bufio.NewReader(limited)
	var header []byte
	for stream.SetDeadline(time.Now().Add(exchangeTimeout)) == nil {
		limited.N = maxHeaderBytes
		if _, err := reader.Peek(1); err != nil {
			return
		}
		request, err := http.ReadRequest(reader)
		var result reply
		isLast := true
		if err != nil {
			result = newErrorReply(&s3Error{http.StatusBadRequest, "BadRequest", "The header is not HTTP/1.1, or exceeds 16 KiB."})
		} else {
			limited.N = math.MaxInt64
			body := &requestBody{ReadCloser: request.Body, unreadSize: request.ContentLength}
			if strings.EqualFold(request.Header.Get("Expect"), "100-continue") {
				body.waitingClient = stream
			}
			request.Body = body
			result = handleRequest(stream, request)
			isLast = request.Close || body.unreadSize != 0 || request.ContentLength < 0
		}
		if result.status == statusNoReply {
			discardInput(stream, maxSilence)
			return
		}
		header = result.appendHeader(header[:0], isLast)
		if request != nil && request.Method == http.MethodHead {
			result.body = nil
		}
		if stream.WritePair(header, result.body) != nil {
			return
		}
		if isLast {
			if stream.CloseWrite() == nil {
				discardInput(stream, lingerTimeout)
			}
			return
		}
	}
}

func discardInput(stream net.Conn, timeout time.Duration) {
	if stream.SetDeadline(time.Now().Add(timeout)) == nil {
		_, _ = io.Copy(io.Discard, stream) // Any error ends the connection.
	}
}

// requestBody counts what is unread, and answers Expect: 100-continue at the first read.
type requestBody struct {
	io.ReadCloser
	unreadSize    int64
	waitingClient io.Writer
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if b.waitingClient != nil {
		_, _ = io.WriteString(b.waitingClient, "HTTP/1.1 100 Continue\r\n\r\n") // After an error, the read fails too.
		b.waitingClient = nil
	}
	size, err := b.ReadCloser.Read(buffer)
	b.unreadSize -= int64(size)
	return size, err
}

func (r reply) appendHeader(header []byte, isLast bool) []byte {
	startField := func(name string) []byte { return append(append(append(header, "\r\n"...), name...), ": "...) }
	header = strconv.AppendInt(append(header, "HTTP/1.1 "...), int64(r.status), 10)
	header = append(append(header, ' '), http.StatusText(r.status)...)
	header = time.Now().UTC().AppendFormat(startField("Date"), http.TimeFormat)
	if r.status != http.StatusNotModified {
		header = strconv.AppendInt(startField("Content-Length"), int64(len(r.body)), 10)
	}
	if r.contentType != "" {
		header = append(startField("Content-Type"), r.contentType...)
	}
	if r.etag != "" {
		header = append(startField("Etag"), r.etag...)
	}
	if r.spread > 0 {
		header = strconv.AppendInt(startField(control.SpreadHeader), int64(r.spread), 10)
	}
	for index, entry := range r.penalties {
		if index == 0 {
			header = startField(control.SlowNodesHeader)
		} else {
			header = append(header, ',')
		}
		header = append(strconv.AppendInt(header, int64(entry.NodeIndex), 10), '=')
		header = strconv.AppendInt(header, entry.Penalty.Milliseconds(), 10)
	}
	if isLast {
		header = append(startField("Connection"), "close"...)
	}
	return append(header, "\r\n\r\n"...)
}
