package directory

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// CursorKey signs the cursors of one database, and never changes. The descriptor has it from format 4 on, so
// an instance knows it once it is open. The zero value is that of an earlier format, whose cursors are unsigned.
type CursorKey struct {
	// Page never leaves the database, because no copy continues a listing.
	Page codec.SigningKey
	Feed FeedKey
}

// FeedKey is the part of a CursorKey that backups, exports and standbys carry.
type FeedKey struct {
	codec.SigningKey
	// FollowsUnsigned means that an upgrade has added the key, so applications may have stored unsigned cursors.
	FollowsUnsigned bool
	// CreationMicros is the wall time at which the key was made.
	CreationMicros uint64
}

func newCursorKey(client *storeio.Client, followsUnsigned bool) CursorKey {
	key := CursorKey{Feed: FeedKey{FollowsUnsigned: followsUnsigned, CreationMicros: uint64(max(client.GetLatestTime().UnixMicro(), 0))}}
	_, _ = rand.Read(key.Page[:]) // It never fails.
	_, _ = rand.Read(key.Feed.SigningKey[:])
	return key
}

// IsPresent reports whether the database signs its cursors.
func (k CursorKey) IsPresent() bool { return k.Feed.IsPresent() }

// IsPresent reports whether the database signs its feed cursors.
func (k FeedKey) IsPresent() bool { return k != FeedKey{} }

func putCursorKey(e *codec.Encoder, key CursorKey) {
	e.PutFixed(key.Page[:])
	putFeedKey(e, key.Feed)
}

func getCursorKey(d *codec.Decoder) (key CursorKey) {
	d.GetFixed(key.Page[:])
	key.Feed = getFeedKey(d)
	return key
}

func putFeedKey(e *codec.Encoder, key FeedKey) {
	e.PutFixed(key.SigningKey[:])
	creation := key.CreationMicros << 1
	if key.FollowsUnsigned {
		creation |= 1
	}
	e.PutUint(creation)
}

func getFeedKey(d *codec.Decoder) (key FeedKey) {
	d.GetFixed(key.SigningKey[:])
	creation := d.GetUint()
	key.CreationMicros, key.FollowsUnsigned = creation>>1, creation&1 != 0
	return key
}

// GetCursorKey sends no request, so the zero value may be outdated.
func (d *Directory) GetCursorKey() CursorKey {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.descriptor.cursorKey
}

// LoadCursorKey is GetCursorKey that reads the descriptor while the instance knows no key.
func (d *Directory) LoadCursorKey(ctx context.Context) (CursorKey, error) {
	if key := d.GetCursorKey(); key.IsPresent() {
		return key, nil
	}
	err := d.reloadDescriptor(ctx)
	return d.GetCursorKey(), err
}

// AddCursorKey gives a database of an earlier format its key. No release without format 4 reads the descriptor afterwards.
func (d *Directory) AddCursorKey(ctx context.Context) error {
	return d.updateDescriptor(ctx, func(next *listing) bool {
		if next.cursorKey.IsPresent() {
			return false
		}
		next.cursorKey = newCursorKey(d.client, true)
		return true
	})
}

// AncestorKey is the FeedKey of a database whose feed cursors continue in a copy.
type AncestorKey struct {
	DatabaseID storeio.DatabaseID
	Key        FeedKey
}

// FindAncestorKey returns the key of the database id, or the zero value.
func FindAncestorKey(keys []AncestorKey, id storeio.DatabaseID) FeedKey {
	if index := slices.IndexFunc(keys, func(key AncestorKey) bool { return key.DatabaseID == id }); index >= 0 {
		return keys[index].Key
	}
	return FeedKey{}
}

// PutAncestorKey encodes key.
func PutAncestorKey(e *codec.Encoder, key AncestorKey) {
	e.PutFixed(key.DatabaseID[:])
	putFeedKey(e, key.Key)
}

// GetAncestorKey is the inverse of PutAncestorKey.
func GetAncestorKey(d *codec.Decoder) (key AncestorKey) {
	d.GetFixed(key.DatabaseID[:])
	key.Key = getFeedKey(d)
	return key
}

func getAncestorKeysObject(client *storeio.Client, names storeio.Names) storeio.ListObject[AncestorKey] {
	return storeio.ListObject[AncestorKey]{Client: client, Name: names.GetAncestorKeysName(), Kind: codec.KindImport, PutItem: PutAncestorKey, GetItem: GetAncestorKey}
}

// LoadAncestorKeys returns what InheritKeys has stored. An ancestor that had no key when it was copied is absent.
func (d *Directory) LoadAncestorKeys(ctx context.Context) ([]AncestorKey, error) {
	return getAncestorKeysObject(d.client, d.Names).ReadItems(ctx)
}

// ListInheritableKeys returns the AncestorKeys of a copy of this database. If only those of its own ancestors
// cannot be read, it returns its own with the error.
func (d *Directory) ListInheritableKeys(ctx context.Context) ([]AncestorKey, error) {
	own, err := d.LoadCursorKey(ctx)
	if err != nil {
		return nil, err
	}
	keys, err := d.LoadAncestorKeys(ctx)
	if own.IsPresent() {
		keys = append(keys, AncestorKey{d.Names.ID, own.Feed})
	}
	return keys, err
}

// InheritKeys adds keys to those of the ancestors of the database with names.
func InheritKeys(ctx context.Context, client *storeio.Client, names storeio.Names, keys []AncestorKey) error {
	_, err := getAncestorKeysObject(client, names).UpdateItems(ctx, func(stored []AncestorKey) []AncestorKey {
		for _, key := range keys {
			if !slices.Contains(stored, key) {
				stored = append(stored, key)
			}
		}
		return stored
	})
	return err
}
