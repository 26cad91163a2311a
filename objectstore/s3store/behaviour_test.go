package s3store

import (
	"context"
	"crypto/md5"
	"crypto/tls"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// startTLSServer also returns the path of a CA bundle with the server's certificate.
func startTLSServer(t *testing.T, handler http.HandlerFunc) (server *httptest.Server, bundlePath string) {
	server = httptest.NewUnstartedServer(handler)
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	t.Cleanup(server.Close)
	bundlePath = filepath.Join(t.TempDir(), "bundle.pem")
	if err := os.WriteFile(bundlePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	return server, bundlePath
}

func TestCertificateIsVerifiedWithCABundle(t *testing.T) {
	server, bundlePath := startTLSServer(t, writeSuccess)
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	for _, endpoints := range [][]string{nil, {server.URL}} {
		t.Setenv("AWS_CA_BUNDLE", "")
		store := openTestStore(t, endpoints...)
		if host := store.clients[0].bucketURL.Host; host != server.Listener.Addr().String() {
			t.Fatalf("host=%s, expected the mock server", host)
		}
		err := sendOperation(t, store, operationPut)
		verifyErrorKind(t, err, objectstore.ErrRejected)
		if _, matches := errors.AsType[*tls.CertificateVerificationError](err); !matches {
			t.Errorf("endpoints=%q: error=%v, expected a certificate error", endpoints, err)
		}
		t.Setenv("AWS_CA_BUNDLE", bundlePath)
		if err := sendOperation(t, openTestStore(t, endpoints...), operationPut); err != nil {
			t.Errorf("endpoints=%q: %v", endpoints, err)
		}
	}
}

func TestHTTPSToPlainServerIsRejected(t *testing.T) {
	endpoint := strings.Replace(startMockServer(t, writeSuccess).URL, "http:", "https:", 1)
	verifyErrorKind(t, sendOperation(t, openTestStore(t, endpoint), operationGet), objectstore.ErrRejected)
}

func TestOnlyPutHasSignedChecksumAndEncryptionHeaders(t *testing.T) {
	checksum := md5.Sum([]byte("body"))
	server, bundlePath := startTLSServer(t, func(writer http.ResponseWriter, request *http.Request) {
		for name, expected := range map[string]string{
			"content-md5":                  base64.StdEncoding.EncodeToString(checksum[:]),
			"x-amz-server-side-encryption": "aws:kms", "x-amz-server-side-encryption-aws-kms-key-id": "alias/ledger",
		} {
			if request.Method != http.MethodPut {
				expected = ""
			}
			value, isSigned := request.Header.Get(name), strings.Contains(request.Header.Get("Authorization"), name)
			if value != expected || isSigned != (expected != "") {
				t.Errorf("%s: %s=%q isSigned=%v, expected %q", request.Method, name, value, isSigned, expected)
			}
		}
		writeSuccess(writer, request)
	})
	t.Setenv("AWS_CA_BUNDLE", bundlePath)
	store, err := OpenStore(t.Context(), Options{
		Bucket: "bucket", Endpoints: []string{server.URL}, Credentials: testCredentials, Encryption: "aws:kms", KMSKeyID: "alias/ledger",
	})
	if err == nil {
		err = errors.Join(sendOperation(t, store, operationPut), sendOperation(t, store, operationGet))
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestAddressingStyleOfEndpoint(t *testing.T) {
	for isVirtualHosted, expected := range map[bool]string{false: "https://s3.localhost/bucket", true: "https://bucket.s3.localhost"} {
		store, err := OpenStore(t.Context(), Options{
			Bucket: "bucket", Endpoints: []string{"https://s3.localhost"}, Credentials: testCredentials, IsVirtualHosted: isVirtualHosted,
		})
		if err != nil {
			t.Fatal(err)
		}
		if bucketURL := store.clients[0].bucketURL.String(); bucketURL != expected {
			t.Errorf("bucketURL=%s, expected %s", bucketURL, expected)
		}
	}
}

// By the local clock, each token is valid for another hour.
func TestCredentialsAreCachedUntilServerReportsExpiry(t *testing.T) {
	var issuedCount, expiredCount atomic.Int32
	server := startMockServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Security-Token") != fmt.Sprint(expiredCount.Load()+1) {
			writeError(writer, http.StatusBadRequest, "ExpiredToken")
			return
		}
		writeSuccess(writer, request)
	})
	store, err := OpenStore(t.Context(), Options{
		Bucket: "bucket", Endpoints: []string{server.URL, server.URL},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			issued := testCredentials.Value
			issued.SessionToken, issued.CanExpire, issued.Expires = fmt.Sprint(issuedCount.Add(1)), true, time.Now().Add(time.Hour)
			return issued, nil
		}),
	})
	if err != nil {
		t.Fatal(err)
	}
	for range 3 {
		err := errors.Join(sendOperation(t, store, operationPut), sendOperation(t, store, operationGet))
		if expected := expiredCount.Add(1); err != nil || issuedCount.Load() != expected {
			t.Fatalf("error=%v issuedCount=%d, expected nil and %d", err, issuedCount.Load(), expected)
		}
	}
}

