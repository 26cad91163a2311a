// Package storerouter sends the requests of package s3store to the nodes of the
// stand-in that hold the object. It takes the place of a real store's front end.
package storerouter

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nuvola-fleet/ledger/internal/base/httptransport"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/s3store"
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
)

// clusterURLPattern matches the URL that a stand-in of several nodes prints, with any prefix.
var clusterURLPattern = regexp.MustCompile(`^s3://` + control.Bucket + `(/[\w./-]*)?\?endpoint=(http://[^&,/]+(?:&endpoint=http://[^&,/]+)+)$`)

// OpenStore is storeurl.OpenStore, with routing if storeURL names the nodes of a stand-in.
func OpenStore(ctx context.Context, storeURL string) (objectstore.Store, error) {
	match := clusterURLPattern.FindStringSubmatch(strings.TrimSpace(storeURL))
	if match == nil {
		return storeurl.OpenStore(ctx, storeURL)
	}
	environment, err := config.NewEnvConfig()
	if err != nil {
		return nil, fmt.Errorf("load AWS environment variables: %w", err)
	}
	if !environment.Credentials.HasKeys() {
		return nil, errors.New("the stand-in requires AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return NewStore(strings.Split(match[2], "&endpoint="), match[1], credentials.StaticCredentialsProvider{Value: environment.Credentials})
}

// NewStore returns the store under prefix. endpoints has http://host:port of each node, in order.
func NewStore(endpoints []string, prefix string, provider aws.CredentialsProvider) (objectstore.Store, error) {
	set := newEndpointSet(len(endpoints))
	for index, endpoint := range endpoints {
		set.endpoints[index].address = strings.TrimPrefix(endpoint, "http://")
		set.endpoints[index].transport = httptransport.NewTransport(&http.Transport{}, httptransport.ComputeConnectionLimit(len(endpoints)))
	}
	store, err := s3store.NewStoreFromClient(s3.New(s3.Options{
		BaseEndpoint: &endpoints[0], Region: "us-east-1", UsePathStyle: true, Credentials: provider,
		HTTPClient: smithyhttp.ClientDoFunc(set.sendRequest),
	}), control.Bucket, prefix)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", storeurl.ErrInvalidURL, err)
	}
	return store, nil
}

// sendRequest sends httpRequest to one node. It sends it again, to another node,
// only after a dial failure, which transmits nothing.
func (s *endpointSet) sendRequest(httpRequest *http.Request) (*http.Response, error) {
	input := &request{
		method: httpRequest.Method,
		key:    cmp.Or(httpRequest.URL.Query().Get("prefix"), strings.TrimPrefix(httpRequest.URL.Path, "/"+control.Bucket+"/")),
	}
	var excluded []*endpoint
	for {
		selected := s.selectEndpoint(input, excluded, time.Now())
		response, outcome := selected.sendRequest(httpRequest, input.spread)
		s.recordResult(selected, input, outcome)
		if !httptransport.IsDialError(outcome.err) || httpRequest.Context().Err() != nil || len(excluded)+1 == len(s.endpoints) {
			return response, outcome.err
		}
		excluded = append(excluded, selected)
	}
}

// sendRequest keeps the Host header of the first node, which the signature covers.
func (e *endpoint) sendRequest(original *http.Request, spread int) (response *http.Response, outcome result) {
	routed, target := *original, *original.URL
	routed.Host, routed.URL, target.Host = cmp.Or(original.Host, target.Host), &target, e.address
	if spread > 0 {
		routed.Header = original.Header.Clone()
		routed.Header.Set(control.SpreadHeader, strconv.Itoa(spread))
	}
	var err error
	if original.GetBody != nil {
		routed.Body, err = original.GetBody()
	}
	if err == nil {
		response, err = e.transport.RoundTrip(&routed)
	}
	if err != nil {
		return nil, result{err: err}
	}
	outcome = result{statusCode: response.StatusCode, header: response.Header}
	if response.StatusCode == http.StatusServiceUnavailable {
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return nil, result{err: err}
		}
		response.Body, outcome.isSlowDown = io.NopCloser(bytes.NewReader(body)), bytes.Contains(body, []byte("<Code>SlowDown</Code>"))
	}
	return response, outcome
}
