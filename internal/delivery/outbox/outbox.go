package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/mailbox"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// slotCount slots fit in one LIST page. The last round of a search reads lastCandidateCount of them,
// less the spareCandidateCount that an instance reads beside its slot of another group.
const slotCount, lastCandidateCount, spareCandidateCount = 1000, 12, 2

// slotBounds lists, per candidate of the first round, the bound of a random slot. Low slots keep a LIST short.
var slotBounds = [...]uint64{8, 32, 128, 512, slotCount, slotCount, slotCount}

// outbox is the instance's outbox in one group.
type outbox struct {
	postings   []*Posting
	lastSerial uint64
	isDirty    bool
	isWriting  bool
	// name and eTag belong to the goroutine that writes. name is empty without a slot.
	name string
	eTag objectstore.ETag
	// number is that of the slot. hasLostSlot means that another instance has taken one. Both belong to the same goroutine.
	number      uint64
	hasLostSlot bool
	// hasSlot is a copy of name != "" for the other goroutines.
	hasSlot bool
}

// Posting is a request in an outbox.
type Posting struct {
	entry
	group *group
	// firstPostedAt precedes PostedAt if the request was posted before.
	PostedAt, firstPostedAt time.Time
	// awaitsPrewrite marks a conditional Commit whose Prewrite has no result yet. firstPostedAt
	// then becomes the time of that result. Service.mutex guards it.
	awaitsPrewrite bool
	// repostCount counts the earlier postings of the request that were lost, and raceCount the rounds in which the
	// route has also declined it. Both belong to the route.
	repostCount, raceCount int
	// storedCount counts the PUTs with the request that have been applied, or may be. Service.mutex guards it and err.
	storedCount int
	err         error
}

// GetFailure returns the permanent error that has removed the request from the
// outbox, if any, and whether an earlier version of the outbox may have the request.
func (p *Posting) GetFailure() (mayBeStored bool, err error) {
	p.group.updateState(func() { mayBeStored, err = p.storedCount > 0, p.err })
	return mayBeStored, err
}

// ReachesHead reports whether view's head is in the group of the outbox.
func (p *Posting) ReachesHead(view *delivery.View) bool { return p.group.number == view.Load.Group }

// WithdrawRequest leaves the request out of later versions of the outbox. It may still be applied.
func (p *Posting) WithdrawRequest() {
	p.group.updateState(func() {
		p.group.outbox.postings = slices.DeleteFunc(p.group.outbox.postings, func(other *Posting) bool { return other == p })
	})
}

// postToGroup adds postings to the outbox of a group, and makes sure that the group has a combiner.
func (s *Service) postToGroup(number uint64, postings ...*Posting) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	g := s.getGroupLocked(number)
	for _, posting := range postings {
		s.Telemetry.CountEvent(telemetry.CombinePosted)
		g.outbox.lastSerial++
		posting.serial, posting.group, posting.PostedAt = g.outbox.lastSerial, g, time.Now()
		posting.firstPostedAt = cmp.Or(posting.firstPostedAt, posting.PostedAt)
	}
	g.outbox.postings, g.outbox.isDirty = append(g.outbox.postings, postings...), true
	g.startWritingLocked()
	if !g.isWatching {
		g.isWatching = true
		s.Tasks.StartGoroutine(g.watchLease)
	}
}

// PrepareOutbox finds a slot ahead of the first posting.
func (s *Service) PrepareOutbox(number uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if g := s.getGroupLocked(number); !g.outbox.hasSlot && g.role == nil {
		g.startWritingLocked()
	}
}

func (g *group) startWritingLocked() {
	if !g.outbox.isWriting {
		g.outbox.isWriting = true
		g.Tasks.StartGoroutine(g.writeOutbox)
	}
}

// writeOutbox keeps one PUT in flight until the stored outbox has every posting.
func (g *group) writeOutbox(ctx context.Context) {
	for isDone := false; !isDone; {
		stepContext, cancel := context.WithTimeout(ctx, policy.RoundTimeout)
		err := g.writeOutboxOnce(stepContext)
		if errors.Is(err, objectstore.ErrRejected) || errors.Is(err, failure.ErrUnsafeStore) {
			g.failPostings(err)
		}
		g.reportFailure(ctx, "write outbox", err) // After a transient error, senders post again.
		cancel()
		g.updateState(func() {
			isDone = err != nil || !g.outbox.isDirty
			g.outbox.isWriting, g.outbox.hasSlot = !isDone, g.outbox.name != ""
		})
	}
}

func (g *group) failPostings(err error) {
	g.updateState(func() {
		for _, posting := range g.outbox.postings {
			posting.err = err
		}
		g.outbox.postings = nil
	})
	g.host.WakeQueues()
}

