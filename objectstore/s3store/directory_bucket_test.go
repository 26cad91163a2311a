package s3store_test

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/conformance"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/objectstore/s3store"
)

const directoryBucketName = "ledger--use1-az4--x-s3"

// directoryBucket is a mock with the documented differences of S3 Express One Zone. It does not verify signatures.
type directoryBucket struct {
	objects objectstore.Store
	// Only the session with the index sessionIndex is valid.
	sessionIndex atomic.Int32
}

func (b *directoryBucket) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writeError := func(status int, code string) {
		writer.WriteHeader(status)
		_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
	}
	ctx, header, query := request.Context(), request.Header, request.URL.Query()
	body, _ := io.ReadAll(request.Body)
	name := strings.TrimPrefix(strings.TrimPrefix(request.URL.Path, "/"+directoryBucketName), "/")
	session, authorization := "session"+strconv.Itoa(int(b.sessionIndex.Load())), header.Get("Authorization")
	var object objectstore.Object
	var err error
	switch {
	case !strings.Contains(authorization, "/s3express/aws4_request") || query.Has("session") && !strings.Contains(authorization, "=account/"):
		writeError(http.StatusForbidden, "AccessDenied")
		return
	case query.Has("session"):
		object.Body = fmt.Appendf(nil, "<CreateSessionResult><Credentials><SessionToken>%s</SessionToken><SecretAccessKey>secret</SecretAccessKey>"+
			"<AccessKeyId>%[1]s</AccessKeyId><Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></CreateSessionResult>", session)
	case header.Get("X-Amz-S3session-Token") != session || !strings.Contains(authorization, "="+session+"/"):
		writeError(http.StatusBadRequest, "ExpiredToken")
		return
	case header.Get("X-Amz-Security-Token") != "" || header.Get("Content-Md5") != "" || !strings.Contains(authorization, "x-amz-s3session-token") ||
		query.Get("prefix") != "" && !strings.HasSuffix(query.Get("prefix"), "/"):
		writeError(http.StatusBadRequest, "InvalidRequest")
		return
	case name == "":
		object.Body, err = b.listInReverseOrder(request)
	case request.Method == http.MethodPut:
		object.ETag, err = b.objects.PutObject(ctx, name, body, objectstore.ETag(header.Get("If-Match")))
	default:
		object, err = b.objects.GetObject(ctx, name, objectstore.NoETag)
	}
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		writeError(http.StatusNotFound, "NoSuchKey")
	case err != nil:
		writeError(http.StatusPreconditionFailed, "PreconditionFailed")
	default:
		writer.Header().Set("Etag", string(object.ETag))
		_, _ = writer.Write(object.Body)
	}
}

func (b *directoryBucket) listInReverseOrder(request *http.Request) ([]byte, error) {
	type listEntry struct {
		Key  string
		ETag objectstore.ETag
		Size int64
	}
	page, err := b.objects.ListObjects(request.Context(), request.FormValue("prefix"), request.FormValue("continuation-token"))
	if err != nil {
		return nil, err
	}
	document := struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		IsTruncated           bool
		NextContinuationToken string
		Contents              []listEntry
	}{IsTruncated: page.NextToken != "", NextContinuationToken: page.NextToken}
	for _, object := range slices.Backward(page.Objects) {
		document.Contents = append(document.Contents, listEntry{object.Name, object.ETag, object.Size})
	}
	return xml.Marshal(document)
}

func TestDirectoryBucket(t *testing.T) {
	bucket := &directoryBucket{objects: memstore.NewStore()}
	server := httptest.NewServer(bucket)
	defer server.Close()
	ctx := t.Context()
	options := s3store.Options{
		Bucket: directoryBucketName, Prefix: "prefix", Endpoints: []string{server.URL}, Region: "us-east-1",
		Credentials: credentials.NewStaticCredentialsProvider("account", "secret", "token"),
	}
	store, err := s3store.OpenStore(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	_, err = conformance.RunChecks(ctx, store, func(result conformance.Result) {
		if result.Err != nil {
			t.Errorf("%s: %v", result.Name, result.Err)
		}
		bucket.sessionIndex.Add(1)
	})
	if err != nil {
		t.Fatal(err)
	}

	// The SDK's own client validates the mock's protocol.
	client := s3.New(s3.Options{BaseEndpoint: &server.URL, UsePathStyle: true, Region: options.Region, Credentials: options.Credentials})
	if _, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: &options.Bucket, Key: new("prefix/sdk"), Body: strings.NewReader("body")}); err != nil {
		t.Errorf("PutObject of the SDK: %v", err)
	}

	options.Credentials = credentials.NewStaticCredentialsProvider("unknown", "secret", "")
	if store, err = s3store.OpenStore(ctx, options); err == nil {
		_, err = store.GetObject(ctx, "sdk", objectstore.NoETag)
	}
	if !errors.Is(err, objectstore.ErrRejected) {
		t.Errorf("GetObject after a refused CreateSession returned %v, expected ErrRejected", err)
	}
}
