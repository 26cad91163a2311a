package admin

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// storedHead is a head as the store holds it, bypassing all caches.
type storedHead struct {
	*head.Head
	name string
	size int
}

// headReader reads heads without writing anything.
type headReader struct {
	client *storeio.Client
	names  storeio.Names
}

// readHead returns the head that link names. One that a split has not created yet
// is read from the link.
func (r headReader) readHead(ctx context.Context, link head.Link) (storedHead, error) {
	name := r.names.GetHeadName(head.GetID(link.Start))
	object, err := r.client.GetObject(ctx, name, objectstore.NoETag)
	if errors.Is(err, objectstore.ErrNotFound) {
		if object.Body, err = []byte(link.InitialState), nil; link.InitialState == "" {
			err = storeio.NewMissingObjectError(name)
		}
	}
	if err != nil {
		return storedHead{}, err
	}
	decoded, _, err := head.DecodeHead(link.Start, object.Body)
	if err != nil {
		return storedHead{}, &failure.ObjectError{Name: name, Err: err}
	}
	return storedHead{decoded, name, len(object.Body)}, nil
}
