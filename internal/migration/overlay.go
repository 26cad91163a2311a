package migration

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// overlayStore reads the objects of base, and keeps every PUT in memory.
type overlayStore struct {
	base *storeio.Client

	mutex    sync.Mutex
	written  map[string]objectstore.Object
	putCount int
}

func (s *overlayStore) GetObject(ctx context.Context, name string, _ objectstore.ETag) (objectstore.Object, error) {
	s.mutex.Lock()
	object, isWritten := s.written[name]
	s.mutex.Unlock()
	if isWritten {
		return object, nil
	}
	return s.base.GetObject(ctx, name, objectstore.NoETag)
}

func (s *overlayStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	current, err := s.GetObject(ctx, name, objectstore.NoETag)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return objectstore.NoETag, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if latest, isWritten := s.written[name]; isWritten {
		current = latest
	}
	if current.ETag != expectedETag {
		return objectstore.NoETag, objectstore.ErrPreconditionFailed
	}
	s.putCount++
	s.written[name] = objectstore.Object{Body: body, ETag: objectstore.ETag("overlay-" + strconv.Itoa(s.putCount))}
	return s.written[name].ETag, nil
}

// ListObjects returns all objects in one page.
func (s *overlayStore) ListObjects(ctx context.Context, prefix, _ string) (objectstore.ListPage, error) {
	objects, err := s.base.ListObjects(ctx, prefix)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	objects = slices.DeleteFunc(objects, func(info objectstore.ObjectInfo) bool { return s.written[info.Name].ETag != objectstore.NoETag })
	for name, object := range s.written {
		if strings.HasPrefix(name, prefix) {
			objects = append(objects, objectstore.ObjectInfo{Name: name, ETag: object.ETag, Size: int64(len(object.Body))})
		}
	}
	slices.SortFunc(objects, compareNames)
	return objectstore.ListPage{Objects: objects}, err
}

func compareNames(a, b objectstore.ObjectInfo) int { return strings.Compare(a.Name, b.Name) }
