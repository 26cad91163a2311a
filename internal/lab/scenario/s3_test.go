package scenario_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/objectstore/s3store"
)

// serveObject answers the GETs and PUTs of S3. afterPut runs when a PUT has been
// applied, and reports whether it has written the response.
func serveObject(store objectstore.Store, afterPut func(http.ResponseWriter, string) bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		name := strings.TrimPrefix(request.URL.Path, "/bucket/")
		body, err := io.ReadAll(request.Body)
		var object objectstore.Object
		if err == nil && request.Method == http.MethodPut {
			object.ETag, err = store.PutObject(request.Context(), name, body, objectstore.ETag(request.Header.Get("If-Match")))
			if err == nil && afterPut(writer, name) {
				return
			}
		} else if err == nil {
			object, err = store.GetObject(request.Context(), name, objectstore.NoETag)
		}
		switch {
		case errors.Is(err, objectstore.ErrNotFound):
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		case errors.Is(err, objectstore.ErrPreconditionFailed):
			http.Error(writer, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
		case err != nil:
			writer.WriteHeader(http.StatusInternalServerError)
		default:
			writer.Header().Set("ETag", string(object.ETag))
			writer.Header().Set("Content-Length", strconv.Itoa(len(object.Body)))
			_, _ = writer.Write(object.Body) // The client retries.
		}
	}
}

func openInRealTime(t testing.TB, store objectstore.Store, options ...ledger.Option) *ledger.DB {
	t.Helper()
	db, err := ledger.OpenDatabase(t.Context(), store, append(options, func(settings *config.Config) { settings.CombineRate = 0 })...)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, db.Close(context.WithoutCancel(t.Context()))) })
	return db
}

// Every PUT of a head is applied, followed by another instance's commit, and
// answered with a 500 or a closed connection. A resend can only get a 412.
func TestAmbiguousPutIsAppliedOnceThroughS3Adapter(t *testing.T) {
	const commitCount = 6
	for name, placement := range map[string]ledger.StatusPlacement{"colocated": ledger.ColocatedStatus, "dedicated": ledger.DedicatedStatus} {
		t.Run(name, func(t *testing.T) {
			memory := memstore.NewStore()
			rival := openInRealTime(t, memory)
			var faultCount atomic.Int64
			server := httptest.NewServer(serveObject(memory, func(writer http.ResponseWriter, name string) bool {
				if !strings.Contains(name, "/heads/") {
					return false
				}
				if _, err := rival.RunTransaction(context.WithoutCancel(t.Context()), incrementValues("rival")); err != nil {
					t.Error(err)
				}
				if faultCount.Add(1)%2 == 0 {
					panic(http.ErrAbortHandler)
				}
				writer.WriteHeader(http.StatusInternalServerError)
				return true
			}))
			t.Cleanup(server.Close)
			store, err := s3store.OpenStore(t.Context(), s3store.Options{
				Bucket: "bucket", Endpoints: []string{server.URL}, Region: "us-east-1",
				Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
			})
			requireNoError(t, err)
			writer := openInRealTime(t, store, ledger.WithStatusPlacement(placement))
			for range commitCount {
				requireNoError(t, getError(writer.RunTransaction(t.Context(), incrementValues("a"))))
			}
			history, err := collectEntries(rival.ScanHistory(t.Context(), "a", ledger.HistoryQuery{}))
			requireNoError(t, err)
			requireEqual(t, "history", formatEntries(history), "a=1 a=2 a=3 a=4 a=5 a=6")
			if faultCount.Load() < commitCount-1 {
				t.Fatalf("faultCount=%d, expected at least %d", faultCount.Load(), commitCount-1)
			}
		})
	}
}
