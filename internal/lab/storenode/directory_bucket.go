package storenode

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/shard"
)

// control.DirectoryBucket has the documented differences of S3 Express One Zone: sessions, no
// Content-MD5, and listings in no order. A session's secret follows from its token, so every node accepts it.

const (
	sessionTokenHeader = "X-Amz-S3session-Token"
	sessionDuration    = 5 * time.Minute
)

// sessionDocument is the response of CreateSession.
type sessionDocument struct {
	XMLName         xml.Name  `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CreateSessionResult"`
	SessionToken    string    `xml:"Credentials>SessionToken"`
	SecretAccessKey string    `xml:"Credentials>SecretAccessKey"`
	AccessKeyID     string    `xml:"Credentials>AccessKeyId"`
	Expiration      time.Time `xml:"Credentials>Expiration"`
}

func (n *node) getSessionCredentials(token string) control.Credentials {
	// Signers cache the derived key by AccessKeyID, so each secret needs its own.
	return control.Credentials{AccessKeyID: "session" + token, SecretAccessKey: hex.EncodeToString(computeHMAC([]byte(n.verifier.credentials.SecretAccessKey), token))}
}

// serveDirectoryBucket authenticates a request to control.DirectoryBucket, and executes it.
func (n *node) serveDirectoryBucket(request *http.Request, now time.Time) reply {
	verifier, token := &signatureVerifier{credentials: n.verifier.credentials, service: "s3express"}, request.Header.Get(sessionTokenHeader)
	createsSession := request.Method == http.MethodGet && request.URL.Query().Has("session")
	if !createsSession {
		verifier.credentials = n.getSessionCredentials(token)
	}
	if failure := verifier.verifyRequest(request, now); failure != nil {
		return newErrorReply(failure)
	}
	var issuedAt int64
	_, _ = fmt.Sscan(token, &issuedAt) // The signature shows that a node has issued it.
	switch header := request.Header; {
	case createsSession:
		token = fmt.Sprint(now.UnixNano())
		session := n.getSessionCredentials(token)
		return newXMLReply(http.StatusOK, sessionDocument{
			SessionToken: token, SecretAccessKey: session.SecretAccessKey, AccessKeyID: session.AccessKeyID, Expiration: now.Add(sessionDuration).UTC().Truncate(time.Second),
		})
	case issuedAt < max(now.Add(-sessionDuration).UnixNano(), n.sessionsEndedAt.Load()):
		return newErrorReply(&s3Error{http.StatusBadRequest, "ExpiredToken", "The session has expired."})
	case header.Get("X-Amz-Security-Token") != "" || header.Get("Content-Md5") != "" || !strings.Contains(header.Get("Authorization"), strings.ToLower(sessionTokenHeader)):
		return newErrorReply(&s3Error{http.StatusBadRequest, "InvalidRequest", "A session's request signs its token, and has neither X-Amz-Security-Token nor Content-MD5."})
	}
	return n.serveS3(request, now)
}

func validateDirectoryList(parameters url.Values) *s3Error {
	if prefix := parameters.Get("prefix"); prefix != "" && !strings.HasSuffix(prefix, "/") || parameters.Has("start-after") {
		return &s3Error{http.StatusBadRequest, "InvalidRequest", "A directory bucket needs a prefix that ends in '/', and has no start-after."}
	}
	return nil
}

// listInHashOrder is shard.Store.ListObjects in the order of the names' hashes. Each call reads all objects with the prefix.
func (n *node) listInHashOrder(ctx context.Context, query shard.ListQuery, effectTime time.Time) (objects []disk.Object, err error) {
	hashes := map[string]string{}
	getHash := func(name string) string {
		if hashes[name] == "" && name != "" {
			hashes[name] = fmt.Sprintf("%x", sha256.Sum256([]byte(name)))
		}
		return hashes[name]
	}
	for rest := (shard.ListQuery{Prefix: query.Prefix, Limit: maxPageLength}); ; {
		page, err := n.store.ListObjects(ctx, rest, effectTime)
		if err != nil {
			return nil, err
		}
		if objects = append(objects, page...); len(page) < rest.Limit {
			break
		}
		rest.AfterName = page[len(page)-1].Name
	}
	objects = slices.DeleteFunc(objects, func(object disk.Object) bool { return getHash(object.Name) <= getHash(query.AfterName) })
	slices.SortFunc(objects, func(first, second disk.Object) int { return cmp.Compare(getHash(first.Name), getHash(second.Name)) })
	return objects[:min(len(objects), query.Limit)], nil
}
