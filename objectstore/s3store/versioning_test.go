package s3store

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestErasureFindsVersionsOfSuspendedBucket(t *testing.T) {
	const denied, unsupported = "denied", "unsupported"
	for _, test := range []struct {
		status, lastVersionID  string
		isVersioned, isUnknown bool
	}{
		{"Enabled", "null", true, false},
		{"Suspended", "3HL4kqtJ", true, false},
		{"Suspended", denied, false, true},
		{"Suspended", "null", false, false},
		{"", "3HL4kqtJ", false, false},
		{denied, "3HL4kqtJ", true, false},
		{denied, "null", false, false},
		{denied, denied, false, true},
		{unsupported, denied, false, false},
	} {
		server := startMockServer(t, func(writer http.ResponseWriter, request *http.Request) {
			switch query := request.URL.Query(); {
			case query.Has("versioning") && test.status == denied, query.Has("versions") && test.lastVersionID == denied:
				writer.WriteHeader(http.StatusForbidden)
			case query.Has("versioning") && test.status == unsupported:
				writeError(writer, http.StatusNotImplemented, "NotImplemented")
			case query.Has("versioning"):
				fmt.Fprintf(writer, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", test.status)
			case query.Get("key-marker") == "a" && query.Get("version-id-marker") == "null":
				fmt.Fprintf(writer, "<ListVersionsResult><IsTruncated>false</IsTruncated><Version><VersionId>%s</VersionId></Version></ListVersionsResult>", test.lastVersionID)
			case query.Has("versions"):
				fmt.Fprint(writer, "<ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>a</NextKeyMarker><NextVersionIdMarker>null</NextVersionIdMarker>",
					"<Version><VersionId>null</VersionId></Version><DeleteMarker><VersionId>1</VersionId></DeleteMarker></ListVersionsResult>")
			default:
				writeSuccess(writer, request)
			}
		})
		store := openTestStore(t, server.URL)
		_, err := store.GetObject(storehint.AddHint(t.Context(), storehint.ErasureEnd), "name", objectstore.NoETag)
		isUnknown := errors.Is(err, failure.ErrVersionedBucket) && strings.Contains(err.Error(), "s3:GetBucketVersioning")
		if settings := store.GetBucketSettings(); isUnknown != test.isUnknown || err != nil && !isUnknown || settings.IsVersioned != test.isVersioned {
			t.Errorf("test=%+v: IsVersioned=%t err=%v", test, settings.IsVersioned, err)
		}
	}
}
