package scenario_test

import (
	"context"
	"encoding/base64"
	"errors"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/lab/fuzztest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// openFuzzedDatabase returns a database with three keys, whose commits all end with
// an unknown outcome. Its ID is fixed, so that a stored corpus stays valid.
func openFuzzedDatabase(f *testing.F) (db *ledger.DB, token string) {
	store := memstore.NewStore()
	openInRealTime(f, store, func(settings *config.Config) { settings.GetRandom = func() uint64 { return 1 } })
	db = openInRealTime(f, store, func(settings *config.Config) {
		settings.AfterFlip = func(context.Context) error { return config.ErrNoCommitReply }
	})
	var unknown *ledger.UnknownOutcomeError
	if _, err := db.RunTransaction(f.Context(), putValues("a=1", "b=1", "c=1")); !errors.As(err, &unknown) {
		f.Fatalf("err=%v, expected an UnknownOutcomeError", err)
	}
	return db, unknown.Token
}

// fuzzText passes variants of seed, each with a valid checksum, to use.
func fuzzText(f *testing.F, kind codec.Kind, seed string, use func(t *testing.T, text string) error) {
	body, err := base64.RawURLEncoding.DecodeString(seed)
	requireNoError(f, err)
	payload := fuzztest.GetPayload(f, kind, body)
	f.Add(payload)
	f.Add(payload[:len(payload)-1])
	f.Add(append(payload[:8:8], "\x01\x00\xff\xff\xff\xff\x0f"...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		fuzztest.CheckDecoder(t, len(payload), ledger.ErrInvalidArgument, func() error { return use(t, codec.SealText(kind, payload)) })
	})
}

func FuzzCursor(f *testing.F) {
	db, _ := openFuzzedDatabase(f)
	query := ledger.Query{End: "c", Limit: 1}
	first, err := db.ListPage(f.Context(), query, "")
	requireNoError(f, err)
	fuzzText(f, codec.KindCursor, first.Cursor, func(t *testing.T, cursor string) error {
		page, err := db.ListPage(t.Context(), query, cursor)
		if listing := formatEntries(page.Entries); listing != "" && listing != "a=1" && listing != "b=1" {
			t.Errorf("listing=%q, expected at most one entry of the query", listing)
		}
		return err
	})
}

func FuzzToken(f *testing.F) {
	db, token := openFuzzedDatabase(f)
	original, _, err := db.ResolveToken(f.Context(), token)
	requireNoError(f, err)
	fuzzText(f, codec.KindToken, token, func(t *testing.T, token string) error {
		commit, isCommitted, err := db.ResolveToken(t.Context(), token)
		if isCommitted && commit.TransactionID != original.TransactionID {
			t.Errorf("TransactionID=%v, expected %v", commit.TransactionID, original.TransactionID)
		}
		return err
	})
}
