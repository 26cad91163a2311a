package s3store

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	// directorySigningName is the signing name of a directory bucket (S3 Express One Zone).
	directorySigningName = "s3express"
	sessionTokenHeader   = "X-Amz-S3session-Token"
	// sessionUseDuration is shorter than the 5 minutes for which a session is valid.
	sessionUseDuration = 4 * time.Minute
	// sessionTimeout bounds a CreateSession request, which all callers share and none can cancel.
	sessionTimeout = 5 * time.Second
)

// enableSessions makes c sign with session credentials, which it obtains with its present credentials.
func (c *bucketClient) enableSessions() {
	sessionClient := &bucketClient{
		httpClient: c.httpClient, credentials: c.credentials, signer: c.signer, bucketURL: c.bucketURL,
		header: c.header, signingName: c.signingName, signingRegion: c.signingRegion, clock: c.clock,
	}
	c.usesSessions, c.credentials = true, aws.NewCredentialsCache(aws.CredentialsProviderFunc(sessionClient.createSession))
}

func (c *bucketClient) createSession(ctx context.Context) (aws.Credentials, error) {
	ctx, cancel := context.WithTimeout(ctx, sessionTimeout)
	defer cancel()
	sentAt := time.Now()
	output, err := c.sendRequest(ctx, &request{operation: operationList, query: url.Values{"session": {""}}})
	if failure, isResponse := errors.AsType[*responseError](err); isResponse &&
		(failure.statusCode == http.StatusForbidden || failure.Code == "NoSuchBucket") {
		// The error is text only: it is not a response to the caller's request.
		return aws.Credentials{}, fmt.Errorf("%w: CreateSession: %s", objectstore.ErrRejected, err.Error())
	}
	var session struct {
		AccessKeyID     string `xml:"Credentials>AccessKeyId"`
		SecretAccessKey string `xml:"Credentials>SecretAccessKey"`
		Token           string `xml:"Credentials>SessionToken"`
	}
	if err == nil && (xml.Unmarshal(output.body, &session) != nil || session.Token == "") {
		err = errors.New("response has no session token")
	}
	if err != nil {
		return aws.Credentials{}, fmt.Errorf("CreateSession: %w", err)
	}
	return aws.Credentials{
		AccessKeyID: session.AccessKeyID, SecretAccessKey: session.SecretAccessKey, SessionToken: session.Token,
		CanExpire: true, Expires: sentAt.Add(sessionUseDuration),
	}, nil
}

// listDirectoryBucket returns all objects with prefix as one page, because a directory
// bucket lists in no order, and only accepts a prefix that ends in '/'.
func (s *Store) listDirectoryBucket(ctx context.Context, prefix string) (objectstore.ListPage, error) {
	directory := prefix[:strings.LastIndexByte(prefix, '/')+1]
	var objects []objectstore.ObjectInfo
	for token := ""; ; {
		page, err := s.listPage(ctx, directory, token)
		if err != nil {
			return objectstore.ListPage{}, err
		}
		objects = append(objects, slices.DeleteFunc(page.Objects, func(object objectstore.ObjectInfo) bool { return !strings.HasPrefix(object.Name, prefix) })...)
		if token = page.NextToken; token == "" {
			break
		}
	}
	slices.SortFunc(objects, func(left, right objectstore.ObjectInfo) int { return strings.Compare(left.Name, right.Name) })
	return objectstore.ListPage{Objects: objects}, nil
}
