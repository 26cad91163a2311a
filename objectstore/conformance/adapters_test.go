package conformance_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"go/build"
	"hash/crc32"
	"hash/crc64"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/azurestore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/objectstore/s3store"
)

// httpAdapter is one way to open a store of an HTTP service. Each must pass all guardChecks.
type httpAdapter struct {
	// name starts with the name of the package.
	name      string
	protocol  *protocol
	openStore func(t *testing.T, endpoint string) (objectstore.Store, error)
	// hasFixedSigningTime means that the SDK's signer takes the local time.
	hasFixedSigningTime bool
	// lacksVersioning means that the service never keeps old versions.
	lacksVersioning bool
}

var httpAdapters = []httpAdapter{
	{name: "s3store", protocol: &s3Protocol, openStore: func(t *testing.T, endpoint string) (objectstore.Store, error) {
		return openS3Store(t, endpoint, "bucket")
	}},
	{name: "s3store directory bucket", protocol: &s3Protocol, lacksVersioning: true, openStore: func(t *testing.T, endpoint string) (objectstore.Store, error) {
		return openS3Store(t, endpoint, "bucket--use1-az4--x-s3")
	}},
	{name: "s3store client", protocol: &s3Protocol, openStore: func(_ *testing.T, endpoint string) (objectstore.Store, error) {
		return s3store.NewStoreFromClient(s3.New(s3.Options{
			BaseEndpoint: &endpoint, Region: "us-east-1", Credentials: s3Credentials, UsePathStyle: true, HTTPClient: smithyhttp.ClientDoFunc(new(http.Client).Do),
		}), "bucket", "")
	}},
	{name: "azurestore", protocol: &azureProtocol, openStore: func(t *testing.T, endpoint string) (objectstore.Store, error) {
		t.Setenv(azurestore.ConnectionStringVariable, azureCredentials+endpoint)
		return azurestore.OpenStore("azblob://container")
	}},
	{name: "azurestore client", protocol: &azureProtocol, hasFixedSigningTime: true, openStore: func(_ *testing.T, endpoint string) (objectstore.Store, error) {
		client, err := container.NewClientFromConnectionString(azureCredentials+endpoint, "container", nil)
		if err != nil {
			return nil, err
		}
		return azurestore.NewStoreFromClient(client, "")
	}},
}

var (
	s3Credentials    = credentials.NewStaticCredentialsProvider("key", "secret-of-at-least-112-bits", "")
	azureCredentials = "AccountName=account;AccountKey=" + base64.StdEncoding.EncodeToString([]byte("secret-of-at-least-112-bits")) + ";BlobEndpoint="
)

func openS3Store(t *testing.T, endpoint, bucket string) (objectstore.Store, error) {
	return s3store.OpenStore(t.Context(), s3store.Options{Bucket: bucket, Endpoints: []string{endpoint}, Region: "us-east-1", Credentials: s3Credentials})
}

func TestEveryPackageWithHTTPIsListedAsAdapter(t *testing.T) {
	entries, err := os.ReadDir("..")
	requireNoError(t, err)
	var expected, listed []string
	for _, entry := range entries {
		if found, err := build.ImportDir("../"+entry.Name(), 0); err == nil && slices.Contains(found.Imports, "net/http") {
			expected = append(expected, entry.Name())
		}
	}
	for _, adapter := range httpAdapters {
		listed = append(listed, strings.Fields(adapter.name)[0])
	}
	if slices.Sort(listed); !slices.Equal(slices.Compact(listed), expected) {
		t.Errorf("httpAdapters has the packages %q, expected %q", listed, expected)
	}
}

// protocol is what differs between the mocks of two services.
type protocol struct {
	dateHeader, dateLayout, versionHeader string
	putStatus                             int
	// The codes of error responses.
	missingCode, conditionCode, checksumCode, skewCode, denialCode string
	// serveBucket answers a request that names no object.
	serveBucket func(*mockService, http.ResponseWriter, *http.Request)
}

