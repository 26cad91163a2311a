package s3store

import (
	"context"
	"encoding/xml"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/internal/guard"
)

// checkVersioning finds out whether the prefix may have object versions, which no other response shows once versioning is suspended.
// It lists them once per Store, because an instance that writes a later version sees its ID.
func (s *Store) checkVersioning(ctx context.Context) error {
	var versioning struct{ Status string }
	switch err := s.getBucketDocument(ctx, operationGetVersioning, url.Values{"versioning": {""}}, &versioning); {
	case isOperationUnsupported(err), err == nil && versioning.Status == "":
		return nil
	case err != nil && !errors.Is(err, objectstore.ErrRejected):
		return err
	case versioning.Status == "Enabled":
		s.settings.versions.RecordVersion()
		return nil
	default:
		return s.settings.versions.ScanVersions(ctx, time.Time{})
	}
}

// isOperationUnsupported reports whether the server lacks an operation. A refusal of the credentials does not show that.
func isOperationUnsupported(err error) bool {
	refusal, isResponse := errors.AsType[*responseError](err)
	return isResponse && errors.Is(err, objectstore.ErrRejected) && !slices.Contains(outdatedCredentialsCodes, refusal.Code) && slices.Contains(
		[]int{http.StatusBadRequest, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented}, refusal.statusCode)
}

// listVersionPage sends ListObjectVersions. A token is the query that continues the listing.
func (s *Store) listVersionPage(ctx context.Context, token string) (guard.VersionPage, error) {
	query, err := url.ParseQuery(token)
	if err != nil {
		return guard.VersionPage{}, err
	}
	maps.Copy(query, url.Values{"versions": {""}, "prefix": {s.keyPrefix}})
	var document struct {
		IsTruncated         *bool
		NextKeyMarker       string
		NextVersionIDMarker string   `xml:"NextVersionIdMarker"`
		VersionIDs          []string `xml:"Version>VersionId"`
	}
	if err := s.getBucketDocument(ctx, operationListVersions, query, &document); err != nil {
		return guard.VersionPage{}, err
	}
	if document.IsTruncated == nil {
		return guard.VersionPage{}, s.translateError(operationListVersions, s.keyPrefix, errors.New("response has no IsTruncated"))
	}
	page := guard.VersionPage{HasVersions: slices.ContainsFunc(document.VersionIDs, isVersionID)}
	if *document.IsTruncated {
		page.NextToken = url.Values{"key-marker": {document.NextKeyMarker}, "version-id-marker": {document.NextVersionIDMarker}}.Encode()
	}
	return page, nil
}

// getBucketDocument decodes the response to a GET of the bucket with query into document.
func (s *Store) getBucketDocument(ctx context.Context, operation operation, query url.Values, document any) error {
	output, err := s.sendRequest(ctx, &request{operation: operation, query: query})
	if err == nil {
		err = xml.Unmarshal(output.body, document)
	}
	if err != nil {
		return s.translateError(operation, s.keyPrefix, err)
	}
	return nil
}
