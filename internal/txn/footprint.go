package txn

import (
	"slices"
	"sort"

	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// footprint is what the previous attempt touched.
type footprint struct {
	// locks covers its reads.
	locks []head.Lock
	// blindParts has the parts whose writes without a read may need locks too.
	blindParts []*part
	primaryKey string
	readCount  int
	// isRewritten has the keys that it read and then wrote.
	isRewritten map[string]bool
	isOnePart   bool
}

func newFootprint(all items, primaryKey string, parts []*part) footprint {
	f := footprint{isRewritten: map[string]bool{}, primaryKey: primaryKey, readCount: len(all.reads), isOnePart: len(parts) == 1}
	for _, read := range all.reads {
		lock := head.Lock{Keys: read.Keys}
		index := sort.Search(len(all.writes), func(index int) bool { return all.writes[index].Key >= read.Keys.Start })
		for ; index < len(all.writes) && read.Keys.ContainsKey(all.writes[index].Key); index++ {
			lock.IsExclusive, f.isRewritten[all.writes[index].Key] = true, true
		}
		f.locks = append(f.locks, lock)
	}
	// A lock on a record that every transaction reads would block its rare writer, and load its head.
	f.locks = slices.DeleteFunc(f.locks, func(lock head.Lock) bool {
		return slices.ContainsFunc(parts, func(p *part) bool {
			return len(p.writes) == 0 && p.view.Load.IsShared() && p.span.OverlapsRange(lock.Keys)
		})
	})
	return f
}

// newReadFootprint returns the footprint of a run that wrote nothing.
func newReadFootprint(reads []head.Read) footprint {
	if len(reads) == 0 || checkReadLimits(reads) != nil {
		return footprint{}
	}
	return newFootprint(items{reads: reads}, reads[0].Keys.Start, nil)
}

// getLocks returns the advisory locks of the next attempt.
func (f *footprint) getLocks(hasBlindWrites bool) []head.Lock {
	locks := slices.Clip(f.locks)
	if hasBlindWrites {
		for _, write := range f.getBlindWrites() {
			locks = append(locks, head.Lock{Keys: write.GetRoutingRange(), IsExclusive: true})
		}
	}
	return locks
}

// getBlindWrites returns the writes of blindParts to keys that were not read.
func (f *footprint) getBlindWrites() (writes []head.Write) {
	for _, p := range f.blindParts {
		for _, write := range p.writes {
			if isCommutative := isAddOrMerge(write) || isAppend(write); !f.isRewritten[write.Key] && (!p.isCommit || !isCommutative) {
				writes = append(writes, write)
			}
		}
	}
	return writes
}

// hasBlindWriteBlockedBy reports whether the head in which b was found blocks a write of getBlindWrites.
func (f *footprint) hasBlindWriteBlockedBy(b conflict.Blocker) bool {
	return b.IsPending() && len(findBlockers(youngest, &part{view: b.IntentView, items: items{writes: f.getBlindWrites()}})) > 0
}
