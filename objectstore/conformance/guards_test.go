package conformance_test

import (
	"bytes"
	"crypto/fips140"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// guardChecks are the checks of an adapter that need a faulty network or server, which RunChecks cannot produce.
var guardChecks = map[string]func(*testing.T, httpAdapter){
	"damaged-upload":      checkDamagedUpload,
	"lost-reply":          checkLostReply,
	"redirect":            checkRedirect,
	"gateway-page":        checkGatewayPage,
	"truncated-body":      checkTruncatedBody,
	"invalid-endpoint":    checkInvalidEndpoint,
	"clock-skew":          checkClockSkew,
	"error-responses":     checkErrorResponses,
	"foreign-names":       checkForeignNames,
	"version-header":      checkVersionHeader,
	"old-versions":        checkOldVersions,
	"denied-version-list": checkDeniedVersionList,
}

func TestHTTPAdaptersPassGuardChecks(t *testing.T) {
	for _, adapter := range httpAdapters {
		for name, check := range guardChecks {
			t.Run(adapter.name+"/"+name, func(t *testing.T) { check(t, adapter) })
		}
	}
}

func TestHTTPAdaptersSendChecksumInFIPSOnlyMode(t *testing.T) {
	if !fips140.Enabled() {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), "GODEBUG=fips140=only")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	for _, adapter := range httpAdapters {
		t.Run(adapter.name, func(t *testing.T) { checkDamagedUpload(t, adapter) })
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// verifyErrorKind checks that err wraps no objectstore error but expectedKind, which is nil for a transient error.
func verifyErrorKind(t *testing.T, description string, err, expectedKind error) {
	t.Helper()
	for _, kind := range []error{objectstore.ErrNotFound, objectstore.ErrNotModified, objectstore.ErrPreconditionFailed, objectstore.ErrThrottled, objectstore.ErrRejected} {
		if err == nil || errors.Is(err, kind) != errors.Is(expectedKind, kind) {
			t.Errorf("%s: error=%v, expected an error of kind %v", description, err, expectedKind)
			return
		}
	}
}

func startServer(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func (a httpAdapter) openStoreAt(t *testing.T, endpoint string) objectstore.Store {
	t.Helper()
	store, err := a.openStore(t, endpoint)
	requireNoError(t, err)
	return store
}

// openBehindGateway returns a store whose requests go to gateway, except those for a session, which service answers.
func (a httpAdapter) openBehindGateway(t *testing.T, service *mockService, gateway http.HandlerFunc) objectstore.Store {
	return a.openStoreAt(t, startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("session") {
			service.ServeHTTP(writer, request)
		} else {
			gateway(writer, request)
		}
	})))
}

func putObject(t *testing.T, store objectstore.Store) error {
	_, err := store.PutObject(t.Context(), "object", []byte("body"), objectstore.NoETag)
	return err
}

func getObject(t *testing.T, store objectstore.Store) error {
	_, err := store.GetObject(t.Context(), "object", objectstore.NoETag)
	return err
}

func listObjects(t *testing.T, store objectstore.Store) error {
	_, err := store.ListObjects(t.Context(), "", "")
	return err
}

var operations = map[string]func(*testing.T, objectstore.Store) error{"PUT": putObject, "GET": getObject, "LIST": listObjects}

func checkDamagedUpload(t *testing.T, adapter httpAdapter) {
	service := newMockService(adapter)
	var requestCount atomic.Int32
	store := adapter.openBehindGateway(t, service, func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			body, _ := io.ReadAll(request.Body)
			body[0] ^= 1
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		service.ServeHTTP(writer, request)
	})
	verifyErrorKind(t, "damaged PUT", putObject(t, store), nil)
	requireNoError(t, putObject(t, store)) // Its condition shows that the first one was not applied.
}