var s3Protocol = protocol{
	dateHeader: "X-Amz-Date", dateLayout: "20060102T150405Z", versionHeader: "X-Amz-Version-Id", putStatus: http.StatusOK,
	missingCode: "NoSuchKey", conditionCode: "PreconditionFailed", checksumCode: "BadDigest", skewCode: "RequestTimeTooSkewed", denialCode: "AccessDenied",
	serveBucket: func(m *mockService, writer http.ResponseWriter, request *http.Request) {
		switch query := request.URL.Query(); {
		case query.Has("session"):
			fmt.Fprint(writer, "<CreateSessionResult><Credentials><AccessKeyId>key</AccessKeyId><SecretAccessKey>secret-of-at-least-112-bits</SecretAccessKey>",
				"<SessionToken>token</SessionToken></Credentials></CreateSessionResult>")
		case query.Has("versioning"):
			fmt.Fprint(writer, "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
		case query.Has("versions"):
			isFirst, versionID := !query.Has("key-marker"), "null"
			if !isFirst && m.hasOldVersion.Load() {
				versionID = "3HL4kqtJ"
			}
			fmt.Fprintf(writer, "<ListVersionsResult><IsTruncated>%t</IsTruncated><NextKeyMarker>a</NextKeyMarker><Version><VersionId>%s</VersionId></Version></ListVersionsResult>", isFirst, versionID)
		default:
			fmt.Fprint(writer, "<ListBucketResult><IsTruncated>false</IsTruncated>")
			for _, name := range m.listedNames {
				fmt.Fprintf(writer, "<Contents><Key>%s</Key><ETag>1</ETag><Size>1</Size></Contents>", name)
			}
			fmt.Fprint(writer, "</ListBucketResult>")
		}
	},
}

var azureProtocol = protocol{
	dateHeader: "X-Ms-Date", dateLayout: http.TimeFormat, versionHeader: "X-Ms-Version-Id", putStatus: http.StatusCreated,
	missingCode: "BlobNotFound", conditionCode: "ConditionNotMet", checksumCode: "Md5Mismatch", skewCode: "AuthenticationFailed", denialCode: "AuthorizationPermissionMismatch",
	serveBucket: func(m *mockService, writer http.ResponseWriter, request *http.Request) {
		nextMarker := ""
		fmt.Fprint(writer, "<EnumerationResults><Blobs>")
		for _, name := range m.listedNames {
			fmt.Fprintf(writer, "<Blob><Name>%s</Name><Properties><Etag>1</Etag><Content-Length>1</Content-Length></Properties></Blob>", name)
		}
		switch {
		case !isVersionRequest(request):
		case !request.URL.Query().Has("marker"):
			nextMarker = "a"
		case m.hasOldVersion.Load():
			fmt.Fprint(writer, "<Blob><Name>object</Name><VersionId>2026-01-01T00:00:00.0000000Z</VersionId></Blob>")
		}
		fmt.Fprintf(writer, "</Blobs><NextMarker>%s</NextMarker></EnumerationResults>", nextMarker)
	},
}

// isVersionRequest reports whether request asks for the versions or the versioning of a bucket.
func isVersionRequest(request *http.Request) bool {
	return strings.Contains(request.URL.RawQuery, "version")
}

// mockService serves one bucket. It verifies each checksum that a PUT has, and the signing time, but no signature.
type mockService struct {
	*protocol
	objects     *memstore.Store
	listedNames []string
	clockOffset time.Duration
	// hasOldVersion adds a version to the second page of their listing. No other response shows it.
	hasOldVersion atomic.Bool
}

func newMockService(adapter httpAdapter) *mockService {
	return &mockService{protocol: adapter.protocol, objects: memstore.NewStore()}
}

func writeError(writer http.ResponseWriter, statusCode int, code, message string) {
	writer.Header().Set("X-Ms-Error-Code", code)
	writer.WriteHeader(statusCode)
	fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}

func hasWrongChecksum(header http.Header, body []byte) bool {
	for name, computeChecksum := range map[string]func() []byte{
		"Content-Md5":          func() []byte { digest := md5.Sum(body); return digest[:] },
		"X-Amz-Checksum-Crc32": func() []byte { return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)) },
		"X-Ms-Content-Crc64": func() []byte {
			return binary.LittleEndian.AppendUint64(nil, crc64.Checksum(body, crc64.MakeTable(0x9A6C9329AC4BC9B5)))
		},
	} {
		if sent := header.Get(name); sent != "" && sent != base64.StdEncoding.EncodeToString(computeChecksum()) {
			return true
		}
	}
	return false
}

func (m *mockService) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	now := time.Now().Add(m.clockOffset).UTC()
	writer.Header().Set("Date", now.Format(http.TimeFormat))
	body, _ := io.ReadAll(request.Body)
	_, name, _ := strings.Cut(request.URL.Path[1:], "/")
	signingTime, _ := time.Parse(m.dateLayout, request.Header.Get(m.dateHeader))
	var object objectstore.Object
	var err error
	statusCode := http.StatusOK
	switch {
	case now.Sub(signingTime).Abs() > 15*time.Minute:
		writeError(writer, http.StatusForbidden, m.skewCode, "")
		return
	case hasWrongChecksum(request.Header, body):
		writeError(writer, http.StatusBadRequest, m.checksumCode, "")
		return
	case name == "":
		writer.Header().Set("Content-Type", "application/xml")
		m.serveBucket(m, writer, request)
		return
	case request.Method == http.MethodPut:
		statusCode = m.putStatus
		object.ETag, err = m.objects.PutObject(request.Context(), name, body, objectstore.ETag(request.Header.Get("If-Match")))
	default:
		object, err = m.objects.GetObject(request.Context(), name, objectstore.NoETag)
	}
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		writeError(writer, http.StatusNotFound, m.missingCode, "")
	case err != nil:
		writeError(writer, http.StatusPreconditionFailed, m.conditionCode, "")
	default:
		writer.Header().Set("Etag", string(object.ETag))
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.WriteHeader(statusCode)
		_, _ = io.Copy(writer, bytes.NewReader(object.Body))
	}
}
