package storenode_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/conformance"
)

func TestClusterPassesConformanceChecks(t *testing.T) {
	for _, nodeCount := range []int{1, 4} {
		t.Run(fmt.Sprintf("nodeCount=%d", nodeCount), func(t *testing.T) {
			report, err := conformance.RunChecks(newContext(t), startCluster(t, nodeCount, control.ProfileNone).store, nil)
			requireNoError(t, err)
			for _, result := range report.Results {
				if result.Err != nil {
					t.Errorf("check %s: %v", result.Name, result.Err)
				}
			}
		})
	}
}

// The SDK with its default middleware signs names that need escaping, and pages
// through a listing that spans directories and shards.
func TestDefaultSDKClientReadsWhatItWrote(t *testing.T) {
	cluster := startCluster(t, 3, control.ProfileNone)
	ctx, key := newContext(t), cluster.GetCredentials()
	client := s3.New(s3.Options{
		Region: "eu-west-1", BaseEndpoint: &cluster.endpoints[0], UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(key.AccessKeyID, key.SecretAccessKey, ""),
	})
	names := []string{"a b/<c>&d", "a b/x//y", "a b/ü+%2F?=", "a", "a/b/c/d", "z/"}
	for _, name := range names {
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(control.Bucket), Key: &name, Body: strings.NewReader(name)})
		requireNoError(t, err)
		object, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: new(control.Bucket), Key: &name})
		requireNoError(t, err)
		body, err := io.ReadAll(object.Body)
		requireNoError(t, errors.Join(err, object.Body.Close()))
		if string(body) != name {
			t.Errorf("name=%q: body=%q, expected the name", name, body)
		}
	}
	for prefix, expected := range map[string][]string{"": names, "a b/": names[:3], "a": names[:5], "a/b/c/": names[4:5], "b": nil} {
		var listed []string
		input := &s3.ListObjectsV2Input{Bucket: new(control.Bucket), Prefix: &prefix, MaxKeys: new(int32(2))}
		for pages := s3.NewListObjectsV2Paginator(client, input); pages.HasMorePages(); {
			page, err := pages.NextPage(ctx)
			requireNoError(t, err)
			for _, object := range page.Contents {
				listed = append(listed, aws.ToString(object.Key))
			}
		}
		if expected = slices.Sorted(slices.Values(expected)); !slices.Equal(listed, expected) {
			t.Errorf("prefix=%q: listed %q, expected %q", prefix, listed, expected)
		}
	}
}

func TestNodeRefusesInvalidRequests(t *testing.T) {
	cluster := startCluster(t, 1, control.ProfileNone)
	setHeader := func(name, value string) func(*http.Request) {
		return func(request *http.Request) { request.Header.Set(name, value) }
	}
	removeSignature := setHeader("Authorization", "")
	replaceBody := func(request *http.Request) { request.Body = io.NopCloser(strings.NewReader("null")) }
	for _, test := range []struct {
		method, path  string
		changeRequest func(*http.Request)
		expectedCode  string
	}{
		{"PUT", "/ledger/a", removeSignature, "AccessDenied"},
		{"GET", control.StatusPath, removeSignature, "AccessDenied"},
		{"GET", control.PeerPath, removeSignature, "AccessDenied"},
		{"PUT", control.IsolationPath, removeSignature, "AccessDenied"},
		{"PUT", control.IsolationPath, replaceBody, "XAmzContentSHA256Mismatch"},
		{"PUT", "/ledger/a", replaceBody, "XAmzContentSHA256Mismatch"},
		{"PUT", "/ledger/a", setHeader("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD"), "SignatureDoesNotMatch"},
		{"PUT", "/ledger/a", func(request *http.Request) { request.URL.Path = "/ledger/b" }, "SignatureDoesNotMatch"},
		{"PUT", "/ledger/a", setHeader("X-Amz-Date", "1"), "AuthorizationHeaderMalformed"},
		{"PUT", "/other/a", nil, "NoSuchBucket"},
		{"PUT", "/ledger/", nil, "NotImplemented"},
		{"PUT", "/ledger/a?acl", nil, "NotImplemented"},
		{"PUT", "/ledger/a", setHeader("If-None-Match", `"abc"`), "NotImplemented"},
		{"PUT", "/ledger/a", setHeader("If-Match", "not an ETag"), "NoSuchKey"},
		{"PUT", "/ledger/" + strings.Repeat("a", 1025), nil, "KeyTooLongError"},
		{"PUT", "/ledger/%00a", nil, "InvalidArgument"},
		{"PUT", "/ledger/%FF", nil, "InvalidArgument"},
		{"DELETE", "/ledger/a", nil, "MethodNotAllowed"},
		{"GET", "/ledger/a", setHeader("Range", "bytes=0-1"), "NotImplemented"},
		{"GET", "/ledger?list-type=2&delimiter=/", nil, "NotImplemented"},
		{"GET", "/ledger?list-type=2&max-keys=-1", nil, "InvalidArgument"},
		{"GET", "/ledger?list-type=2&continuation-token=" + url.QueryEscape("*"), nil, "InvalidArgument"},
	} {
		request, err := control.NewSignedRequest(newContext(t), cluster.GetCredentials(), test.method, cluster.endpoints[0]+test.path, []byte("true"))
		requireNoError(t, err)
		if test.changeRequest != nil {
			test.changeRequest(request)
		}
		requireErrorCode(t, request, test.expectedCode)
	}
	request, err := control.NewSignedRequest(newContext(t), cluster.GetCredentials(), "PUT", cluster.endpoints[0]+"/ledger/a", make([]byte, 32<<20+1))
	requireNoError(t, err)
	request.Header.Set("Expect", "100-continue")
	requireErrorCode(t, request, "EntityTooLarge")

	for _, key := range []control.Credentials{
		{AccessKeyID: "other", SecretAccessKey: cluster.GetCredentials().SecretAccessKey},
		{AccessKeyID: cluster.GetCredentials().AccessKeyID, SecretAccessKey: "other"},
	} {
		_, err := openStore(t, key, cluster.endpoints...).PutObject(newContext(t), "a", nil, objectstore.NoETag)
		if !errors.Is(err, objectstore.ErrRejected) {
			t.Errorf("credentials=%v: error=%v, expected ErrRejected", key, err)
		}
	}
	if usage := cluster.getStatistics().Usage; usage != (control.Usage{}) {
		t.Errorf("usage=%+v after refused requests, expected no objects", usage)
	}
}

