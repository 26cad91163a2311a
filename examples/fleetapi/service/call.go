package service

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/nuvola-fleet/ledger"
)

const (
	maxBodySize           = 256 << 10
	maxIdempotencyKeySize = 255
	defaultPageSize       = 50
	maxPageSize           = 1000
	legacyDigestSize      = 16
)

// call is an authorized request whose path parameters are valid.
type call struct {
	*http.Request
	responseHeader http.Header
	caller         tokenClaims
	org            string
	body           []byte
	// isOrgChecked means that the handler's result is from a transaction with checkOrg.
	isOrgChecked bool
}

func (s *Service) newCall(writer http.ResponseWriter, request *http.Request, roles []Role) (*call, error) {
	caller, err := s.authenticator.authorizeRequest(request, roles)
	if err != nil {
		return nil, err
	}
	for _, name := range []string{"org", "channel", "slug", "version", "member"} {
		if value := request.PathValue(name); value != "" {
			if err := validateIdentifier(name, value); err != nil {
				return nil, err
			}
		}
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBodySize))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newProblem(http.StatusRequestEntityTooLarge, "the body exceeds %d bytes", maxBodySize)
	}
	if err != nil {
		return nil, newProblem(http.StatusBadRequest, "the body is incomplete")
	}
	return &call{Request: request, responseHeader: writer.Header(), caller: caller, org: request.PathValue("org"), body: body}, nil
}

var identifierPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

func validateIdentifier(name, value string) error {
	if !identifierPattern.MatchString(value) {
		return newProblem(http.StatusBadRequest, "%s is %.70q, expected 1 to 63 lower-case letters, digits and hyphens", name, value)
	}
	return nil
}

func generateID() string { return strings.ToLower(rand.Text()) }

func decodeBody[T any](c *call) (content T, err error) {
	body := bytes.TrimPrefix(c.body, []byte("\ufeff"))
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&content); err != nil {
		return content, newProblem(http.StatusBadRequest, "the body is not the expected JSON object: %v", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) || !utf8.Valid(c.body) {
		return content, newProblem(http.StatusBadRequest, "the body must be one JSON object in UTF-8")
	}
	return content, validateFields(body)
}

// replacementPattern matches the JSON spellings of U+FFFD, to which encoding/json decodes an unpaired surrogate.
var replacementPattern = regexp.MustCompile(`(?i)\\ufffd|\x{fffd}`)

// validateFields refuses the fields of a JSON object that encoding/json would drop or change.
func validateFields(object []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(object))
	if _, err := decoder.Token(); err != nil {
		return err
	}
	var names []string
	for decoder.More() {
		var value json.RawMessage
		token, err := decoder.Token()
		if err := cmp.Or(err, decoder.Decode(&value)); err != nil {
			return err
		}
		var text string
		name, _ := token.(string)
		switch {
		case slices.ContainsFunc(names, func(earlier string) bool { return strings.EqualFold(earlier, name) }):
			return newProblem(http.StatusBadRequest, "field %q is given twice", name)
		case string(value) == "null" && !strings.EqualFold(name, "config"): // A config is a json.RawMessage, which keeps null.
			return newProblem(http.StatusBadRequest, "field %q is null", name)
		case json.Unmarshal(value, &text) == nil && strings.Count(text, "\ufffd") > len(replacementPattern.FindAllIndex(value, -1)):
			return newProblem(http.StatusBadRequest, "field %q has an unpaired surrogate", name)
		}
		names = append(names, name)
	}
	return nil
}

func (c *call) getPageSize() (int, error) {
	limit, err := strconv.Atoi(cmp.Or(c.URL.Query().Get("limit"), strconv.Itoa(defaultPageSize)))
	if err != nil || limit < 1 || limit > maxPageSize {
		return 0, newProblem(http.StatusBadRequest, "limit must be from 1 to %d", maxPageSize)
	}
	return limit, nil
}

// page is one page of a listing. Cursor is empty on the last one.
type page[T any] struct {
	Items  []T    `json:"items"`
	Cursor string `json:"cursor,omitempty"`
}

// commitWrite commits the writes of run and the audit event as one transaction,
// at most once per Idempotency-Key of the org, and responds with content. The
// idempotency record has a digest of the request, and the part of the first response that the service has generated.
func commitWrite[T any](s *Service, c *call, status int, content T, event auditEvent, run func(*ledger.Tx) error) (response, error) {
	key := c.Header.Get("Idempotency-Key")
	if key == "" || len(key) > maxIdempotencyKeySize {
		return response{}, newProblem(http.StatusBadRequest, "a write needs an Idempotency-Key header of 1 to %d bytes", maxIdempotencyKeySize)
	}
	result, err := encodeResult(content)
	if err != nil {
		return response{}, err
	}
	request := fmt.Appendf(nil, "%s %s\n%s", c.Method, c.URL.Path, c.body)
	event.Actor = c.caller.Subject

	commit, err := s.db.RunTransaction(c.Context(), func(tx *ledger.Tx) error {
		if err := c.checkOrg(tx); err != nil {
			return err
		}
		auditLog.AppendRecord(tx, c.org, event)
		tx.SetResult(result)
		return run(tx)
	}, ledger.WithIdempotencyKey(key), ledger.WithRequestDigest(request), orgGroup.WithIdempotencyParent(c.org))
	if err != nil {
		return response{}, err
	}
	if c.isOrgChecked = !commit.IsReplay; commit.IsReplay {
		// Version 0.1 of this service stored the digest before the response, in the result.
		digest := sha256.Sum256(request)
		if json.Unmarshal(bytes.TrimPrefix(commit.Result, digest[:legacyDigestSize]), &content) != nil {
			return response{}, ledger.ErrIdempotencyKeyReused
		}
		if err := s.checkReplay(c, commit); err != nil {
			return response{}, err
		}
		c.responseHeader.Set("Idempotent-Replayed", "true")
	}
	return newResponse(status, content)
}

// encodeResult returns content without its personal data, because the erasure of a member leaves the idempotency records. A repeated request has that data again.
func encodeResult[T any](content T) ([]byte, error) {
	encoded, err := json.Marshal(content)
	var fields map[string]json.RawMessage
	if err := cmp.Or(err, json.Unmarshal(encoded, &fields)); err != nil {
		return nil, err
	}
	delete(fields, "email")
	delete(fields, "name")
	return json.Marshal(fields)
}
