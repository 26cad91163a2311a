package removal_test

import (
	"crypto/sha512"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func TestExpiredRecordLeavesIndexesAndFreesUniqueValue(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.requireError(members.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour}), nil)
		d.putMember(memberKey{"acme", 1}, member{Email: "secret@test"})
		d.putMember(memberKey{"acme", 2}, member{Email: "renewed@test"})
		d.commitWrites(func(tx *ledger.Tx) { seats.AddValue(tx, "acme", 1) })
		time.Sleep(59 * time.Minute)
		d.putMember(memberKey{"acme", 2}, member{Email: "renewed@test"})
		d.requireIntact(2)
		time.Sleep(20 * time.Minute)
		d.requireIntact(1)
		_, err := seats.LoadRecord(t.Context(), d.db, "acme")
		d.requireError(err, nil)
		d.putMember(memberKey{"globex", 1}, member{Email: "secret@test"})
	})
}

// clockAhead is a store whose clock is a year ahead.
type clockAhead struct{ objectstore.Store }

func (clockAhead) GetTimeBounds() (objectstore.TimeBounds, bool) {
	now := time.Now().AddDate(1, 0, 0)
	return objectstore.TimeBounds{Earliest: now, Latest: now}, true
}

func TestOneWrongClockExpiresNothing(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(memberKey{"acme", 1}, member{})
		instance := d.openInstance()
		instance.SetClockOffset(365 * 24 * time.Hour)
		misinformed, err := ledger.OpenDatabase(t.Context(), clockAhead{d.GetStore()})
		d.requireError(err, nil)
		for _, db := range []*ledger.DB{instance.DB, misinformed} {
			d.requireError(errors.Join(members.DeclareRetention(db, ledger.Retention{MaxAge: time.Hour}), db.ApplyRetention(t.Context())), nil)
		}
		d.requireError(misinformed.Close(t.Context()), nil)
		d.requireIntact(1)
	})
}

func TestInvalidRetentionIsRefused(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		valid := ledger.Retention{MaxAge: time.Hour}
		d.requireError(d.db.DeclareRetention("a/", valid), nil)
		for _, err := range []error{
			d.db.DeclareRetention("b/", ledger.Retention{}), d.db.DeclareRetention("b/", ledger.Retention{MaxAge: 400}),
			d.db.DeclareRetention("b/", ledger.Retention{HistoryAge: -time.Hour}), d.db.DeclareRetention("a/b/", valid),
			ledgertest.OpenDatabase(t).DeclareRetention("a/", valid),
		} {
			d.requireError(err, ledger.ErrInvalidArgument)
		}
	})
}

func TestHistoryAgeKeepsCurrentValuesAndRecentHistory(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.requireError(d.db.DeclareRetention("a/", ledger.Retention{HistoryAge: time.Hour}), nil)
		var commits []ledger.Commit
		for _, pause := range []time.Duration{time.Minute, 2 * time.Hour, 50 * time.Minute} {
			commits = append(commits, d.commitWrites(func(tx *ledger.Tx) {
				tx.AddValue("a/1", 1)
				tx.AddValue("b/1", 1)
			}))
			time.Sleep(pause)
		}
		readError := func(key string, commit ledger.Commit) error {
			_, err := d.db.GetValue(t.Context(), key, ledger.AsOf(commit.Timestamp))
			return err
		}
		d.requireError(readError("a/1", commits[0]), ledger.ErrHistoryUnavailable)
		d.requireError(errors.Join(readError("a/1", commits[1]), readError("a/1", commits[2]), readError("b/1", commits[0])), nil)
	})
}

// The value is younger than MaxAge, so its deletion must stay too.
func TestTrimmingKeepsDeletionOfRetainedValue(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		const versionCount = 120
		for range versionCount / 2 {
			d.commitWrites(func(tx *ledger.Tx) { tx.PutValue("a", make([]byte, 300)) })
			d.commitWrites(func(tx *ledger.Tx) { tx.DeleteValue("a") })
		}
		time.Sleep(30 * time.Minute)
		d.requireError(errors.Join(d.db.DeclareRetention("a", ledger.Retention{MaxAge: time.Hour}), d.db.ApplyRetention(t.Context())), nil)
		count := 0
		for _, err := range d.db.ScanHistory(t.Context(), "a", ledger.HistoryQuery{}) {
			d.requireError(err, nil)
			count++
		}
		if count != versionCount {
			t.Fatalf("versionCount=%d, expected %d", count, versionCount)
		}
	}, withSmallNodes)
}

