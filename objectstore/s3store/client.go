package s3store

import (
	"bytes"
	"context"
	"crypto/fips140"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/auth"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/internal/guard"
)

const (
	emptyPayloadHash  = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	unsignedPayload   = "UNSIGNED-PAYLOAD"
	payloadHashHeader = "X-Amz-Content-Sha256"
	// From continueThreshold bytes, a body waits for the server to accept the header, as in the SDK.
	continueThreshold = 2 << 20
)

// bucketClient sends signed requests to one bucket on one server. It uses the
// endpoint rules, credentials and signer of an SDK client, but not its
// middleware stack, which costs twice as much CPU as the rest of a request.
type bucketClient struct {
	httpClient  s3.HTTPClient
	credentials aws.CredentialsProvider // nil sends unsigned requests.
	signer      s3.HTTPSignerV4
	// usesSessions means that credentials are those of a directory bucket's session.
	usesSessions bool

	bucketURL     url.URL
	header        http.Header // Part of every request.
	signingName   string
	signingRegion string
	putHeader     http.Header // Part of every PUT.
	clock         *serverClock

	health          endpointHealth
	hasRefusedProbe [len(conditionHeaders)]atomic.Bool
}

// serverClock is what the clients of a Store know of their servers' time.
type serverClock struct {
	estimator objectstore.ClockEstimator
	signing   guard.SigningClock
}

// request is an S3 request, independent of the server that receives it.
type request struct {
	operation operation
	key       string // Empty for a LIST.
	query     url.Values
	// conditionHeader, if set, is sent with conditionValue.
	conditionHeader, conditionValue string
	body                            []byte
}

// newBucketClient evaluates the SDK's endpoint rules once. Their result does not
// depend on the key.
func newBucketClient(ctx context.Context, options s3.Options, bucket string, putHeader http.Header, clock *serverClock) (*bucketClient, error) {
	resolved, err := options.EndpointResolverV2.ResolveEndpoint(ctx, s3.EndpointParameters{
		Bucket: &bucket, Region: &options.Region, Endpoint: options.BaseEndpoint,
		ForcePathStyle: &options.UsePathStyle, Accelerate: &options.UseAccelerate,
		UseFIPS:      new(options.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled),
		UseDualStack: new(options.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled),
	})
	if err != nil {
		return nil, fmt.Errorf("%w: resolve the endpoint of bucket %q in region %q: %w", ErrInvalidOptions, bucket, options.Region, err)
	}
	client := &bucketClient{
		httpClient: options.HTTPClient, credentials: options.Credentials, signer: options.HTTPSignerV4,
		bucketURL: resolved.URI, signingName: "s3", signingRegion: options.Region, putHeader: putHeader, clock: clock,
		// Without Accept-Encoding, net/http requests gzip and decompresses the body.
		header: http.Header{"Accept-Encoding": {"identity"}, "User-Agent": {"ledger"}},
	}
	maps.Copy(client.header, resolved.Headers)
	authOptions, _ := auth.GetAuthOptions(&resolved.Properties)
	for _, option := range authOptions {
		requiresSession := option.SchemeID == "sigv4-s3express"
		if requiresSession || option.SchemeID == auth.SchemeIDSigV4 || option.SchemeID == "sigv4" {
			if name, isSet := smithyhttp.GetSigV4SigningName(&option.SignerProperties); isSet {
				client.signingName = name
			}
			if region, isSet := smithyhttp.GetSigV4SigningRegion(&option.SignerProperties); isSet {
				client.signingRegion = region
			}
			if requiresSession {
				client.enableSessions()
			}
			return client, nil
		}
	}
	if len(authOptions) > 0 {
		return nil, fmt.Errorf("%w: bucket %q requires the signature scheme %s; use a general purpose or directory bucket",
			ErrInvalidOptions, bucket, authOptions[0].SchemeID)
	}
	return client, nil
}

