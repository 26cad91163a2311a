package faultstore

import (
	"cmp"
	"strings"
	"time"
)

// Capacity limits the requests to the objects of one directory prefix. A request
// occupies the prefix for the longer of 1/RequestRate and its bytes/ByteRate.
// The zero Capacity limits nothing.
type Capacity struct {
	// RequestRate and ByteRate are per second. Zero means no limit.
	RequestRate, ByteRate float64
	// A backlog of up to Burst delays nothing. A request waits for up to
	// MaxQueueDelay more, and beyond that fails with objectstore.ErrThrottled.
	Burst, MaxQueueDelay time.Duration
	// ExemptsPuts makes PUTs use capacity, but never wait or fail for lack of it.
	ExemptsPuts bool
	// Server, if set, makes all prefixes with this value share one backlog.
	Server string
}

// SetCapacity limits later requests. getCapacity receives an object name up to
// and including its last '/'. If it is nil, nothing is limited.
func (s *Store) SetCapacity(getCapacity func(prefix string) Capacity) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.getCapacity, s.backlogs = getCapacity, map[string]*backlog{}
}

// backlog is the admitted requests of one prefix or server.
type backlog struct {
	endTime time.Time
	// replySize is the size of the latest GET's body. It is charged to the next
	// GET, whose own size is unknown when it is admitted.
	replySize int64
}

func getPrefix(name string) string { return name[:strings.LastIndexByte(name, '/')+1] }

// findBacklogLocked returns the backlog of the object name, or nil if no request has entered it.
func (s *Store) findBacklogLocked(name string) *backlog {
	if s.getCapacity == nil {
		return nil
	}
	prefix := getPrefix(name)
	return s.backlogs[cmp.Or(s.getCapacity(prefix).Server, prefix)]
}

// admitRequestLocked returns how long a request waits for capacity, or that it is refused.
func (s *Store) admitRequestLocked(name string, request Counts) (delay time.Duration, isAdmitted bool) {
	if s.getCapacity == nil {
		return 0, true
	}
	prefix := getPrefix(name)
	capacity := s.getCapacity(prefix)
	owner := cmp.Or(capacity.Server, prefix)
	queue := s.backlogs[owner]
	if queue == nil {
		queue = &backlog{}
		s.backlogs[owner] = queue
	}
	length := max(time.Until(queue.endTime), 0)
	if request.PutCount == 0 || !capacity.ExemptsPuts {
		if delay = max(length-capacity.Burst, 0); delay > capacity.MaxQueueDelay {
			return 0, false
		}
	}
	byteCount := request.PutBytes + request.GetCount*queue.replySize
	queue.endTime = time.Now().Add(length + max(getServiceTime(1, capacity.RequestRate), getServiceTime(byteCount, capacity.ByteRate)))
	return delay, true
}

func getServiceTime(count int64, rate float64) time.Duration {
	if rate <= 0 {
		return 0
	}
	return time.Duration(float64(count) / rate * float64(time.Second))
}
