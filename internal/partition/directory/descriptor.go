package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Names of the objects that have no database ID.
const (
	// DescriptorName holds the database ID, the CursorKey and the list of directory pages.
	DescriptorName = "descriptor"
	// creationMarkerName is created after the descriptor. It tells a lost descriptor from an empty store, and holds the Format.
	creationMarkerName = "descriptor-created"
)

// OpenDirectory reads the descriptor, after creating the database if the
// settings allow that. It refuses a store that ignores conditional writes.
func OpenDirectory(ctx context.Context, client *storeio.Client) (*Directory, error) {
	ctx = storeio.MarkStart(ctx)
	var directory *Directory
	format := &Format{client: client}
	probeStore := func(ctx context.Context, isDue bool) error {
		if !isDue {
			return nil
		}
		if err := client.ProbeFalseConditions(ctx); !errors.Is(err, objectstore.ErrRejected) {
			return err
		}
		return nil // The credentials may be read-only. A write repeats the probe.
	}
	mayCreate := client.Settings.CreateIfMissing
	steps := []func(context.Context) error{
		func(ctx context.Context) error {
			descriptor, err := findDescriptor(ctx, client)
			if errors.Is(err, failure.ErrDatabaseNotFound) && mayCreate {
				return nil
			} else if err != nil {
				return err
			}
			directory = newDirectory(client, descriptor)
			var prefetch sync.WaitGroup
			defer prefetch.Wait()
			prefetch.Go(func() { directory.prefetchOnlyPage(ctx) })
			return probeStore(ctx, !mayCreate) // An earlier probe could write to a location that has no database.
		},
		format.ReloadMarker,
		func(ctx context.Context) error { return probeStore(ctx, mayCreate) },
	}
	err := background.RunParallel(ctx, len(steps), func(ctx context.Context, index int) error { return steps[index](ctx) })
	if err != nil {
		return nil, err
	}
	if directory == nil {
		descriptor, err := createEmptyDatabase(ctx, client)
		if err != nil {
			return nil, err
		}
		directory = newDirectory(client, descriptor)
	}
	directory.Format, format.names = format, directory.Names
	if hasMarker := format.known.Load() != nil; !hasMarker {
		if err := format.loadMissingMarker(ctx); err != nil {
			return nil, err
		}
	}
	if format.known.Load().role == roleStandby {
		directory.Standby = openStandby(ctx, format)
	}
	if !format.IsWritable() {
		client.SetWriteGate(format.checkPut)
	}
	return directory, nil
}

// CheckDatabaseExists reports whether the store holds a database.
func CheckDatabaseExists(ctx context.Context, client *storeio.Client) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, client.Settings.OperationTimeout)
	defer cancel()
	_, err := findDescriptor(ctx, client)
	if errors.Is(err, failure.ErrDatabaseNotFound) {
		return false, nil
	}
	if errors.Is(err, context.DeadlineExceeded) { // The caller's context may not have ended, so nothing else classifies it.
		err = fmt.Errorf("%w: %w", failure.ErrRetryable, err)
	}
	return err == nil, err
}

// ReadDatabaseID returns the ID in the stored descriptor.
func ReadDatabaseID(ctx context.Context, client *storeio.Client) (storeio.DatabaseID, error) {
	descriptor, err := readDescriptor(ctx, client)
	return descriptor.databaseID, err
}

func findDescriptor(ctx context.Context, client *storeio.Client) (listing, error) {
	object, err := client.GetObject(ctx, DescriptorName, objectstore.NoETag)
	if err == nil {
		return decodeListing(codec.KindDescriptor, DescriptorName, "", object)
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		if _, err = client.GetObject(ctx, creationMarkerName, objectstore.NoETag); err == nil {
			return readDescriptor(ctx, client)
		}
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		err = failure.ErrDatabaseNotFound
	}
	return listing{}, err
}

func readDescriptor(ctx context.Context, client *storeio.Client) (listing, error) {
	object, err := client.GetRequiredObject(ctx, DescriptorName)
	if err != nil {
		return listing{}, err
	}
	return decodeListing(codec.KindDescriptor, DescriptorName, "", object)
}

