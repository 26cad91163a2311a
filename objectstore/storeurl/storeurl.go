// Package storeurl opens an objectstore.Store from its URL:
//
//	s3://bucket/prefix
//	s3://bucket/prefix?region=eu-west-1
//	s3://bucket/prefix?endpoint=http://host1:9000&endpoint=http://host2:9000
//	s3://bucket/prefix?endpoint=http://host1:9000,http://host2:9000
//	s3://bucket/prefix?endpoint=https://host&addressing=virtual
//	s3://bucket/prefix?encryption=aws:kms&kms-key-id=alias/ledger
//	file:///directory
package storeurl

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/filestore"
	"github.com/nuvola-fleet/ledger/objectstore/s3store"
)

// ErrInvalidURL means that a store URL is malformed.
var ErrInvalidURL = errors.New("invalid store URL")

// OpenStore returns the store at storeURL. It neither reads nor creates objects.
// Errors never contain the whole URL, in case it includes a secret.
func OpenStore(ctx context.Context, storeURL string) (objectstore.Store, error) {
	storeURL = strings.TrimSpace(storeURL)
	scheme, remainder, _ := strings.Cut(storeURL, "://")
	if strings.EqualFold(scheme, "s3") && strings.Contains(remainder, "@") {
		return nil, newURLError("it must not contain credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	parsed, err := url.Parse(storeURL)
	if err != nil {
		return nil, newURLError("%w", errors.Unwrap(err))
	}
	if strings.Contains(storeURL, "#") {
		return nil, newURLError("it must not contain '#'; write %%23 for that character")
	}
	switch parsed.Scheme {
	case "s3":
		return openS3Store(ctx, parsed)
	case "file":
		return openFileStore(parsed)
	default:
		return nil, newURLError("the scheme is %q, expected s3://bucket/prefix[?endpoint=...] or file:///directory", parsed.Scheme)
	}
}

func openS3Store(ctx context.Context, parsed *url.URL) (objectstore.Store, error) {
	if parsed.Host == "" {
		return nil, newURLError("the bucket is missing, expected s3://bucket/prefix")
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return nil, newURLError("%w", err)
	}
	options := s3store.Options{Bucket: parsed.Host, Prefix: parsed.Path}
	for _, parameter := range slices.Sorted(maps.Keys(query)) {
		values := query[parameter]
		switch parameter {
		case "endpoint":
			for endpoint := range strings.SplitSeq(strings.Join(values, ","), ",") {
				options.Endpoints = append(options.Endpoints, strings.TrimSpace(endpoint))
			}
		case "region":
			options.Region = values[0]
		case "addressing":
			if options.IsVirtualHosted = values[0] == "virtual"; !options.IsVirtualHosted && values[0] != "path" {
				return nil, newURLError("addressing is %q, expected path or virtual", values[0])
			}
			if !query.Has("endpoint") {
				return nil, newURLError("addressing requires the parameter endpoint")
			}
		case "encryption":
			options.Encryption = values[0]
		case "kms-key-id":
			options.KMSKeyID = values[0]
		default:
			return nil, newURLError("unknown parameter %q, expected endpoint, region, addressing, encryption or kms-key-id", parameter)
		}
		if parameter != "endpoint" && (len(values) != 1 || values[0] == "") {
			return nil, newURLError("%s is %q, expected one %[1]s value", parameter, values)
		}
	}
	store, err := s3store.OpenStore(ctx, options)
	if errors.Is(err, s3store.ErrInvalidOptions) {
		return nil, newURLError("%w", err)
	}
	if err != nil {
		return nil, err
	}
	return store, nil
}

func openFileStore(parsed *url.URL) (objectstore.Store, error) {
	if parsed.Host != "" && parsed.Host != "localhost" || parsed.User != nil || parsed.Path == "" {
		return nil, newURLError("a file URL needs three slashes and an absolute path, as in file:///var/lib/ledger")
	}
	if parsed.RawQuery != "" || parsed.ForceQuery {
		return nil, newURLError("a file URL has no parameters; write %%3F for '?' in a path")
	}
	store, err := filestore.OpenStore(parsed.Path)
	if err != nil {
		return nil, err
	}
	return store, nil
}

func newURLError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalidURL, fmt.Errorf(format, arguments...))
}