func TestFeedFailsOnlyIfItHasMissedAnExpiredEvent(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		query := table.Query{Prefix: tuple.Tuple{"acme"}}
		appendEvent := func() { d.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "secret@test") }) }
		for range 3 {
			appendEvent()
		}
		listed, err := events.LoadRange(t.Context(), d.db, query)
		d.requireError(errors.Join(err, events.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour})), nil)
		time.Sleep(2 * time.Hour)
		d.requireSecretCount(0)
		appendEvent()
		query.After = listed[1].Position
		_, err = events.LoadRange(t.Context(), d.db, query)
		d.requireError(err, ledger.ErrHistoryUnavailable)
		for _, query.After = range []table.Position{listed[2].Position, ""} {
			if page, err := events.LoadRange(t.Context(), d.db, query); err != nil || len(page) != 1 {
				t.Fatalf("after=%q: events=%v err=%v, expected the new one", query.After, page, err)
			}
		}
	})
}

func TestIdempotencyRecordsExpireOnlyByTheirOwnRetention(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.requireError(errors.Join(d.db.DeclareRetention("a/", ledger.Retention{MaxAge: time.Hour}),
			d.db.DeclareIdempotencyRetention(3*time.Hour), orgs.DeclareIdempotencyRetention(d.db, 3*time.Hour)), nil)
		first := d.commitWrites(func(tx *ledger.Tx) { tx.AddValue("b", 1) })
		for _, expectsReplay := range []bool{false, true, false} {
			for index, option := range []ledger.TransactionOption{ledger.WithIdempotencyKey("once"), ledger.WithIdempotencyPrefix("a/"), orgs.WithIdempotencyParent("acme")} {
				if commit := d.commitWrites(func(tx *ledger.Tx) { tx.AddValue("b", 1) }, ledger.WithIdempotencyKey("once"), option); commit.IsReplay != expectsReplay {
					t.Fatalf("option %d: isReplay=%t, expected %t", index, commit.IsReplay, expectsReplay)
				}
			}
			time.Sleep(2 * time.Hour)
		}
		_, err := d.db.GetRange(t.Context(), ledger.Query{Prefix: "b"}, ledger.AsOf(first.Timestamp))
		d.requireError(err, nil)
	})
}

func TestStoredBytesLevelOffUnderRetention(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		const maxAge, commitsPerAge, ageCount = 10 * time.Minute, 40, 15
		for range 3 {
			db := d.openInstance().DB
			d.requireError(errors.Join(members.DeclareRetention(db, ledger.Retention{MaxAge: maxAge}), events.DeclareRetention(db, ledger.Retention{MaxAge: maxAge})), nil)
		}
		// Each size is the least of several samples, because a sample just after a pass counts the replaced nodes too.
		const sampleCount = 5
		sizes := slices.Repeat([]int{math.MaxInt}, ageCount)
		// A race between two passes can turn combining on at any time. That leaves a lease, and one outbox per instance.
		measureSize := func() int {
			combiningObjectCount := 0
			report, err := remnants.SearchObjects(t.Context(), d.GetStore(), regexp.MustCompile("^$"), func(info objectstore.ObjectInfo) bool {
				if strings.Contains(info.Name, "/outboxes/") || strings.Contains(info.Name, "/leases/") {
					combiningObjectCount++
					return false
				}
				return true
			})
			if err != nil || combiningObjectCount > 5 {
				t.Fatalf("combiningObjectCount=%d err=%v, expected at most 5 objects", combiningObjectCount, err)
			}
			return report.StoredSize
		}
		for id := range ageCount * commitsPerAge {
			digest := fmt.Sprintf("%x", sha512.Sum512(fmt.Append(nil, id)))
			d.commitWrites(func(tx *ledger.Tx) {
				members.InsertRecord(tx, memberKey{"acme", id}, member{Email: digest})
				events.AppendRecord(tx, "acme", digest)
			})
			if time.Sleep(maxAge / commitsPerAge); id%commitsPerAge >= commitsPerAge-sampleCount {
				sizes[id/commitsPerAge] = min(sizes[id/commitsPerAge], measureSize())
			}
		}
		early, late := sizes[2:ageCount/3], sizes[2*ageCount/3:]
		if slices.Max(sizes)-sizes[1] > sizes[0]/2 || slices.Min(late) > slices.Max(early)*21/20 {
			t.Fatalf("earlySizes=%v lateSizes=%v, expected no growth", early, late)
		}
	})
}
