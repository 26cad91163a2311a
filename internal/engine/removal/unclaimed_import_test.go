package removal_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

// importLayout selects the member IDs below idCount that acme has before and after an import without a claim.
type importLayout struct {
	idCount               int
	isInitial, isImported func(id int) bool
}

// changeWideMembers writes the differences between two selections of the IDs below idCount, and returns the size of the second.
func (d *database) changeWideMembers(idCount int, isCurrent, isTarget func(id int) bool) (targetCount int) {
	for id := range idCount {
		key := memberKey{"acme", id}
		if isTarget(id) {
			if targetCount++; !isCurrent(id) {
				d.putMember(key, member{Email: fmt.Sprint("old", id), Team: strings.Repeat(".", 900)})
			}
		} else if isCurrent(id) {
			d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, key) })
		}
	}
	return targetCount
}

// startAndPauseDeletion is startAndDisconnect for a deletion of acme. Up to a delay of 500 ms, that has not begun its scan.
func (d *database) startAndPauseDeletion(delay time.Duration) (resume func() error) {
	resume, _ = d.startAndDisconnect(func(db *ledger.DB, _ []table.Declaration) error {
		return orgs.DeleteParent(d.t.Context(), db, "acme")
	}, nil, func() { time.Sleep(delay) })
	return resume
}

// importAtEachPause imports layout at each point of a deletion up to its first commit. It calls reportError if a part of the import remains.
func importAtEachPause(t *testing.T, layout importLayout, reportError func(message string)) {
	pauseCount := 0
	for delay, isIntact := 400*time.Millisecond, true; isIntact; delay += 100 * time.Millisecond {
		isIntact = false
		runInDatabase(t, func(t *testing.T, d *database) {
			d.db = d.OpenInstance().DB // Its requests take no time, so no step of the removal times out.
			initialCount := d.changeWideMembers(layout.idCount, func(int) bool { return false }, layout.isInitial)
			time.Sleep(time.Second)
			resume := d.startAndPauseDeletion(delay)
			if isIntact = d.countMembers(d.db) == initialCount; !isIntact {
				d.requireError(resume(), nil)
				return
			}
			pauseCount++
			time.Sleep(time.Second)
			importedCount := d.changeWideMembers(layout.idCount, layout.isInitial, layout.isImported)
			err := resume()
			switch memberCount := d.countMembers(d.db); memberCount {
			case 0:
				d.requireError(err, nil)
			case importedCount:
				d.requireError(err, ledger.ErrConcurrentWrite)
			default:
				reportError(fmt.Sprintf("delay=%v: memberCount=%d err=%v, expected 0 or %d", delay, memberCount, err, importedCount))
			}
			d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme"), nil)
			d.requireIntact(0)
		}, withSmallBatches)
	}
	if pauseCount < 2 {
		t.Errorf("pauseCount=%d, expected pauses before and after the scan", pauseCount)
	}
}

func TestResumedDeletionDeletesAllOrNoneOfInterleavedImport(t *testing.T) {
	for name, isInitial := range map[string]func(id int) bool{
		"sparse": func(id int) bool { return id == 2 || id == 12 || id == 24 },
		"prefix": func(id int) bool { return id < 30 },
		"suffix": func(id int) bool { return id >= 30 },
		"ends":   func(id int) bool { return id < 20 || id >= 50 },
		"even":   func(id int) bool { return id%2 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			importAtEachPause(t, importLayout{60, isInitial, func(int) bool { return true }}, func(message string) { t.Error(message) })
		})
	}
}

// The import follows the scan, deletes all earlier records of the last batch, and adds others to it.
func TestResumedDeletionDeletesAllOrNoneOfOverwritingImport(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "removal-skips-imported-batches")
	layout := importLayout{60, func(id int) bool { return id < 30 }, func(id int) bool { return id < 5 || id >= 55 }}
	importAtEachPause(t, layout, func(message string) { bug.Errorf("%s", message) })
}

// A deletion keeps idempotency records, so they neither fill a batch nor begin one.
func TestResumedDeletionIgnoresSizeOfIdempotencyRecords(t *testing.T) {
	const callCount, resultSize = 300, 60 << 10
	runInDatabase(t, func(_ *testing.T, d *database) {
		d.db = d.OpenInstance().DB // Its requests take no time, so no step of the removal times out.
		d.putWideMembers()
		d.commitWrites(func(tx *ledger.Tx) { seats.AddValue(tx, "acme", 1) }) // Counters precede the idempotency records.
		resume := d.startAndPauseDeletion(400 * time.Millisecond)
		for index := range callCount {
			d.commitWrites(func(tx *ledger.Tx) { tx.SetResult(make([]byte, resultSize)) }, ledger.WithIdempotencyKey(fmt.Sprint(index)), orgs.WithIdempotencyParent("acme"))
		}
		d.requireError(resume(), nil)
		d.requireIntact(0)
	}, withSmallBatches)
}

// Each value takes one GET, so the requests show how far the scan is at the first commit.
func TestDeletionBesideWriterCommitsBeforeEndOfScan(t *testing.T) {
	const memberCount = 400
	runInDatabase(t, func(t *testing.T, d *database) {
		d.db = d.OpenInstance().DB
		for id := range memberCount {
			d.putMember(memberKey{"acme", id}, member{Email: fmt.Sprint(id), Team: strings.Repeat(".", 900), Profile: strings.Repeat(".", 20<<10)})
		}
		deleter, result := d.openInstance(), make(chan error, 1)
		go func() { result <- orgs.DeleteParent(t.Context(), deleter.DB, "acme") }()
		time.Sleep(400 * time.Millisecond)
		d.putMember(memberKey{"acme", memberCount - 1}, member{Email: "later"})
		for d.countMembers(d.db) == memberCount && len(result) == 0 {
			time.Sleep(100 * time.Millisecond)
		}
		if getCount := deleter.GetRequestCounts().GetCount; getCount >= memberCount {
			t.Errorf("getCount=%d at the first commit, expected less than %d", getCount, memberCount)
		}
		d.requireError(<-result, nil)
		d.requireIntact(0)
	}, withSmallBatches, func(settings *config.Config) { settings.MaxInlineValueSize = 512 })
}

// The later values would fill several batches, but none are adjacent.
func TestResumedDeletionDeletesScatteredLaterValues(t *testing.T) {
	const idCount = 120
	runInDatabase(t, func(_ *testing.T, d *database) {
		d.db = d.OpenInstance().DB
		isEven := func(id int) bool { return id%2 == 0 }
		d.changeWideMembers(idCount, func(int) bool { return false }, isEven)
		resume := d.startAndPauseDeletion(400 * time.Millisecond)
		d.changeWideMembers(idCount, isEven, func(int) bool { return true })
		d.requireError(resume(), nil)
		d.requireIntact(0)
	}, withSmallBatches)
}
