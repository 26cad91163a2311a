package azurestore_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/azurestore"
)

func TestPutObjectIsSentOnceAndTranslatesErrors(t *testing.T) {
	knownErrors := []error{objectstore.ErrPreconditionFailed, objectstore.ErrThrottled, objectstore.ErrRejected, objectstore.ErrNotFound}
	for _, test := range []struct {
		status   int // 0 closes the connection.
		code     string
		expected error // nil means an unknown effect.
	}{
		{412, "ConditionNotMet", objectstore.ErrPreconditionFailed},
		{409, "BlobAlreadyExists", objectstore.ErrPreconditionFailed},
		{404, "BlobNotFound", objectstore.ErrPreconditionFailed},
		{404, "ContainerNotFound", objectstore.ErrRejected},
		{412, "LeaseIdMissing", objectstore.ErrRejected},
		{403, "AuthenticationFailed", objectstore.ErrRejected},
		{503, "ServerBusy", objectstore.ErrThrottled},
		{500, "OperationTimedOut", nil},
		{400, "", nil},
		{0, "", nil},
	} {
		var requestCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			if test.status == 0 {
				panic(http.ErrAbortHandler)
			}
			writer.Header().Set("X-Ms-Error-Code", test.code)
			writer.WriteHeader(test.status)
		}))
		t.Cleanup(server.Close)
		t.Setenv(azurestore.ConnectionStringVariable, "BlobEndpoint="+server.URL+"/account;SharedAccessSignature=sig=secret")
		store, err := azurestore.OpenStore("azblob://container/prefix")
		if err != nil {
			t.Fatal(err)
		}
		_, err = store.PutObject(t.Context(), "name", []byte("body"), objectstore.NoETag)
		if err == nil || strings.Contains(err.Error(), "secret") || requestCount.Load() != 1 {
			t.Fatalf("%+v: error %v after %d requests, expected an error without the signature after 1", test, err, requestCount.Load())
		}
		for _, known := range knownErrors {
			if errors.Is(err, known) != errors.Is(test.expected, known) {
				t.Errorf("%+v: error %v", test, err)
			}
		}
	}
}
