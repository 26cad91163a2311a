package s3store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nuvola-fleet/ledger/internal/base/httptransport"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/internal/guard"
)

const defaultRegion = "us-east-1"

// ErrInvalidOptions means that a field of Options is malformed.
var ErrInvalidOptions = errors.New("invalid S3 options")

var (
	bucketPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	kmsKeyPattern = regexp.MustCompile(`^[[:graph:]]+$`)
)

// Options configures OpenStore.
type Options struct {
	// Bucket is the name of an existing bucket.
	Bucket string
	// Prefix is the directory of the store's objects within Bucket. It may be empty.
	Prefix string
	// Endpoints are the http or https URLs of servers that all serve Bucket. They
	// receive requests in turn. The default is the SDK's endpoint for Region.
	Endpoints []string
	// IsVirtualHosted puts Bucket into the host name of Endpoints, instead of the path.
	IsVirtualHosted bool
	// Region defaults to the region of the environment, then to us-east-1.
	Region string
	// Credentials defaults to the SDK's default chain. That leaves out the EC2
	// instance role if an endpoint is on loopback.
	Credentials aws.CredentialsProvider
	// Encryption, if set, is the x-amz-server-side-encryption header of each PUT:
	// AES256, aws:kms or aws:kms:dsse. A bucket policy can require it.
	Encryption string
	// KMSKeyID, if set, selects the key for aws:kms or aws:kms:dsse.
	KMSKeyID string
}

// OpenStore returns a Store with the SDK's default configuration and its own
// connections. It retrieves credentials, and sends no request to the bucket.
func OpenStore(ctx context.Context, options Options) (*Store, error) {
	store, err := newStore(options.Bucket, options.Prefix)
	if err != nil {
		return nil, err
	}
	putHeader, err := newEncryptionHeader(options)
	if err != nil {
		return nil, err
	}
	configuration, err := loadConfiguration(ctx, options, imds.ClientDefaultEnableState)
	if err != nil {
		return nil, err
	}
	store.clients = make([]*bucketClient, max(len(options.Endpoints), 1))
	store.requestCount.Store(uint64(rand.IntN(len(store.clients)))) // Spreads the first requests of many processes.
	clientOptions := s3.NewFromConfig(configuration).Options()
	if clientOptions.Credentials != nil {
		credentials, err := clientOptions.Credentials.Retrieve(ctx)
		if err != nil {
			return nil, fmt.Errorf("no AWS credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or configure another source: %w", err)
		}
		if options.Credentials == nil {
			chain := &defaultChain{options: options, source: credentials.Source}
			chain.configuration.Store(&configuration)
			clientOptions.Credentials = chain
		}
	}
	settings := configuration.HTTPClient.(*awshttp.BuildableClient).GetTransport()
	for index := range store.clients {
		if len(options.Endpoints) > 0 {
			clientOptions.BaseEndpoint, clientOptions.UsePathStyle = &options.Endpoints[index], !options.IsVirtualHosted
			clientOptions.EndpointOptions = s3.EndpointResolverOptions{} // FIPS and dual-stack only select among Amazon's endpoints.
		}
		transport := httptransport.NewTransport(settings, httptransport.ComputeConnectionLimit(len(store.clients)))
		clientOptions.HTTPClient = smithyhttp.ClientDoFunc(transport.RoundTrip)
		if store.clients[index], err = newBucketClient(ctx, clientOptions, options.Bucket, putHeader, &store.clock); err != nil {
			return nil, err
		}
	}
	return store, nil
}

// NewStoreFromClient returns a Store for the objects under prefix in bucket. It
// uses the endpoint settings, credentials, signer and HTTP client of client, and
// never retries. It runs no SDK middleware, so it refuses a client with
// APIOptions, Interceptors or a legacy EndpointResolver; wrap HTTPSignerV4 or
// HTTPClient instead. The HTTP client must not resend requests or follow redirects, and its
// idle connection limit should cover the expected number of concurrent requests.
func NewStoreFromClient(client *s3.Client, bucket, prefix string) (*Store, error) {
	store, err := newStore(bucket, prefix)
	if err != nil {
		return nil, err
	}
	options := client.Options()
	hasLegacyResolver := options.EndpointResolver != nil //nolint:staticcheck // Ignoring it would address another server.
	if len(options.APIOptions) > 0 || hasLegacyResolver || hasInterceptors(options.Interceptors) {
		return nil, fmt.Errorf("%w: a Store does not run the APIOptions, Interceptors or EndpointResolver of client; "+
			"use HTTPSignerV4, HTTPClient or EndpointResolverV2", ErrInvalidOptions)
	}
	options.HTTPClient = disableRedirects(options.HTTPClient)
	endpointClient, err := newBucketClient(context.Background(), options, bucket, nil, &store.clock)
	if err != nil {
		return nil, err
	}
	store.clients = []*bucketClient{endpointClient}
	return store, nil
}

