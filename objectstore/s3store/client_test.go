package s3store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// requestRecorder is an HTTP client that opens no connection.
type requestRecorder struct{ lastRequest *http.Request }

func (r *requestRecorder) Do(request *http.Request) (*http.Response, error) {
	r.lastRequest = request
	recorder := httptest.NewRecorder()
	writeSuccess(recorder, request)
	if request.URL.Query().Has("list-type") {
		fmt.Fprint(recorder, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
	}
	return recorder.Result(), nil
}

// describeLastRequest returns the parts of a request that address and authorize it.
func (r *requestRecorder) describeLastRequest() string {
	request, query := r.lastRequest, r.lastRequest.URL.Query()
	query.Del("x-id") // The SDK's name of the operation, which S3 does not require.
	credential, _, _ := strings.Cut(request.Header.Get("Authorization"), ",")
	scope := strings.SplitN(credential, "/", 3) // The second part is the date.
	return fmt.Sprintln(request.Method, request.URL.Scheme, request.URL.Host, request.URL.EscapedPath(), query, request.ContentLength,
		scope[0], scope[len(scope)-1], request.Header["If-Match"], request.Header["If-None-Match"], request.Header["X-Amz-Content-Sha256"])
}

func TestRequestsEqualThoseOfSDKClient(t *testing.T) {
	const name, token = "A-b_c.d/9", "1/a+b= &é"
	for _, test := range []struct {
		bucket  string
		options s3.Options
	}{
		{"bucket", s3.Options{Region: "eu-west-1"}},
		{"bucket", s3.Options{Region: "aws-global"}},
		{"bucket", s3.Options{Region: "cn-north-1"}},
		{"dotted.bucket", s3.Options{Region: "us-east-1"}},
		{"bucket", s3.Options{Region: "us-east-1", UseAccelerate: true}},
		{"bucket", s3.Options{Region: "us-gov-west-1", EndpointOptions: s3.EndpointResolverOptions{
			UseFIPSEndpoint: aws.FIPSEndpointStateEnabled, UseDualStackEndpoint: aws.DualStackEndpointStateEnabled,
		}}},
		{"bucket", s3.Options{Region: "auto", BaseEndpoint: new("http://127.0.0.1:9000/base/"), UsePathStyle: true}},
		{"bucket", s3.Options{Region: "auto", BaseEndpoint: new("https://store.example:443")}},
	} {
		ctx, recorder := t.Context(), &requestRecorder{}
		test.options.HTTPClient, test.options.Credentials = recorder, testCredentials
		client := s3.New(test.options)
		store, err := NewStoreFromClient(client, test.bucket, "/prefix/")
		if err != nil {
			t.Fatal(err)
		}
		var descriptions []string
		recordRequest := func(_ any, err error) {
			if err != nil {
				t.Fatal(err)
			}
			descriptions = append(descriptions, recorder.describeLastRequest())
		}
		key := new("prefix/" + name)
		recordRequest(store.GetObject(ctx, name, `"a"`))
		recordRequest(client.GetObject(ctx, &s3.GetObjectInput{Bucket: &test.bucket, Key: key, IfNoneMatch: new(`"a"`)}))
		recordRequest(store.PutObject(ctx, name, []byte("body"), `"a"`))
		recordRequest(client.PutObject(ctx, &s3.PutObjectInput{Bucket: &test.bucket, Key: key, IfMatch: new(`"a"`), Body: strings.NewReader("body")}))
		recordRequest(store.ListObjects(ctx, name, token))
		recordRequest(client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &test.bucket, Prefix: key, ContinuationToken: new(token)}))
		for index := 0; index < len(descriptions); index += 2 {
			if actual, expected := descriptions[index], descriptions[index+1]; actual != expected {
				t.Errorf("request:\n%sexpected:\n%s", actual, expected)
			}
		}
	}
}

func TestEveryRequestUsesCurrentCredentials(t *testing.T) {
	recorder, generation := &requestRecorder{}, 0
	store, err := NewStoreFromClient(s3.New(s3.Options{
		Region: defaultRegion, HTTPClient: recorder,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: fmt.Sprint("key", generation), SecretAccessKey: "secret", SessionToken: fmt.Sprint("token", generation)}, nil
		}),
	}), "bucket", "")
	if err != nil {
		t.Fatal(err)
	}
	for generation = range 2 {
		if err := sendOperation(t, store, operationGet); err != nil {
			t.Fatal(err)
		}
		header := recorder.lastRequest.Header
		if authorization := header.Get("Authorization"); header.Get("X-Amz-Security-Token") != fmt.Sprint("token", generation) ||
			!strings.Contains(authorization, fmt.Sprint("=key", generation)) || !strings.Contains(authorization, "x-amz-security-token") {
			t.Errorf("generation=%d: header=%v", generation, header)
		}
	}
}

func TestNewStoreFromClientRejectsUnsupportedConfiguration(t *testing.T) {
	for name, test := range map[string]struct {
		bucket  string
		options s3.Options
	}{
		"middleware":  {"bucket", s3.Options{APIOptions: []func(*middleware.Stack) error{smithyhttp.SetHeaderValue("Name", "value")}}},
		"interceptor": {"bucket", s3.Options{Interceptors: smithyhttp.InterceptorRegistry{BeforeSigning: make([]smithyhttp.BeforeSigningInterceptor, 1)}}},
	} {
		test.options.Region, test.options.Credentials, test.options.HTTPClient = defaultRegion, testCredentials, &requestRecorder{}
		if _, err := NewStoreFromClient(s3.New(test.options), test.bucket, ""); !errors.Is(err, ErrInvalidOptions) {
			t.Errorf("%s: error=%v, expected ErrInvalidOptions", name, err)
		}
	}
}
