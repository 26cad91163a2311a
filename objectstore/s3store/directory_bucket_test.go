package s3store

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const directoryBucket = "bucket--use1-az4--x-s3"

// writeSession returns a token that is its time of issue.
func writeSession(writer http.ResponseWriter) {
	fmt.Fprintf(writer, "<CreateSessionResult><Credentials><AccessKeyId>key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>"+
		"<SessionToken>%d</SessionToken></Credentials></CreateSessionResult>", time.Now().Unix())
}

// openVirtualDirectoryBucket returns a store that calls handler without a network, after latency.
func openVirtualDirectoryBucket(t *testing.T, latency time.Duration, handler http.HandlerFunc) *Store {
	store, err := NewStoreFromClient(s3.New(s3.Options{
		BaseEndpoint: new("http://127.0.0.1"), Region: defaultRegion, Credentials: testCredentials, UsePathStyle: true,
		HTTPClient: smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			recorder := httptest.NewRecorder()
			if background.SleepFor(request.Context(), latency) == nil {
				handler(recorder, request)
			}
			return recorder.Result(), request.Context().Err()
		}),
	}), directoryBucket, "")
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestLostSessionReplyDelaysOnlyRequestsWithoutSession(t *testing.T) {
	const latency = 5 * time.Millisecond
	// The first request has no predecessor, and the second one renews a valid session.
	for lostNumber, expectedFailureCount := range map[int32]int{1: 1, 2: 0} {
		synctest.Test(t, func(t *testing.T) {
			var sessionCount atomic.Int32
			store := openVirtualDirectoryBucket(t, latency, func(writer http.ResponseWriter, request *http.Request) {
				issuedAt, _ := strconv.ParseInt(request.Header.Get(sessionTokenHeader), 10, 64)
				switch {
				case request.URL.Query().Has("session") && sessionCount.Add(1) == lostNumber:
					<-request.Context().Done()
				case request.URL.Query().Has("session"):
					writeSession(writer)
				case time.Since(time.Unix(issuedAt, 0)) >= 5*time.Minute:
					t.Error("a request has an expired session")
				default:
					writeSuccess(writer, request)
				}
			})
			failureCount := 0
			for startedAt := time.Now(); time.Since(startedAt) < 11*time.Minute; time.Sleep(time.Second) {
				ctx, cancel := context.WithTimeout(t.Context(), 3*latency)
				if _, err := store.GetObject(ctx, "object", objectstore.NoETag); err != nil {
					failureCount++
				}
				cancel()
			}
			if failureCount != expectedFailureCount || sessionCount.Load() != 4 {
				t.Errorf("lostNumber=%d: failureCount=%d sessionCount=%d, expected %d and 4", lostNumber, failureCount, sessionCount.Load(), expectedFailureCount)
			}
		})
	}
}

func TestSessionHasEncryptionHeaders(t *testing.T) {
	server := startMockServer(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case !request.URL.Query().Has("session"):
			writeSuccess(writer, request)
		case request.Header.Get("X-Amz-Server-Side-Encryption") == "aws:kms" && request.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id") == "key":
			writeSession(writer)
		default:
			writeError(writer, http.StatusForbidden, "AccessDenied")
		}
	})
	for keyID, expectedText := range map[string]string{"key": "<nil>", "other": "s3express:CreateSession; a bucket policy may also require the encryption"} {
		store, err := OpenStore(t.Context(), Options{
			Bucket: directoryBucket, Endpoints: []string{server.URL}, Region: defaultRegion, Credentials: testCredentials, Encryption: "aws:kms", KMSKeyID: keyID,
		})
		if err == nil {
			err = sendOperation(t, store, operationPut)
		}
		if !strings.Contains(fmt.Sprint(err), expectedText) {
			t.Errorf("keyID=%s: error=%v, expected %q", keyID, err, expectedText)
		}
	}
}

func TestListingOfDirectoryBucketOutlastsRequestTimeout(t *testing.T) {
	const pageCount = 300
	synctest.Test(t, func(t *testing.T) {
		var listCount atomic.Int32
		store := openVirtualDirectoryBucket(t, 100*time.Millisecond, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("session") {
				writeSession(writer)
				return
			}
			listCount.Add(1)
			index, _ := strconv.Atoi(request.URL.Query().Get("continuation-token"))
			fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>"+
				"<Contents><Key>objects/a%03d</Key><ETag>1</ETag></Contents><Contents><Key>objects/b%03[3]d</Key><ETag>1</ETag></Contents></ListBucketResult>",
				index+1 < pageCount, index+1, pageCount-index)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		client, err := storeio.NewClient(store, config.NewConfig())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close(t.Context())
		objects, err := client.ListObjects(ctx, "objects/a")
		isSorted := slices.IsSortedFunc(objects, func(left, right objectstore.ObjectInfo) int { return strings.Compare(left.Name, right.Name) })
		if err != nil || len(objects) != pageCount || !isSorted || listCount.Load() > 2*pageCount {
			t.Errorf("err=%v objectCount=%d isSorted=%t listCount=%d, expected %d objects in order", err, len(objects), isSorted, listCount.Load(), pageCount)
		}
	})
}
