package generator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

type (
	memberKey struct{ Org, ID string }
	member    struct{ Email, Notes string }
)

var (
	orgs           = table.NewGroup[string]("orgs")
	members        = table.NewTable[memberKey, member]("members", table.InGroup(orgs))
	audit          = table.NewLog[string, string]("audit", table.InGroup(orgs))
	usage          = table.NewCounter[string]("usage", table.InGroup(orgs))
	membersByEmail = table.NewUniqueIndex(members, "email", func(_ memberKey, value member) string { return value.Email })
)

var fixture struct {
	Database, Backup, Standby                                  map[string][]byte
	LeaseToken                                                 ledger.Timestamp
	Export, Increment, TenantExport, Cursor, FeedCursor, Token string
}

// The files of later versions add steps that follow the third signup, and the sixth.
var afterThirdSignup, afterSixthSignup []func(context.Context, *ledger.DB)

var exportReport admin.ExportReport

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func runSignup(ctx context.Context, db *ledger.DB, index int) (ledger.Commit, error) {
	id := fmt.Sprint(index)
	return db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.InsertValue("slug/"+id, []byte("acme"))
		tx.PutValue("page", []byte(strings.Repeat(id, 4000))) // The versions make the head flush.
		tx.PutValue("page/"+id, []byte(strings.Repeat(id, 4000)))
		members.InsertRecord(tx, memberKey{"acme", id}, member{id + "@example.test", strings.Repeat("x", 1000*index)})
		audit.AppendRecord(tx, "acme", id)
		usage.AddValue(tx, "acme", 1)
		tx.SetResult([]byte("result " + id))
		return nil
	}, ledger.WithIdempotencyKey(id), orgs.WithIdempotencyParent("acme"))
}

func readObjects(ctx context.Context, store objectstore.Store) map[string][]byte {
	objects := map[string][]byte{}
	for _, info := range requireValue(store.ListObjects(ctx, "", "")).Objects {
		objects[info.Name] = requireValue(store.GetObject(ctx, info.Name, objectstore.NoETag)).Body
	}
	return objects
}

// interruptedStore applies one PUT of a head, the prewrite, and loses the commit.
type interruptedStore struct {
	objectstore.Store
	putCount atomic.Int64
}

func (s *interruptedStore) PutObject(ctx context.Context, name string, body []byte, eTag objectstore.ETag) (objectstore.ETag, error) {
	if strings.Contains(name, "/heads/") && s.putCount.Add(1) > 1 {
		<-ctx.Done()
		return objectstore.NoETag, ctx.Err()
	}
	return s.Store.PutObject(ctx, name, body, eTag)
}

func TestWriteFixture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), memstore.NewStore()
		db := requireValue(ledger.OpenDatabase(ctx, store))
		runSignups := func(firstIndex int, steps []func(context.Context, *ledger.DB)) {
			for index := range 3 {
				requireValue(runSignup(ctx, db, firstIndex+index))
				time.Sleep(5 * time.Second)
			}
			for _, step := range steps {
				step(ctx, db)
			}
		}
		runSignups(0, afterThirdSignup)
		var export strings.Builder
		exportReport = requireValue(admin.ExportRecords(ctx, db, &export, admin.ExportOptions{History: true}))
		fixture.Export, fixture.Cursor = export.String(), requireValue(membersByEmail.ListPage(ctx, db, table.Query{Limit: 1}, "")).Cursor
		runSignups(3, afterSixthSignup)
		requireValue(0, db.Close(ctx))

		interrupted := requireValue(ledger.OpenDatabase(ctx, &interruptedStore{Store: store}))
		t.Cleanup(func() { _ = interrupted.Close(ctx) }) // The context has ended.
		_, err := runSignup(ctx, interrupted, 6)
		var unknown *ledger.UnknownOutcomeError
		if !errors.As(err, &unknown) {
			t.Fatalf("err=%v, expected an unknown outcome", err)
		}
		fixture.Token, fixture.Database = unknown.Token, readObjects(ctx, store)
		requireValue(0, os.WriteFile(os.Getenv("FIXTURE_PATH"), append(requireValue(json.MarshalIndent(fixture, "", " ")), '\n'), 0o644))
	})
}