// prioritizeObject marks a step on the way from a sender to the combiner, which must end before the sender posts again.
func (s *Service) prioritizeObject(name string) (unmark func()) {
	return s.Overload.Objects.PrioritizeObject(name, s.store.GetDelay(policy.GetRepostTimeout(0)))
}

func (g *group) writeOutboxOnce(ctx context.Context) error {
	box := &g.outbox
	isNew := box.name == ""
	if isNew {
		if err := g.findSlot(ctx); err != nil {
			return err
		}
	}
	var entries []entry
	var postings []*Posting
	g.updateState(func() {
		postings = slices.Clone(box.postings)
		for _, posting := range postings {
			entries = append(entries, posting.entry)
			posting.storedCount++
		}
		box.isDirty = false
	})
	if len(entries) == 0 && !isNew { // An empty outbox keeps others from choosing the slot.
		return nil
	}
	defer g.prioritizeObject(box.name)()
	body := encodeContent(g.store, codec.KindOutbox, g.instanceID, selectFittingEntries(entries))
	current, isOwn, err := g.store.SwapObject(ctx, storeio.Swap{Name: box.name, Body: body, ExpectedETag: box.eTag})
	if storeio.IsUnapplied(err) {
		g.updateState(func() {
			for _, posting := range postings {
				posting.storedCount--
			}
		})
	}
	if err != nil {
		if ctx.Err() == nil {
			box.name = ""
		}
		return err
	}
	if box.eTag = current.ETag; !isOwn {
		if decodeContent(codec.KindOutbox, current.Body).owner != g.instanceID {
			box.name, box.hasLostSlot = "", true
		}
		g.updateState(func() { box.isDirty = true })
	} else if number := box.number; isNew {
		g.ownedSlot.Store(&number)
	}
	return nil
}

// selectFittingEntries returns the first entry, and each later one that fits in mailbox.MaxObjectPayloadSize.
// Any other is posted again, like a request in a lost outbox.
func selectFittingEntries(entries []entry) (selected []entry) {
	totalSize := 0
	for index, posted := range entries {
		if size := posted.request.GetSize(); index == 0 || totalSize+size <= mailbox.MaxObjectPayloadSize {
			selected, totalSize = append(selected, posted), totalSize+size
		}
	}
	return selected
}

type slot struct {
	number uint64
	name   string
	eTag   objectstore.ETag
	// wallTime is that of the slot's last PUT, or 0.
	wallTime uint64
}

// selectCandidates returns the slots to read in each round. Hundreds of instances enter a new
// group at once, and would all race for the low slots. So an instance first tries the slot
// that it has in another group, and after a lost race only draws from all slots.
func (g *group) selectCandidates() [][]slot {
	drawSlots := func(bounds []uint64) (slots []slot) {
		for _, bound := range bounds {
			slots = append(slots, slot{number: g.Settings.GetRandom() % bound})
		}
		return slots
	}
	last := drawSlots(slices.Repeat([]uint64{slotCount}, lastCandidateCount))
	if g.outbox.hasLostSlot {
		return [][]slot{last}
	}
	if owned := g.ownedSlot.Load(); owned != nil {
		return [][]slot{append([]slot{{number: *owned}}, last[:spareCandidateCount]...), last[spareCandidateCount:]}
	}
	return [][]slot{drawSlots(slotBounds[:]), last}
}

// findSlot reads random slots in parallel and takes the first free one, or else the least
// recently used. If two instances take the same slot, the one whose PUT fails looks again.
func (g *group) findSlot(ctx context.Context) error {
	var seen []slot
	for _, slots := range g.selectCandidates() {
		for index := range slots {
			slots[index].name = fmt.Sprintf("%s%03d", g.names.GetOutboxPrefix(g.number), slots[index].number)
		}
		err := background.RunParallel(ctx, len(slots), func(ctx context.Context, index int) error {
			object, err := g.store.GetObject(ctx, slots[index].name, objectstore.NoETag)
			if errors.Is(err, objectstore.ErrNotFound) {
				return nil
			}
			slots[index].eTag, slots[index].wallTime = object.ETag, decodeContent(codec.KindOutbox, object.Body).wallTime
			return err
		})
		if err != nil {
			return err
		}
		expiredAt := g.store.GetConvergentMicros() - min(g.store.GetConvergentMicros(), uint64(policy.OutboxSlotExpiry.Microseconds()))
		if index := slices.IndexFunc(slots, func(s slot) bool { return s.wallTime <= expiredAt }); index >= 0 {
			seen = slots[index : index+1]
			break
		}
		seen = append(seen, slots...)
	}
	oldest := slices.MinFunc(seen, func(first, second slot) int { return cmp.Compare(first.wallTime, second.wallTime) })
	g.outbox.number, g.outbox.name, g.outbox.eTag = oldest.number, oldest.name, oldest.eTag
	return nil
}
