package s3store

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// directorySigningName is the signing name of a directory bucket (S3 Express One Zone).
const directorySigningName = "s3express"

// listDirectoryBucket returns all objects with prefix as one page, because a directory bucket lists in no order.
// With the hint AnyOrder it returns the server's pages. The server only accepts a prefix that ends in '/'.
func (s *Store) listDirectoryBucket(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	directory := prefix[:strings.LastIndexByte(prefix, '/')+1]
	var objects []objectstore.ObjectInfo
	for {
		page, err := s.listPage(ctx, directory, token)
		if err != nil {
			return objectstore.ListPage{}, err
		}
		objects = append(objects, slices.DeleteFunc(page.Objects, func(object objectstore.ObjectInfo) bool { return !strings.HasPrefix(object.Name, prefix) })...)
		if token = page.NextToken; token == "" || storehint.HasHint(ctx, storehint.AnyOrder) {
			break
		}
	}
	slices.SortFunc(objects, func(left, right objectstore.ObjectInfo) int { return strings.Compare(left.Name, right.Name) })
	return objectstore.ListPage{Objects: objects, NextToken: token}, nil
}