// sendRequest repeats input only after its signature was refused, which proves that it
// had no effect: at most once for the signing time and once for the credentials.
func (c *bucketClient) sendRequest(ctx context.Context, input *request) (response, error) {
	const maxRenewalCount = 2
	for renewalCount := 0; ; renewalCount++ {
		httpRequest := c.newHTTPRequest(ctx, input)
		used, err := c.signRequest(httpRequest)
		if err != nil {
			return response{}, err
		}
		output, err := c.exchangeMessages(httpRequest)
		failure, isResponse := errors.AsType[*responseError](err)
		if !isResponse || renewalCount == maxRenewalCount || !c.renewSigningInput(ctx, used, failure) {
			return output, err
		}
	}
}

// exchangeMessages returns a *responseError for a status other than 2xx.
func (c *bucketClient) exchangeMessages(httpRequest *http.Request) (response, error) {
	sentAt := time.Now()
	httpResponse, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return response{}, err
	}
	defer httpResponse.Body.Close()
	if err := guard.CheckRedirect(httpResponse); err != nil {
		return response{}, err
	}
	serverTime, err := http.ParseTime(httpResponse.Header.Get("Date"))
	if err == nil {
		c.clock.estimator.RecordReply(sentAt, serverTime, time.Second)
	}
	output, err := readResponseBody(httpResponse)
	if err == nil {
		c.health.recordResponse()
	}
	// S3 can report an error in the body of a 200 response to a write.
	if output.statusCode >= http.StatusMultipleChoices || httpRequest.Method == http.MethodPut && bytes.Contains(output.body, []byte("<Error>")) {
		err = newResponseError(output, serverTime)
	} else if err == nil {
		err = guard.CheckSuccess(httpRequest.Method, output.statusCode, output.header, output.body)
	}
	return output, err
}

func (c *bucketClient) newHTTPRequest(ctx context.Context, input *request) *http.Request {
	// A valid key consists of characters that a URL path does not escape.
	target := c.bucketURL
	if input.key != "" || target.Path == "" {
		target.Path = strings.TrimSuffix(target.Path, "/") + "/" + input.key
	}
	target.RawQuery = strings.ReplaceAll(input.query.Encode(), "+", "%20")
	httpRequest := (&http.Request{Method: http.MethodGet, URL: &target, ProtoMajor: 1, ProtoMinor: 1, Header: make(http.Header, 8)}).WithContext(ctx)
	if input.conditionHeader != "" {
		httpRequest.Header[input.conditionHeader] = []string{input.conditionValue}
	}
	payloadHash := emptyPayloadHash
	if input.operation == operationPut {
		httpRequest.Method = http.MethodPut
		httpRequest.Header["Content-Type"] = []string{"application/octet-stream"}
		digests := storehint.GetDigests(ctx, input.body)
		checksumHeader, checksum := c.computeChecksum(input.body, digests)
		httpRequest.Header[checksumHeader] = []string{base64.StdEncoding.EncodeToString(checksum)}
		payloadHash = unsignedPayload
		if target.Scheme != "https" {
			digest := digests.GetSHA256()
			payloadHash = hex.EncodeToString(digest[:])
		}
		maps.Copy(httpRequest.Header, c.putHeader)
		if len(input.body) > 0 {
			// net/http repeats a PUT only if it has written none of it.
			httpRequest.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(input.body)), nil }
			httpRequest.Body, httpRequest.ContentLength = io.NopCloser(bytes.NewReader(input.body)), int64(len(input.body))
		}
		if len(input.body) >= continueThreshold {
			httpRequest.Header["Expect"] = []string{"100-continue"}
		}
	}
	httpRequest.Header[payloadHashHeader] = []string{payloadHash}
	maps.Copy(httpRequest.Header, c.header)
	return httpRequest
}

// computeChecksum prefers MD5, which every compatible server verifies. FIPS mode and directory buckets forbid it.
func (c *bucketClient) computeChecksum(body []byte, digests *storehint.Digests) (headerName string, checksum []byte) {
	if fips140.Enabled() || c.signingName == directorySigningName {
		return "X-Amz-Checksum-Crc32", binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body))
	}
	digest := digests.GetMD5()
	return "Content-Md5", digest[:]
}
