package storenode_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/conformance"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/objectstore/s3store"
)

func (c *testCluster) getDirectoryOptions(prefix string) s3store.Options {
	key := c.GetCredentials()
	return s3store.Options{
		Bucket: control.DirectoryBucket, Prefix: prefix, Endpoints: c.endpoints, Region: "us-east-1",
		Credentials: credentials.NewStaticCredentialsProvider(key.AccessKeyID, key.SecretAccessKey, "token"),
	}
}

func (c *testCluster) endSessions() {
	request, err := control.NewSignedRequest(newContext(c.tb), c.GetCredentials(), http.MethodPut, c.endpoints[0]+control.EndSessionsPath, nil)
	requireNoError(c.tb, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(c.tb, err)
	if requireNoError(c.tb, response.Body.Close()); response.StatusCode != http.StatusOK {
		c.tb.Fatalf("status=%d, expected 200", response.StatusCode)
	}
}

func TestDirectoryBucketPassesConformanceChecksAcrossSessions(t *testing.T) {
	ctx, cluster := newContext(t), startCluster(t, 1, control.ProfileNone)
	options := cluster.getDirectoryOptions("prefix")
	store, err := s3store.OpenStore(ctx, options)
	requireNoError(t, err)
	_, err = conformance.RunChecks(ctx, store, func(result conformance.Result) {
		if result.Err != nil {
			t.Errorf("%s: %v", result.Name, result.Err)
		}
		cluster.endSessions()
	})
	requireNoError(t, err)

	options.Credentials = credentials.NewStaticCredentialsProvider("unknown", "secret", "")
	if store, err = s3store.OpenStore(ctx, options); err == nil {
		_, err = store.GetObject(ctx, "object", objectstore.NoETag)
	}
	if !errors.Is(err, objectstore.ErrRejected) {
		t.Errorf("GetObject after a refused CreateSession returned %v, expected ErrRejected", err)
	}
}

// The SDK's own client validates the protocol of the stand-in.
func TestDirectoryBucketListsInNoOrder(t *testing.T) {
	ctx, cluster := newContext(t), startCluster(t, 3, control.ProfileNone)
	options := cluster.getDirectoryOptions("")
	client := s3.New(s3.Options{BaseEndpoint: &cluster.endpoints[0], UsePathStyle: true, Region: options.Region, Credentials: options.Credentials})
	var expected, listed []string
	for index := range 10 {
		expected = append(expected, fmt.Sprint("directory/", index))
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: &options.Bucket, Key: &expected[index], Body: strings.NewReader("body")})
		requireNoError(t, err)
	}
	for pages := s3.NewListObjectsV2Paginator(client, &s3.ListObjectsV2Input{Bucket: &options.Bucket, Prefix: new("directory/"), MaxKeys: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		requireNoError(t, err)
		listed = append(listed, *page.Contents[0].Key)
	}
	if slices.IsSorted(listed) || !slices.Equal(slices.Sorted(slices.Values(listed)), expected) {
		t.Errorf("listed %q, expected another order of %q", listed, expected)
	}
	if _, err := client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &options.Bucket, Prefix: new("directory")}); err == nil {
		t.Error("err=nil for a prefix without a final '/', expected InvalidRequest")
	}
	cluster.endSessions()
	if _, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: &options.Bucket, Key: &expected[0]}); err == nil || !strings.Contains(err.Error(), "ExpiredToken") {
		t.Errorf("err=%v, expected ExpiredToken", err)
	}
}

func TestBackupInDirectoryBucketRestoresEveryIncrement(t *testing.T) {
	const passCount = 5
	ctx, cluster := newContext(t), startCluster(t, 1, control.ProfileNone)
	store, err := s3store.OpenStore(ctx, cluster.getDirectoryOptions("database"))
	requireNoError(t, err)
	backup, err := s3store.OpenStore(ctx, cluster.getDirectoryOptions("backup"))
	requireNoError(t, err)
	db, err := ledger.OpenDatabase(ctx, store)
	requireNoError(t, err)
	defer db.Close(ctx)
	for pass := range passCount {
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tx.PutValue(fmt.Sprint("key", pass), nil)
			return nil
		})
		requireNoError(t, err)
		_, err = admin.BackUpDatabase(ctx, db, backup, admin.BackupOptions{})
		requireNoError(t, err)
	}
	destination := memstore.NewStore()
	_, err = admin.RestoreDatabase(ctx, destination, backup, admin.RestoreOptions{JobID: "restore"})
	requireNoError(t, err)
	restored, err := ledger.OpenDatabase(ctx, destination)
	requireNoError(t, err)
	defer restored.Close(ctx)
	if entries, err := restored.GetRange(ctx, ledger.Query{}); err != nil || len(entries) != passCount {
		t.Errorf("entryCount=%d err=%v, expected %d", len(entries), err, passCount)
	}
}
