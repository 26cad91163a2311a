package filestore

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// listPageSize is the maximum number of objects in a ListPage, as on S3.
const listPageSize = 1000

// ListObjects implements objectstore.Store. A token is the first name of the
// next page.
func (s *Store) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	if err := objectstore.ValidatePrefix(prefix); err != nil {
		return objectstore.ListPage{}, err
	}
	listing := listing{store: s, prefix: prefix, firstName: token}
	if err := listing.appendDirectory(ctx, prefix[:strings.LastIndexByte(prefix, '/')+1]); err != nil {
		return objectstore.ListPage{}, translateError("LIST", filepath.Join(s.root, escapeName(prefix)), err)
	}
	return listing.page, nil
}

// listing is the state of one ListObjects call.
type listing struct {
	store             *Store
	prefix, firstName string
	page              objectstore.ListPage
}

// appendDirectory appends the matching objects whose names start with
// directoryName, which is empty or ends in '/', until the page is full.
func (l *listing) appendDirectory(ctx context.Context, directoryName string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	directory := filepath.Join(l.store.root, escapeName(directoryName))
	names, err := l.readMatchingNames(directory, directoryName)
	if err != nil || len(names) == 0 {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			err = l.appendDirectory(ctx, name)
		} else {
			err = l.appendObject(name)
		}
		if err != nil {
			return err
		}
		if l.page.NextToken != "" {
			break
		}
	}
	return l.store.syncDirectory(directory)
}

// readMatchingNames returns the sorted names of the entries of directory that
// can contribute to the page. A subdirectory's name ends in '/', which makes it
// sort as the names of its objects do.
func (l *listing) readMatchingNames(directory, directoryName string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !isMissing(err) {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		segment, isValid := unescapeName(entry.Name())
		name := directoryName + segment
		if entry.IsDir() {
			name += "/"
		}
		containsFirstName := entry.IsDir() && strings.HasPrefix(l.firstName, name)
		if isValid && strings.HasPrefix(name, l.prefix) && (name >= l.firstName || containsFirstName) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, nil
}

func (l *listing) appendObject(name string) error {
	if len(l.page.Objects) == listPageSize {
		l.page.NextToken = name
		return nil
	}
	object, err := readObject(filepath.Join(l.store.root, escapeName(name)))
	if err != nil {
		return err
	}
	l.page.Objects = append(l.page.Objects, objectstore.ObjectInfo{Name: name, ETag: object.ETag, Size: int64(len(object.Body))})
	return nil
}
