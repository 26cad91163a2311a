package storenode

import (
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/peer"
)

// echoPut answers a PUT of /echo with its body, and other requests without reading theirs.
func echoPut(_ net.Conn, request *http.Request) reply {
	if request.URL.Path != "/echo" {
		return reply{status: http.StatusNotFound, body: []byte("<missing>")}
	}
	body, _ := io.ReadAll(request.Body)
	return reply{status: http.StatusOK, body: body}
}

func TestServerFramesRequestsAndResponses(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() { _ = serveHTTP(listener, &peer.Link{}, echoPut) }()
	const get, put = "GET /other HTTP/1.1\r\n\r\n", "PUT /echo HTTP/1.1\r\nContent-Length: 3\r\n"
	for name, test := range map[string]struct {
		input string
		// expected holds the statuses and the bodies.
		expected []string
	}{
		"pipelined":    {put + "\r\n<a>" + get, []string{"1.1 200", "<a>", "1.1 404", "<missing>"}},
		"continue":     {put + "Expect: 100-continue\r\n\r\n<a>", []string{"1.1 100", "1.1 200", "<a>"}},
		"close":        {put + "Connection: close\r\n\r\n<a>" + get, []string{"1.1 200", "<a>"}},
		"unread body":  {"PUT /other HTTP/1.1\r\nContent-Length: 23\r\n\r\n" + get, []string{"1.1 404", "<missing>"}},
		"chunked body": {"PUT /other HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + get, []string{"1.1 404", "<missing>"}},
		"HEAD":         {"HEAD /other HTTP/1.1\r\n\r\n", []string{"1.1 404"}},
		"malformed":    {"GET\r\n\r\n" + get, []string{"1.1 400"}},
		"long header":  {"GET /other HTTP/1.1\r\nA: " + strings.Repeat("a", maxHeaderBytes) + "\r\n\r\n", []string{"1.1 400"}},
	} {
		stream, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(stream, test.input) // The output shows any failure.
		_ = stream.CloseWrite()
		output, _ := io.ReadAll(stream)
		_ = stream.Close()
		if parts := regexp.MustCompile(`1\.1 \d+|<[a-z]+>`).FindAllString(string(output), -1); !slices.Equal(parts, test.expected) {
			t.Errorf("%s: received %q, expected %q", name, parts, test.expected)
		}
	}
}