func checkLostReply(t *testing.T, adapter httpAdapter) {
	service := newMockService(adapter)
	store := adapter.openBehindGateway(t, service, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && getObject(t, service.objects) != nil {
			service.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		service.ServeHTTP(writer, request)
	})
	requireNoError(t, listObjects(t, store)) // net/http resends some requests on a reused connection.
	verifyErrorKind(t, "PUT", putObject(t, store), nil)
}

func checkRedirect(t *testing.T, adapter httpAdapter) {
	for _, statusCode := range []int{301, 302, 303, 307, 308} {
		for name, sendRequest := range operations {
			for _, hasObject := range []bool{false, true} {
				replica := newMockService(adapter)
				if hasObject {
					requireNoError(t, putObject(t, replica.objects))
				}
				var hasReceivedPut atomic.Bool
				replicaURL := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					hasReceivedPut.Store(request.Method == http.MethodPut)
					replica.ServeHTTP(writer, request)
				}))
				err := sendRequest(t, adapter.openBehindGateway(t, replica, func(writer http.ResponseWriter, request *http.Request) {
					http.Redirect(writer, request, replicaURL+request.URL.RequestURI(), statusCode)
				}))
				expectedKind := objectstore.ErrRejected
				if hasReceivedPut.Load() {
					expectedKind = nil
				}
				verifyErrorKind(t, fmt.Sprintf("%s with status %d, hasObject=%t", name, statusCode, hasObject), err, expectedKind)
			}
		}
	}
}

func checkGatewayPage(t *testing.T, adapter httpAdapter) {
	for statusCode, contentType := range map[int]string{200: "text/html", 201: "text/html", 202: "text/plain", 206: "application/octet-stream"} {
		store := adapter.openBehindGateway(t, newMockService(adapter), func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Etag", `"page"`)
			writer.Header().Set("Content-Type", contentType)
			writer.WriteHeader(statusCode)
			fmt.Fprint(writer, "<html>Maintenance</html>")
		})
		for name, sendRequest := range operations {
			verifyErrorKind(t, fmt.Sprint(name, " with status ", statusCode), sendRequest(t, store), nil)
		}
	}
}

func checkTruncatedBody(t *testing.T, adapter httpAdapter) {
	store := adapter.openBehindGateway(t, newMockService(adapter), func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Etag", `"etag"`)
		writer.Header().Set("Content-Length", "100")
		fmt.Fprint(writer, "part")
	})
	verifyErrorKind(t, "GET", getObject(t, store), nil)
}

func checkInvalidEndpoint(t *testing.T, adapter httpAdapter) {
	service := newMockService(adapter)
	untrusted := httptest.NewUnstartedServer(service)
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	t.Cleanup(untrusted.Close)
	for fault, endpoint := range map[string]string{"untrusted certificate": untrusted.URL, "no TLS": strings.Replace(startServer(t, service), "http:", "https:", 1)} {
		for name, sendRequest := range operations {
			verifyErrorKind(t, name+" with "+fault, sendRequest(t, adapter.openStoreAt(t, endpoint)), objectstore.ErrRejected)
		}
	}
}

func checkClockSkew(t *testing.T, adapter httpAdapter) {
	for _, offset := range []time.Duration{-20 * time.Minute, 3 * time.Hour} {
		service := newMockService(adapter)
		service.clockOffset = offset
		err := putObject(t, adapter.openStoreAt(t, startServer(t, service)))
		if !adapter.hasFixedSigningTime {
			requireNoError(t, err)
		} else if !errors.Is(err, objectstore.ErrRejected) || !strings.Contains(err.Error(), "clock") {
			t.Errorf("offset=%v: error=%v, expected ErrRejected that names the clock", offset, err)
		}
	}
}

