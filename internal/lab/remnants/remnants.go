// Package remnants searches everything that a store holds for data that should have been erased.
package remnants

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Report is the result of SearchStore.
type Report struct {
	// ObjectNames has, for each distinct match, an object that holds it.
	ObjectNames map[string]string
	// StoredSize is the bytes of all objects.
	StoredSize int
}

// SearchStore decompresses every object, referenced or not, and finds the matches of pattern.
func SearchStore(ctx context.Context, store objectstore.Store, pattern *regexp.Regexp) (Report, error) {
	return SearchObjects(ctx, store, pattern, func(objectstore.ObjectInfo) bool { return true })
}

// SearchObjects is SearchStore for the objects that include accepts.
func SearchObjects(ctx context.Context, store objectstore.Store, pattern *regexp.Regexp, include func(objectstore.ObjectInfo) bool) (Report, error) {
	report := Report{ObjectNames: map[string]string{}}
	for token := ""; ; {
		page, err := store.ListObjects(ctx, "", token)
		if err != nil {
			return report, err
		}
		for _, info := range page.Objects {
			if !include(info) {
				continue
			}
			object, err := store.GetObject(ctx, info.Name, objectstore.NoETag)
			if err != nil {
				return report, err
			}
			payload, err := decodePayload(object.Body)
			if err != nil {
				return report, fmt.Errorf("object %q: %w", info.Name, err)
			}
			report.StoredSize += len(object.Body)
			for _, match := range pattern.FindAll(payload, -1) {
				report.ObjectNames[string(match)] = info.Name
			}
		}
		if token = page.NextToken; token == "" {
			return report, nil
		}
	}
}

// decodePayload returns the payload of an envelope, followed by those of the heads that it holds.
func decodePayload(body []byte) ([]byte, error) {
	const kindOffset = 3
	if len(body) == 0 {
		return nil, nil
	}
	var kind codec.Kind
	if len(body) > kindOffset {
		kind = codec.Kind(body[kindOffset])
	}
	d, err := codec.OpenEnvelope(kind, body)
	if err != nil {
		return nil, err
	}
	payload := make([]byte, d.GetRemainingSize())
	if d.GetFixed(payload); kind != codec.KindHead {
		return payload, nil
	}
	h, err := head.DecodeAnyHead(body)
	if err != nil {
		return nil, err
	}
	for _, link := range h.GetUncreatedLinks() {
		nested, err := decodePayload([]byte(link.InitialState))
		if err != nil {
			return nil, err
		}
		payload = slices.Concat(payload, nested)
	}
	return payload, nil
}
