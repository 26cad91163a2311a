package sim

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// location is a further store of a simulation.
type location struct {
	name  string
	store *memstore.Store
}

func newLocation(name string) *location { return &location{name, memstore.NewStore()} }

// locationConnection has the faults of its process. Unlike the first store, it always reports the right time.
type locationConnection struct {
	timedStore
	name    string
	process *process
}

func (l *location) connect(p *process) objectstore.Store {
	return locationConnection{timedStore{l.store}, l.name + ":", p}
}

func (c locationConnection) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	return callStore(ctx, c.process, "GET", c.name+name, func() (objectstore.Object, error) { return c.Store.GetObject(context.Background(), name, cachedETag) })
}

func (c locationConnection) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	return callStore(ctx, c.process, "PUT", c.name+name, func() (objectstore.ETag, error) {
		return c.Store.PutObject(context.Background(), name, body, expectedETag)
	})
}

func (c locationConnection) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	return callStore(ctx, c.process, "LIST", c.name+prefix, func() (objectstore.ListPage, error) { return c.Store.ListObjects(context.Background(), prefix, token) })
}

// timedStore has no latency and no faults, and reports the right time.
type timedStore struct{ objectstore.Store }

func (timedStore) GetTimeBounds() (objectstore.TimeBounds, bool) {
	return objectstore.TimeBounds{Earliest: time.Now(), Latest: time.Now()}, true
}

// installHooks gives an instance the clock and the random numbers of p.
func (p *process) installHooks(c *config.Config) {
	c.GetWallTime, c.GetRandom, c.ErasureSweepDelay = p.getWallTime, p.getRandom, time.Second
}

// useDatabase runs use on an instance without faults. It returns false if store has no database.
func (s *copyRun) useDatabase(store objectstore.Store, use func(context.Context, *ledger.DB)) bool {
	ctx := context.Background()
	db, err := ledger.OpenDatabase(ctx, timedStore{store}, s.getObserverOptions()...)
	if err != nil {
		return false
	}
	use(ctx, db)
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	_ = db.Close(ctx) // The error says that background work was cancelled, which is safe.
	return true
}

func (s *copyRun) getObserverOptions() []ledger.Option {
	return append(s.getInstanceOptions(0), ledger.WithoutCreate(), ledger.WithLogger(s.logger), func(c *config.Config) { c.GetRandom = s.getProcess(0).getRandom })
}

// loadStatus returns the zero value until the standby exists.
func (s *copyRun) loadStatus(standby *location) (status admin.StandbyStatus) {
	s.useDatabase(standby.store, func(ctx context.Context, db *ledger.DB) {
		var err error
		status, err = admin.GetStandbyStatus(ctx, db)
		s.reportError("status of "+standby.name, err)
	})
	return status
}

func listObjects(store *memstore.Store) (objects []objectstore.ObjectInfo) {
	for token := ""; ; {
		page, _ := store.ListObjects(context.Background(), "", token) // It has no faults.
		if objects, token = append(objects, page.Objects...), page.NextToken; token == "" {
			return objects
		}
	}
}

// cloneStore needs a store without writers.
func cloneStore(store *memstore.Store) *memstore.Store {
	ctx, clone := context.Background(), memstore.NewStore()
	for _, info := range listObjects(store) {
		object, _ := store.GetObject(ctx, info.Name, objectstore.NoETag) // Neither store has faults.
		_, _ = clone.PutObject(ctx, info.Name, object.Body, objectstore.NoETag)
	}
	return clone
}

// requireErasedIn searches the objects of l that include accepts. A first copy counts as a remnant of any value, because nothing needs it any more.
func (s *copyRun) requireErasedIn(l *location, values []string, include func(objectstore.ObjectInfo) bool) {
	stored, err := remnants.SearchObjects(context.Background(), l.store, valuePattern, func(info objectstore.ObjectInfo) bool {
		isSeed := strings.Contains(info.Name, "/seed/")
		if isSeed && include(info) && strings.Contains(info.Name, "/records/") && info.Size > 0 && len(values) > 0 {
			s.addViolation(ruleErasedInCopy, "%s keeps the object %q of its first copy", l.name, info.Name)
		}
		return !isSeed && include(info)
	})
	s.reportError("search of "+l.name, err)
	for _, value := range slices.Sorted(maps.Keys(stored.ObjectNames)) {
		if slices.Contains(values, value) {
			s.addViolation(ruleErasedInCopy, "object %q of %s holds %q after its erasure", stored.ObjectNames[value], l.name, value)
		}
	}
}