func TestRedirectNamesRegionOfBucket(t *testing.T) {
	for _, statusCode := range []int{http.StatusMovedPermanently, http.StatusTemporaryRedirect} {
		server := startMockServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("X-Amz-Bucket-Region", "ap-south-1")
			writer.WriteHeader(statusCode)
		})
		err := sendOperation(t, openTestStore(t, server.URL), operationPut)
		if verifyErrorKind(t, err, objectstore.ErrRejected); !strings.Contains(err.Error(), "ap-south-1") {
			t.Errorf("error=%v, expected the bucket's region", err)
		}
	}
}

func TestStoreReportsTimeOfAnyResponse(t *testing.T) {
	const offset = 90 * time.Second
	store := openTestStore(t, startMockServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Date", time.Now().Add(offset).UTC().Format(http.TimeFormat))
		writeError(writer, http.StatusNotFound, "NoSuchKey")
	}).URL)
	verifyErrorKind(t, sendOperation(t, store, operationGet), objectstore.ErrNotFound)
	before := time.Now().Add(offset)
	bounds, isKnown := objectstore.GetTimeBounds(store)
	if !isKnown || bounds.Latest.Before(before) || bounds.Earliest.After(time.Now().Add(offset)) {
		t.Errorf("bounds=%v isKnown=%v, expected bounds around %v", bounds, isKnown, before)
	}
}

func TestRefusedConnectionFailsOverToNextEndpoint(t *testing.T) {
	running, stopped := startMockServer(t, writeSuccess), startMockServer(t, writeSuccess)
	stopped.Close()
	store := openTestStore(t, stopped.URL, stopped.URL, running.URL)
	const expectedCount = 10
	for range expectedCount {
		if err := sendOperation(t, store, operationPut); err != nil {
			t.Fatal(err)
		}
	}
	if requestCount := running.requestCount.Load(); requestCount != expectedCount {
		t.Fatalf("requestCount=%d, expected %d", requestCount, expectedCount)
	}
	verifyErrorKind(t, sendOperation(t, openTestStore(t, stopped.URL, stopped.URL), operationPut), nil)
}

func TestStoreReportsBucketSettingsOfResponses(t *testing.T) {
	const rule = `expiry-date="Sun, 23 Dec 2035 00:00:00 GMT", rule-id="cleanup"`
	for header, expected := range map[[2]string]objectstore.BucketSettings{
		{"x-amz-expiration", rule}:             {Expiration: rule},
		{"x-amz-expiration", "NotImplemented"}: {},
		{"x-amz-version-id", "3HL4kqtJ"}:       {IsVersioned: true},
		{"x-amz-version-id", "null"}:           {},
	} {
		server := startMockServer(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set(header[0], header[1])
			writeSuccess(writer, request)
		})
		for _, operation := range []operation{operationGet, operationPut} {
			store := openTestStore(t, server.URL)
			if err := sendOperation(t, store, operation); err != nil || store.GetBucketSettings() != expected {
				t.Errorf("%s with header %q: settings=%+v error=%v, expected %+v", operation, header, store.GetBucketSettings(), err, expected)
			}
		}
	}
}
