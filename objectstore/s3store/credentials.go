package s3store

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/singleflight"
)

const chainReloadTimeout = 10 * time.Second

// defaultChain is the SDK's default chain of credentials, with a reload: the SDK reads the shared files only once.
type defaultChain struct {
	options Options
	// source is the aws.Credentials.Source at OpenStore. A reload never selects another
	// one, as the SDK would while a shared file is being rewritten.
	source        string
	configuration atomic.Pointer[aws.Config]
	reloads       singleflight.Group
}

// Retrieve implements aws.CredentialsProvider.
func (c *defaultChain) Retrieve(ctx context.Context) (aws.Credentials, error) {
	credentials, err := c.configuration.Load().Credentials.Retrieve(ctx)
	if !isRetrievalRefused(err) {
		return credentials, err
	}
	c.reloadChain(ctx) // The source profile of an assumed role may have new keys.
	return c.configuration.Load().Credentials.Retrieve(ctx)
}

// reloadChain keeps the current provider unless a new one returns credentials. Concurrent callers share one reload.
func (c *defaultChain) reloadChain(ctx context.Context) {
	select {
	case <-c.reloads.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), chainReloadTimeout)
		defer cancel()
		configuration, err := loadConfiguration(ctx, c.options, imds.ClientDisabled)
		if err != nil {
			return nil, err
		}
		credentials, err := configuration.Credentials.Retrieve(ctx)
		if err == nil && credentials.Source == c.source {
			c.configuration.Store(&configuration)
		}
		return nil, err
	}):
	case <-ctx.Done():
	}
}

// invalidateCredentials makes provider read its source again.
func invalidateCredentials(ctx context.Context, provider aws.CredentialsProvider) {
	switch provider := provider.(type) {
	case *aws.CredentialsCache:
		provider.Invalidate()
	case *sessionProvider:
		provider.discardSession()
	case *defaultChain:
		invalidateCredentials(ctx, provider.configuration.Load().Credentials)
		provider.reloadChain(ctx)
	}
}

// isRetrievalRefused reports whether a service that issues credentials has refused the caller.
func isRetrievalRefused(err error) bool {
	failure, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	return hasResponse && (failure.HTTPStatusCode() == http.StatusUnauthorized || failure.HTTPStatusCode() == http.StatusForbidden)
}
