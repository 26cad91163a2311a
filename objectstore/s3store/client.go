package s3store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/auth"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	emptyPayloadHash  = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	unsignedPayload   = "UNSIGNED-PAYLOAD"
	signingTimeLayout = "20060102T150405Z"
	// maxClockSkew is the largest clock offset that every server accepts.
	maxClockSkew = 4 * time.Minute
)

// bucketClient sends signed requests to one bucket on one server. It uses the
// endpoint rules, credentials and signer of an SDK client, but not its
// middleware stack, which costs twice as much CPU as the rest of a request.
type bucketClient struct {
	transport   transport
	credentials aws.CredentialsProvider // nil sends unsigned requests.
	signer      s3.HTTPSignerV4

	bucketURL     url.URL
	header        http.Header // Part of every request.
	signingName   string
	signingRegion string
	// clockOffset is the server's time minus the local time, in nanoseconds. The
	// clients of a Store share it, so that one refused request corrects all.
	clockOffset *atomic.Int64
}

// request is an S3 request, independent of the server that receives it.
type request struct {
	operation operation
	key       string // Empty for a LIST.
	query     url.Values
	// conditionHeader, if set, is sent with conditionValue.
	conditionHeader, conditionValue string
	body                            []byte
	// spread, if set, is sent as spreadHeader.
	spread int
}

// getRoutingKey returns the key, or the prefix of a LIST.
func (r *request) getRoutingKey() string { return cmp.Or(r.key, r.query.Get("prefix")) }

// newBucketClient evaluates the SDK's endpoint rules once. Their result does not
// depend on the key.
func newBucketClient(ctx context.Context, options s3.Options, bucket string) (*bucketClient, error) {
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
		transport: clientTransport{options.HTTPClient}, credentials: options.Credentials, signer: options.HTTPSignerV4,
		bucketURL: resolved.URI, signingName: "s3", signingRegion: options.Region, clockOffset: new(atomic.Int64),
		// Without Accept-Encoding, net/http requests gzip and decompresses the body.
		header: http.Header{"Accept-Encoding": {"identity"}, "User-Agent": {"ledger"}},
	}
	maps.Copy(client.header, resolved.Headers)
	authOptions, _ := auth.GetAuthOptions(&resolved.Properties)
	for _, option := range authOptions {
		if option.SchemeID == auth.SchemeIDSigV4 || option.SchemeID == "sigv4" {
			if name, isSet := smithyhttp.GetSigV4SigningName(&option.SignerProperties); isSet {
				client.signingName = name
			}
			if region, isSet := smithyhttp.GetSigV4SigningRegion(&option.SignerProperties); isSet {
				client.signingRegion = region
			}
			return client, nil
		}
	}
	if len(authOptions) > 0 {
		return nil, fmt.Errorf("%w: bucket %q requires the signature scheme %s; use a general purpose bucket",
			ErrInvalidOptions, bucket, authOptions[0].SchemeID)
	}
	return client, nil
}

// sendRequest transmits input once. A status other than 2xx is a *responseError,
// which comes with the response.
func (c *bucketClient) sendRequest(ctx context.Context, input *request) (response, error) {
	httpRequest, err := c.newSignedRequest(ctx, input)
	if err != nil {
		return response{}, err
	}
	output, err := c.transport.exchangeMessages(httpRequest)
	if err != nil {
		return response{}, err
	}
	// S3 can report an error in the body of a 200 response to a write.
	if output.statusCode >= http.StatusMultipleChoices || input.operation == operationPut && bytes.Contains(output.body, []byte("<Error>")) {
		failure := newResponseError(output.statusCode, output.body)
		c.correctClock(failure, output.header, httpRequest.Header)
		return output, failure
	}
	return output, nil
}

func (c *bucketClient) newSignedRequest(ctx context.Context, input *request) (*http.Request, error) {
	// A valid key consists of characters that a URL path does not escape.
	target := c.bucketURL
	if input.key != "" || target.Path == "" {
		target.Path = strings.TrimSuffix(target.Path, "/") + "/" + input.key
	}
	target.RawQuery = strings.ReplaceAll(input.query.Encode(), "+", "%20")
	httpRequest := (&http.Request{Method: http.MethodGet, URL: &target, Header: make(http.Header, 8)}).WithContext(ctx)
	if input.conditionHeader != "" {
		httpRequest.Header[input.conditionHeader] = []string{input.conditionValue}
	}
	if input.spread > 0 {
		httpRequest.Header[spreadHeader] = []string{strconv.Itoa(input.spread)}
	}
	payloadHash := emptyPayloadHash
	if input.operation == operationPut {
		httpRequest.Method = http.MethodPut
		httpRequest.Header["Content-Type"] = []string{"application/octet-stream"}
		checksum := md5.Sum(input.body)
		httpRequest.Header["Content-Md5"] = []string{base64.StdEncoding.EncodeToString(checksum[:])}
		payloadHash = unsignedPayload
		if target.Scheme != "https" {
			digest := sha256.Sum256(input.body)
			payloadHash = hex.EncodeToString(digest[:])
		}
		// GetBody stays nil, so that net/http cannot resend the body.
		if len(input.body) > 0 {
			httpRequest.Body, httpRequest.ContentLength = io.NopCloser(bytes.NewReader(input.body)), int64(len(input.body))
		}
	}
	httpRequest.Header["X-Amz-Content-Sha256"] = []string{payloadHash}
	maps.Copy(httpRequest.Header, c.header)
	if c.credentials == nil {
		return httpRequest, nil
	}
	credentials, err := c.credentials.Retrieve(ctx)
	if err != nil {
		// The error is text only: a dial failure in it is not one of this endpoint.
		return nil, errors.Join(fmt.Errorf("retrieve credentials: %s", err.Error()), ctx.Err())
	}
	signingTime := time.Now().Add(time.Duration(c.clockOffset.Load()))
	if err := c.signer.SignHTTP(ctx, credentials, httpRequest, payloadHash, c.signingName, c.signingRegion, signingTime, disablePathEscaping); err != nil {
		return nil, fmt.Errorf("sign request: %w", err)
	}
	return httpRequest, nil
}

// disablePathEscaping selects S3's variant of the canonical path.
func disablePathEscaping(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }

// correctClock adopts the server's time after a refused signature, and marks
// failure as transient if the signing time can be its cause. Servers differ in
// the error code that they send for a skewed clock.
func (c *bucketClient) correctClock(failure *responseError, responseHeader, requestHeader http.Header) {
	if failure.statusCode != http.StatusForbidden && failure.statusCode != http.StatusBadRequest {
		return
	}
	serverTime, err := http.ParseTime(responseHeader.Get("Date"))
	if err != nil {
		return
	}
	c.clockOffset.Store(int64(time.Until(serverTime)))
	signingTime, err := time.Parse(signingTimeLayout, requestHeader.Get("X-Amz-Date"))
	failure.hasClockSkew = err == nil && serverTime.Sub(signingTime).Abs() > maxClockSkew
}
