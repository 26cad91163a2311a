package azurestore_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/azurestore"
)

// startAccount returns the connection string of a mock server.
func startAccount(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return "BlobEndpoint=" + server.URL + "/account;SharedAccessSignature=sig=secret"
}

func TestEachErasureFindsNewSoftDeletedSnapshots(t *testing.T) {
	var hasSnapshot atomic.Bool
	t.Setenv(azurestore.ConnectionStringVariable, startAccount(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("comp") != "list" {
			writer.Header().Set("X-Ms-Error-Code", "BlobNotFound")
			writer.WriteHeader(http.StatusNotFound)
			return
		}
		fmt.Fprint(writer, `<?xml version="1.0"?><EnumerationResults><Blobs><Blob><Name>prefix/head</Name><Deleted>false</Deleted><Snapshot/></Blob>`)
		if include := request.URL.Query().Get("include"); hasSnapshot.Load() && strings.Contains(include, "snapshots") && strings.Contains(include, "deleted") {
			fmt.Fprint(writer, "<Blob><Name>prefix/head</Name><Deleted>true</Deleted><Snapshot>2026-01-01T00:00:00.0000000Z</Snapshot></Blob>")
		}
		fmt.Fprint(writer, "</Blobs><NextMarker/></EnumerationResults>")
	}))
	store, err := azurestore.OpenStore("azblob://container/prefix")
	failOnError(t, err)
	for _, expected := range []bool{false, true} {
		hasSnapshot.Store(expected)
		_, err := store.GetObject(storehint.AddHint(t.Context(), storehint.ErasureEnd), "marker", objectstore.NoETag)
		if isVersioned := store.GetBucketSettings().IsVersioned; !errors.Is(err, objectstore.ErrNotFound) || isVersioned != expected {
			t.Errorf("err=%v IsVersioned=%t, expected ErrNotFound and %t", err, isVersioned, expected)
		}
	}
}
