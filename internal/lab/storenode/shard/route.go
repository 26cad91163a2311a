package shard

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/peer"
)

const (
	// routeTimeout bounds the search for a replica that accepts a request.
	routeTimeout = 3 * time.Second
	// forwardingLead is how long before its effect time a repeated GET is forwarded.
	forwardingLead = 10 * time.Millisecond
	// Each waiting request retries on its own, so the interval must grow until the
	// retries no longer add to the load that made the shard fail.
	minRetryInterval = time.Millisecond
	maxRetryInterval = 200 * time.Millisecond
)

// Errors of a Store's requests.
var (
	// ErrUnavailable means that the request had no effect.
	ErrUnavailable = errors.New("this node cannot reach a majority of the shard's replicas")
	// ErrOverloaded means that the request had no effect, because a queue was full.
	ErrOverloaded = errors.New("the shard is overloaded")
	// ErrUnknownOutcome means that a PUT may have been applied, or may be later.
	ErrUnknownOutcome = errors.New("the shard's leader did not report the outcome")
)

// AdmitGet reports whether the node has the capacity for a client's GET of an object.
// The client spreads the object's GETs over clientSpread nodes. spread is the number
// that it should use, or zero if the replicas suffice.
func (s *Store) AdmitGet(name string, clientSpread int) (spread int, isAdmitted bool) {
	if spread, isAdmitted = s.demand.admitGet(name, min(clientSpread, len(s.replicas)), time.Now()); spread <= maxReplicaCount {
		return 0, isAdmitted
	}
	return spread, isAdmitted
}

// GetObject reads an object, not before effectTime. The body may be left out if
// its digest is cachedDigest.
func (s *Store) GetObject(ctx context.Context, name string, cachedDigest disk.Digest, effectTime time.Time) (disk.Object, error) {
	forwarded, isRepeated := s.forwardedObjects.GetIfPresent(name)
	if isRepeated {
		// A hot object changes during the delay, and other requests bring its new body here.
		if sleepUntil(ctx, effectTime.Add(-forwardingLead)) != nil {
			return disk.Object{}, ErrUnavailable
		}
		forwarded, _ = s.forwardedObjects.GetIfPresent(name)
	}
	input := request{
		Shard: s.findShard(name),
		Get:   &getRequest{Name: name, ClientDigest: cachedDigest, ForwarderDigest: forwarded.Version.Digest},
	}
	answer, err := s.routeRequest(ctx, input, effectTime)
	if err != nil {
		return disk.Object{}, err
	}
	object := answer.Objects[0]
	if object.Version.Digest == forwarded.Version.Digest {
		object.Body = forwarded.Body
	} else if object.Body != nil && s.replicas[input.Shard].Load() == nil {
		s.forwardedObjects.Set(name, object)
	}
	if object.Version.Digest == cachedDigest {
		object.Body = nil
	}
	s.demand.recordResponse(name, len(object.Body), time.Now())
	return object, nil
}

// PutObject evaluates put, not before effectTime.
func (s *Store) PutObject(ctx context.Context, put *disk.Put, effectTime time.Time) (PutResult, error) {
	shard := s.findShard(put.Name)
	size := min(int64(len(put.Body)), computeRoutedBytesPerNode(len(s.replicas))/minRoutedPutCount)
	if !s.routedBytes[shard].TryAcquire(size) {
		return PutResult{}, ErrOverloaded
	}
	result, err := s.routePut(ctx, request{Shard: shard, Put: put}, effectTime)
	if errors.Is(err, ErrOverloaded) {
		time.AfterFunc(overloadBackoff, func() { s.routedBytes[shard].Release(size) })
	} else {
		s.routedBytes[shard].Release(size)
	}
	return result, err
}

func (s *Store) routePut(ctx context.Context, input request, effectTime time.Time) (PutResult, error) {
	if err := s.markAncestors(ctx, GetDirectory(input.Put.Name)); err != nil {
		return PutResult{}, err
	}
	answer, err := s.routeRequest(ctx, input, effectTime)
	if err != nil {
		return PutResult{}, err
	}
	return answer.Put, nil
}

