package s3store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// mockEndpoint is an HTTP client that calls handler after 10 ms, without a connection.
type mockEndpoint struct {
	handler   http.HandlerFunc
	isStalled atomic.Bool
	// ignoredHeader is the condition with which the endpoint accepts every PUT.
	ignoredHeader string
	// dataPutCount excludes the PUTs of the probe object.
	requestCount, dataPutCount atomic.Int32
}

func (e *mockEndpoint) Do(request *http.Request) (*http.Response, error) {
	e.requestCount.Add(1)
	if request.Method == http.MethodPut && path.Base(request.URL.Path) != "probe" {
		e.dataPutCount.Add(1)
	}
	if e.isStalled.Load() {
		<-request.Context().Done()
	}
	select {
	case <-request.Context().Done():
		return nil, request.Context().Err()
	case <-time.After(10 * time.Millisecond):
	}
	recorder := httptest.NewRecorder()
	if request.Method == http.MethodPut && request.Header.Get(e.ignoredHeader) != "" {
		writeSuccess(recorder, request)
	} else {
		e.handler(recorder, request)
	}
	return recorder.Result(), nil
}

func openMockEndpoints(t *testing.T, handler http.HandlerFunc) (*Store, []*mockEndpoint) {
	store := openTestStore(t, "http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3")
	var endpoints []*mockEndpoint
	for index, client := range store.clients {
		endpoints = append(endpoints, &mockEndpoint{handler: handler})
		client.httpClient = endpoints[index]
	}
	return store, endpoints
}

func openAndCloseDatabase(ctx context.Context, store *Store) error {
	db, err := ledger.OpenDatabase(ctx, store)
	if err != nil {
		return err
	}
	return db.Close(ctx)
}

func TestOneUnsafeEndpointFailsEveryOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newS3Handler()
		store, _ := openMockEndpoints(t, handler)
		if err := openAndCloseDatabase(t.Context(), store); err != nil {
			t.Fatal(err)
		}
		for _, header := range []string{"If-Match", "If-None-Match"} {
			for unsafeIndex := range store.clients {
				store, endpoints := openMockEndpoints(t, handler)
				store.requestCount.Store(0)
				endpoints[unsafeIndex].ignoredHeader = header
				if err := openAndCloseDatabase(t.Context(), store); !errors.Is(err, ledger.ErrUnsafeStore) {
					t.Errorf("endpoint %d ignores %s: error=%v, expected ErrUnsafeStore", unsafeIndex, header, err)
				}
			}
		}
	})
}

func TestEndpointThatMissedOpenIsProbedBeforeItsFirstPut(t *testing.T) {
	for ignoredHeader, expected := range map[string]error{"": nil, "If-Match": ledger.ErrUnsafeStore, "If-None-Match": ledger.ErrUnsafeStore} {
		synctest.Test(t, func(t *testing.T) {
			store, endpoints := openMockEndpoints(t, newS3Handler())
			late := endpoints[1]
			late.ignoredHeader = ignoredHeader
			late.isStalled.Store(true)
			err := openAndCloseDatabase(t.Context(), store)
			if err != nil {
				t.Fatal(err)
			}
			late.isStalled.Store(false)
			time.Sleep(time.Minute)
			for index := range endpoints {
				_, putErr := store.PutObject(t.Context(), fmt.Sprint("object-", index), []byte("body"), objectstore.NoETag)
				err = errors.Join(err, putErr)
			}
			if putCount := late.dataPutCount.Load(); !errors.Is(err, expected) || (putCount > 0) != (expected == nil) {
				t.Errorf("ignoredHeader=%q: error=%v putCount=%d, expected %v and PUTs only without an error", ignoredHeader, err, putCount, expected)
			}
		})
	}
}

func TestStalledEndpointLosesItsShareUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, endpoints := openMockEndpoints(t, writeSuccess)
		stalled := endpoints[1]
		// countRequests sends 300 GETs in 3 s, and returns the share of stalled.
		countRequests := func() int32 {
			stalled.requestCount.Store(0)
			for range 300 {
				go func() { _ = sendOperation(t, store, operationGet) }()
				time.Sleep(10 * time.Millisecond)
			}
			return stalled.requestCount.Load()
		}
		stalled.isStalled.Store(true)
		countRequests()
		if requestCount := countRequests(); requestCount > 3 {
			t.Errorf("requestCount=%d during the stall, expected at most 3", requestCount)
		}
		stalled.isStalled.Store(false)
		countRequests()
		if requestCount := countRequests(); requestCount != 100 {
			t.Errorf("requestCount=%d after the stall, expected 100", requestCount)
		}
	})
}
