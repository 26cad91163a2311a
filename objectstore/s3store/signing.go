package s3store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// outdatedCredentialsCodes are the errors for credentials that have expired, or that a rotation has revoked.
var outdatedCredentialsCodes = []string{"ExpiredToken", "TokenRefreshRequired", "InvalidToken", "InvalidAccessKeyId", "SignatureDoesNotMatch"}

// signingInput is what a request was signed with. It is zero for an unsigned request.
type signingInput struct {
	credentials aws.Credentials
	signingTime time.Time
}

func (c *bucketClient) signRequest(httpRequest *http.Request) (signingInput, error) {
	if c.credentials == nil {
		return signingInput{}, nil
	}
	ctx := httpRequest.Context()
	credentials, err := c.credentials.Retrieve(ctx)
	if errors.Is(err, objectstore.ErrRejected) || errors.Is(err, objectstore.ErrThrottled) {
		return signingInput{}, err
	}
	if isRetrievalRefused(err) {
		return signingInput{}, fmt.Errorf("%w: retrieve credentials: %w", objectstore.ErrRejected, err)
	}
	if err != nil {
		// The error is text only: a dial failure in it is not one of this endpoint.
		return signingInput{}, errors.Join(fmt.Errorf("retrieve credentials: %s", err.Error()), ctx.Err())
	}
	signingTime := c.clock.signing.GetTime()
	signingCredentials := credentials
	if c.usesSessions {
		httpRequest.Header[sessionTokenHeader], signingCredentials.SessionToken = []string{credentials.SessionToken}, ""
	}
	err = c.signer.SignHTTP(ctx, signingCredentials, httpRequest, httpRequest.Header.Get(payloadHashHeader), c.signingName, c.signingRegion, signingTime, disablePathEscaping)
	if err != nil {
		return signingInput{}, fmt.Errorf("sign request: %w", err)
	}
	return signingInput{credentials, signingTime}, nil
}

// disablePathEscaping selects S3's variant of the canonical path.
func disablePathEscaping(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }

// renewSigningInput corrects the signing time, or replaces expired credentials, after
// the server has refused a signature. It reports whether a new signature can succeed.
func (c *bucketClient) renewSigningInput(ctx context.Context, used signingInput, failure *responseError) bool {
	if c.credentials == nil || failure.statusCode != http.StatusForbidden && failure.statusCode != http.StatusBadRequest {
		return false
	}
	hasClockSkew := c.clock.signing.CorrectSkew(used.signingTime, failure.serverTime)
	isExpired := slices.Contains(outdatedCredentialsCodes, failure.Code)
	return isExpired && c.refreshCredentials(ctx, used.credentials) || hasClockSkew
}

// refreshCredentials reports whether the provider returns anything but expired. Its
// cache goes by the local clock, which may be behind the server's.
func (c *bucketClient) refreshCredentials(ctx context.Context, expired aws.Credentials) bool {
	hasChanged := func() bool {
		current, err := c.credentials.Retrieve(ctx)
		return err != nil || current.AccessKeyID != expired.AccessKeyID ||
			current.SecretAccessKey != expired.SecretAccessKey || current.SessionToken != expired.SessionToken
	}
	// Of the requests that were signed with expired, the later ones must keep its replacement.
	if !hasChanged() {
		invalidateCredentials(ctx, c.credentials)
	}
	return hasChanged()
}
