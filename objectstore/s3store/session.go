package s3store

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	sessionTokenHeader = "X-Amz-S3session-Token"
	// A session is valid for 5 minutes. It is renewed in the background from sessionRenewalAge, and used until sessionMaxAge.
	sessionRenewalAge = 4 * time.Minute
	sessionMaxAge     = 5*time.Minute - 10*time.Second
	// sessionTimeout bounds a CreateSession request, which its callers share and none can cancel.
	sessionTimeout = 5 * time.Second
	// sessionRetryInterval is the age from which a CreateSession request gets no further callers, because its reply may be lost.
	sessionRetryInterval = 500 * time.Millisecond
)

// sessionProvider is the aws.CredentialsProvider of a directory bucket.
type sessionProvider struct {
	client *bucketClient

	mutex sync.Mutex
	// current is the latest request that has succeeded, and last the latest one. Both may be nil.
	current, last *sessionRequest
}

// sessionRequest is one CreateSession request. Its result is set when finished is closed.
type sessionRequest struct {
	sentAt      time.Time
	finished    chan struct{}
	isFinished  bool // Guarded by sessionProvider.mutex.
	credentials aws.Credentials
	err         error
}

// enableSessions makes c sign with session credentials, which it obtains with its present credentials.
func (c *bucketClient) enableSessions() {
	// A directory bucket evaluates its policy in CreateSession, and takes the encryption settings from there.
	header := c.header.Clone()
	maps.Copy(header, c.putHeader)
	c.usesSessions, c.credentials = true, &sessionProvider{client: &bucketClient{
		httpClient: c.httpClient, credentials: c.credentials, signer: c.signer, bucketURL: c.bucketURL,
		header: header, signingName: c.signingName, signingRegion: c.signingRegion, clock: c.clock,
	}}
}

// Retrieve implements aws.CredentialsProvider. It waits only if there is no valid session.
func (p *sessionProvider) Retrieve(ctx context.Context) (aws.Credentials, error) {
	session, isValid := p.selectSession(ctx)
	if !isValid {
		select {
		case <-session.finished:
		case <-ctx.Done():
			return aws.Credentials{}, ctx.Err()
		}
	}
	return session.credentials, session.err
}

// selectSession starts a request if one is due. It returns the valid session, or else the request to wait for.
func (p *sessionProvider) selectSession(ctx context.Context) (session *sessionRequest, isValid bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isValid = p.current != nil && time.Since(p.current.sentAt) < sessionMaxAge
	if isValid && time.Since(p.current.sentAt) < sessionRenewalAge {
		return p.current, true
	}
	if p.last == nil || time.Since(p.last.sentAt) >= sessionRetryInterval || !isValid && p.last.isFinished {
		p.last = &sessionRequest{sentAt: time.Now(), finished: make(chan struct{})}
		go p.runRequest(context.WithoutCancel(ctx), p.last)
	}
	if isValid {
		return p.current, true
	}
	return p.last, false
}

func (p *sessionProvider) runRequest(ctx context.Context, session *sessionRequest) {
	defer close(session.finished)
	session.credentials, session.err = p.client.createSession(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	session.isFinished = true
	if session.err == nil && (p.current == nil || p.current.sentAt.Before(session.sentAt)) {
		p.current = session
	}
}

func (p *sessionProvider) discardSession() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current = nil
}

func (c *bucketClient) createSession(ctx context.Context) (aws.Credentials, error) {
	ctx, cancel := context.WithTimeout(ctx, sessionTimeout)
	defer cancel()
	output, err := c.sendRequest(ctx, &request{operation: operationCreateSession, query: url.Values{"session": {""}}})
	var session struct {
		AccessKeyID     string `xml:"Credentials>AccessKeyId"`
		SecretAccessKey string `xml:"Credentials>SecretAccessKey"`
		Token           string `xml:"Credentials>SessionToken"`
	}
	if err == nil && (xml.Unmarshal(output.body, &session) != nil || session.Token == "") {
		err = errors.New("response has no session token")
	}
	if err != nil {
		return aws.Credentials{}, sessionError{classifyError(operationCreateSession, err)}
	}
	return aws.Credentials{AccessKeyID: session.AccessKeyID, SecretAccessKey: session.SecretAccessKey, SessionToken: session.Token}, nil
}

// sessionError has the text and the kind of cause, but does not wrap it: it is not a response to the caller's request.
type sessionError struct{ cause error }

func (e sessionError) Error() string { return fmt.Sprintf("%s: %v", operationCreateSession, e.cause) }

// Is makes errors.Is match objectstore.ErrRejected and objectstore.ErrThrottled.
func (e sessionError) Is(target error) bool {
	return (errors.Is(target, objectstore.ErrRejected) || errors.Is(target, objectstore.ErrThrottled)) && errors.Is(e.cause, target)
}