// checkErrorResponses also refuses the requests for a session.
func checkErrorResponses(t *testing.T, adapter httpAdapter) {
	const message = "message of the server"
	for statusCode, expectedKind := range map[int]error{
		400: objectstore.ErrRejected, 403: objectstore.ErrRejected, 404: objectstore.ErrRejected, 501: objectstore.ErrRejected,
		429: objectstore.ErrThrottled, 503: objectstore.ErrThrottled, 408: nil, 500: nil, 502: nil,
	} {
		store := adapter.openStoreAt(t, startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writeError(writer, statusCode, "SomeCode", message)
		})))
		for name, sendRequest := range operations {
			err := sendRequest(t, store)
			if verifyErrorKind(t, fmt.Sprint(name, " with status ", statusCode), err, expectedKind); !strings.Contains(fmt.Sprint(err), message) {
				t.Errorf("%s with status %d: error=%v, expected %q", name, statusCode, err, message)
			}
		}
	}
}

func checkForeignNames(t *testing.T, adapter httpAdapter) {
	service := newMockService(adapter)
	service.listedNames = []string{"a b", "directory/", "object"}
	page, err := adapter.openStoreAt(t, startServer(t, service)).ListObjects(t.Context(), "", "")
	if err != nil || len(page.Objects) != 1 || page.Objects[0].Name != "object" {
		t.Errorf("page=%v error=%v, expected only the valid name", page, err)
	}
}

// checkVersionHeader requires that a later reply without a version ID does not undo an earlier one.
func checkVersionHeader(t *testing.T, adapter httpAdapter) {
	for _, method := range []string{http.MethodPut, http.MethodGet} {
		service := newMockService(adapter)
		store := adapter.openBehindGateway(t, service, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == method && strings.HasSuffix(request.URL.Path, "/object") {
				writer.Header().Set(service.versionHeader, "1")
			}
			service.ServeHTTP(writer, request)
		})
		requireNoError(t, errors.Join(putObject(t, store), getObject(t, store)))
		_, err := store.PutObject(t.Context(), "other", nil, objectstore.NoETag)
		if requireNoError(t, err); !objectstore.GetBucketSettings(store).IsVersioned {
			t.Errorf("IsVersioned=false after a version ID in the reply to a %s", method)
		}
	}
}

func finishErasure(t *testing.T, store objectstore.Store) error {
	_, err := store.GetObject(storehint.AddHint(t.Context(), storehint.ErasureEnd), "marker", objectstore.NoETag)
	return err
}

func checkOldVersions(t *testing.T, adapter httpAdapter) {
	for _, hasOldVersion := range []bool{false, true} {
		service := newMockService(adapter)
		service.hasOldVersion.Store(hasOldVersion && !adapter.lacksVersioning)
		store := adapter.openStoreAt(t, startServer(t, service))
		verifyErrorKind(t, "end of an erasure", finishErasure(t, store), objectstore.ErrNotFound)
		if isVersioned := objectstore.GetBucketSettings(store).IsVersioned; isVersioned != service.hasOldVersion.Load() {
			t.Errorf("IsVersioned=%t, expected %t", isVersioned, !isVersioned)
		}
	}
}

// checkDeniedVersionList requires an error until the permission is granted.
func checkDeniedVersionList(t *testing.T, adapter httpAdapter) {
	service := newMockService(adapter)
	var isGranted atomic.Bool
	store := adapter.openBehindGateway(t, service, func(writer http.ResponseWriter, request *http.Request) {
		if isVersionRequest(request) && !isGranted.Load() {
			writeError(writer, http.StatusForbidden, service.denialCode, "")
		} else {
			service.ServeHTTP(writer, request)
		}
	})
	if err := finishErasure(t, store); errors.Is(err, failure.ErrVersionedBucket) == adapter.lacksVersioning {
		t.Errorf("error=%v with lacksVersioning=%t, expected ErrVersionedBucket only from a service with versioning", err, adapter.lacksVersioning)
	}
	isGranted.Store(true)
	if verifyErrorKind(t, "end of an erasure", finishErasure(t, store), objectstore.ErrNotFound); objectstore.GetBucketSettings(store).IsVersioned {
		t.Error("IsVersioned=true for a bucket without versions")
	}
}