// ListObjects lists objects in order of name, not before effectTime. It reads one
// shard, unless the prefix's directory has subdirectories.
func (s *Store) ListObjects(ctx context.Context, query ListQuery, effectTime time.Time) ([]disk.Object, error) {
	firstShard := s.findShard(query.Prefix)
	answer, err := s.routeRequest(ctx, request{Shard: firstShard, List: &query}, effectTime)
	if err != nil {
		return nil, err
	}
	if !answer.HasSubdirectories {
		return answer.Objects, nil
	}
	pages := make([][]disk.Object, len(s.replicas))
	pages[firstShard] = answer.Objects
	var group errgroup.Group
	for shard := range pages {
		if shard != firstShard {
			group.Go(func() error {
				answer, err := s.routeRequest(ctx, request{Shard: shard, List: &query}, effectTime)
				if err == nil {
					pages[shard] = answer.Objects
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	objects := slices.Concat(pages...)
	slices.SortFunc(objects, func(left, right disk.Object) int { return cmp.Compare(left.Name, right.Name) })
	return objects[:min(len(objects), query.Limit)], nil
}

// GetDirectory returns name up to and including its last '/'.
func GetDirectory(name string) string { return name[:strings.LastIndexByte(name, '/')+1] }

// getMarkerName names the hidden object, in the shard of directory, that exists
// if directory may have subdirectories.
func getMarkerName(directory string) string { return disk.HiddenPrefix + directory }

func (s *Store) findShard(name string) int {
	return int(xxhash.Sum64String(GetDirectory(name)) % uint64(len(s.replicas)))
}

// markAncestors creates the marker of every directory above directory. It goes
// from the root down, so a marked directory's ancestors are marked too.
func (s *Store) markAncestors(ctx context.Context, directory string) error {
	if directory == "" {
		return nil
	}
	parent := GetDirectory(directory[:len(directory)-1])
	if _, isMarked := s.markedDirectories.GetIfPresent(parent); isMarked {
		return nil
	}
	if err := s.markAncestors(ctx, parent); err != nil {
		return err
	}
	marker := &disk.Put{Name: getMarkerName(parent), Condition: disk.IfAbsent, Digest: disk.ComputeDigest(nil)}
	if _, err := s.routeRequest(ctx, request{Shard: s.findShard(parent), Put: marker}, time.Now()); err != nil {
		return err
	}
	s.markedDirectories.Set(parent, struct{}{})
	return nil
}

// selectFirstNode returns the node that is asked first to execute input.
func (s *Store) selectFirstNode(input request) int {
	if local := s.replicas[input.Shard].Load(); local != nil {
		if input.Put == nil && local.isCurrent.Load() {
			return s.options.NodeIndex
		}
		if leaderNode := getNodeIndex(local.leaderID.Load()); leaderNode >= 0 {
			return leaderNode
		}
	}
	if input.Get != nil && input.Get.ForwarderDigest != (disk.Digest{}) {
		// The reads of one hot object exceed one machine's network.
		slowNode := int(s.slowNodeHints[input.Shard].Load()) - 1
		nodes := slices.DeleteFunc(s.getReplicaNodes(input.Shard), func(nodeIndex int) bool { return nodeIndex == slowNode })
		return nodes[rand.IntN(len(nodes))]
	}
	return int(s.leaderHints[input.Shard].Load())
}

// findSlowestReplica returns the node of shard with the highest penalty, or -1.
func (s *Store) findSlowestReplica(shard int) int {
	slowest := NodePenalty{NodeIndex: -1}
	for _, entry := range s.health.listPenalties() {
		if entry.Penalty > slowest.Penalty && slices.Contains(s.getReplicaNodes(shard), entry.NodeIndex) {
			slowest = entry
		}
	}
	return slowest.NodeIndex
}

// routeRequest tries the shard's replicas until one executes input. It never
// repeats a PUT that may have been proposed.
func (s *Store) routeRequest(ctx context.Context, input request, effectTime time.Time) (*response, error) {
	if !s.hasFounders.Load() {
		return nil, ErrUnavailable
	}
	deadline := effectTime.Add(routeTimeout)
	hint := &s.leaderHints[input.Shard]
	nodeIndex := s.selectFirstNode(input)
	for retryInterval := minRetryInterval; ; retryInterval = min(2*retryInterval, maxRetryInterval) {
		answer := s.callReplica(ctx, nodeIndex, input, effectTime)
		leaderNode := getNodeIndex(answer.LeaderID)
		if leaderNode >= 0 && leaderNode != int(hint.Load()) {
			hint.Store(int32(leaderNode))
		}
		switch {
		case answer.Status == statusDone:
			return answer, nil
		case answer.Status == statusOverloaded:
			return nil, ErrOverloaded
		case answer.Status == statusUnknown && input.Put != nil:
			return nil, ErrUnknownOutcome
		case len(s.replicas) > 1 && s.countConnections(peer.LaneControl) == 0, time.Now().After(deadline):
			return nil, ErrUnavailable
		}
		if retryInterval == 2*minRetryInterval { // The first retry follows the leader, which may have moved.
			if !s.retryingCounts[input.Shard].TryAcquire(1) {
				return nil, ErrOverloaded
			}
			defer s.retryingCounts[input.Shard].Release(1)
		}
		// A leader refuses PUTs while it hands the shard over, and so do the others.
		if leaderNode >= 0 && (leaderNode != nodeIndex || input.Put != nil && retryInterval < maxRetryInterval) {
			nodeIndex = leaderNode
		} else {
			nodes := s.getReplicaNodes(input.Shard)
			nodeIndex = nodes[(slices.Index(nodes, nodeIndex)+1)%len(nodes)]
		}
		if err := sleepUntil(ctx, time.Now().Add(retryInterval)); err != nil {
			return nil, ErrUnavailable
		}
	}
}

func (s *Store) callReplica(ctx context.Context, nodeIndex int, input request, effectTime time.Time) *response {
	input.Delay = time.Until(effectTime)
	if nodeIndex == s.options.NodeIndex {
		return s.executeLocally(&input)
	}
	ctx, cancel := context.WithTimeout(ctx, max(input.Delay, 0)+proposalTimeout)
	defer cancel()
	answer, err := s.transport.CallNode(ctx, nodeIndex, peer.LaneCalls, &input)
	switch {
	case errors.Is(err, peer.ErrOverloaded):
		return &response{Status: statusOverloaded}
	case errors.Is(err, peer.ErrNotSent):
		return &response{Status: statusRefused}
	case err != nil:
		return &response{Status: statusUnknown}
	default:
		s.slowNodeHints[input.Shard].Store(int32(answer.SlowNode))
		return answer
	}
}

// sleepUntil returns an error if ctx ends before wakeTime.
func sleepUntil(ctx context.Context, wakeTime time.Time) error {
	return background.SleepFor(ctx, time.Until(wakeTime))
}