func hasInterceptors(registry smithyhttp.InterceptorRegistry) bool {
	for _, interceptors := range reflect.ValueOf(registry).Fields() {
		if interceptors.Len() > 0 {
			return true
		}
	}
	return false
}

func newStore(bucket, prefix string) (*Store, error) {
	if !bucketPattern.MatchString(bucket) {
		return nil, fmt.Errorf("%w: bucket %q is not a bucket name", ErrInvalidOptions, bucket)
	}
	store := &Store{bucket: bucket}
	store.settings.versions = guard.NewVersionDetector(store.listVersionPage)
	if prefix = strings.Trim(prefix, "/"); prefix == "" {
		return store, nil
	}
	if objectstore.ValidateName(prefix) != nil {
		return nil, fmt.Errorf("%w: prefix %q must consist of ASCII letters, digits, '-', '_' and '.', in segments separated by one '/'",
			ErrInvalidOptions, prefix)
	}
	store.keyPrefix = prefix + "/"
	return store, nil
}

func newEncryptionHeader(options Options) (http.Header, error) {
	usesKMS := options.Encryption == "aws:kms" || options.Encryption == "aws:kms:dsse"
	header := http.Header{}
	if options.Encryption != "" {
		if !usesKMS && options.Encryption != "AES256" {
			return nil, fmt.Errorf("%w: encryption is %q, expected AES256, aws:kms or aws:kms:dsse", ErrInvalidOptions, options.Encryption)
		}
		header.Set("X-Amz-Server-Side-Encryption", options.Encryption)
	}
	if options.KMSKeyID != "" {
		if !usesKMS || !kmsKeyPattern.MatchString(options.KMSKeyID) {
			return nil, fmt.Errorf("%w: KMS key %q must be a key ID, alias or ARN, with encryption aws:kms or aws:kms:dsse", ErrInvalidOptions, options.KMSKeyID)
		}
		header.Set("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id", options.KMSKeyID)
	}
	return header, nil
}

func loadConfiguration(ctx context.Context, options Options, metadataState imds.ClientEnableState) (aws.Config, error) {
	for _, endpoint := range options.Endpoints {
		parsed, err := parseEndpoint(endpoint)
		if err != nil {
			return aws.Config{}, err
		}
		// A local server does not know the instance role, and outside EC2 the request for it takes seconds to fail.
		if host := parsed.Hostname(); host == "localhost" || net.ParseIP(host).IsLoopback() {
			metadataState = imds.ClientDisabled
		}
	}
	configuration, err := config.LoadDefaultConfig(ctx, config.WithRegion(options.Region),
		config.WithDefaultRegion(defaultRegion), config.WithCredentialsProvider(options.Credentials),
		config.WithHTTPClient(awshttp.NewBuildableClient()), config.WithEC2IMDSClientEnableState(metadataState))
	if err != nil {
		return aws.Config{}, fmt.Errorf("load AWS configuration: %w", err)
	}
	return configuration, nil
}

func parseEndpoint(endpoint string) (*url.URL, error) {
	if strings.Contains(endpoint, "@") {
		// The message omits endpoint, which contains a secret.
		return nil, fmt.Errorf("%w: an endpoint must not contain credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", ErrInvalidOptions)
	}
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" ||
		parsed.RawQuery != "" || parsed.Fragment != "" {
		if index := strings.IndexAny(endpoint, "?#"); index >= 0 {
			endpoint = endpoint[:index+1] + "..." // The rest may be a token.
		}
		return nil, fmt.Errorf("%w: endpoint %q must have the form http://host[:port] or https://host[:port]", ErrInvalidOptions, endpoint)
	}
	return parsed, nil
}
