//go:build s3server

package s3store_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"github.com/nuvola-fleet/ledger/internal/lab/testserver"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/conformance"
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
)

// knownFailures are the checks that docs/stores.md lists as failing.
var knownFailures = map[testserver.Kind][]string{testserver.KindMinIO: {"if-match-missing"}}

func TestS3ServerConformance(t *testing.T) {
	server := testserver.StartServer(t)
	server.SetCredentials(t)
	store, err := storeurl.OpenStore(t.Context(), server.StoreURL)
	if err != nil {
		t.Fatal(err)
	}
	report, err := conformance.RunChecks(t.Context(), store, func(result conformance.Result) {
		t.Logf("%s: error=%v duration=%v", result.Name, result.Err, result.Duration)
	})
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := report.ListFailedChecks(), knownFailures[server.Kind]; !slices.Equal(actual, expected) {
		t.Fatalf("%s failed the checks %q, expected %q", server.Kind, actual, expected)
	}
}

// A configuration error must never look like a missing object or a lost race.
func TestS3ServerRejectsWrongConfiguration(t *testing.T) {
	server := testserver.StartServer(t)
	missingBucket, wrongSecret := *server, *server
	missingBucket.Options.Bucket = "missing"
	wrongSecret.Options.Credentials = credentials.NewStaticCredentialsProvider("testkey", "wrong", "")
	for expectedText, client := range map[string]testserver.Server{"bucket exists": missingBucket, "AWS_SECRET_ACCESS_KEY": wrongSecret} {
		store := client.OpenStore(t)
		_, getErr := store.GetObject(t.Context(), "object", objectstore.NoETag)
		_, putErr := store.PutObject(t.Context(), "object", []byte("body"), `"etag"`)
		_, listErr := store.ListObjects(t.Context(), "", "")
		for _, err := range []error{getErr, putErr, listErr} {
			if !errors.Is(err, objectstore.ErrRejected) || !strings.Contains(err.Error(), expectedText) {
				t.Errorf("error=%v, expected ErrRejected with %q", err, expectedText)
			}
		}
	}
}
