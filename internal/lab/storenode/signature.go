package storenode

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

const (
	signatureAlgorithm = "AWS4-HMAC-SHA256"
	payloadHashHeader  = "X-Amz-Content-Sha256"
	// maxClockSkew is S3's limit on the age of a signature.
	maxClockSkew = 15 * time.Minute
)

// signatureVerifier checks AWS Signature Version 4 in the Authorization header.
// The AWS SDK only signs, and it chooses the signed headers itself.
type signatureVerifier struct {
	credentials control.Credentials
	// service is the signing name, by default "s3".
	service string
	lastKey atomic.Pointer[signingKey]
}

type signingKey struct {
	scope string
	key   []byte
}

// verifyRequest checks all but the body; see verifyPayload.
func (v *signatureVerifier) verifyRequest(request *http.Request, now time.Time) *s3Error {
	parameters, isSigned := strings.CutPrefix(request.Header.Get("Authorization"), signatureAlgorithm+" ")
	if !isSigned {
		return &s3Error{http.StatusForbidden, "AccessDenied", "The request has no " + signatureAlgorithm + " Authorization header."}
	}
	fields := map[string]string{}
	for field := range strings.SplitSeq(parameters, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		fields[name] = value
	}
	scope, isKnownKey := strings.CutPrefix(fields["Credential"], v.credentials.AccessKeyID+"/")
	if !isKnownKey {
		return &s3Error{http.StatusForbidden, "InvalidAccessKeyId", "The access key ID is not the one that the store was started with."}
	}
	timestamp := request.Header.Get("X-Amz-Date")
	signingTime, err := time.Parse("20060102T150405Z", timestamp)
	signedHeaders := strings.Split(fields["SignedHeaders"], ";")
	if err != nil || !strings.HasPrefix(scope, timestamp[:8]+"/") || !strings.HasSuffix(scope, "/"+cmp.Or(v.service, "s3")+"/aws4_request") ||
		!slices.Contains(signedHeaders, "host") {
		return &s3Error{http.StatusBadRequest, "AuthorizationHeaderMalformed", "X-Amz-Date, the credential scope or SignedHeaders is invalid."}
	}
	if now.Sub(signingTime).Abs() > maxClockSkew {
		return &s3Error{http.StatusForbidden, "RequestTimeTooSkewed", "X-Amz-Date is more than 15 minutes from the node's clock."}
	}
	requestHash := sha256.Sum256(formatCanonicalRequest(request, signedHeaders))
	key := v.getSigningKey(scope)
	signature := computeHMAC(key.key, signatureAlgorithm+"\n"+timestamp+"\n"+scope+"\n"+hex.EncodeToString(requestHash[:]))
	if !hmac.Equal(hex.AppendEncode(nil, signature), []byte(fields["Signature"])) {
		return &s3Error{http.StatusForbidden, "SignatureDoesNotMatch", "The signature does not match. Check the secret access key."}
	}
	if v.lastKey.Load() != key {
		v.lastKey.Store(key)
	}
	return nil
}

func (v *signatureVerifier) getSigningKey(scope string) *signingKey {
	if last := v.lastKey.Load(); last != nil && last.scope == scope {
		return last
	}
	key := []byte("AWS4" + v.credentials.SecretAccessKey)
	for part := range strings.SplitSeq(scope, "/") {
		key = computeHMAC(key, part)
	}
	return &signingKey{scope: scope, key: key}
}

func computeHMAC(key []byte, text string) []byte {
	hash := hmac.New(sha256.New, key)
	hash.Write([]byte(text))
	return hash.Sum(nil)
}

func formatCanonicalRequest(request *http.Request, signedHeaders []string) []byte {
	canonical := make([]byte, 0, 1024)
	appendLine := func(parts ...string) {
		for _, part := range parts {
			canonical = append(canonical, part...)
		}
		canonical = append(canonical, '\n')
	}
	appendLine(request.Method)
	appendLine(httpbinding.EscapePath(request.URL.Path, false))
	appendLine(formatCanonicalQuery(request.URL.Query()))
	for _, name := range signedHeaders {
		value := request.Host
		if name != "host" {
			value = strings.Join(strings.Fields(strings.Join(request.Header.Values(name), ",")), " ")
		}
		appendLine(name, ":", value)
	}
	appendLine()
	appendLine(strings.Join(signedHeaders, ";"))
	return append(canonical, request.Header.Get(payloadHashHeader)...)
}

func formatCanonicalQuery(query url.Values) string {
	for values := range maps.Values(query) {
		slices.Sort(values)
	}
	return strings.ReplaceAll(query.Encode(), "+", "%20")
}

// verifyPayload checks body against the checksum headers, and the hash that the signature covers.
func verifyPayload(request *http.Request, body []byte) *s3Error {
	if failure := verifyChecksums(request.Header, body); failure != nil {
		return failure
	}
	expectedHash := request.Header.Get(payloadHashHeader)
	if expectedHash == "UNSIGNED-PAYLOAD" {
		return nil
	}
	if strings.HasPrefix(expectedHash, "STREAMING-") {
		return newNotImplementedError("The aws-chunked encoding")
	}
	if hash := sha256.Sum256(body); hex.EncodeToString(hash[:]) != expectedHash {
		return &s3Error{http.StatusBadRequest, "XAmzContentSHA256Mismatch", "The body does not match " + payloadHashHeader + "."}
	}
	return nil
}
