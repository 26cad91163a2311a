package storenode

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/shard"
)

const maxPageLength = 1000

// listDocument is the response of ListObjectsV2.
type listDocument struct {
	XMLName               xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name                  string
	Prefix                string
	KeyCount              int
	MaxKeys               int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listEntry
}

type listEntry struct {
	Key  string
	ETag string
	Size uint32
}

func (n *node) parseList(bucket string, parameters url.Values) (operation, *s3Error) {
	for name := range parameters {
		switch name {
		case "list-type", "prefix", "continuation-token", "start-after", "max-keys":
		case "encoding-type": // A response without EncodingType is not encoded.
		default:
			return operation{}, newNotImplementedError("The LIST parameter " + strconv.Quote(name))
		}
	}
	if parameters.Get("list-type") != "2" {
		return operation{}, newNotImplementedError("A LIST without list-type=2")
	}
	pageLength, err := strconv.Atoi(cmp.Or(parameters.Get("max-keys"), strconv.Itoa(maxPageLength)))
	if err != nil || pageLength < 1 {
		return operation{}, newInvalidArgumentError("max-keys must be a positive integer.")
	}
	pageLength = min(pageLength, maxPageLength)
	lastName, err := base64.RawURLEncoding.DecodeString(parameters.Get("continuation-token"))
	if err != nil {
		return operation{}, newInvalidArgumentError("continuation-token is invalid.")
	}
	query := shard.ListQuery{
		Prefix:    parameters.Get("prefix"),
		AfterName: cmp.Or(string(lastName), parameters.Get("start-after")),
		Limit:     pageLength + 1, // The extra object shows whether another page follows.
	}
	if failure := cmp.Or(validateName(query.Prefix), validateName(query.AfterName)); failure != nil {
		return operation{}, failure
	}
	listObjects := n.store.ListObjects
	if bucket == control.DirectoryBucket {
		if failure := validateDirectoryList(parameters); failure != nil {
			return operation{}, failure
		}
		listObjects = n.listInHashOrder
	}
	return operation{name: query.Prefix, execute: func(ctx context.Context, effectTime time.Time, _ bool) reply {
		objects, err := listObjects(ctx, query, effectTime)
		if err != nil {
			return newStoreErrorReply(err)
		}
		return newXMLReply(http.StatusOK, newListDocument(bucket, query.Prefix, objects, pageLength))
	}}, nil
}

func newListDocument(bucket, prefix string, objects []disk.Object, pageLength int) listDocument {
	document := listDocument{Name: bucket, Prefix: prefix, MaxKeys: pageLength, IsTruncated: len(objects) > pageLength}
	if document.IsTruncated {
		objects = objects[:pageLength]
		document.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(objects[pageLength-1].Name))
	}
	document.KeyCount, document.Contents = len(objects), make([]listEntry, len(objects))
	for index, object := range objects {
		document.Contents[index] = listEntry{Key: object.Name, ETag: formatETag(object.Version.Digest), Size: object.Version.Size}
	}
	return document
}
