package s3store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
)

func writeObjectName(writer http.ResponseWriter, request *http.Request) {
	writeSuccess(writer, request)
	fmt.Fprint(writer, path.Base(request.URL.Path))
}

func verifyObjectName(ctx context.Context, store *Store, name string) error {
	object, err := store.GetObject(ctx, name, objectstore.NoETag)
	if err == nil && string(object.Body) != name {
		return fmt.Errorf("body=%q, expected %q", object.Body, name)
	}
	return err
}

// A cancelled request must not pass its response to the next request.
func TestCancelledRequestsDoNotAffectOthers(t *testing.T) {
	server := startMockServer(t, func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(rand.N(2 * time.Millisecond))
		writeObjectName(writer, request)
	})
	store := openTestStore(t, server.URL)
	var workers sync.WaitGroup
	for workerIndex := range 16 {
		workers.Go(func() {
			for index := range 100 {
				name := fmt.Sprint(workerIndex, "-", index)
				ctx, cancel := context.WithTimeout(t.Context(), rand.N(4*time.Millisecond))
				err := verifyObjectName(ctx, store, name+"-short")
				cancel()
				if errors.Is(err, context.DeadlineExceeded) {
					err = nil
				}
				if err := errors.Join(err, verifyObjectName(t.Context(), store, name)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
}

func TestResponseFramingVariants(t *testing.T) {
	const header, plain = "HTTP/1.1 200 OK\r\nETag: \"etag\"\r\n", "Content-Length: 4\r\n\r\nname"
	for variant, text := range map[string]string{
		"chunked":         header + "Transfer-Encoding: chunked\r\n\r\n2\r\nna\r\n2\r\nme\r\n0\r\n\r\n",
		"informational":   "HTTP/1.1 100 Continue\r\n\r\n" + header + plain,
		"close-delimited": header + "\r\nname",
	} {
		t.Run(variant, func(t *testing.T) {
			server := startMockServer(t, func(writer http.ResponseWriter, _ *http.Request) {
				socket, reader, err := http.NewResponseController(writer).Hijack()
				for err == nil {
					if _, err = io.WriteString(socket, text); err != nil || variant == "close-delimited" {
						break
					}
					_, err = http.ReadRequest(reader.Reader)
				}
				_ = socket.Close()
			})
			store := openTestStore(t, server.URL)
			for range 3 {
				if err := verifyObjectName(t.Context(), store, "name"); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestRejectionBeforeEndOfLargeBodyIsReported(t *testing.T) {
	server := startMockServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		writeError(writer, http.StatusForbidden, "AccessDenied")
	})
	_, err := openTestStore(t, server.URL).PutObject(t.Context(), "object", make([]byte, 32<<20), objectstore.NoETag)
	verifyErrorKind(t, err, objectstore.ErrRejected)
}
