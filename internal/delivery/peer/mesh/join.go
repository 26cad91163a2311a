package mesh

import (
	"context"
	"errors"
	"hash/crc32"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// maxMembershipBackoff, with its jitter, lets an instance join within 3 s of the end of a fault.
const maxMembershipBackoff = 3 * policy.RosterCheckInterval

// membership adds this instance to the roster, and removes the members that are unreachable or cannot write the store.
type membership struct {
	*Topology
	table       *peerTable
	caller      *Caller
	roster      *rosterFollower
	coordinator *coordinator
}

// runMembership keeps the instance in the roster until Close begins, and then leaves.
func (m *membership) runMembership(ctx context.Context) {
	defer m.leaveRoster(ctx)
	ctx, cancel := context.WithCancel(ctx)
	m.Tasks.StartGoroutine(func(context.Context) {
		<-m.Tasks.GetDraining()
		cancel()
	})
	var suspicions suspicionTable
	failureDelay := policy.RosterCheckInterval
	for m.roster.refreshView(ctx); ctx.Err() == nil; {
		var err error
		if current := m.view.Load(); m.isListed(current) {
			err = m.evictMembers(ctx, current, &suspicions)
		} else {
			if current.hasJoined {
				m.Settings.Logger.Warn(unreachableWarning, "advertised_address", m.self.Address)
			} else if m.getTable().Version != 0 {
				m.reportFailure(ctx, m.coordinator.reloadAssignment(ctx)) // It has changed since the eviction.
			}
			err = m.joinRoster(ctx, current)
			m.hasFailedToJoin.Store(err != nil)
		}
		m.reportFailure(ctx, err)
		if failureDelay = min(2*failureDelay, maxMembershipBackoff); err == nil {
			failureDelay = policy.RosterCheckInterval
		}
		m.sleepUnlessEvicted(ctx, m.Settings.AddJitter(failureDelay))
	}
}

func (m *membership) sleepUnlessEvicted(ctx context.Context, duration time.Duration) {
	for current, wakeAt := m.view.Load(), time.Now().Add(duration); background.SleepUnless(ctx, time.Until(wakeAt), current.replaced) == nil; {
		previous := current
		if current = m.view.Load(); previous.hasJoined && !current.hasJoined || !time.Now().Before(wakeAt) {
			return
		}
	}
}

// isListed reports whether current has this instance, and not as a suspect.
func (m *membership) isListed(current *view) bool {
	index, isFound := current.findMember(m.self.ID)
	return isFound && current.members[index] == m.self
}

// joinRoster makes one attempt to add this instance, or to clear a suspicion of it. One object
// takes few PUTs per second, so the losers of a race post join records, and the winner admits them all.
func (m *membership) joinRoster(ctx context.Context, base *view) (err error) {
	var outdated []joinRecord
	if base.etag == objectstore.NoETag {
		// Records that precede the roster are left from a deleted one. Their members may have lost access since.
		if outdated, err = m.listJoinRecords(ctx, base); err != nil {
			return err
		}
	}
	isOwn, err := m.roster.changeRoster(ctx, base, func(next *roster) {
		next.putMember(m.self)
		for _, record := range outdated {
			next.admittedTags[record.slot] = record.tag
		}
	})
	if err != nil {
		return err
	}
	if isOwn || m.isListed(m.view.Load()) {
		return m.admitJoiners(ctx)
	}
	isPosted := false
	for version, changedAt := base.version, time.Now(); time.Since(changedAt) < m.store.GetDelay(policy.RosterChangeTimeout); {
		if !isPosted {
			if isPosted, err = m.postJoinRecord(ctx); err != nil {
				return err
			}
		}
		if current := m.roster.refreshView(ctx); m.isListed(current) || ctx.Err() != nil {
			break
		} else if current.version != version {
			version, changedAt = current.version, time.Now()
		}
	}
	return nil
}

func computeTag(etag objectstore.ETag) uint32 { return max(crc32.ChecksumIEEE([]byte(etag)), 1) }

// postJoinRecord tries a few random slots. A slot is free if it is absent or its record was admitted.
func (m *membership) postJoinRecord(ctx context.Context) (isPosted bool, err error) {
	const candidateCount = 4
	var slots [candidateCount]int
	var etags [candidateCount]objectstore.ETag
	for index := range slots {
		slots[index] = int(m.Settings.GetRandom() % joinSlotCount)
	}
	err = background.RunParallel(ctx, candidateCount, func(ctx context.Context, index int) error {
		object, err := m.store.GetObject(ctx, m.names.GetJoinRecordName(slots[index]), objectstore.NoETag)
		if etags[index] = object.ETag; errors.Is(err, objectstore.ErrNotFound) {
			return nil
		}
		return err
	})
	for index, slot := range slots {
		if err == nil && !isPosted && (etags[index] == objectstore.NoETag || computeTag(etags[index]) == m.view.Load().admittedTags[slot]) {
			body := encodeJoinRecord(m.self, m.Settings.GetRandom())
			_, isPosted, err = m.store.SwapObject(ctx, storeio.Swap{Name: m.names.GetJoinRecordName(slot), Body: body, ExpectedETag: etags[index]})
		}
	}
	return isPosted, err
}

// admitJoiners admits join records until none has appeared for the time that posting one takes.
// It stops when another member has admitted the same records.
func (m *membership) admitJoiners(ctx context.Context) error {
	for admittedAt := time.Now(); time.Since(admittedAt) < m.store.GetDelay(policy.RosterChangeTimeout/2); {
		records, err := m.loadJoinRecords(ctx)
		if err != nil {
			return err
		}
		if len(records) == 0 {
			if err := background.SleepFor(ctx, policy.MinRosterRefreshInterval); err != nil {
				return err
			}
			continue
		}
		if isOwn, err := m.admitRecords(ctx, records); !isOwn {
			return err
		}
		admittedAt = time.Now()
	}
	return nil
}

// joinRecord is the content of a slot whose tag in the roster was previousTag.
type joinRecord struct {
	slot             int
	tag, previousTag uint32
	// member has ID 0 if the record is corrupt.
	member Member
}

// admitRecords retries until its own PUT, or another member's, has admitted records.
func (m *membership) admitRecords(ctx context.Context, records []joinRecord) (isOwn bool, err error) {
	for !isOwn && err == nil {
		base := m.view.Load()
		records = slices.DeleteFunc(records, func(record joinRecord) bool { return base.admittedTags[record.slot] != record.previousTag })
		if len(records) == 0 || base.etag == objectstore.NoETag {
			break
		}
		isOwn, err = m.roster.changeRoster(ctx, base, func(next *roster) {
			for _, record := range records {
				if next.admittedTags[record.slot] = record.tag; record.member.ID != 0 {
					next.putMember(record.member)
				}
			}
		})
	}
	return isOwn, err
}

// listJoinRecords returns the records that current has not admitted, without their members.
func (m *membership) listJoinRecords(ctx context.Context, current *view) ([]joinRecord, error) {
	objects, err := m.store.ListObjects(ctx, m.names.GetJoinRecordPrefix())
	if err != nil {
		return nil, err
	}
	var records []joinRecord
	for _, object := range objects {
		slot, err := strconv.Atoi(path.Base(object.Name))
		if err == nil && slot >= 0 && slot < joinSlotCount && object.Name == m.names.GetJoinRecordName(slot) && computeTag(object.ETag) != current.admittedTags[slot] {
			records = append(records, joinRecord{slot: slot, tag: computeTag(object.ETag), previousTag: current.admittedTags[slot]})
		}
	}
	return records, nil
}

// loadJoinRecords returns the records that the roster has not admitted.
func (m *membership) loadJoinRecords(ctx context.Context) ([]joinRecord, error) {
	records, err := m.listJoinRecords(ctx, m.view.Load())
	if err != nil {
		return nil, err
	}
	return records, background.RunParallel(ctx, len(records), func(ctx context.Context, index int) error {
		record := &records[index]
		object, err := m.store.GetRequiredObject(ctx, m.names.GetJoinRecordName(record.slot))
		if err != nil {
			return err
		}
		record.tag = computeTag(object.ETag)
		member, err := decodeJoinRecord(object.Body)
		if m.reportFailure(ctx, err); err == nil {
			record.member = member
		}
		return nil
	})
}

// leaveRoster tells the peers first, which moves ownership at once. It also removes the peers that are leaving, so
// that any count of them needs few PUTs. If the store does not answer in time, the remaining members evict it.
func (m *membership) leaveRoster(ctx context.Context) {
	m.table.announceState()
	ctx, cancel := context.WithTimeout(ctx, m.store.GetDelay(policy.RosterChangeTimeout))
	defer cancel()
	var err error
	for current := m.view.Load(); current.hasJoined && err == nil; current = m.view.Load() {
		_, err = m.roster.changeRoster(ctx, current, func(next *roster) {
			next.removeMember(m.self.ID)
			next.members = slices.DeleteFunc(next.members, m.table.isLeaving)
		})
	}
}
