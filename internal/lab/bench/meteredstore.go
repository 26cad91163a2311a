package bench

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// meteredStore confines a database to the objects under prefix, and counts its
// requests: in total, and for the getMeter in a request's context.
type meteredStore struct {
	inner  objectstore.Store
	prefix string
	faults linkFaults

	getCount, putCount, listCount, bytesIn, bytesOut atomic.Int64
	peerReadGetCount                                 atomic.Int64
}

// getMeter counts the GETs of one operation.
type getMeter struct {
	mutex    sync.Mutex
	getCount int64
	// roundTripCount is the length of the longest chain of GETs of which each
	// started after the previous one had ended.
	roundTripCount int64
}

type getMeterKey struct{}

func (m *getMeter) startGet() (position int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getCount++
	return m.roundTripCount + 1
}

func (m *getMeter) endGet(position int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.roundTripCount = max(m.roundTripCount, position)
}

func (m *getMeter) getCounts() (getCount, roundTripCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getCount, m.roundTripCount
}

func (s *meteredStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if meter, exists := ctx.Value(getMeterKey{}).(*getMeter); exists {
		defer meter.endGet(meter.startGet())
	} else if peer.IsServingRead(ctx) {
		s.peerReadGetCount.Add(1)
	}
	if err := s.faults.waitForStoreLink(ctx, false); err != nil {
		return objectstore.Object{}, err
	}
	s.getCount.Add(1)
	object, err := s.inner.GetObject(ctx, s.prefix+name, cachedETag)
	s.bytesOut.Add(int64(len(object.Body)))
	return object, err
}

func (s *meteredStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if err := s.faults.waitForStoreLink(ctx, true); err != nil {
		return objectstore.NoETag, err
	}
	s.putCount.Add(1)
	s.bytesIn.Add(int64(len(body)))
	return s.inner.PutObject(ctx, s.prefix+name, body, expectedETag)
}

func (s *meteredStore) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	if err := s.faults.waitForStoreLink(ctx, false); err != nil {
		return objectstore.ListPage{}, err
	}
	s.listCount.Add(1)
	page, err := s.inner.ListObjects(ctx, s.prefix+prefix, token)
	for index := range page.Objects {
		page.Objects[index].Name = strings.TrimPrefix(page.Objects[index].Name, s.prefix)
	}
	return page, err
}

func (s *meteredStore) getCounts() storecluster.RequestCounts {
	return storecluster.RequestCounts{
		GetCount: s.getCount.Load(), PutCount: s.putCount.Load(), ListCount: s.listCount.Load(),
		BytesIn: s.bytesIn.Load(), BytesOut: s.bytesOut.Load(),
	}
}

// GetTimeBounds implements objectstore.Clock.
func (s *meteredStore) GetTimeBounds() (bounds objectstore.TimeBounds, isKnown bool) {
	return objectstore.GetTimeBounds(s.inner)
}