// ProbeStore tests false and true conditions before a database is created. Opening one tests
// only the false conditions: successful PUTs of one object would serialize the start of a fleet,
// and storeio.Client.SwapObject notices a store that refuses true conditions.
func ProbeStore(ctx context.Context, client *storeio.Client) error {
	if err := client.ProbeFalseConditions(ctx); err != nil {
		return err
	}
	return client.ProbeTrueCondition(ctx)
}

func createEmptyDatabase(ctx context.Context, client *storeio.Client) (listing, error) {
	if err := ProbeStore(ctx, client); err != nil {
		return listing{}, err
	}
	var id storeio.DatabaseID
	client.Settings.FillRandom(id[:])
	starts := []string{"", keyrange.StatusNamespace, keyrange.IdempotencyNamespace, keyrange.UserNamespace, keyrange.TableNamespace}
	if err := createEmptyHeads(ctx, client, id, starts, nil); err != nil {
		return listing{}, err
	}
	return createDescriptor(ctx, client, id, starts)
}

// createEmptyHeads creates the head of each of starts whose object name is not in isStored.
func createEmptyHeads(ctx context.Context, client *storeio.Client, id storeio.DatabaseID, starts []string, isStored map[string]bool) error {
	names := storeio.NewNames(id)
	return background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		name := names.GetHeadName(head.GetID(starts[index]))
		if isStored[name] {
			return nil
		}
		keys := keyrange.Range{Start: starts[index]}
		if index+1 < len(starts) {
			keys.End = starts[index+1]
		}
		empty := head.NewHead(keys)
		empty.FormatVersion = cmp.Or(client.Settings.CreationFormatVersion, empty.FormatVersion)
		return client.CreateObject(ctx, name, head.EncodeHead(empty))
	})
}

// CreateDatabase makes a database visible whose heads have the ascending start keys
// starts. starts[0] is "". It first creates an empty head for each whose object name is
// not in isStored. It returns ErrKeyExists if the store holds another database.
func CreateDatabase(ctx context.Context, client *storeio.Client, id storeio.DatabaseID, starts []string, isStored map[string]bool) error {
	if err := createEmptyHeads(ctx, client, id, starts, isStored); err != nil {
		return err
	}
	descriptor, err := createDescriptor(ctx, client, id, starts)
	if err == nil && descriptor.databaseID != id {
		err = fmt.Errorf("%w: the store already holds a database", failure.ErrKeyExists)
	}
	return err
}

// createDescriptor returns the stored descriptor, which is another instance's if that came first.
func createDescriptor(ctx context.Context, client *storeio.Client, id storeio.DatabaseID, starts []string) (listing, error) {
	pages := slices.Collect(slices.Chunk(starts, max(client.Settings.DirectoryPageSize/2, 1)))
	descriptor := listing{databaseID: id, starts: getFirstStarts(pages)}
	steps := []func(context.Context) error{
		func(ctx context.Context) error { return createPages(ctx, client, storeio.NewNames(id), pages, "") },
		func(ctx context.Context) error {
			version, err := readCreationVersion(ctx, client, storeio.NewNames(id))
			if version >= codec.Format4 {
				descriptor.cursorKey = newCursorKey(client, false)
			}
			return err
		},
	}
	if err := background.RunParallel(ctx, len(steps), func(ctx context.Context, index int) error { return steps[index](ctx) }); err != nil {
		return listing{}, err
	}
	object, _, err := client.SwapObject(ctx, storeio.Swap{Name: DescriptorName, Body: encodeListing(codec.KindDescriptor, descriptor)})
	if err == nil {
		descriptor, err = decodeListing(codec.KindDescriptor, DescriptorName, "", object)
	}
	if err != nil {
		return listing{}, err
	}
	format := &Format{client: client, names: storeio.NewNames(descriptor.databaseID)}
	return descriptor, format.createMarker(ctx)
}