func requireErrorCode(t *testing.T, request *http.Request, expectedCode string) {
	t.Helper()
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	if response.StatusCode < http.StatusBadRequest || !bytes.Contains(body, []byte("<Code>"+expectedCode+"</Code>")) {
		t.Errorf("%s %.80s: %s %s, expected %s", request.Method, request.URL, response.Status, body, expectedCode)
	}
}

func TestStatisticsCountBilledRequestsAndObjects(t *testing.T) {
	cluster := startCluster(t, 3, control.ProfileNone)
	ctx, store := newContext(t), cluster.nodeStores[0]
	etag, err := store.PutObject(ctx, "a/b/node", make([]byte, 1000), objectstore.NoETag)
	requireNoError(t, err)
	_, err = store.PutObject(ctx, "a/c/head", make([]byte, 65), objectstore.NoETag)
	requireNoError(t, err)
	markerETag, err := store.PutObject(ctx, "a/b/node", make([]byte, 64), etag)
	requireNoError(t, err)
	if _, err = store.PutObject(ctx, "a/b/node", make([]byte, 1), etag); !errors.Is(err, objectstore.ErrPreconditionFailed) {
		t.Fatalf("PUT with an old ETag: error=%v, expected ErrPreconditionFailed", err)
	}
	if _, err = store.GetObject(ctx, "a/b/node", markerETag); !errors.Is(err, objectstore.ErrNotModified) {
		t.Fatalf("GET with the current ETag: error=%v, expected ErrNotModified", err)
	}
	_, err = store.ListObjects(ctx, "a/", "")
	requireNoError(t, err)
	expectedUsage := control.Usage{ObjectCount: 1, ObjectBytes: 65, MarkerCount: 1, MarkerBytes: 64}
	if usage := cluster.getStatistics().Usage; usage != expectedUsage {
		t.Errorf("usage=%+v, expected %+v", usage, expectedUsage)
	}

	// The counts of a node outlast it.
	requireNoError(t, cluster.KillNode(ctx, 0))
	statistics := cluster.getStatistics()
	expected := control.RequestCounts{GetCount: 1, PutCount: 4, ListCount: 1, BytesIn: 1130, BytesOut: statistics.Requests.BytesOut}
	if statistics.Requests != expected || expected.BytesOut == 0 || !slices.Equal(statistics.UnreachableNodes, []int{0}) {
		t.Errorf("requests=%+v unreachableNodes=%v, expected %+v and node 0", statistics.Requests, statistics.UnreachableNodes, expected)
	}
}

// Of PUTs that race for one name, one wins, and an overlapping loser gets 409.
func TestRealisticProfileReportsRacingWrites(t *testing.T) {
	const writerCount = 8
	cluster := startCluster(t, 1, control.ProfileNone)
	requireNoError(t, cluster.SetProfile(newContext(t), control.ProfileRealistic))
	round := 0
	retryUntilSuccess(t, func(ctx context.Context) error {
		round++
		var writeCount, conflictCount atomic.Int64
		var writers sync.WaitGroup
		for range writerCount {
			writers.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, loadRequestExpiry)
				defer cancel()
				if _, err := cluster.store.PutObject(ctx, fmt.Sprint("race/", round), nil, objectstore.NoETag); err == nil {
					writeCount.Add(1)
				} else if errors.Is(err, objectstore.ErrConcurrentWrite) {
					conflictCount.Add(1)
				}
			})
		}
		writers.Wait()
		if writeCount.Load() > 1 {
			t.Fatalf("writeCount=%d, expected at most 1", writeCount.Load())
		}
		if conflictCount.Load() == 0 {
			return errors.New("no PUT got 409")
		}
		return nil
	})
}
