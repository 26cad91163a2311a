package migration

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

var errSourceChanged = fmt.Errorf(`%w: the database has storage format 1, and was written during this call; stop all instances of version 0.1, and repeat it`, failure.ErrUpgradePending)

// ReadUpgradedCopy calls read with a private copy of the database of e, whose upgrade is final. It sends no PUT to the store.
// A read at a timestamp must advance clocks and end attempts, which this release cannot store in format 1.
//
// The copy has its heads in memory, as they were at one instant, and shares the immutable objects. stateID identifies those heads.
// The database can still commit below the timestamps that read has used, so nothing may continue from them under its own ID.
func ReadUpgradedCopy(ctx context.Context, e *engine.Engine, read func(privateCopy *engine.Engine, stateID storeio.DatabaseID) error) error {
	source := e.GetResolver().Partitions
	stateID, err := identifyState(ctx, source)
	if err != nil {
		return err
	}
	requireUnchanged := func() error {
		currentID, err := identifyState(ctx, source)
		if err == nil && currentID != stateID {
			return errSourceChanged
		}
		return err
	}
	settings := *source.Settings
	settings.Peers, settings.CreateIfMissing, settings.CombineRate = nil, false, 0
	privateCopy, err := engine.OpenEngine(ctx, &overlayStore{base: source.Store, written: map[string]objectstore.Object{}}, &settings)
	if err != nil {
		return err
	}
	defer func() {
		expired, cancel := context.WithCancel(ctx)
		cancel()
		_ = privateCopy.Close(expired) // Its background work is discarded.
	}()
	if err = FinalizeUpgrade(ctx, privateCopy, new(Position)); err == nil { // It copies every head.
		if err = requireUnchanged(); err != nil {
			return err
		}
		err = read(privateCopy, stateID)
	}
	// A writer reclaims the nodes that it has replaced, which looks like damage in the copy.
	if errors.Is(err, failure.ErrCorrupt) && errors.Is(requireUnchanged(), errSourceChanged) {
		return errSourceChanged
	}
	return err
}

// identifyState returns a digest of the names and ETags of all heads.
func identifyState(ctx context.Context, partitions *partition.Manager) (id storeio.DatabaseID, err error) {
	heads, err := partitions.Store.ListObjects(ctx, partitions.Directory.Names.GetHeadPrefix())
	slices.SortFunc(heads, compareNames)
	digest := sha256.New()
	for _, info := range heads {
		_, _ = fmt.Fprintf(digest, "%q%q", info.Name, info.ETag)
	}
	copy(id[:], digest.Sum(nil))
	return id, err
}
