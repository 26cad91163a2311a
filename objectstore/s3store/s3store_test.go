package s3store

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/conformance"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// mockServer is a loopback HTTP server that counts requests and connections.
type mockServer struct {
	*httptest.Server
	requestCount, connectionCount atomic.Int32
}

func startMockServer(t *testing.T, handler http.HandlerFunc) *mockServer {
	server := &mockServer{}
	server.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		server.requestCount.Add(1)
		handler(writer, request)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			server.connectionCount.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func openTestStore(t *testing.T, endpoints ...string) *Store {
	t.Helper()
	store, err := OpenStore(t.Context(), Options{
		Bucket: "bucket", Prefix: "prefix", Endpoints: endpoints, Region: defaultRegion, Credentials: testCredentials,
	})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func sendOperation(t *testing.T, store *Store, operation operation) (err error) {
	switch operation {
	case operationGet:
		_, err = store.GetObject(t.Context(), "object", `"cached"`)
	case operationPut:
		_, err = store.PutObject(t.Context(), "object", []byte("body"), `"expected"`)
	default:
		_, err = store.ListObjects(t.Context(), "", "")
	}
	return err
}

func writeSuccess(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("ETag", `"etag"`)
}

func writeError(writer http.ResponseWriter, statusCode int, errorCode string) {
	writer.WriteHeader(statusCode)
	if errorCode != "" {
		fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", errorCode)
	}
}

// newS3Handler serves a memory store, with unquoted ETags in its listings.
func newS3Handler() http.HandlerFunc {
	store := memstore.NewStore()
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, name, query := request.Context(), strings.TrimPrefix(request.URL.Path, "/bucket/"), request.URL.Query()
		var object objectstore.Object
		var err error
		switch {
		case request.Method == http.MethodPut:
			body, _ := io.ReadAll(request.Body)
			if (request.Header.Get("If-None-Match") == "*") == (request.Header.Get("If-Match") != "") {
				err = errors.New("expected exactly one condition")
				break
			}
			object.ETag, err = store.PutObject(ctx, name, body, objectstore.ETag(request.Header.Get("If-Match")))
		case query.Has("list-type"):
			page, _ := store.ListObjects(ctx, query.Get("prefix"), query.Get("continuation-token"))
			object.Body = fmt.Appendf(nil, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%s</NextContinuationToken>",
				page.NextToken != "", page.NextToken)
			for _, entry := range page.Objects {
				object.Body = fmt.Appendf(object.Body, "<Contents><Key>%s</Key><ETag>%s</ETag><Size>%d</Size></Contents>",
					entry.Name, strings.Trim(string(entry.ETag), `"`), entry.Size)
			}
			object.Body = append(object.Body, "</ListBucketResult>"...)
		default:
			object, err = store.GetObject(ctx, name, objectstore.ETag(request.Header.Get("If-None-Match")))
		}
		switch {
		case err == nil:
			writer.Header().Set("ETag", string(object.ETag))
			_, _ = writer.Write(object.Body)
		case errors.Is(err, objectstore.ErrNotFound):
			writeError(writer, http.StatusNotFound, "NoSuchKey")
		case errors.Is(err, objectstore.ErrNotModified):
			writeError(writer, http.StatusNotModified, "")
		case errors.Is(err, objectstore.ErrPreconditionFailed):
			writeError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
		default:
			writeError(writer, http.StatusBadRequest, "InvalidRequest")
		}
	}
}

func TestStoreConforms(t *testing.T) {
	handler := newS3Handler()
	store := openTestStore(t, startMockServer(t, handler).URL, startMockServer(t, handler).URL)
	_, err := conformance.RunChecks(t.Context(), store, func(result conformance.Result) {
		if result.Err != nil {
			t.Errorf("%s: %v", result.Name, result.Err)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// verifyErrorKind checks that err is an error and wraps no objectstore error
// other than expectedKind, which is nil for a transient error.
func verifyErrorKind(t *testing.T, err, expectedKind error) {
	t.Helper()
	for _, kind := range []error{
		objectstore.ErrNotFound, objectstore.ErrNotModified, objectstore.ErrPreconditionFailed,
		objectstore.ErrConcurrentWrite, objectstore.ErrThrottled, objectstore.ErrRejected,
	} {
		if err == nil || errors.Is(err, kind) != errors.Is(expectedKind, kind) {
			t.Fatalf("error=%v, expected an error of kind %v", err, expectedKind)
		}
	}
}

func TestErrorResponsesAreClassifiedAndNotRetried(t *testing.T) {
	for _, test := range []struct {
		operation    operation
		statusCode   int
		errorCode    string
		expectedKind error
		expectedText string
	}{
		{operationGet, 304, "", objectstore.ErrNotModified, ""},
		{operationGet, 404, "NoSuchKey", objectstore.ErrNotFound, "s3://bucket/prefix/object"},
		{operationGet, 404, "NoSuchBucket", objectstore.ErrRejected, "bucket exists"},
		{operationGet, 404, "", objectstore.ErrRejected, "check the endpoint"},
		{operationGet, 403, "AccessDenied", objectstore.ErrRejected, "s3:GetObject, and s3:ListBucket"},
		{operationGet, 403, "SignatureDoesNotMatch", objectstore.ErrRejected, "AWS_SECRET_ACCESS_KEY"},
		{operationGet, 301, "PermanentRedirect", objectstore.ErrRejected, "region"},
		{operationGet, 429, "", objectstore.ErrThrottled, ""},
		{operationPut, 412, "PreconditionFailed", objectstore.ErrPreconditionFailed, ""},
		{operationPut, 404, "NoSuchKey", objectstore.ErrPreconditionFailed, ""},
		{operationPut, 404, "NoSuchBucket", objectstore.ErrRejected, ""},
		{operationPut, 409, "ConditionalRequestConflict", objectstore.ErrConcurrentWrite, ""},
		{operationPut, 403, "AccessDenied", objectstore.ErrRejected, "s3:PutObject"},
		{operationPut, 501, "NotImplemented", objectstore.ErrRejected, ""},
		{operationPut, 503, "SlowDown", objectstore.ErrThrottled, ""},
		{operationPut, 503, "", objectstore.ErrThrottled, ""},
		{operationPut, 500, "InternalError", nil, ""},
		{operationPut, 504, "", nil, ""},
		{operationPut, 400, "RequestTimeout", nil, ""},
		{operationPut, 400, "ExpiredToken", objectstore.ErrRejected, "have expired"},
		{operationPut, 400, "BadDigest", nil, ""},
		{operationPut, 200, "InternalError", nil, ""},
		{operationPut, 200, "", nil, "no ETag"},
		{operationGet, 200, "", nil, "no ETag"},
		{operationList, 200, "", nil, "IsTruncated"},
		{operationList, 403, "AccessDenied", objectstore.ErrRejected, "s3:ListBucket"},
	} {
		t.Run(fmt.Sprint(test.operation, " ", test.statusCode, " ", test.errorCode), func(t *testing.T) {
			server := startMockServer(t, func(writer http.ResponseWriter, _ *http.Request) {
				writeError(writer, test.statusCode, test.errorCode)
			})
			err := sendOperation(t, openTestStore(t, server.URL, server.URL), test.operation)
			verifyErrorKind(t, err, test.expectedKind)
			if requestCount := server.requestCount.Load(); requestCount != 1 || !strings.Contains(err.Error(), test.expectedText) {
				t.Fatalf("requestCount=%d error=%v, expected 1 and %q", requestCount, err, test.expectedText)
			}
		})
	}
}

// A resend after a lost reply would get 412, which means "not applied".
func TestPutWithLostReplyIsNotResent(t *testing.T) {
	server := startMockServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			panic(http.ErrAbortHandler)
		}
		writeSuccess(writer, request)
	})
	retryingClient := s3.New(s3.Options{
		BaseEndpoint: &server.URL, Region: defaultRegion, Credentials: testCredentials, UsePathStyle: true, RetryMaxAttempts: 5,
	})
	storeFromClient, err := NewStoreFromClient(retryingClient, "bucket", "")
	if err != nil {
		t.Fatal(err)
	}
	for _, store := range []*Store{storeFromClient, openTestStore(t, server.URL), openTestStore(t, server.URL, server.URL)} {
		// The GET makes the PUT reuse a connection, on which net/http resends some requests.
		if err := sendOperation(t, store, operationGet); err != nil {
			t.Fatal(err)
		}
		server.requestCount.Store(0)
		verifyErrorKind(t, sendOperation(t, store, operationPut), nil)
		if requestCount := server.requestCount.Load(); requestCount != 1 {
			t.Fatalf("requestCount=%d, expected 1", requestCount)
		}
	}
}

func TestGetObjectRejectsInconsistentResponses(t *testing.T) {
	for name, headers := range map[string]map[string]string{
		"truncated body":        {"ETag": `"etag"`, "Content-Length": "100"},
		"huge Content-Length":   {"ETag": `"etag"`, "Content-Length": "1000000000000000"},
		"ETag of other version": {"ETag": string(objectstore.ComputeETag([]byte("old"))), "Server": "VERSITYGW"},
	} {
		t.Run(name, func(t *testing.T) {
			server := startMockServer(t, func(writer http.ResponseWriter, _ *http.Request) {
				for header, value := range headers {
					writer.Header().Set(header, value)
				}
				fmt.Fprint(writer, "new")
			})
			verifyErrorKind(t, sendOperation(t, openTestStore(t, server.URL), operationGet), nil)
		})
	}
}

func TestOneClockSkewErrorCorrectsAllEndpoints(t *testing.T) {
	for errorCode, offset := range map[string]time.Duration{"RequestTimeTooSkewed": 3 * time.Hour, "AccessDenied": -20 * time.Minute} {
		server := startMockServer(t, func(writer http.ResponseWriter, request *http.Request) {
			serverTime := time.Now().Add(offset).UTC()
			writer.Header().Set("Date", serverTime.Format(http.TimeFormat))
			signingTime, _ := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
			if serverTime.Sub(signingTime).Abs() > 15*time.Minute {
				writeError(writer, http.StatusForbidden, errorCode)
				return
			}
			writeSuccess(writer, request)
		})
		store := openTestStore(t, server.URL, server.URL)
		err := errors.Join(sendOperation(t, store, operationPut), sendOperation(t, store, operationPut))
		if requestCount := server.requestCount.Load(); err != nil || requestCount != 3 {
			t.Fatalf("errorCode=%s: error=%v requestCount=%d, expected nil and 3", errorCode, err, requestCount)
		}
	}
}

func TestConcurrentRequestsReuseConnections(t *testing.T) {
	const concurrentCount, roundCount = 100, 4
	var barrier atomic.Pointer[sync.WaitGroup]
	server := startMockServer(t, func(writer http.ResponseWriter, request *http.Request) {
		round := barrier.Load()
		round.Done()
		round.Wait()
		writeSuccess(writer, request)
		fmt.Fprint(writer, "body")
	})
	store := openTestStore(t, server.URL)
	for range roundCount {
		var round, requests sync.WaitGroup
		round.Add(concurrentCount)
		barrier.Store(&round)
		for range concurrentCount {
			requests.Go(func() {
				if err := sendOperation(t, store, operationGet); err != nil {
					t.Error(err)
					round.Done()
				}
			})
		}
		requests.Wait()
	}
	if connectionCount := server.connectionCount.Load(); connectionCount >= 2*concurrentCount {
		t.Fatalf("connectionCount=%d, expected about %d", connectionCount, concurrentCount)
	}
}
